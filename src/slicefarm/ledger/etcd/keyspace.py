"""How the ledger lies in etcd's keys.

    data/KEY               a caller's record
    witness/CALLER/ROUND   one a caller, rewritten by each of its transactions, so its revision is the caller's stamp
    founding               the generation, and the stamps given out by earlier ones. Nothing is served without it
    alarm                  who found the ledger gone backwards
    tick                   rewritten by every transaction, which forces reads through the log

Every value is sealed with a checksum.
"""

from collections.abc import AsyncIterator, Sequence

import msgspec

from slicefarm.ledger.checksums import DamagedError, seal, unseal
from slicefarm.ledger.etcd import gateway as etcd
from slicefarm.ledger.etcd.gateway import Committed, Gateway, Json, Record, only
from slicefarm.ledger.protocol import (
    MAX_BYTES,
    MAX_KEYS,
    PAGE_KEYS,
    Applied,
    Rank,
    Reply,
    Request,
    Superseded,
    Txn,
    key_range,
    rolled_back,
)

_DATA, _WITNESS, _FOUNDING, _ALARM, _TICK = b"data/", b"witness/", b"founding", b"alarm", b"tick"
_REVISIONS = 1 << 44
"""A stamp is a generation times this, plus a revision."""


class Founding(msgspec.Struct, frozen=True):
    generation: int
    stamps: dict[str, int]


class Contents(msgspec.Struct, frozen=True):
    """All that one generation hands to the next."""

    rank: Rank | None = None
    records: dict[bytes, bytes] = {}
    stamps: dict[str, int] = {}


