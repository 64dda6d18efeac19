"""Streams synthetic scans through a cluster, and prints the tail, the first look and the lost share.

Every slice is checked against the single-machine reference. The cluster is started here unless --cluster is given.
To put the roles on separate machines, run benchmarks.sender, benchmarks.observer and benchmarks.verifier instead.
"""

import argparse
import contextlib
import functools
import math
import os
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import psutil

from benchmarks import hops
from benchmarks.flags import chosen, flag, parser_for, run
from benchmarks.machines.faults import Fault
from benchmarks.observer import Observation, Watching, observe
from benchmarks.sender import Sending, memory_for_frames, merged, send
from benchmarks.series import Figures as SeriesFigures
from benchmarks.verifier import Verdict, verify
from benchmarks.workload import Workload
from slicefarm.detector.children import run_in_children
from slicefarm.detector.schedule import Share
from slicefarm.detector.start import CommonStart
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.config import WorkerSettings
from slicefarm.model.errors import invalid
from slicefarm.model.nodes import Placement

_BYTES_PER_S_A_SENDER = 300e6


@dataclass(frozen=True, kw_only=True)
class Cluster:
    cluster: Path | None = flag(None, "use this running cluster, and ignore the other flags in this group", Path)
    data_in: Path = flag(Path(tempfile.gettempdir()), "where to keep the data meanwhile; /dev/shm is RAM", Path)
    workers: int = flag(4, "worker processes")
    tier_workers: int = flag(0, "how many of those are on the stores' side of the link")
    worker_cores: int | None = flag(None, "cores of each worker (default: an even share)", int)
    node_cores: int | None = flag(None, "keep all nodes to so many cores, and the rest to the others", int)
    worker_memory_mb: float | None = flag(None, "for each worker's sums", float)
    stores: int = flag(LocalPlan.stores, "stores in the tier")
    coordinators: int = flag(LocalPlan.coordinators, "more than one needs etcd")
    placement: Placement = flag(LocalPlan.placement, "tier or nodes")
    link_mb_s: float | None = flag(None, "cap the workers' link at this many MB/s each way", float)
    shared_link: bool = flag(False, "both directions share that cap")
    tls: bool = flag(False, "use TLS, as on separate machines")
    reserve_mb: float | None = flag(None, "of each worker, made ready before the first scan", float)
    task_rows: int | None = flag(None, "rows in a lease", int)
    chunk_angles: int | None = flag(None, "angles fetched and computed at a time", int)
    prefetch_chunks: int | None = flag(None, "how far fetching may run ahead of computing", int)

    @contextlib.contextmanager
    def running(self, gups: float | None) -> Iterator[Path]:
        if self.cluster is not None:
            yield self.cluster
            return
        if not self.data_in.is_dir() or self.placement not in ("tier", "nodes"):
            raise invalid("--data-in must be a folder, and --placement either tier or nodes.")
        plan = LocalPlan(
            workers=self.workers,
            tier_workers=self.tier_workers,
            worker_cores=self.worker_cores,
            stores=self.stores,
            coordinators=self.coordinators,
            placement=self.placement,
            link_mb_s=self.link_mb_s,
            shared_link=self.shared_link,
            gups=gups,
            tls=self.tls,
            task_rows=self.task_rows,
            worker_settings=WorkerSettings(
                memory_mb=self.worker_memory_mb,
                reserve_mb=self.reserve_mb,
                chunk_angles=self.chunk_angles,
                prefetch_chunks=self.prefetch_chunks,
            ),
        )
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[: self.node_cores])
        with (
            tempfile.TemporaryDirectory(prefix="slicefarm-", dir=self.data_in) as folder,
            local_cluster(Path(folder), plan) as cluster,
        ):
            os.sched_setaffinity(0, cores[self.node_cores or 0 :] or cores)
            yield cluster

    def __str__(self) -> str:
        if self.cluster is not None:
            return f"the cluster of {self.cluster}"
        mounts = [
            mount for mount in psutil.disk_partitions(True) if self.data_in.resolve().is_relative_to(mount.mountpoint)
        ]
        medium = max(mounts, key=lambda mount: len(mount.mountpoint)).fstype
        link = f"a relay caps the link at {self.link_mb_s:g} MB/s" if self.link_mb_s else "no cap on the link"
        return (
            f"{self.workers} workers ({self.tier_workers} in the tier) and {self.stores} stores on this machine, "
            f"{f'on {self.node_cores} cores, ' if self.node_cores else ''}placement {self.placement}, "
            f"data in {self.data_in} ({medium}), {link}{' for both directions' if self.shared_link else ''}"
        )


class Figures(msgspec.Struct, frozen=True):
    workload: str
    cluster: str
    sent: Sending
    observed: Observation
    verdict: Verdict
    timings: dict[str, list[hops.Timing]] = {}
    """By worker."""
    series: SeriesFigures | None = None

    @property
    def wrong_slices(self) -> list[str]:
        return self.verdict.wrong_slices + (self.series.wrong_slices if self.series else [])

    def __str__(self) -> str:
        worst = max(self.observed.scans, key=lambda scan: scan.tail_s)
        steps = hops.summary(hops.of_scan(self.timings, worst.last_due_at, worst.tail_s))
        parts = f"Scans: {self.workload}", f"Cluster: {self.cluster}", self.sent, steps, self.observed, self.verdict
        return "\n".join(filter(None, map(str, (*parts, f"Series: {self.series}" if self.series else ""))))


def _measure(flags: argparse.Namespace) -> Figures:
    workload, watching, setup = chosen(Workload, flags), chosen(Watching, flags), chosen(Cluster, flags)
    senders = flags.senders or math.ceil(workload.settings.frame_bytes * workload.fps / _BYTES_PER_S_A_SENDER)
    fault, cores = chosen(Fault, flags), len(every_core := os.sched_getaffinity(0))
    sender_means = max(1, cores // senders), memory_for_frames(flags.memory_gb) / senders
    with setup.running(watching.gups) as cluster:
        start = CommonStart(senders + 1 + bool(fault.fault))
        checked = Share(flags.check_one_in // 2, flags.check_one_in)
        check = functools.partial(verify, cluster, workload, checked, cores, watching.delete, math.inf)
        jobs: list[Callable[[], Any]] = [
            functools.partial(observe, cluster, workload, watching, start),
            *(
                functools.partial(send, cluster, workload, Share(n, senders), *sender_means, start)
                for n in range(senders)
            ),
        ]
        jobs += [functools.partial(fault.strike_here, cluster, workload.series[0], start)] * bool(fault.fault)
        observation, *rest = run_in_children(jobs + [check] * watching.delete)  # It must see each scan before it goes.
        os.sched_setaffinity(0, every_core)
        sent, verdict = rest[:senders], rest[-1] if watching.delete else check()
        timings = hops.timings_by_worker(cluster.parent / "logs")
    cap = f", each worker capped at {watching.gups:g} GUPS" if watching.gups else ""
    return Figures(str(workload), f"{setup}{cap}{fault}", merged(workload, sent), observation, verdict, timings)


if __name__ == "__main__":
    parser = parser_for(__doc__, Workload, Cluster, Watching, Fault)
    parser.add_argument("--senders", type=int, help="sender processes (default: one for each 300 MB/s)")
    parser.add_argument("--check-one-in", type=int, default=1, help="check only that share of the slices, to save time")
    parser.add_argument(
        "--memory-gb", type=float, help="for all senders' prepared frames (default: half of what is free)"
    )
    run(parser, _measure)
