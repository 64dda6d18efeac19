"""What is kept of each run, and the table of a series."""

import statistics
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec

from benchmarks.observer import Observation
from experiments.scaled.series import Point


class Run(msgspec.Struct, frozen=True):
    """Only a run whose every slice matched the reference is kept."""

    point: Point
    shrink: int
    load: float
    """The machine's load average as the run ended."""
    observed: Observation

    @property
    def tail_s(self) -> float:
        return self.observed.tail_s * self.shrink

    @property
    def lost_s(self) -> float:
        return (self.observed.usage.actual_s - self.observed.usage.ideal_s) * self.shrink

    @property
    def idle_percent(self) -> float:
        """Of the time in which a worker computed or waited for a fetch, the part in which it waited."""
        usage = self.observed.usage
        return 100 * usage.starved_share / (usage.starved_share + usage.computing_share)


_COLUMNS: dict[str, Callable[[Run], float | None]] = {
    "Tail, s": lambda run: run.tail_s,
    "First look, s": lambda run: run.observed.first_look_s * run.shrink,
    "Whole volume, s": lambda run: (seconds := run.observed.scans[0].whole_volume_s) and seconds * run.shrink,
    "Lost, s": lambda run: run.lost_s if run.observed.usage.compute_bound else None,
    "Waiting for data, %": lambda run: run.idle_percent,
    "Computing, s": lambda run: run.observed.usage.computing_share * run.observed.usage.actual_s * run.shrink,
    "Repeated, %": lambda run: 100 * run.observed.usage.repeated_share,
    "Stores' CPU, s (unscaled)": lambda run: run.observed.usage.os_cpu_s["store"],
    "Load": lambda run: run.load,
}


def load_runs(path: Path) -> list[Run]:
    return msgspec.json.Decoder(Run).decode_lines(path.read_bytes()) if path.exists() else []


def by_point(runs: Iterable[Run]) -> dict[Point, list[Run]]:
    grouped: defaultdict[Point, list[Run]] = defaultdict(list)
    for run in runs:
        grouped[run.point].append(run)
    return grouped


def table(points: list[Point], runs: list[Run]) -> str:
    """In Markdown. Each cell has the median, then the least and the most."""
    grouped = by_point(runs)
    lines = [["Case", "Point", "Runs", *_COLUMNS], ["---"] * (3 + len(_COLUMNS))]
    for point in filter(grouped.__contains__, points):
        cells = [_spread([figure(run) for run in grouped[point]]) for figure in _COLUMNS.values()]
        lines.append([point.case, f"{point.varied} {getattr(point, point.varied)}", str(len(grouped[point])), *cells])
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def _spread(figures: list[float | None]) -> str:
    known = [figure for figure in figures if figure is not None]
    return f"{statistics.median(known):.1f} ({min(known):.1f} to {max(known):.1f})" if known else ""
