"""Adding entries to blocks, by compare-and-set, whichever back end holds them.

Consecutive frames reach different stores, which would keep failing each other's compare-and-set of the block that those
share. So the member that they call gathers their additions, and makes one for all. It remembers the blocks that it
wrote last, and so seldom has to read. That memory is only a guess, which the back end checks like any expectation.
Claims are treated alike, so that binding a scan to its acquisition costs no call of its own.

One caller's request *carries* that transaction. Each other caller gets an empty one beside it, so that the ledger
checks its mark and gives it a stamp, just as if it had written by itself. While additions are being gathered, other
writes wait to go with the next.
"""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable, Callable, Mapping, MutableMapping

from cachetools import TTLCache
from msgspec.structs import replace

from slicefarm.ledger.batching import Batcher
from slicefarm.ledger.protocol import MAX_ADDING_KEYS, Applied, Reply, Request, Txn
from slicefarm.model.acquisitions import QUERY
from slicefarm.model.blocks import Block, Entries, add_entries
from slicefarm.model.clocks import Clocks, Moment
from slicefarm.model.errors import Problem, unavailable

_REMEMBERED_BLOCKS, _REMEMBERED_S = 4096, 30.0
"""A block is soon full, and then nobody adds to it again."""
_MOST_GAPS = 3.5
"""A write costs etcd about the same however large it is, so a flood is gathered for longer."""
_MOST_TRIES = 20
"""Each that fails is another member's success. The callers try again, unless they have left by then."""
_DROPPED_AFTER_S = 2.0
"""etcd takes 6 s to give up a write that it has passed to a dead leader, and all additions would wait behind that."""

_Known = dict[str, bytes | None]


