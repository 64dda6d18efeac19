"""The one exception to the order of acceptance, so that one group's long job cannot keep the others out for a day."""

from collections.abc import Mapping

from slicefarm.coordinator.core.admitting.forecast import USABLE_DEADLINE, Capacity, Demand, finish_times_s, tail_s
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.scan import MAX_DEADLINE_S, USUAL_DEADLINE_S


def scans_to_overtake(new: Scan, demands: Mapping[Scan, Demand], capacity: Capacity, now_s: float) -> list[Scan]:
    """Other groups' scans with long deadlines, if the new one is quick only ahead of them and they still meet those.

    `demands` are in order, with the new scan's last. A scan that is acquiring keeps its place, since it holds memory.
    """
    patient = [
        scan
        for scan in demands
        if scan.group != new.group and scan.settings.deadline_s > USUAL_DEADLINE_S and not scan.unsaved
    ]
    quick_s = USABLE_DEADLINE * min(new.settings.deadline_s, USUAL_DEADLINE_S)
    ahead = [demand for scan, demand in demands.items() if scan not in patient]
    if not patient or not tail_s(ahead, capacity, quick_s) <= quick_s < tail_s([*demands.values()], capacity, quick_s):
        return []
    finishes_s = finish_times_s(ahead + [demands[scan] for scan in patient], capacity, MAX_DEADLINE_S)[len(ahead) :]
    left_s = (scan.last_frame_s + USABLE_DEADLINE * scan.settings.deadline_s - now_s for scan in patient)
    return patient if all(needed <= left for needed, left in zip(finishes_s, left_s, strict=True)) else []
