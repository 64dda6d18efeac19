"""One process of the Dask cluster: `python -m experiments.dask.node ROLE LAYOUT_FILE`."""

import logging
import pickle
import sys
from pathlib import Path

import dask
import uvloop
from distributed import Scheduler, Worker

from experiments.dask.driver import run_driver
from experiments.dask.layout import DaskLayout
from experiments.dask.tasks import ENGINE, Toolbox
from slicefarm.local.limits import raise_open_file_limit

_START_TIMEOUT_S = 600


async def _run_scheduler(layout: DaskLayout) -> None:
    async with Scheduler(
        host=layout.me,
        port=layout.port + 5,
        dashboard=False,
        dashboard_address=f"{layout.me}:{layout.port + 7}",
        worker_ttl=layout.worker_ttl_s,
    ) as scheduler:
        await scheduler.finished()


async def _run_worker(layout: DaskLayout) -> None:
    """One process a machine, since the engine, the packer and the sockets all release the GIL."""
    async with Worker(
        layout.scheduler_address,
        name=layout.me,
        host=layout.me,
        port=layout.port + 6,
        dashboard_address=f"{layout.me}:{layout.port + 7}",
        nthreads=layout.threads,
        resources={ENGINE: 1},
        memory_limit=0.8,
        local_directory=str(layout.data_dir),
        death_timeout=_START_TIMEOUT_S,
        plugins=(Toolbox(layout),),
    ) as worker:
        await worker.finished()


if __name__ == "__main__":
    role, layout_file = sys.argv[1:]
    raise_open_file_limit()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(name)s: %(message)s")
    dask.config.set({"distributed.worker.profile.enabled": False})  # Nobody looks at it, and it costs CPU.
    run = {"scheduler": _run_scheduler, "worker": _run_worker, "driver": run_driver}[role]
    uvloop.run(run(pickle.loads(Path(layout_file).read_bytes())))
