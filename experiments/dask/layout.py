"""Which machine runs which part of Dask."""

import os
import pickle
import sys
from dataclasses import dataclass

from benchmarks.flags import flag
from benchmarks.machines.layout import Layout
from slicefarm.local.processes import Program
from slicefarm.model.errors import invalid

DRIVER = "dask-driver"


@dataclass(frozen=True, kw_only=True)
class DaskLayout(Layout):
    mode: str = flag("during", "after: fetch and compute once the scan has ended; during: do both as frames are saved")
    worker_ttl_s: float = flag(300.0, "Dask drops a worker after this much silence, but never before ten heartbeats")
    cores: int | None = flag(None, "that each worker computes on (default: all)", int)
    threads: int = flag(4, "of each Dask worker: one at a time leads the engine's own, and the others transfer")

    def __post_init__(self) -> None:
        if self.mode not in ("after", "during"):
            raise invalid("--mode must be after or during.")
        if self.worker_ttl_s <= 0 or self.threads < 1:
            raise invalid("--worker-ttl-s must be above 0, and --threads 1 or more.")

    @property
    def worker_hosts(self) -> dict[str, str]:
        return {DRIVER: self.workers[-1]}

    @property
    def worker_cores(self) -> int:
        return self.cores or len(os.sched_getaffinity(0))

    @property
    def scheduler_address(self) -> str:
        return f"tcp://{self.observer}:{self.port + 5}"

    def prepare(self, gups: float | None) -> list[Program]:
        if gups or self.prefetch_chunks is not None:
            raise invalid("--gups and --prefetch-chunks are settings of slicefarm's workers, and do not apply to Dask.")
        programs = [program for program in super().prepare(gups) if program.name != "worker"]
        roles = ["scheduler", "driver"] * (self.me == self.observer) + ["worker"] * (self.me in self.workers)
        layout_file = self.data_dir / "layout.pickle"
        layout_file.write_bytes(pickle.dumps(self))
        command = [sys.executable, "-m", "experiments.dask.node"]
        return programs + [Program(r, [*command, r, str(layout_file)], self.log_dir / f"{r}.log") for r in roles]

    def __str__(self) -> str:
        return f"Dask, {self.mode} the scan, worker-ttl {self.worker_ttl_s:g} s, {super().__str__()}"
