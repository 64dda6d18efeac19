"""The ledger's operations on one etcd member."""

import asyncio
import os
from collections.abc import AsyncIterator, Sequence

import msgspec

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.etcd import gateway as etcd
from slicefarm.ledger.etcd.bundles import Bundle, pack
from slicefarm.ledger.etcd.gateway import Committed, Gateway, Json, only
from slicefarm.ledger.etcd.layout import ALARM, DATA, FOUNDING, TICK, WITNESS, Contents, Founding, sealed_put, unsealed
from slicefarm.ledger.protocol import MAX_BYTES, MAX_KEYS, Rank, Reply, Request, key_range
from slicefarm.model.errors import Problem


class Keyspace:
    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway

    async def apply(self, requests: list[Request], founding: Founding) -> list[Reply | Problem]:
        """Applies concurrent requests in some order."""
        replies: dict[int, Reply | Problem] = {}

        async def commit(bundle: Bundle) -> None:
            try:
                replies.update(bundle.replies(await self._commit_durably(bundle.steps(founding)), founding))
            except Problem as problem:
                replies.update({position: problem for each in bundle.by_caller.values() for position in each})

        await asyncio.gather(*map(commit, pack(requests)))
        return [replies[position] for position in range(len(requests))]

    async def load(self, contents: Contents) -> None:
        """Fills a new cluster, in transactions of a size that it takes."""
        batch, size = list[Json](), 0
        for key, value in contents.records.items():
            if len(batch) == MAX_KEYS or size > MAX_BYTES // 2:
                await self._commit(batch)
                batch, size = [], 0
            batch.append(sealed_put(key, value))
            size += len(key) + len(value)
        await self._commit(batch)

    async def open(self, contents: Contents) -> None:
        """Declares that a cluster loaded with `contents` is the ledger from now on."""
        founding = Founding(contents.rank.generation + 1 if contents.rank else 1, contents.stamps)
        record = sealed_put(FOUNDING, msgspec.msgpack.encode(founding))
        await self._commit([etcd.nest([etcd.absent(only(FOUNDING))], [record])])

    async def founding(self) -> Founding | None:
        found = unsealed((await self._commit_durably([etcd.get(only(FOUNDING))])).records)
        return msgspec.msgpack.decode(found[FOUNDING], type=Founding) if found else None

    async def clear_alarm(self) -> None:
        await self._commit_durably([etcd.delete(key_range(ALARM))])

    async def audit(self) -> None:
        """Raises `DamagedError` if any record in this member's copy fails its checksum."""
        async for page in self._pages():
            unsealed(page.kvs)

    async def dump(self) -> Contents | None:
        """The copy of a member that nobody writes to. None if its cluster was never opened."""
        pages = [page async for page in self._pages()]
        records = {record.key: record for page in pages for record in page.kvs}
        values = unsealed(list(records.values()))
        if FOUNDING not in values:
            return None
        # A cluster starts at revision 1, and each later one is a tick. A flipped bit must not make a copy look newer.
        revision = pages[-1].header.revision
        if TICK not in records or records[TICK].version != revision - 1:
            raise DamagedError("Its revision does not match its count of writes.")
        founding = msgspec.msgpack.decode(values[FOUNDING], type=Founding)
        stamps = {
            caller.decode(): founding.stamp(records[key].mod_revision)
            for key, caller in values.items()
            if key.startswith(WITNESS)
        }
        return Contents(
            Rank(founding.generation, revision - records[FOUNDING].mod_revision),
            {key: value for key, value in values.items() if key.startswith((DATA, ALARM))},
            founding.stamps | stamps,
        )

    async def _pages(self) -> AsyncIterator[etcd.Range]:
        start, end = b"\0", b"\xff"
        while True:
            yield (page := await self._gateway.read_own_copy((start, end), MAX_KEYS))
            if not page.more:
                return
            start = page.kvs[-1].key + b"\0"

    async def _commit(self, steps: Sequence[Json]) -> Committed:
        return await self._gateway.commit([sealed_put(TICK, os.urandom(8)), *steps])

    async def _commit_durably(self, steps: Sequence[Json]) -> Committed:
        """Returns once two disks hold not only the transaction, but the fact that it is committed.

        Salvage drops whatever a disk does not know to be committed, and etcd syncs that knowledge only along with a
        later entry. The entry must come from the same leader, as a new one may not have the knowledge yet.
        """
        committed = await self._commit(steps)
        term = committed.header.raft_term
        while (later_term := (await self._commit([])).header.raft_term) != term:
            term = later_term
        return committed
