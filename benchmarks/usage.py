"""Where the workers' time went: by their own counters, and by the operating system's where nodes are local."""

import contextlib
import json
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec
import psutil

from slicefarm.client.access import load_access
from slicefarm.model.api import ClusterStatus, WorkerStatus
from slicefarm.model.config import load_config
from slicefarm.model.errors import Problem
from slicefarm.net.pool import Pool


def family_cpu_s(node: psutil.Process) -> float:
    """With its children, such as etcd."""
    return sum(sum(member.cpu_times()[:2]) for member in (node, *node.children(recursive=True)))


class LocalNodes:
    """The nodes in a cluster.json that are processes of this machine."""

    def __init__(self, cluster: Path) -> None:
        self._roles: dict[psutil.Process, str] = {}
        self._kept: list[tuple[str, list[psutil.Process]]] = []
        for node in json.loads(cluster.read_bytes()).get("nodes", []):
            with contextlib.suppress(psutil.Error):
                if (process := psutil.Process(node["pid"])).cmdline() == node["argv"]:
                    self._roles[process] = node["role"]

    def cpu_s(self) -> dict[str, float]:
        """By role, summed."""
        totals: defaultdict[str, float] = defaultdict(float)
        for role, family in self._families():
            with contextlib.suppress(psutil.Error):
                totals[role] += sum(sum(member.cpu_times()[:2]) for member in family)
        return dict(totals)

    def resident_mb(self) -> dict[str, int]:
        """By role, the largest."""
        largest: defaultdict[str, int] = defaultdict(int)
        for role, family in self._families():
            with contextlib.suppress(psutil.Error):
                own, *children = (member.memory_info() for member in family)
                size_bytes = own.rss + sum(child.rss - child.shared for child in children) * (role == "worker")
                largest[role] = max(largest[role], round(size_bytes / 1e6))
        return dict(largest)

    def keep_families(self) -> None:
        """Finding them reads all of /proc for each node, which would stop a reader on the same loop for a second."""
        self._kept = list(self._families())

    def _families(self) -> Iterator[tuple[str, list[psutil.Process]]]:
        yield from self._kept
        for node, role in () if self._kept else self._roles.items():
            with contextlib.suppress(psutil.Error):
                yield role, [node, *node.children(recursive=True)]


async def mean_steps_ms(cluster: Path) -> dict[str, float]:
    """Of the stores of a cluster on this machine, since they started."""
    if not (file := cluster.with_name("config.toml")).exists():
        return {}
    access, totals = load_access(cluster), defaultdict[str, dict[str, float]](lambda: defaultdict(float))
    async with contextlib.aclosing(Pool(lambda _: access.token, access.authority)) as pool:
        for store in load_config(file).stores:
            with contextlib.suppress(Problem):
                text = str(await pool.request("GET", store.url, "/metrics"), "utf-8")
                for kind, step, value in re.findall(r'store_step_seconds_(\w+){step="(\w+)"} (\S+)', text):
                    totals[step][kind] += float(value)
    return {step: 1e3 * total["sum"] / total["count"] for step, total in totals.items()}


@dataclass(frozen=True)
class Work:
    """What was asked of the workers."""

    updates: float
    arrival_s: float
    """From when computing could begin until the last frame was due."""
    actual_s: float
    """From when computing could begin until the last scan was complete."""


class Usage(msgspec.Struct, frozen=True, kw_only=True):
    """Shares are of all workers' time, from when computing could begin until the last scan was complete."""

    workers: int
    cores: int
    gups: float
    """Of all workers together: their cap if one was given, and otherwise their rate while they were computing."""
    ideal_s: float
    actual_s: float
    compute_bound: bool
    """False if the workers could keep up with the detector, so that they had to idle."""
    lost_share: float
    """1 - ideal / actual. It judges the cluster only if the run was compute-bound."""
    starved_share: float
    computing_share: float
    repeated_share: float
    """Updates beyond those that were needed, as a share of those."""
    os_cpu_share: float | None
    """The workers' CPU time as the operating system counted it, fetching and packing included."""
    os_cpu_s: dict[str, float]
    fetched_bytes: int
    returned_bytes: int
    counters: dict[str, int]

    def __str__(self) -> str:
        caveat = "" if self.compute_bound else "; NOT compute-bound, so mostly time spent waiting for the detector"
        by_os = "" if self.os_cpu_share is None else f", on a CPU by the OS's count {self.os_cpu_share:.1%}"
        lines = [
            f"Lost share {self.lost_share:.1%}: ideal {self.ideal_s:.2f} s, actual {self.actual_s:.2f} s, "
            f"{self.workers} workers, {self.cores} cores, {self.gups:.1f} GUPS{caveat}",
            f"Starved {self.starved_share:.1%}, computing {self.computing_share:.1%}{by_os}; "
            f"{self.repeated_share:.1%} of updates repeated",
            f"Fetched {self.fetched_bytes / 1e6:.0f} MB, returned {self.returned_bytes / 1e6:.0f} MB",
            _listed("CPU seconds", {role: round(seconds, 1) for role, seconds in self.os_cpu_s.items()}),
            _listed("Counters", {name: count for name, count in self.counters.items() if count}),
        ]
        return "\n".join(filter(None, lines))


def usage(
    work: Work, before: ClusterStatus, after: ClusterStatus, os_cpu_s: dict[str, float], worker_gups: float | None
) -> Usage:
    earlier = {worker.name: worker for worker in before.workers}
    workers = [_since(earlier.get(worker.name), worker) for worker in after.workers]
    updates, compute_s = sum(w.updates for w in workers), sum(w.compute_s for w in workers)
    cores = sum(worker.cores for worker in workers)
    # A worker that did nothing could have done as well as the others.
    mean_gups = updates / compute_s / 1e9 if compute_s else float("nan")
    gups = sum(worker_gups or (w.updates / w.compute_s / 1e9 if w.compute_s else mean_gups) for w in workers)
    ideal_s, worker_s = work.updates / gups / 1e9, len(workers) * work.actual_s
    earlier_counts = before.counters if before.leader == after.leader else {}
    return Usage(
        workers=len(workers),
        cores=cores,
        gups=gups,
        ideal_s=ideal_s,
        actual_s=work.actual_s,
        compute_bound=ideal_s > work.arrival_s,
        lost_share=1 - ideal_s / work.actual_s,
        starved_share=sum(worker.starved_s for worker in workers) / worker_s,
        computing_share=compute_s / worker_s,
        repeated_share=updates / work.updates - 1,
        os_cpu_share=os_cpu_s["worker"] / (cores * work.actual_s) if "worker" in os_cpu_s else None,
        os_cpu_s=os_cpu_s,
        fetched_bytes=sum(worker.fetched_bytes for worker in workers),
        returned_bytes=sum(worker.returned_bytes for worker in workers),
        counters={name: count - earlier_counts.get(name, 0) for name, count in after.counters.items()},
    )


def _since(before: WorkerStatus | None, after: WorkerStatus) -> WorkerStatus:
    if before is None or after.updates < before.updates:  # It joined or restarted meanwhile, and counts from zero.
        return after
    counters = "updates", "compute_s", "starved_s", "fetched_bytes", "returned_bytes"
    return msgspec.structs.replace(after, **{name: getattr(after, name) - getattr(before, name) for name in counters})


def _listed(title: str, values: dict[str, float]) -> str:
    return f"{title}: {', '.join(f'{name} {value}' for name, value in values.items())}" if values else ""
