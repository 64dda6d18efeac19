"""How the ledger lies in etcd's keys. Every value is sealed with a checksum.

data/KEY               a caller's record
witness/CALLER/ROUND   one a caller, rewritten by each of its transactions, so its revision gives the caller's stamp
alarm/CALLER           this caller found that the ledger had gone backwards
founding               the generation, its lineage, and the stamps given out before it. Nothing is served without it
roster                 who may vote in this generation
deleted                the prefixes of the last deletion. A deleted key has no value that could carry a checksum
tick                   put first by every transaction, which forces reads through the log. Random, to be found there
"""

import struct

import msgspec

from slicefarm.ledger.checksums import seal, unseal
from slicefarm.ledger.etcd import gateway as etcd
from slicefarm.ledger.lineage import Lineage, Rank
from slicefarm.ledger.protocol import key_range
from slicefarm.model.records import LOSS_KEY

DATA, LAST_CALL, ALARM, FOUNDING, TICK = b"data/", b"witness/", b"alarm/", b"founding", b"tick"
ROSTER, DELETED, LOSS = b"roster", b"deleted", DATA + LOSS_KEY.encode()
TICK_BYTES = 8
CONFIRMING_TICK = struct.Struct(f">{TICK_BYTES}x{TICK_BYTES}sQ")
"""After its own random bytes, the tick and the revision of the transaction that it makes durable."""

_REVISIONS = 1 << 44


class Founding(msgspec.Struct, frozen=True):
    generation: int
    stamps: dict[str, int]
    lineage: Lineage = Lineage()

    def stamp(self, revision: int) -> int:
        return self.generation * _REVISIONS + revision

    def stamps_with(self, records: list[etcd.Record]) -> dict[str, int]:
        """Each caller's last, given records that include this generation's last calls."""
        calls = [record for record in records if record.key.startswith(LAST_CALL)]
        return self.stamps | {unseal(each.key, each.value).decode(): self.stamp(each.mod_revision) for each in calls}

    @property
    def rank(self) -> Rank:
        """As a copy, a generation that still serves holds all that any member has of it."""
        return Rank(self.generation, _REVISIONS)

    def least_revision(self, caller: str, floor: int) -> int:
        """How recent the caller's last call must be, for the ledger to hold the write that was stamped `floor`."""
        generation, revision = divmod(floor, _REVISIONS)
        if generation == self.generation:
            return revision
        return 0 if floor <= self.stamps.get(caller, 0) else _REVISIONS


class Roster(msgspec.Struct, frozen=True):
    names: dict[int, str] = {}
    """By seat. One is entered before it gets its vote, and stays until after it has lost it."""
    leaving: frozenset[int] = frozenset()
    """Seats that may be removed at any moment."""
    voting: frozenset[int] = frozenset()
    """Seats that are known to have got their votes. Up to 0.9.0, members dropped this."""

    @property
    def least_majority(self) -> int:
        return max(2, len(self.voting - self.leaving) // 2 + 1)


class Contents(msgspec.Struct, frozen=True):
    """All that one generation hands to the next."""

    rank: Rank | None = None
    records: dict[bytes, bytes] = {}
    stamps: dict[str, int] = {}
    voters: list[str] = []
    lineage: Lineage = Lineage()
    majority: int = 2

    def next_founding(self, token: str, is_put_back: bool = False) -> Founding:
        if self.rank is None:
            return Founding(1, self.stamps, Lineage(token))
        lineage = self.lineage.continued(token, max(self.stamps.values(), default=0), self.rank, self.voters)
        return Founding(
            self.rank.generation + 1, self.stamps, lineage.from_disks_put_back() if is_put_back else lineage
        )


def calls_of(caller: str) -> etcd.Span:
    return key_range(LAST_CALL + caller.encode().hex().encode() + b"/")


def sealed_put(key: bytes, value: bytes) -> etcd.Json:
    return etcd.put(key, seal(key, value))


def roster_in(records: list[etcd.Record]) -> Roster:
    found = unsealed([record for record in records if record.key == ROSTER])
    return msgspec.msgpack.decode(found[ROSTER], type=Roster) if found else Roster()


def unsealed(records: list[etcd.Record]) -> dict[bytes, bytes]:
    return {record.key: unseal(record.key, record.value) for record in records}
