"""What the leading coordinator answers to stores and workers."""

from aiohttp import web

from slicefarm.coordinator.term import Term
from slicefarm.model.messages import Preview, Result, Searched, StoreOrders, StoreReport, WorkerReport
from slicefarm.net.server import message_response, read_message


async def post_store_report(term: Term, request: web.Request) -> web.Response:
    term.farm.store_reported(await read_message(request, StoreReport))
    term.act()
    return message_response(StoreOrders(term.farm.fleet.stores_to_avoid))


async def post_worker_report(term: Term, request: web.Request) -> web.Response:
    """This is how a worker pulls work: the answer is held for a moment, unless there is news that cannot wait."""
    report = await read_message(request, WorkerReport)
    worker = term.farm.worker_reported(report)
    if not worker.has_news:
        await term.changed(report.boot, term.farm.fleet.hold_of(worker))
    return message_response(term.farm.orders_for(worker))


async def post_results(term: Term, request: web.Request) -> web.Response:
    """Once this is answered, each of the rows is published, by this result or an earlier one, or no longer wanted."""
    farm = term.farm
    for result in await read_message(request, list[Result]):
        if scan := farm.catalog.in_memory(result.scan_id):
            if not scan.header.ended:
                await term.look_for_frames(scan)  # The worker may have heard of frames from an earlier leader.
            farm.result_stored(scan, result)
    await term.settle()
    return message_response(None)


async def post_search(term: Term, request: web.Request) -> web.Response:
    searched = await read_message(request, Searched)
    if scan := term.farm.catalog.open.get(searched.scan_id):
        term.farm.search_ended(scan, searched.outcome)
        await term.settle()
        term.farm.search_settled(scan)
        term.act()
    return message_response(None)


async def post_preview(term: Term, request: web.Request) -> web.Response:
    term.farm.preview_stored(await read_message(request, Preview))
    term.act()
    return message_response(None)


ROUTES = [
    ("/stores", post_store_report),
    ("/workers", post_worker_report),
    ("/results", post_results),
    ("/searches", post_search),
    ("/previews", post_preview),
]
