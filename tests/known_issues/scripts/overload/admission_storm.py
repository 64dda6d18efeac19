"""Behind 190 queued re-runs, a request for another waits over the 1 s in which a refusal is promised.

Trigger: 16 callers ask for re-runs at once, and again after `Retry-After`. The control has no backlog.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import requests
from outside_client import rod_scan, running

BACKLOG, ASKERS, SECONDS = 0 if "--control" in sys.argv else 190, 16, 60

scan = rod_scan("g01/a", np.arange(200) * 0.9, 16, 256, 1)
with running("--workers", "2", "--stores", "3", "--coordinators", "2", "--worker-cores", "1", "--gups", "0.02") as c:
    c.open(scan)
    c.send(scan, scan.keys())
    c.wait(scan)

    def ask(number, deadline_s):
        began, body = time.monotonic(), {"center": 100 + number / 100, "deadline_s": deadline_s}
        url = f"{c.endpoints[0]}/v1/scans/g01/a/reruns/r{number}"
        reply = requests.put(url, headers=c.headers, json=body, timeout=60)
        return reply.status_code, time.monotonic() - began, float(reply.headers.get("Retry-After", 0.2))

    def keep_asking(number):
        while time.monotonic() < end:
            status, took_s, retry_s = ask(1000 + number, 900)
            answers.append((took_s, status))
            if status < 300:
                return
            time.sleep(min(retry_s, max(0, end - time.monotonic())))

    assert [ask(number, 3600)[0] for number in range(BACKLOG)] == [201] * BACKLOG, "the backlog was not accepted"
    answers, end = [], time.monotonic() + SECONDS
    with ThreadPoolExecutor(ASKERS) as pool:
        list(pool.map(keep_asking, range(ASKERS)))

print("The slowest answers, with their statuses:", sorted(answers)[-3:])
slowest_s = max((took_s for took_s, status in answers if status >= 300), default=0)
print(f"{'BUG' if slowest_s > 1 else 'OK'}: the slowest refusal took {slowest_s:.1f} s")
sys.exit(slowest_s > 1)
