"""The ledger's operations on one etcd member."""

import asyncio
import contextlib
import math
import os
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any

import msgspec

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.etcd import gateway as etcd
from slicefarm.ledger.etcd import reads
from slicefarm.ledger.etcd.bundles import Bundle, pack
from slicefarm.ledger.etcd.gateway import Committed, Gateway, Json, only
from slicefarm.ledger.etcd.layout import (
    ALARM,
    CONFIRMING_TICK,
    DATA,
    DELETED,
    FOUNDING,
    LAST_CALL,
    LOSS,
    TICK,
    TICK_BYTES,
    Contents,
    Founding,
    calls_of,
    roster_in,
    sealed_put,
    unsealed,
)
from slicefarm.ledger.etcd.paging import Listing, Probe, Unread
from slicefarm.ledger.etcd.replay import SHORT_LOG, Anchor
from slicefarm.ledger.lineage import LEGACY, Lineage, Rank
from slicefarm.ledger.protocol import ACCEPTER, MAX_BYTES, MAX_KEYS, Reply, Request, key_range, loss_record, rolled_back
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.loops import Bell

_READING_LANES, _WRITING_LANES = 8, 2
"""Most of the work is in etcd's JSON, which takes one core for each request."""
_AUDITED_BYTES = 1 << 17
"""At a time. etcd and this process need several times a page's size, and do not give that memory back."""
_LOOKS, _LOOK_AGAIN_S = 20, 0.05

_Pages = dict[etcd.Span, tuple[int, etcd.Range]]
"""Each with the revision that it was read at."""


