"""Whether etcd would go on in its log just where its database left off.

etcd applies the committed entries after `consistent_index`, a number with no checksum. If that is wrong, or the
database lacks its last changes, writes are skipped or repeated. The last write is found in the log by its random tick.

A sound database can be ahead of its log, and a salvage that was cut short has then put other entries in those places.
So it is judged only if a write would be applied to it. Otherwise it stays as it is, which at worst is an old copy.

Just after a member was sent a whole copy, its log lacks that last write. The writes in it then need an `Anchor`.
"""

import contextlib
import itertools
import re
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from slicefarm.ledger.checksums import DamagedError, unseal
from slicefarm.ledger.etcd.layout import CONFIRMING_TICK, TICK
from slicefarm.ledger.etcd.wal import Entry

_VARINT = rb"[\x80-\xff]*[\x00-\x7f]"
_WRITE = re.compile(rb"(?:\x08%s)?\x32%s\x12.\x12.\x0a.%s\x12(.)" % (_VARINT, _VARINT, TICK), re.DOTALL)
"""A request's id, and a transaction whose first step puts the tick, up to the size of its value."""


SHORT_LOG = 100
"""A longer one has a confirmation that etcd applies, or else nobody has been writing."""


class Anchor(NamedTuple):
    """A write in a short log, and the revision that it must get."""

    tick: bytes
    revision: int | None
    """None if the log confirms no write. This is then its first, and nothing acknowledged rests on it or later ones."""


def resumes_in_place(applied: int, last_tick: bytes | None, entries_backwards: Iterable[Entry]) -> bool:
    """`applied` and the sealed `last_tick` are the database's."""
    applies_more = repeats = False
    for entry in entries_backwards:
        if entry.index <= applied and not applies_more:
            return True
        if (tick := _sealed_tick(entry.request)) is not None:
            if entry.index <= applied:
                return tick == last_tick
            applies_more |= entry.is_committed
            repeats |= tick == last_tick and bool(unseal(TICK, tick))  # The ticks of 0.3.0 are all empty.
    return not (applies_more and repeats)


def has_writes_after(applied: int, entries_backwards: Iterable[Entry]) -> bool:
    later = itertools.takewhile(lambda entry: entry.index > applied, entries_backwards)
    return any(entry.is_committed and _sealed_tick(entry.request) is not None for entry in later)


def anchor_of(entries: Sequence[Entry], requests: Iterable[bytes]) -> Anchor | None:
    """`entries` are all of the log, in their order. A confirmation among the `requests` need not be committed."""
    confirmed = dict(CONFIRMING_TICK.unpack(tick) for tick in _ticks(requests) if len(tick) == CONFIRMING_TICK.size)
    writes = _ticks(entry.request for entry in entries if entry.is_committed)
    tick = next((tick for tick in writes if tick in confirmed), writes[0] if writes else None)
    return Anchor(tick, confirmed.get(tick)) if tick else None


def _ticks(requests: Iterable[bytes]) -> list[bytes]:
    ticks = []
    for sealed in filter(None, map(_sealed_tick, requests)):
        with contextlib.suppress(DamagedError):  # The log's end is torn.
            ticks.append(unseal(TICK, sealed))
    return ticks


def _sealed_tick(request: bytes) -> bytes | None:
    write = _WRITE.match(request)
    return request[write.end() : write.end() + ord(write[1])] if write else None
