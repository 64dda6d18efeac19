"""Which of a re-run's rows go to the workers that have kept their frames.

Each keeper gets as many of its own rows as it can finish by one common time. That is the earliest by which the link
could bring all the other rows to somebody else. So a slow or busy keeper sheds rows, and the re-run ends no later than
it would with no cache.
"""

import itertools
import math
import statistics
from collections.abc import Iterable, Mapping

from slicefarm.coordinator.core.costs import Costs
from slicefarm.coordinator.core.fleet import LATENCY_S
from slicefarm.coordinator.core.leases.loads import Load
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.messages.workers import WorkerReport
from slicefarm.model.noise import USUAL_PACKING, follows_noise
from slicefarm.model.scan import FRAME_PACKING
from slicefarm.model.sectors import BUNDLE
from slicefarm.model.selection import runs_of

_LEAST_BUNDLE = 4
_BEFORE_THE_LINK = 0.75
"""Of the time that the slices take to return. A keeper that is done by then holds up nobody."""
_PRECISION = 1.1


def kept_slices(scan: Scan, report: WorkerReport, inset: int = 0) -> list[range]:
    """Those whose own rows it has, with so many slices' rows beyond them."""
    if not scan.origin or scan.placing or scan.settings.helix or not (kept := report.kept.get(scan.origin.scan_id)):
        return []
    settings, found = scan.settings, list[range]()
    whole, height = scan.origin.whole_slices(settings, range(settings.slices)), scan.origin.rows // settings.bin
    for rows in _joined(kept):
        start, stop = math.ceil(rows.start / settings.bin), rows.stop // settings.bin
        start, stop = max(whole.start, start + inset * (start > 0)), min(whole.stop, stop - inset * (stop < height))
        if start < stop:
            found.append(range(settings.slices) if scan.sweep else range(start - whole.start, stop - whole.start))
    return found


def keeps(scan: Scan, report: WorkerReport, slices: range) -> bool:
    return any(slices.start in some and slices[-1] in some for some in kept_slices(scan, report))


def rows_for_keepers(
    scan: Scan, rows: Iterable[int], busy_s: Mapping[Load, float], link_bytes_per_s: float
) -> list[tuple[Load, range]]:
    """`busy_s` has all the workers that could take rows."""
    if not (scan.origin and (offers := _offers(scan, busy_s))):
        return []
    settings, row_s = scan.settings, {load: _row_s(scan, load) for load in busy_s}
    waiting, unit = set(rows), _LEAST_BUNDLE if scan.in_sectors else 1

    def taken_by(end_s: float) -> list[tuple[Load, range]]:
        left, taken = set(waiting), list[tuple[Load, range]]()
        quotas = {load: unit * round((end_s - busy_s[load]) / row_s[load] / unit) for load, _ in offers}
        for load, slices in offers:
            rows = list(itertools.islice(filter(left.__contains__, slices), max(0, quotas[load])))
            quotas[load] -= len(rows)
            left.difference_update(rows)
            taken += [(load, range(first, last + 1)) for first, last in runs_of(rows)]
        return taken

    def fetching_s(rows: int) -> float:
        """A sweep's slices share their rows."""
        read = min(rows, len(busy_s)) * settings.band_rows(1) if scan.sweep else settings.band_rows(rows) * bool(rows)
        return read * settings.row_bytes * settings.frames * FRAME_PACKING / link_bytes_per_s

    even_s = (len(waiting) + sum(busy_s[x] / row_s[x] for x in busy_s)) / sum(1 / each for each in row_s.values())
    slice_bytes = settings.packed_slice_bytes * (USUAL_PACKING if follows_noise(settings) else 1)
    returning_s = len(scan.unpublished) * slice_bytes / link_bytes_per_s
    early_s = max(LATENCY_S, even_s, _BEFORE_THE_LINK * returning_s)
    late_s = max(early_s, fetching_s(len(waiting)))
    while late_s > _PRECISION * early_s:
        middle_s = math.sqrt(early_s * late_s)
        others = len(waiting) - sum(len(rows) for _, rows in taken_by(middle_s))
        early_s, late_s = (early_s, middle_s) if fetching_s(others) <= middle_s else (middle_s, late_s)
    return taken_by(late_s)


def _offers(scan: Scan, loads: Iterable[Load]) -> list[tuple[Load, range]]:
    """In the order of their last rows, in which taking each one's first rows covers most.

    Keepers overlap by their margins, which the re-run may need too. One that lacks more than it has does not count.
    """
    keepers = [load for load in loads if kept_slices(scan, load.worker.report)]
    ends = sorted((some.start, some.stop) for load in keepers for some in kept_slices(scan, load.worker.report))
    overlaps = [earlier[1] - later[0] for earlier, later in itertools.pairwise(ends)]
    margin = 0 if scan.sweep else scan.settings.margin_rows
    inset = max(0, min(margin, statistics.median_low(overlaps or [0]) // 2))
    offers = ((load, some) for load in keepers for some in kept_slices(scan, load.worker.report, inset))
    return sorted((it for it in offers if len(it[1]) >= 2 * (margin - inset)), key=lambda it: it[1].stop)


def _row_s(scan: Scan, load: Load) -> float:
    costs, rows = Costs.of(scan, load.worker.report), BUNDLE + 2 * scan.settings.margin_rows
    return costs.speed.adding_s(scan.settings, rows, scan.settings.angles) / rows + costs.finishing_s


def _joined(ends: Iterable[tuple[int, int]]) -> list[range]:
    joined = list[range]()
    for start, stop in sorted(ends):
        last = joined.pop() if joined and start <= joined[-1].stop else range(start, stop)
        joined.append(range(last.start, max(last.stop, stop)))
    return joined
