"""One valid sweep stalls the leading coordinator for seconds, and each retry of it deposes the next leader.

Promise (G15, R10, R17, H2; docs/http.md): a group's costly requests slow mostly itself, and cannot stop a coordinator.
Trigger: a time series of 10 turns of 3,000 projections, and one `PUT S/reruns/NAME` with `turn` and a sweep of 50
values.
It gets 503, so it is sent again, as the manual says. Meanwhile another group polls its own scan.
Right: the sweep is accepted, the leader stays, and the other group's polls are answered, as without `turn`
(`--control`).
"""

import contextlib
import threading
import time

import numpy as np
import requests
from small_farm import CONTROL, running, verdict

TRIES = 8

with running("--coordinators", "2") as farm:
    own, other = farm.token("g01"), farm.token("g02")
    farm.scan("g02/small", other)
    farm.scan("g01/series", own, rows=1, columns=32, angles=30_000, span_deg=3600, fps=20_000)
    sweep = {"row": 0, "setting": "ring_strength", "values": np.linspace(1, 8, 50).tolist()}
    body, answered, done = {"sweep": sweep} | ({} if CONTROL else {"turn": 1}), [time.monotonic()], threading.Event()

    def poll(url: str) -> None:
        with requests.Session() as http:
            while not done.wait(0.05):
                with contextlib.suppress(requests.RequestException):
                    if http.get(
                        f"{url}/v1/scans/g02/small", headers={"Authorization": f"Bearer {other}"}, timeout=2
                    ).ok:
                        answered.append(time.monotonic())

    def terms() -> int:
        return sum('"event": "leading"' in line for line in farm.log_lines())

    pollers = [threading.Thread(target=poll, args=(url,)) for url in farm.endpoints]
    before, statuses = terms(), []
    for poller in pollers:
        poller.start()
    while len(statuses) < TRIES and not {200, 201} & set(statuses):
        leader, _ = farm.leader_and_standby()
        statuses.append(farm.ask("PUT", f"{leader}/v1/scans/g01/series/reruns/rings", own, json=body).status_code)
        time.sleep(1)
    done.set()
    for poller in pollers:
        poller.join()
    takeovers, silence_s = terms() - before, max(np.diff(sorted(answered)))
verdict(
    takeovers > 0 or statuses != [201],
    f"the sweep got {statuses}, with {takeovers} takeovers. No endpoint answered the other group for up to {silence_s:.1f} s",
)
