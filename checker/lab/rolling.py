"""A rolling restart as `docs/deployment.md` describes it."""

import asyncio

from checker.history import History, Restart
from checker.lab.cluster import Cluster
from checker.lab.system import call
from checker.workload.scans import SLICEFARM


async def restart_one_by_one(cluster: Cluster, history: History) -> None:
    for process in cluster.processes:
        start_s, trouble = history.now_s(), ""
        process.note(f"{start_s:.3f} rolling restart")
        if (code := await asyncio.to_thread(process.stop)) != 0:
            trouble = "it ignored SIGTERM" if code is None else f"it exited with {code} on SIGTERM"
        process.start()
        try:
            await asyncio.to_thread(call, *SLICEFARM, "ready", "--config", cluster.config_file)
        except RuntimeError as error:
            trouble = str(error)
        history.add(Restart(node=process.node.name, start_s=start_s, end_s=history.now_s(), trouble=trouble))