class Keyspace:
    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway

    async def apply(self, request: Request, founding: Founding) -> Reply:
        witnesses = key_range(_WITNESS + request.caller.encode().hex().encode() + b"/")
        witness, next_witness = (b"%s%016x" % (witnesses[0], request.round + step) for step in (0, 1))
        least_revision = _least_revision(request, founding)
        no_alarm = etcd.absent(only(_ALARM))
        went_backwards = etcd.modified(witnesses, "LESS", least_revision)
        committed = await self._commit_durably(
            conditions=[
                no_alarm,
                etcd.modified(witnesses, "GREATER", least_revision - 1),
                etcd.absent((next_witness, witnesses[1])),
            ],
            then=[etcd.delete((witnesses[0], witness)), _put(witness, request.caller.encode()), *_steps(request.txn)],
            otherwise=[
                etcd.nest([no_alarm, went_backwards], [_put(_ALARM, request.caller.encode())]),
                etcd.get(only(_ALARM)),
                etcd.get(witnesses),
            ],
        )
        found = _unsealed(committed.records)
        if _ALARM in found:
            raise rolled_back(found[_ALARM].decode())
        if not committed.succeeded:
            return Superseded(int(max(found).removeprefix(witnesses[0]), 16))
        _unsealed(committed.nested.records)  # A condition that failed on a damaged value proves nothing.
        values = {key.removeprefix(_DATA).decode(): value for key, value in found.items()}
        return Applied(founding.generation * _REVISIONS + committed.header.revision, committed.nested.succeeded, values)

    async def load(self, contents: Contents) -> None:
        """Fills a new cluster, in transactions of a size that it takes."""
        batch, size = list[Json](), 0
        for key, value in contents.records.items():
            if len(batch) == MAX_KEYS or size > MAX_BYTES // 2:
                await self._commit(batch)
                batch, size = [], 0
            batch.append(_put(key, value))
            size += len(key) + len(value)
        await self._commit(batch)

    async def open(self, contents: Contents) -> None:
        """Declares that a cluster loaded with `contents` is the ledger from now on."""
        founding = Founding(contents.rank.generation + 1 if contents.rank else 1, contents.stamps)
        await self._commit([_put(_FOUNDING, msgspec.msgpack.encode(founding))], [etcd.absent(only(_FOUNDING))])

    async def founding(self) -> Founding | None:
        found = _unsealed((await self._commit_durably([etcd.get(only(_FOUNDING))])).records)
        return msgspec.msgpack.decode(found[_FOUNDING], type=Founding) if found else None

    async def clear_alarm(self) -> None:
        await self._commit_durably([etcd.delete(only(_ALARM))])

    async def audit(self) -> None:
        """Raises `DamagedError` if any record in this member's copy fails its checksum."""
        async for page in self._pages():
            _unsealed(page.kvs)

    async def dump(self) -> Contents | None:
        """The copy of a member that nobody writes to. None if its cluster was never opened."""
        pages = [page async for page in self._pages()]
        records = {record.key: record for page in pages for record in page.kvs}
        values = _unsealed(list(records.values()))
        if _FOUNDING not in values:
            return None
        # A cluster starts at revision 1, and each later one is a tick. A flipped bit must not make a copy look newer.
        revision = pages[-1].header.revision
        if _TICK not in records or records[_TICK].version != revision - 1:
            raise DamagedError("Its revision does not match its count of writes.")
        founding = msgspec.msgpack.decode(values[_FOUNDING], type=Founding)
        stamps = {
            caller.decode(): founding.generation * _REVISIONS + records[key].mod_revision
            for key, caller in values.items()
            if key.startswith(_WITNESS)
        }
        return Contents(
            Rank(founding.generation, revision - records[_FOUNDING].mod_revision),
            {key: value for key, value in values.items() if key.startswith(_DATA) or key == _ALARM},
            founding.stamps | stamps,
        )

    async def _pages(self) -> AsyncIterator[etcd.Range]:
        start, end = b"\0", b"\xff"
        while True:
            yield (page := await self._gateway.read_own_copy((start, end), MAX_KEYS))
            if not page.more:
                return
            start = page.kvs[-1].key + b"\0"

    async def _commit(
        self, then: Sequence[Json], conditions: Sequence[Json] = (), otherwise: Sequence[Json] = ()
    ) -> Committed:
        tick = _put(_TICK, b"")
        return await self._gateway.commit([tick, *then], conditions, [tick, *otherwise])

    async def _commit_durably(
        self, then: Sequence[Json], conditions: Sequence[Json] = (), otherwise: Sequence[Json] = ()
    ) -> Committed:
        """Returns once two disks hold not only the transaction, but the fact that it is committed.

        Salvage drops whatever a disk does not know to be committed, and etcd syncs that knowledge only along with a
        later entry. The entry must come from the same leader, as a new one may not have the knowledge yet.
        """
        committed = await self._commit(then, conditions, otherwise)
        term = committed.header.raft_term
        while (later_term := (await self._commit([])).header.raft_term) != term:
            term = later_term
        return committed


def _least_revision(request: Request, founding: Founding) -> int:
    """How recent the caller's witness must be in this generation."""
    generation, revision = divmod(request.floor, _REVISIONS)
    if generation == founding.generation:
        return revision
    return 0 if request.floor <= founding.stamps.get(request.caller, 0) else _REVISIONS


def _steps(txn: Txn) -> list[Json]:
    conditions = [
        etcd.absent(only(_data(key))) if value is None else etcd.holds(_data(key), seal(_data(key), value))
        for key, value in txn.expect.items()
    ]
    writes = [etcd.delete(key_range(_data(prefix))) for prefix in txn.delete_prefixes]
    writes += [_put(_data(key), value) for key, value in txn.put.items()]
    reads = [etcd.get(only(_data(key))) for key in txn.read]
    if txn.page:
        reads.append(etcd.get((_data(txn.page.start), key_range(_data(txn.page.prefix))[1]), PAGE_KEYS))
    return [etcd.nest(conditions, writes, [etcd.get(only(_data(key))) for key in txn.expect]), *reads]


def _data(key: str) -> bytes:
    return _DATA + key.encode()


def _put(key: bytes, value: bytes) -> Json:
    return etcd.put(key, seal(key, value))


def _unsealed(records: list[Record]) -> dict[bytes, bytes]:
    return {record.key: unseal(record.key, record.value) for record in records}
