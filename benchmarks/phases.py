"""Says where the time of a run on separate machines went, from its --record file.

It prints when each step had ended on the workers, what each role's cores did before and after the last frame, and how
the last workers differed from the others. Times count from when the last frame of the run's one scan was due.
"""

import argparse
import statistics
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
import numpy as np

from benchmarks import hops
from benchmarks.machines.meters import Sample
from benchmarks.tail import Figures
from benchmarks.timeline import Moment

_WARMING_S = 3.0
_LAST_WORKERS = 4
_STEPS = "heard", "fetched", "added", "centre", "packed", "stored"


class _Record(msgspec.Struct):
    figures: Figures
    timeline: list[Moment]
    machines: dict[str, list[Sample]]


def shares(samples: list[Sample], from_s: float, to_s: float) -> dict[str, float]:
    """Of one machine's cores. What the kernel does for a node counts as the node's."""

    def share(counter: Callable[[Sample], float]) -> float:
        before, after = np.interp([from_s, to_s], [it.at_s for it in samples], [*map(counter, samples)])
        return float(after - before) / (to_s - from_s) / samples[0].cores

    used = {
        "its nodes": share(lambda it: sum(it.cpu_s.values())),
        "network and other programs": share(lambda it: it.machine_cpu_s - sum(it.cpu_s.values())),
        "waiting for its disk": share(lambda it: it.disk_wait_s),
        "taken by the host": share(lambda it: it.stolen_s),
    }
    return used | {"idle": 1 - sum(used.values())}


def _use_of_cores(machines: dict[str, list[Sample]], from_s: float, to_s: float) -> Iterator[str]:
    for role in ("worker", "store", "coordinator"):
        each = [shares(samples, from_s, to_s) for samples in machines.values() if role in samples[0].cpu_s]
        means = (f"{use} {statistics.mean(own[use] for own in each):.0%}" for use in each[0])
        yield f"  {role}s: {', '.join(means)}; the least idle {min(own['idle'] for own in each):.0%}"


def _last_workers(record: _Record, timings: dict[str, hops.Timing], tail_s: float) -> Iterator[str]:
    status = min(record.timeline, key=lambda moment: abs(moment.at_s)).status
    workers = {worker.name: worker for worker in status.workers}
    order = sorted(timings.keys() & record.machines.keys(), key=lambda name: timings[name]["stored"])
    for name in [order[len(order) // 2], *order[-_LAST_WORKERS:]]:
        own, worker = timings[name], workers[name]
        steps = ", ".join(f"{step} {own[step]:.2f}" for step in _STEPS if step in own)
        idle = shares(record.machines[name], max(0, own["added"]), min(own["stored"], tail_s))["idle"]
        yield f"  {name}: {worker.leased_rows} rows at {worker.gups:.0f} GUPS; {steps}; idle {idle:.0%} while closing"


def _link(timeline: list[Moment], counter: str) -> str:
    totals = [sum(getattr(worker, counter) for worker in moment.status.workers) / 1e9 for moment in timeline]
    late = totals[-1] - np.interp(0, [moment.at_s for moment in timeline], totals)
    return f"{totals[-1] - totals[0]:.1f} GB, of which {late:.2f} after the last frame"


def describe(record: _Record) -> Iterator[str]:
    scan, sent = record.figures.observed.scans[0], record.figures.sent.scans[0]
    timings = hops.of_scan(record.figures.timings, scan.last_due_at, scan.tail_s)
    most_s, began_s = hops.spreads(timings)["stored"].most_s, record.timeline[0].at_s + _WARMING_S
    yield from map(str, (scan, sent, hops.summary(timings)))
    yield f"Fetched {_link(record.timeline, 'fetched_bytes')}. Returned {_link(record.timeline, 'returned_bytes')}."
    yield "The cores during the scan:"
    yield from _use_of_cores(record.machines, began_s, 0)
    yield f"The cores until 90% of the workers were done, at {most_s:.2f} s:"
    yield from _use_of_cores(record.machines, 0, most_s)
    yield "The median worker, and the last ones:"
    yield from _last_workers(record, timings, scan.tail_s)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    print(*describe(msgspec.json.decode(parser.parse_args().record.read_bytes(), type=_Record)), sep="\n")
