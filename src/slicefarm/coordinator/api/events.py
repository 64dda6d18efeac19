"""Reading the feed of events from the ledger."""

from aiohttp import web

from slicefarm.coordinator.api.requests import count, wait_s
from slicefarm.coordinator.term import Term
from slicefarm.model.errors import Problem
from slicefarm.model.events import EVENTS_PREFIX, Event, Events, event_key, events_in, page_prefix
from slicefarm.model.records import NUMBERS_A_PAGE
from slicefarm.net.server import GROUP, json_response


async def get_events(term: Term, request: web.Request) -> web.Response:
    indexes, group, after = term.farm.catalog.indexes, request[GROUP], count(request, "after", 0)
    if after > indexes.last_event():
        raise _missed(f"There has been no event {after}, so this is another cluster, or its ledger was put back.")
    if is_new_reader := "after" not in request.query:
        after = max(indexes.feed_start, indexes.first_event_page * NUMBERS_A_PAGE - 1)
    elif after < indexes.feed_start:
        raise _missed(f"The ledger has been restored since event {after}, and may have lost later ones.")
    await term.until(EVENTS_PREFIX, lambda: indexes.last_event(group) > after, wait_s(request))
    if (last := indexes.last_event(group)) <= after:
        return json_response(Events([]))
    await term.settle()
    events = list[Event]()
    for page in range(max((after + 1) // NUMBERS_A_PAGE, indexes.first_event_page), last // NUMBERS_A_PAGE + 1):
        prefix = page_prefix(page, group)
        start = prefix if group is None else max(prefix, event_key(after + 1, group))
        for stored in events_in(await term.ledger.read_prefix(prefix, start)):
            if after < (seq := stored.event.seq) <= last:
                if (seq - 1 if group is None else stored.previous) > after and (events or not is_new_reader):
                    break
                events.append(stored.event)
                after = seq
        if events:
            break
    if not events and not is_new_reader:
        raise _missed(f"Some events after {after} are no longer kept.")
    if ended := {each.scan for each in events if each.event in ("complete", "failed", "cancelled")}:
        await term.manifests.require_firsts(await term.history.headers(list(ended)))  # The reader may take a backup.
    return json_response(Events(events))


def _missed(why: str) -> Problem:
    return Problem(410, "events_missed", f"{why} List the scans to catch up, and ask again without `after`.")
