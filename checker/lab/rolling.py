"""A rolling restart as `docs/deployment.md` describes it."""

import asyncio
from collections.abc import Callable

import psutil

from checker.history import Restart
from checker.lab.cluster import START_WITHIN_S, Cluster, Process
from checker.workload.client import Client

SERVING = "Serving the ledger"


async def restart_one_by_one(cluster: Cluster, client: Client) -> None:
    history = client.history
    for process in cluster.processes:
        start_s, is_back = history.now_s(), _readiness(process)
        process.note(f"{start_s:.3f} rolling restart")
        code = await asyncio.to_thread(process.stop)
        process.start()
        while not (back := is_back()) and history.now_s() < start_s + START_WITHIN_S:
            await asyncio.sleep(0.1)
        trouble = "" if back and await cluster.wait_for_repair(client, damaged={}) else "it did not come back"
        if code != 0:
            trouble = "it ignored SIGTERM" if code is None else f"it exited with {code} on SIGTERM"
        history.add(Restart(node=process.node.name, start_s=start_s, end_s=history.now_s(), trouble=trouble))


def _readiness(process: Process) -> Callable[[], bool]:
    """Whether the node's next life has begun to serve: a worker calls out, and the others listen."""
    if process.node.role == "ledger":
        before = process.log.read_text().count(SERVING)
        return lambda: process.log.read_text().count(SERVING) > before
    wanted = psutil.CONN_ESTABLISHED if process.node.role == "worker" else psutil.CONN_LISTEN
    return lambda: any(each.status == wanted for leader in process.family()[:1] for each in leader.net_connections())
