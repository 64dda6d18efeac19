"""A scan's last frames that stores have and the ledger does not, and a centre that was found from them.

Workers compute with both at once, and tell nothing of it until they have heard that the ledger has the same.
So whatever is wrong here costs only time, and it goes with a takeover.
"""

from msgspec.structs import replace

from slicefarm.model.messages.work import Searched
from slicefarm.model.records import Record


class Pending:
    def __init__(self) -> None:
        self.frames: dict[int, Record] = {}
        """By position."""
        self.losers = 0
        self.search: Searched | None = None
        """It names some of them."""

    def add(self, position: int, record: Record) -> None:
        """The first for a slot is the most likely to win it. A resend may reach another store, if that one fails."""
        if (first := self.frames.setdefault(position, record)).is_same_frame(record):
            self.frames[position] = replace(first, holders=tuple(dict.fromkeys(first.holders + record.holders)))

    def saved(self, position: int, record: Record) -> None:
        if not self.frames.pop(position, record).is_same_frame(record):
            self.losers += 1
            self.search = None
