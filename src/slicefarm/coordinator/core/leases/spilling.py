"""Whether a scan's sums go to the workers' disks, so that all its rows can be added while its frames come.

Admission does not count on that, since nobody has measured those disks.
"""

from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.scan import Scan
from slicefarm.engine.running_sum import sum_bytes
from slicefarm.model.sectors import BUNDLE, passes

_MOST_PASSES = 1.1
_CUT_SHARE = 0.25
"""Of a grid, for the sector that is being coded and the open cells that it is cut from."""
_SLACK = 1.5
"""For uneven shares, and for the rows of a worker that is lost."""


def judge_spilling(scan: Scan, fleet: Fleet) -> None:
    """Sets its `stretch` once there are workers, and lowers that for any that join with less room."""
    if scan.stretch == 1 or not (reports := [worker.report for worker in fleet.workers_in_use()]):
        return
    whole = scan.whole_footprint
    rows = [(report.memory_bytes - whole.margins_bytes) // whole.row_bytes for report in reports]
    if not scan.stretch:
        streams = scan.unsaved and scan.in_sectors and passes(scan.settings) < _MOST_PASSES and not scan.is_cold
        times = scan.settings.slices / max(1, sum(rows))
        scan.stretch = _SLACK * times if streams and times > 1 and not scan.placing else 1
    if scan.stretch > 1:
        core_bytes = BUNDLE * (whole.row_bytes - (1 - _CUT_SHARE) * sum_bytes(scan.settings, 1))
        have_room = min(rows) > 0 and all(report.spare_bytes >= report.cores * core_bytes for report in reports)
        most = min(report.scratch_bytes / report.memory_bytes for report in reports) if have_room else 1
        scan.stretch = max(1, min(scan.stretch, most))
        scan.spills |= scan.stretch > 1
