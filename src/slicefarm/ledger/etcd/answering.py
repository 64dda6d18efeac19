"""Getting a serving member's calls to etcd. Even an empty write to its log is dear, so calls share them."""

import asyncio

from slicefarm.ledger.batching import Batcher
from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.etcd import reads
from slicefarm.ledger.etcd.bundles import Bundle, pack
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.layout import Founding
from slicefarm.ledger.protocol import Applied, Reply, Request
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.loops import run_together

_OVERTAKE_AFTER_S = 0.05
"""A commit that went to a dead leader is never answered."""

_Read = tuple[Applied | None, int]
"""A reply, unless the request must go through the log, and the revision that must first be durable."""


class Answerer:
    def __init__(self, keyspace: Keyspace, founding: Founding) -> None:
        self._keyspace, self._founding = keyspace, founding
        self._commits = Batcher(self._commit_together, _OVERTAKE_AFTER_S)
        self._reads = Batcher(self._read_together, _OVERTAKE_AFTER_S)
        self.damage: DamagedError | None = None

    async def run(self) -> None:
        await run_together(self._commits.run(), self._reads.run())

    async def apply(self, request: Request) -> Reply:
        """A read that may wait costs nothing if it goes with another's commit."""
        if not request.may_wait_s and reads.is_plain_read(request, self._founding):
            applied, needed = await self._reads.submit(request)
            if applied:
                if self._keyspace.durable < needed:
                    await self._commits.submit(needed)
                return applied
        reply = await self._commits.submit(request, request.may_wait_s)
        assert reply
        return reply

    async def _commit_together(self, items: list[Request | int]) -> list[Reply | Problem | None]:
        """A number asks that this revision be durable. The commit before this one has usually seen to that."""
        try:
            requests = [item for item in items if isinstance(item, Request)]
            replies = iter(await self._keyspace.apply(requests, self._founding))
        except DamagedError as error:
            return [self._damaged(error)] * len(items)
        failure = None
        if any(isinstance(item, int) and item > self._keyspace.durable for item in items):
            try:
                await self._keyspace.commit_durably([])
            except Problem as problem:
                failure = problem
        return [next(replies) if isinstance(item, Request) else failure for item in items]

    async def _read_together(self, requests: list[Request]) -> list[_Read | Problem]:
        results: dict[int, _Read | Problem] = {}

        async def read(bundle: Bundle) -> None:
            try:
                reading = await self._keyspace.read(bundle, self._founding)
                results.update({at: (reading.replies.get(at), reading.needed) for at in bundle.positions})
            except DamagedError as error:
                results.update(dict.fromkeys(bundle.positions, self._damaged(error)))
            except Problem as problem:
                results.update(dict.fromkeys(bundle.positions, problem))

        await asyncio.gather(*map(read, pack(requests)))
        return [results[position] for position in range(len(requests))]

    def _damaged(self, error: DamagedError) -> Problem:
        self.damage = error
        return unavailable("This ledger member's copy is damaged, and is being replaced.")
