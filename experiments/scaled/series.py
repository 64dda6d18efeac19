"""The points of each series, in the Kestrel scan's own units, and the flags that scale them down.

A worker keeps its 32 rows. Columns, angles and time shrink by `shrink`, and its speed and its share of the link shrink
to match. So a measured time, multiplied by `shrink`, stands for the full-size one; fixed delays are magnified by it.
"""

from dataclasses import dataclass, replace

ROWS_A_WORKER, COLUMNS, ANGLES = 32, 2048, 3000
_LINK_MB_S_A_WORKER = 1000 / 64


@dataclass(frozen=True, kw_only=True)
class Point:
    case: str
    varied: str
    """The field that the series changes from point to point."""
    compute_s: float = 2
    """What one scan costs each worker. 4 s is 100 GUPS, and 40 s is 10."""
    after_scan: bool = False
    task_rows: int = 16
    chunk_angles: int = 64
    prefetch_chunks: int | None = None
    flats_last: bool = False
    scans: int = 1
    period_s: float = 35
    placement: str = "tier"
    shared_link: bool = False
    read_volume: bool = False

    def command(self, workers: int, shrink: int) -> list[str]:
        """What follows `python -m`."""
        columns, angles = COLUMNS // shrink, ANGLES // shrink
        values = {
            "workers": workers,
            "worker-cores": 1 if shrink > 1 else 4,
            "rows": workers * ROWS_A_WORKER,
            "columns": columns,
            "angles": angles,
            "flats": 20 // shrink,
            "darks": 10 // shrink,
            "deadline-s": 3600,
            "gups": ROWS_A_WORKER * angles * columns**2 / (self.compute_s / shrink) / 1e9,
            "link-mb-s": workers * _LINK_MB_S_A_WORKER / shrink,
            "task-rows": self.task_rows,
            "chunk-angles": self.chunk_angles // shrink,
            "prefetch-chunks": self.prefetch_chunks,
            "scans": self.scans,
            "period-s": self.period_s / shrink,
            "placement": self.placement,
        }
        switches = {"flats-last": self.flats_last, "shared-link": self.shared_link, "read-volume": self.read_volume}
        return [
            "experiments.after_scan.tail" if self.after_scan else "benchmarks.tail",
            *(f"--{name}={value}" for name, value in values.items() if value is not None),
            *(f"--{name}" for name, on in switches.items() if on),
        ]


def _strategies() -> list[Point]:
    cases = [
        Point(case="on demand after", varied="compute_s", after_scan=True, prefetch_chunks=0),
        Point(case="double-buffered after", varied="compute_s", after_scan=True, prefetch_chunks=1),
        Point(case="during", varied="compute_s"),
    ]
    return [replace(case, compute_s=cost_s) for case in cases for cost_s in (2, 8, 13, 20, 30, 40, 60)]


def _sizes() -> list[Point]:
    cases = [
        Point(case="live", varied=""),
        Point(case="cold", varied="", compute_s=8, flats_last=True),
        Point(case="backlog", varied="", compute_s=40, scans=2, period_s=0),
    ]
    points = []
    for case in cases:
        points += [replace(case, varied="task_rows", task_rows=rows) for rows in (8, 16, 32)]
        points += [replace(case, varied="chunk_angles", chunk_angles=angles) for angles in (8, 16, 32, 128, 256, 512)]
        points += [replace(case, varied="prefetch_chunks", prefetch_chunks=depth) for depth in (0, 1, 3, 16)]
    return points


def _placements() -> list[Point]:
    cases = [
        Point(case="one scan", varied="placement"),
        Point(case="one scan, read", varied="placement", read_volume=True),
        Point(case="one scan, read, shared link", varied="placement", read_volume=True, shared_link=True),
        Point(case="four scans", varied="placement", scans=4),
        Point(case="four scans, shared link", varied="placement", scans=4, shared_link=True),
    ]
    return [replace(case, placement=placement) for case in cases for placement in ("tier", "nodes")]


SERIES = {"strategies": _strategies(), "sizes": _sizes(), "placements": _placements()}
