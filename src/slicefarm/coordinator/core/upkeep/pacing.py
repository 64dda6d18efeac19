"""How the copies of upkeep share requests, and how much of a store's time they get."""

from collections import defaultdict
from collections.abc import Container

from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.upkeep.room import Purpose
from slicefarm.coordinator.core.upkeep.targets import Copy

_BATCH_BYTES, _BATCH_BLOBS = 16e6, 512
STREAMS = 4
_ROUND_S, _SHORT_ROUND_S = 5.0, 1.0
_SHARE_BESIDE_SCANS, _SHARE_BESIDE_A_QUEUE, _QUEUE_REMEMBERED_S = 0.7, 0.1, 1.0


def batches_of(copies: list[Copy]) -> list[list[Copy]]:
    """Each is one request. They keep the order of their first copies."""
    batches, gathering = list[list[Copy]](), defaultdict[object, list[Copy]](list)
    for copy in copies:
        batch = gathering[key := (copy.source, copy.target, copy.purpose, copy.size_bytes, copy.is_damaged)]
        if not batch:
            batches.append(batch)
        batch.append(copy)
        if copy.is_damaged or len(batch) == _BATCH_BLOBS or (len(batch) + 1) * copy.size_bytes > _BATCH_BYTES:
            del gathering[key]
    return batches


def round_s(planning_s: float, repairs_wait: bool) -> float:
    """Each round needs a new plan, so even a short one lasts long enough to be worth that."""
    return min(_ROUND_S, max(_SHORT_ROUND_S, 10 * planning_s)) if repairs_wait else _ROUND_S


def streams_at(store: str, purpose: Purpose, fleet: Fleet) -> int:
    """How many requests it may take part in at once. Beside a scan, a repair need not wait for a mere move."""
    return 1 + (not purpose.can_wait) if _serves_a_scan(store, fleet) else STREAMS


def rest_s(copy: Copy, took_s: float, fleet: Fleet, closing: Container[str], is_urgent: bool) -> float:
    """After a request. It takes longer the less time scans leave, so this goes by what is spare.

    A mere move also gives way at the stores of scans that are `closing`, since it would lengthen their tails. While
    frames or slices queue, it all but stops, unless it `is_urgent`: overdue, or a repair or a drain is pending.
    """

    def has_a_queue(store: str) -> bool:
        return fleet.now_s - fleet.stores[store].queued_at_s < _QUEUE_REMEMBERED_S and _serves_a_scan(store, fleet)

    def share(store: str) -> float:
        gives_way = has_a_queue(store) or (copy.purpose.can_wait and store in closing)
        return (_SHARE_BESIDE_A_QUEUE if gives_way else _SHARE_BESIDE_SCANS) if _serves_a_scan(store, fleet) else 1

    if copy.purpose.can_wait and not is_urgent and (has_a_queue(copy.source) or has_a_queue(copy.target)):
        return 2 * _ROUND_S
    return min(took_s * (1 / min(share(copy.source), share(copy.target)) - 1), 2 * _QUEUE_REMEMBERED_S)


def _serves_a_scan(store: str, fleet: Fleet) -> bool:
    return any(store in homes or not homes for homes in fleet.homes.values())
