"""One node of a local cluster is killed for good, or paused for a while."""

import asyncio
import json
import os
import signal
from pathlib import Path

from benchmarks.shift.http import Http, sleep_until

FAULTS = [f"{action}-{role}" for action in ("kill", "pause") for role in ("worker", "store", "leader")]
_PAUSE_S = 10.0


async def inflict(fault: str, http: Http, cluster: Path, unix_s: float) -> None:
    if fault not in FAULTS:
        return
    action, _, role = fault.partition("-")
    await sleep_until(unix_s)
    status = (await http.ask("GET", "cluster")).json()
    busiest = max(status["workers"], key=lambda worker: worker["leased_rows"])
    name = {"worker": busiest["name"], "store": status["stores"][0]["name"], "leader": status["leader"]}[role]
    pid = next(node["pid"] for node in json.loads(cluster.read_bytes())["nodes"] if node["name"] == name)
    os.killpg(pid, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
    if action == "pause":
        try:
            await asyncio.sleep(_PAUSE_S)
        finally:
            os.killpg(pid, signal.SIGCONT)