class Keyspace:
    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway
        self._durable = 0
        """No salvage would drop the revisions up to this one. See `commit_durably`."""
        self.committed_at = -math.inf
        self._under_way: dict[asyncio.Timeout, float] = {}

    async def apply(self, requests: list[Request], founding: Founding) -> list[Reply | Problem]:
        """Applies concurrent requests in some order."""
        replies: dict[int, Reply | Problem] = {}

        async def commit(bundle: Bundle) -> None:
            try:
                replies.update(await self._answer(bundle, founding))
            except Problem as problem:
                replies.update(dict.fromkeys(bundle.positions, problem))

        await asyncio.gather(*map(commit, pack(requests)))
        return [replies[position] for position in range(len(requests))]

    async def _answer(self, bundle: Bundle, founding: Founding) -> Mapping[int, Reply | Problem]:
        if reads.only_reads(bundle, founding):
            committed = await self.commit(reads.steps_of(bundle), tick := os.urandom(TICK_BYTES))
            if reading := reads.reading_of(bundle, committed, founding):
                # A salvage checks the database against a confirmation among its last revisions.
                if max(reading.needed, committed.header.revision - SHORT_LOG // 2) > self._durable:
                    await self._confirm(committed, tick)
                return reading.replies
        return bundle.replies(await self.commit_durably(bundle.steps(founding)), founding)

    async def load(self, contents: Contents) -> None:
        """Fills a new cluster, in transactions of a size that it takes."""
        batches = _batches(contents.records)

        async def lane() -> None:
            for batch in batches:
                await self.commit(batch)

        await _in_lanes(lane, _WRITING_LANES)

    async def open(self, founding: Founding) -> None:
        """Declares that a cluster that has been loaded is the ledger from now on."""
        record = sealed_put(FOUNDING, msgspec.msgpack.encode(founding))
        await self.commit([etcd.nest([etcd.absent(only(FOUNDING))], [record])])

    async def founding(self) -> Founding | None:
        found = unsealed((await self.commit_durably([etcd.get(only(FOUNDING))])).records)
        return msgspec.msgpack.decode(found[FOUNDING], type=Founding) if found else None

    async def accept_loss(self, at: float) -> None:
        call = sealed_put(calls_of(ACCEPTER)[0], ACCEPTER.encode())
        await self.commit_durably([etcd.delete(key_range(ALARM)), sealed_put(LOSS, loss_record(at)), call])

    async def stamps(self, founding: Founding) -> dict[str, int]:
        found = (await self.commit([etcd.get(key_range(ALARM), limit=1), etcd.get(key_range(LAST_CALL))])).records
        if found and found[0].key.startswith(ALARM):
            raise rolled_back(found[0].key.removeprefix(ALARM).decode())
        return founding.stamps_with(found)

    async def audit(self, compare: Callable[[Probe, Listing], Awaitable[object]], hurry: bool = False) -> None:
        """Raises `DamagedError` if any record in this member's copy fails its checksum. Has each page compared.

        In a hurry, a page that cannot be read or compared is tried until it can.
        """

        async def check(span: Unread, page: etcd.Range) -> None:
            unsealed(page.kvs)
            await compare(Probe(span, page.header.revision), Listing.of(page))

        if hurry:
            await self._read_all(check, _READING_LANES, persist=True)
        else:
            await self._read_all(check, 1, page_bytes=_AUDITED_BYTES)

    async def count_keys(self) -> tuple[Probe, Listing]:
        """All of them, as a page of one."""
        page = await self._keys_in(span := Unread(limit=1), 0)
        return Probe(span, page.header.revision), Listing.of(page)

    async def listing(self, probe: Probe) -> Listing:
        """The member that asks may be a moment ahead."""
        for _ in range(_LOOKS):
            if (await self._gateway.read_own_copy(only(TICK))).header.revision >= probe.revision:
                break
            await asyncio.sleep(_LOOK_AGAIN_S)
        return Listing.of(await self._keys_in(probe.span, probe.revision))

    async def _keys_in(self, span: Unread, revision: int) -> etcd.Range:
        return await self._gateway.read_own_copy((span.start, span.end), span.limit, revision, keys_only=True)

    async def check_deletions(self) -> None:
        """Raises `DamagedError` if a key has outlived its deletion, as far back as etcd keeps its history."""
        deletions, read = list[tuple[bytes, int]](), self._gateway.read_own_copy
        with _until_compacted():
            while found := (await read(only(DELETED), revision=deletions[-1][1] - 1 if deletions else 0)).kvs:
                prefixes = msgspec.msgpack.decode(unsealed(found)[DELETED], type=list[bytes])
                deletions += [(prefix, found[0].mod_revision) for prefix in prefixes]

        async def lane() -> None:
            with _until_compacted():
                for prefix, revision in unchecked:
                    if (await read(key_range(prefix), 1, revision)).count:
                        raise DamagedError(f"The deletion of {prefix[:200]!r} has missed a key.")

        unchecked = iter(deletions)
        await _in_lanes(lane, _READING_LANES)

    async def _last_proven_revision(self, anchor: Anchor | None) -> int:
        """If the database lacked changes from before its log begins, all later ones are under the wrong revisions."""

        async def tick_at(revision: int) -> bytes:
            return unsealed((await self._gateway.read_own_copy(only(TICK), revision=revision)).kvs).get(TICK, b"")

        last = proven = (await self._gateway.read_own_copy(only(TICK))).header.revision
        with _until_compacted():
            for revision in range(last, max(1, last - SHORT_LOG), -1):
                if len(tick := await tick_at(revision)) == CONFIRMING_TICK.size:
                    confirmed, confirmed_at = CONFIRMING_TICK.unpack(tick)
                    if confirmed_at >= revision or await tick_at(confirmed_at) != confirmed:
                        raise DamagedError(f"The write of revision {confirmed_at} is lost, or under another.")
                if anchor and tick == anchor.tick and revision != anchor.revision:
                    if anchor.revision:
                        raise DamagedError(f"The write of revision {anchor.revision} is under another.")
                    if await self._confirms_writes_at(revision - 1):
                        proven = revision - 1
        return proven

    async def _confirms_writes_at(self, revision: int) -> bool:
        """Releases up to 0.7.0 named no write that they confirmed."""
        found = unsealed((await self._gateway.read_own_copy(only(FOUNDING), revision=revision)).kvs)
        return bool(found) and msgspec.msgpack.decode(found[FOUNDING], type=Founding).lineage.token != LEGACY

    async def dump(self, anchor: Anchor | None = None) -> Contents | None:
        """The copy of a member that nobody writes to. None if its cluster was never opened."""
        await self.check_deletions()
        return await self._contents_at(await self._last_proven_revision(anchor), {})

    async def snapshot(self) -> Contents | None:
        """The copy of a member that serves, with every write that has ended.

        etcd may drop a revision before all of it is read. The reading then moves on to a later one.
        """
        kept: _Pages = {}
        while True:
            with _until_compacted():
                return await self._contents_at((await self.commit_durably([])).header.revision, kept)

    async def _bring_up_to(self, revision: int, kept: _Pages) -> None:
        """Reads the pages that are lacking, or have changed."""

        async def drop_changed() -> None:
            for span, (since, page) in unchecked:
                changes = await self._gateway.changes_in(span, since, revision)
                if changes.kvs or changes.count != len(page.kvs):
                    del kept[span]

        async def keep(span: Unread, page: etcd.Range) -> None:
            kept[span.start, page.kvs[-1].key + b"\0" if page.more else span.end] = revision, page

        unchecked = iter(list(kept.items()))
        await _in_lanes(drop_changed, _READING_LANES)
        await self._read_all(keep, _READING_LANES, revision, spans=Unread().without(kept))

    async def _contents_at(self, revision: int, kept: _Pages) -> Contents | None:
        await self._bring_up_to(revision, kept)
        pages = [page for _, page in kept.values()]
        records = {record.key: record for page in pages for record in page.kvs}
        values = unsealed(list(records.values()))
        if FOUNDING not in values:
            return None
        # A cluster starts at revision 1, and each later one is a tick. A flipped bit must not make a copy look newer.
        if TICK not in records or records[TICK].version != revision - 1:
            raise DamagedError("Its revision does not match its count of writes.")
        founding = msgspec.msgpack.decode(values[FOUNDING], type=Founding)
        is_legacy, roster = founding.lineage.token == LEGACY, roster_in(list(records.values()))
        return Contents(
            Rank(founding.generation, revision - records[FOUNDING].mod_revision),
            {key: value for key, value in values.items() if key.startswith((DATA, ALARM))},
            founding.stamps_with(list(records.values())),
            sorted(set(roster.names.values())),
            Lineage(f"{LEGACY}{pages[-1].header.cluster_id:x}") if is_legacy else founding.lineage,
            roster.least_majority,
        )

    async def _read_all(
        self,
        take: Callable[[Unread, etcd.Range], Awaitable[None]],
        lanes: int,
        revision: int = 0,
        persist: bool = False,
        page_bytes: int = MAX_BYTES,
        spans: Sequence[Unread] = (Unread(),),
    ) -> None:
        unread, reading, progress = list(spans), 0, Bell()

        async def lane() -> None:
            nonlocal reading
            while unread or reading:
                if not unread:
                    await progress.wait()
                    continue
                span, reading = unread.pop(), reading + 1
                try:
                    page = await self._gateway.read_own_copy((span.start, span.end), span.limit, revision)
                    await take(span, page)
                    unread.extend(span.after(page, page_bytes))
                except Problem:
                    if span.limit == 1:
                        if not persist:
                            raise
                        await asyncio.sleep(_LOOK_AGAIN_S)
                    unread.append(replace(span, limit=1))  # The page may have been too large to come in time.
                reading -= 1
                progress.ring()

        await _in_lanes(lane, lanes)

    async def commit(self, steps: Sequence[Json], tick: bytes = b"") -> Committed:
        try:
            async with asyncio.timeout(None) as ending:
                self._under_way[ending] = time.monotonic()
                committed = await self._gateway.commit([sealed_put(TICK, tick or os.urandom(TICK_BYTES)), *steps])
        except TimeoutError as error:
            raise unavailable("etcd has changed its leader.") from error
        finally:
            self._under_way.pop(ending, None)
        self.committed_at = time.monotonic()
        return committed

    def give_up_commits(self, began_before_s: float) -> None:
        """One that went to a former leader is never answered. As after any 503, it may still have landed."""
        for ending in [ending for ending, began_s in self._under_way.items() if began_s < began_before_s]:
            del self._under_way[ending]
            ending.reschedule(0)

    async def commit_durably(self, steps: Sequence[Json]) -> Committed:
        """Returns once two disks hold not only the transaction, but the fact that it is committed.

        Salvage drops whatever a disk does not know to be committed, and etcd syncs that knowledge only along with a
        later entry. The entry must come from the same leader, as a new one may not have the knowledge yet.
        """
        committed = await self.commit(steps, tick := os.urandom(TICK_BYTES))
        await self._confirm(committed, tick)
        return committed

    async def _confirm(self, committed: Committed, tick: bytes) -> None:
        term, name = committed.header.raft_term, tick + committed.header.revision.to_bytes(8)
        while (later_term := (await self.commit([], os.urandom(TICK_BYTES) + name)).header.raft_term) != term:
            term = later_term
        self._durable = max(self._durable, committed.header.revision)


@contextlib.contextmanager
def _until_compacted() -> Iterator[None]:
    try:
        yield
    except Problem as problem:
        if "has been compacted" not in problem.detail:
            raise


def _batches(records: Mapping[bytes, bytes]) -> Iterator[list[Json]]:
    batch, size = list[Json](), 0
    for key, value in records.items():
        if len(batch) == MAX_KEYS or size > MAX_BYTES // 2:
            yield batch
            batch, size = [], 0
        batch.append(sealed_put(key, value))
        size += len(key) + len(value)
    yield batch


async def _in_lanes(lane: Callable[[], Coroutine[Any, Any, None]], count: int) -> None:
    try:
        async with asyncio.TaskGroup() as lanes:
            for _ in range(count):
                lanes.create_task(lane())
    except ExceptionGroup as failures:
        raise failures.exceptions[0] from None