class Merger:
    def __init__(self, apply: Callable[[Request], Awaitable[Reply]], place: int, gather_s: float = 0) -> None:
        """`place` is this member's, in the configuration."""
        self._back_end, self._place = apply, place
        self._blocks: MutableMapping[str, bytes | None] = TTLCache(_REMEMBERED_BLOCKS, _REMEMBERED_S, time.monotonic)
        """As they were last seen."""
        self._token: str | None = None
        self._clocks = Clocks("", most_read=1)
        self._had_to_read = False
        """If so, the next transaction will probably have to as well."""
        self._batcher = Batcher(self._answer_all, gather_s=gather_s)
        self._gather_s = gather_s
        self._added_at = self._period_s = 0.0
        """In a flood, the next addition follows the last within this time."""
        self.run = self._batcher.run

    async def apply(self, request: Request) -> Reply:
        if request.txn.add:
            return await self._batcher.submit(request)
        self._clocks.heard(request.txn.at, time.monotonic())
        if request.txn.put and time.monotonic() < self._added_at + (period_s := self._period_s):
            request = replace(request, may_wait_s=max(request.may_wait_s, period_s))
        reply = await self._back_end(request)
        is_timed = request.txn.at and isinstance(reply, Applied)
        return replace(reply, at=self._clocks.at(time.monotonic())) if is_timed else reply

    async def _answer_all(self, requests: list[Request]) -> list[Reply | Problem]:
        replies, waiting = dict[int, Reply | Problem](), deque(enumerate(requests))
        while waiting:
            group = self._next_group(waiting)
            try:
                await self._answer(group, replies)
            except Problem as problem:
                replies |= dict.fromkeys(group.keys() - replies.keys(), problem)
        allowed_s = sum(request.may_wait_s for request in requests)
        gap_s = self._batcher.gather_s = min(max(self._gather_s, allowed_s), _MOST_GAPS * self._gather_s)
        is_flood = gap_s > self._gather_s or len(requests) > 1
        self._added_at, self._period_s = time.monotonic(), (gap_s + 2 * self._gather_s) * is_flood
        replies |= {at: replace(it, gathers_s=gap_s) for at, it in replies.items() if isinstance(it, Applied)}
        return [replies[place] for place in range(len(requests))]

    def _next_group(self, waiting: deque[tuple[int, Request]]) -> dict[int, Request]:
        """A caller that this generation has not served yet goes alone, since the ledger may refuse it."""
        group, keys = dict[int, Request](), 0
        while waiting:
            place, request = waiting[0]
            keys, is_new = keys + request.txn.key_count(), request.token != self._token
            if group and (is_new or keys > MAX_ADDING_KEYS):
                break
            group[place] = waiting.popleft()[1]
            if is_new:
                break
        return group

    async def _answer(self, group: Mapping[int, Request], replies: dict[int, Reply | Problem]) -> None:
        seen, rival = _Known(), None
        for attempt in range(_MOST_TRIES):
            if not (left := {place: request for place, request in group.items() if place not in replies}):
                return
            txn, taken = self._merged(left, seen)
            txn = replace(txn, read=list(txn.expect)) if attempt or self._had_to_read else txn
            carrier, *others = left
            carried, *stamped = await asyncio.gather(
                self._carry(left[carrier], txn),
                *(self._stamp(left[place]) for place in others),
            )
            replies |= {at: it for at, it in zip(others, stamped, strict=True) if not isinstance(it, Applied)}
            if not isinstance(carried, Applied):
                replies[carrier] = carried
            elif carried.succeeded:
                self._token, self._had_to_read = carried.token, attempt > 0
                claimed = {key: txn.expect[key] for request in left.values() for key in request.txn.claim}
                self._blocks.update(claimed | txn.put)
                for place, reply in zip(left, [carried, *stamped], strict=True):
                    if isinstance(reply, Applied) and reply.stamp < carried.stamp:
                        reply = await self._stamp(left[place])
                    if isinstance(reply, Applied):
                        reply = Applied(reply.stamp, reply.token, place in taken, {}, taken.get(place, {}), rival)
                    replies[place] = reply
                return
            else:
                seen = {key: carried.values.get(key) for key in txn.read}
                blocks = {key: seen[key] for request in left.values() for key in request.txn.add if key in seen}
                rival = self._earlier_rival(blocks) if rival is None else rival
                self._blocks.update(blocks)
        raise unavailable("Other members of the ledger keep adding to the same blocks.")

    def _merged(self, requests: Mapping[int, Request], seen: _Known) -> tuple[Txn, dict[int, dict[str, Entries]]]:
        """One transaction for all, and what was taken already of each request that succeeds if that does."""
        expect, blocks, taken = _Known(), dict[str, Entries](), dict[int, dict[str, Entries]]()
        changed, claimed = dict[str, Moment](), dict[str, bytes]()
        for place, request in requests.items():
            for key, value in request.txn.expect.items():
                expect.setdefault(key, seen.get(key, value))
            for key in (claim := request.txn.claim):
                expect.setdefault(key, seen.get(key, self._blocks.get(key)))
            held = {key: claimed.get(key, expect[key]) or value for key, value in claim.items()}
            may_claim = all(held[key].partition(QUERY)[0] == value for key, value in claim.items())
            if may_claim and request.txn.expect.items() <= expect.items():
                taken[place] = {}
                claimed |= {key: value for key, value in claim.items() if expect[key] != value}
                for key, more in request.txn.add.items():
                    if key not in blocks:
                        blocks[key] = Block.decode(expect.setdefault(key, self._blocks.get(key))).entries
                    if there := add_entries(blocks[key], more):
                        taken[place][key] = there
                    if len(there) < len(more):
                        changed[key] = request.txn.at
        put = {key: Block(blocks[key], self._place, at).encode() for key, at in changed.items()}
        return Txn(expect=expect, put=put | claimed), taken

    def _earlier_rival(self, found: _Known) -> int | None:
        """A member before this one that has added to a block since this one saw it, and so is serving."""
        changed = (value for key, value in found.items() if self._blocks.get(key, value) != value)
        writers = (Block.decode(value).writer for value in changed)
        return min((place for place in writers if place is not None and place < self._place), default=None)

    async def _carry(self, request: Request, txn: Txn) -> Reply:
        try:
            async with asyncio.timeout(_DROPPED_AFTER_S if request.replicated else None):
                return await self._back_end(replace(request, txn=txn, may_wait_s=0))
        except TimeoutError:
            raise unavailable("etcd has not answered a write.") from None

    async def _stamp(self, request: Request) -> Reply | Problem:
        try:
            return await self._carry(request, Txn())
        except Problem as problem:
            return problem
