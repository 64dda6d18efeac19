"""What the leading coordinator answers to stores and workers."""

import itertools
import time
from collections.abc import Awaitable, Callable
from typing import Any

from slicefarm.coordinator.api.looking import locate
from slicefarm.coordinator.term import Term
from slicefarm.model.looking import Locate
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.model.messages.probes import Probed
from slicefarm.model.messages.stores import StoreOrders, StoreReport
from slicefarm.model.messages.work import Preview, Result, Searched
from slicefarm.model.messages.workers import WorkerReport
from slicefarm.model.report import RowCheck
from slicefarm.model.segments import outer_id

_LOADING_WAITS, _LOADING_WAIT_S = 40, 0.025
"""For the segments of volumes that a worker has from the last leader. Orders without them would end its sums."""
_TOGETHER_S = 0.05
"""A crowd's holds end together so often. Waking the leader for each would cost more than answering it."""


async def hear_store(term: Term, report: StoreReport) -> StoreOrders:
    term.read_clock()
    term.farm.store_reported(report)
    term.act()
    return term.farm.store_orders(report.members)


async def hear_worker(term: Term, report: WorkerReport) -> object:
    """This is how a worker pulls work: the answer is held for a moment, unless there is news that cannot wait."""
    for _ in range(_LOADING_WAITS):
        if term.farm.volumes.open_inherited(report):
            break
        await term.changed(report.boot, _LOADING_WAIT_S)
    worker = term.farm.worker_reported(report)
    if not worker.has_news:
        hold_s = min(worker.hold_s, term.farm.fleet.hold_of(worker))
        await term.changed(report.boot, max(HEARTBEAT_S, hold_s - (time.monotonic() + hold_s) % _TOGETHER_S))
    return term.packer.pack(term.farm.orders_for(worker), term.farm.catalog.leasable)


async def hear_results(term: Term, results: list[Result]) -> list[int]:
    """Returns the places of those that must be told again later. A 503 for all would hold up the worker's others.

    Each other row is then published, by this result or an earlier one, or not wanted just now.
    """
    farm, put_off, places = term.farm, list[int](), range(0)
    for batch in (list(batch) for _, batch in itertools.groupby(results, Result.batch)):
        places = range(places.stop, places.stop + len(batch))
        if scan := farm.catalog.computed(batch[0].scan_id):
            if not scan.header.ended:
                await term.look_for_frames(scan)  # The worker may have heard of frames from an earlier leader.
                if scan.settings.center is None or farm.staffing.may_have_ended(scan.queued):
                    continue  # Its worker has outlived a restore. It returns them again once they are asked for.
            if farm.publishing.must_put_off(scan, *batch):
                put_off += places
                continue
            with farm.containing(scan):
                farm.publishing.result_stored(scan, *batch)
    await term.settle()
    return put_off


async def hear_search(term: Term, searched: Searched) -> None:
    if scan := term.farm.catalog.open.get(outer_id(searched.scan_id)):
        with term.farm.containing(scan):
            term.farm.lifecycle.searched(searched)
        await term.settle()


async def hear_checks(term: Term, checks: list[tuple[str, RowCheck]]) -> None:
    for scan_id, check in checks:
        term.farm.publishing.row_checked(scan_id, check)
    await term.settle()


async def hear_preview(term: Term, preview: Preview) -> None:
    term.farm.previewing.preview_stored(preview)
    term.act()


async def hear_probe(term: Term, answer: tuple[str, str, Probed]) -> None:
    term.farm.link_probe_answered(*answer)
    term.act()


CALLS: dict[str, tuple[type, Callable[[Term, Any], Awaitable[object]]]] = {
    "/stores": (StoreReport, hear_store),
    "/locations": (Locate, locate),
    "/workers": (WorkerReport, hear_worker),
    "/results": (list[Result], hear_results),
    "/searches": (Searched, hear_search),
    "/checks": (list[tuple[str, RowCheck]], hear_checks),
    "/probes": (tuple[str, str, Probed], hear_probe),
    "/previews": (Preview, hear_preview),
}
