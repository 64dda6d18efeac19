"""The ledger's indexes and totals, which spare a leader from reading every header. See `model.records`."""

from collections import defaultdict
from collections.abc import Mapping
from typing import TypeVar

import msgspec

from slicefarm.model.epochs import Epoch
from slicefarm.model.events import (
    Event,
    EventKind,
    StoredEvent,
    event_between,
    event_key,
    kept_pages,
    outdated_by,
    page_prefix,
)
from slicefarm.model.records import (
    ACTIVE_PREFIX,
    ENDED_PREFIX,
    HEADERS_PREFIX,
    NAMES_PREFIX,
    NUMBERS_A_PAGE,
    STALLED_PREFIX,
    TOTALS_PREFIX,
    Header,
    ListName,
    Phase,
    Totals,
    list_prefix,
)
from slicefarm.model.scan import group_of
from slicefarm.model.segments import is_inner

T = TypeVar("T")


class Indexes:
    def __init__(self, values: Mapping[str, bytes]) -> None:
        self.totals = {
            key.removeprefix(TOTALS_PREFIX): msgspec.msgpack.decode(value, type=Totals)
            for key, value in values.items()
            if key.startswith(TOTALS_PREFIX)
        }
        """By group."""
        self._last_event = max((totals.last_event for totals in self.totals.values()), default=0)
        self.feed_start, self.is_rebuilt = Epoch.found_in(values)
        """Its events come after the epoch's number."""

    @property
    def epoch(self) -> Epoch:
        return Epoch(self.feed_start, self.is_rebuilt)

    def may_lack_records(self, header: Header) -> bool:
        return self.epoch.may_lack_records(header)

    def change(
        self, name: str, before: Header | None, after: Header, kind: EventKind | None = None
    ) -> tuple[dict[str, bytes], list[str]]:
        """As `index`, and with the event that this change is, unless its `kind` is given."""
        if is_inner(after.id) or not (kind := kind or event_between(before, after)):
            return self.index(name, before, after)
        seq, totals = self.last_event() + 1, self.totals.setdefault(group_of(name), Totals())
        event = Event(seq, name, kind, after.token)
        stored = msgspec.msgpack.encode(StoredEvent(event, self.last_event(group_of(name))))
        before_loss = kept_pages(self._last_event) if self._last_event < self.feed_start else ()
        outdated = [page_prefix(page) for page in before_loss if page < seq // NUMBERS_A_PAGE] + outdated_by(seq)
        self._last_event = totals.last_event = seq
        put, gone = self.index(name, before, after)
        return put | {event_key(seq, group_of(name)): stored}, gone + outdated

    def last_event(self, group: str | None = None) -> int:
        return max(self.feed_start, self._last_event if group is None else self.totals.get(group, Totals()).last_event)

    @property
    def first_event_page(self) -> int:
        return max(self.feed_start // NUMBERS_A_PAGE, kept_pages(self._last_event).start)

    def index(self, name: str, before: Header | None, after: Header) -> tuple[dict[str, bytes], list[str]]:
        """What to put and which prefixes to delete, so that `after` is the scan's header."""
        group = group_of(name)
        totals = self.totals.setdefault(group, Totals())
        old, new = _keys(name, before) if before else {}, _keys(name, after)
        if before:
            _count(totals, before, -1)
        _count(totals, after, 1)
        totals.last_order = max(totals.last_order, after.number)
        put = {key: value for key, value in new.items() if old.get(key) != value}
        return put | {TOTALS_PREFIX + group: msgspec.msgpack.encode(totals)}, sorted(old.keys() - new.keys())

    def count(self, phase: Phase, group: str | None = None) -> int:
        return sum(totals.phases.get(phase, 0) for totals in self._of(group))

    def listed(self, name: ListName) -> int:
        return sum(sum(totals.pages.get(name, {}).values()) for totals in self.totals.values())

    @property
    def archived(self) -> int:
        return self.listed("list") + self.listed("segments") - self.listed("stored")

    def pages(self, name: ListName, group: str | None) -> list[tuple[int, int]]:
        """Each page of a list with how many scans it has, the newest first."""
        counts: defaultdict[int, int] = defaultdict(int)
        for totals in self._of(group):
            for page, count in totals.pages.get(name, {}).items():
                counts[page] += count
        return sorted(counts.items(), reverse=True)

    def _of(self, group: str | None) -> list[Totals]:
        return [totals for each, totals in self.totals.items() if group in (None, each)]


def _keys(name: str, header: Header) -> dict[str, bytes]:
    """No key that is ever deleted is the beginning of another."""
    encoded = msgspec.msgpack.encode(header)
    keys = {HEADERS_PREFIX + name: encoded, NAMES_PREFIX + header.id: name.encode()}
    for listed in _lists(header):
        prefix = list_prefix(listed, header.number // NUMBERS_A_PAGE, group_of(name))
        keys[f"{prefix}{header.number:012x}"] = name.encode()
    if header.phase != "deleted" and not header.manifest:
        index = ENDED_PREFIX if header.ended else ACTIVE_PREFIX if header.phase == "active" else STALLED_PREFIX
        keys[f"{index}{name}/"] = encoded
    return keys


def _lists(header: Header) -> list[ListName]:
    if header.phase == "deleted":
        return []
    own: ListName = "segments" if is_inner(header.id) else "list"
    return [own, "stored"] if header.on_stores else [own] if header.archived_twice else [own, "once"]


def _count(totals: Totals, header: Header, sign: int) -> None:
    """A series counts for its segments."""
    if is_own := not is_inner(header.id):
        _add(totals.phases, header.phase, sign)
    if is_own and header.phase != "deleted":
        totals.size_bytes += sign * round(header.size_bytes)
        totals.reserved_bytes += sign * header.reserved_bytes
    for listed in _lists(header):
        _add(totals.pages.setdefault(listed, {}), header.number // NUMBERS_A_PAGE, sign)
        if not totals.pages[listed]:
            del totals.pages[listed]


def _add(counts: dict[T, int], key: T, change: int) -> None:
    counts[key] = counts.get(key, 0) + change
    if not counts[key]:
        del counts[key]
