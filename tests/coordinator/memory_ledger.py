"""A ledger in a dictionary, which records its transactions."""

from slicefarm.coordinator.core.writes import Write
from slicefarm.ledger.client import Outcome
from slicefarm.model.errors import unavailable
from tests.coordinator.stage import add_to_blocks, apply, under


class MemoryLedger:
    last_call, gathers_s, disk_hangs = ("now", 1), 0, False

    def __init__(self, values=None):
        self.values, self.lose_next_answer, self.history = {} if values is None else values, False, []
        self.served = set()
        """The keys that were read."""

    async def transact(self, *, expect=None, put=None, delete_prefixes=(), read=(), may_wait_s=0, at=None):
        self.history.append({"expect": expect, "put": put})
        if succeeded := all(self.values.get(key) == value for key, value in (expect or {}).items()):
            apply(self.values, Write(put or {}, delete_prefixes))
        if self.lose_next_answer:
            self.lose_next_answer = False
            raise unavailable("timed out")
        self.served.update(read)
        return Outcome(succeeded, {key: self.values[key] for key in read if key in self.values})

    async def add(self, entries, expect, at=None, may_wait_s=0, claim=None):
        is_expected = all(self.values.get(key) == value for key, value in expect.items())
        is_expected &= all(self.values.get(key, value) == value for key, value in (claim or {}).items())
        self.values.update(claim if claim and is_expected else {})
        taken = add_to_blocks(self.values, entries, at) if is_expected else None
        await self.transact()
        return taken

    async def read_prefix(self, prefix, start="", may_wait_s=0):
        await self.transact()
        self.served.update(found := {key: value for key, value in under(self.values, prefix).items() if key >= start})
        return found

    async def first_key(self, prefix, start):
        return min((key for key in await self.read_prefix(prefix) if key >= start), default=None)
