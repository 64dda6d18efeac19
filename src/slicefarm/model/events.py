"""The feed of what happens to scans.

The ledger keeps each event under `events/PAGE/GROUP/SEQ`, in the same transaction as the header that it tells of.
Only the latest pages are kept, and none from before the ledger last accepted a loss.
"""

from typing import Literal

import msgspec

from slicefarm.model.records import NUMBERS_A_PAGE, Header

EVENTS_PREFIX = "events/"
KEPT_PAGES = 113
"""That is at least 100,000 events."""

EventKind = Literal["accepted", "stalled", "resumed", "complete", "failed", "cancelled", "archived", "deleted"]


class Event(msgspec.Struct, frozen=True):
    seq: int
    scan: str
    event: EventKind
    token: str | None = None
    """Who caused it: a token's id, `operator`, or a setting such as `delete_after_s`. See `Header.token`."""


class Events(msgspec.Struct, frozen=True):
    """The answer to `GET /v1/events`."""

    events: list[Event]


class StoredEvent(msgspec.Struct, frozen=True, array_like=True):
    event: Event
    previous: int
    """The `seq` of its group's event before it. It shows a reader of that group whether any is missing."""


def event_between(before: Header | None, after: Header) -> EventKind | None:
    if not before or before.phase != after.phase:  # A rebuild brings scans that have ended.
        return after.phase if after.phase != "active" else "resumed" if before else "accepted"
    # A series gets this one when its errand ends, since its header covers only its flats and darks.
    return "archived" if after.in_archive and not (before.in_archive or after.is_series) else None


def seq_at_loss(unix_s: float) -> int:
    """Readers may have seen numbers that the ledger has lost. The feed goes on above any that can have been used."""
    return int(unix_s * 1000)


def kept_pages(last_seq: int) -> range:
    last = last_seq // NUMBERS_A_PAGE
    return range(max(0, last - KEPT_PAGES + 1), last + 1)


def page_prefix(page: int, group: str | None = None) -> str:
    return f"{EVENTS_PREFIX}{page:08x}/" + ("" if group is None else f"{group}/")


def event_key(seq: int, group: str) -> str:
    return f"{page_prefix(seq // NUMBERS_A_PAGE, group)}{seq:012x}"


def outdated_by(seq: int) -> list[str]:
    """The prefixes to delete along with writing this event."""
    page, place = divmod(seq, NUMBERS_A_PAGE)
    return [page_prefix(page - KEPT_PAGES)] if page >= KEPT_PAGES and not place else []


def events_in(values: dict[str, bytes]) -> list[StoredEvent]:
    found = (msgspec.msgpack.decode(value, type=StoredEvent) for value in values.values())
    return sorted(found, key=lambda stored: stored.event.seq)
