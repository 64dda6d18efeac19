"""Whether etcd would go on in its log just where its database left off.

etcd applies the committed entries after `consistent_index`, a number with no checksum. If that is wrong, or the
database lacks its last changes, writes are skipped or repeated. The last write is found in the log by its random tick.

A sound database can be ahead of its log, and a salvage that was cut short has then put other entries in those places.
So it is judged only if a write would be applied to it. Otherwise it stays as it is, which at worst is an old copy.
"""

import re
from collections.abc import Iterable

from slicefarm.ledger.checksums import unseal
from slicefarm.ledger.etcd.layout import TICK
from slicefarm.ledger.etcd.wal import Entry

_VARINT = rb"[\x80-\xff]*[\x00-\x7f]"
_WRITE = re.compile(rb"(?:\x08%s)?\x32%s\x12.\x12.\x0a.%s\x12(.)" % (_VARINT, _VARINT, TICK), re.DOTALL)
"""A request's id, and a transaction whose first step puts the tick, up to the size of its value."""


def resumes_in_place(applied: int, last_tick: bytes | None, entries_backwards: Iterable[Entry]) -> bool:
    """`applied` and the sealed `last_tick` are the database's."""
    applies_more = repeats = False
    for entry in entries_backwards:
        if entry.index <= applied and not applies_more:
            return True
        if write := _WRITE.match(entry.request):
            tick = entry.request[write.end() : write.end() + ord(write[1])]
            if entry.index <= applied:
                return tick == last_tick
            applies_more |= entry.is_committed
            repeats |= tick == last_tick and bool(unseal(TICK, tick))  # The ticks of 0.3.0 are all empty.
    return not (applies_more and repeats)
