"""Packs callers' requests into few etcd transactions, and unpacks the answers. No I/O.

A bundle holds one nested transaction for each caller, which checks the caller's last call, and inside that one for each
request. etcd weighs all conditions before it makes any write, and lets a key be written once, so requests share a
bundle only if none expects or writes a key that another writes.
"""

import msgspec

from slicefarm.ledger.checksums import seal
from slicefarm.ledger.etcd import gateway as etcd
from slicefarm.ledger.etcd.layout import ALARM, DATA, DELETED, Founding, calls_of, sealed_put, unsealed
from slicefarm.ledger.protocol import (
    MAX_BYTES,
    MAX_KEYS,
    Applied,
    Reply,
    Request,
    Superseded,
    Txn,
    key_range,
    rolled_back,
)
from slicefarm.model.errors import Problem


class Bundle:
    def __init__(self) -> None:
        self.by_caller: dict[str, dict[int, Request]] = {}
        """Each request under its position in the batch."""
        self._rounds: dict[str, int] = {}
        self._written: set[str] = set()
        self._expected: set[str] = set()
        self._keys = self._bytes = 0

    def add(self, position: int, request: Request) -> bool:
        """False if the request cannot share this bundle. An empty one takes any."""
        txn = request.txn
        keys = self._keys + (MAX_KEYS if txn.delete_prefixes else txn.key_count() + 1)  # A deletion travels alone.
        size = self._bytes + txn.checked_size()
        fits = (
            keys <= MAX_KEYS
            and size <= MAX_BYTES
            and self._rounds.get(request.caller, request.round) == request.round
            and self._written.isdisjoint([*txn.expect, *txn.put])
            and self._expected.isdisjoint(txn.put)
        )
        if self.by_caller and not fits:
            return False
        self.by_caller.setdefault(request.caller, {})[position] = request
        self._rounds[request.caller] = request.round
        self._written.update(txn.put)
        self._expected.update(txn.expect)
        self._keys, self._bytes = keys, size
        return True

    @property
    def positions(self) -> list[int]:
        return [position for requests in self.by_caller.values() for position in requests]

    def steps(self, founding: Founding) -> list[etcd.Json]:
        return [_called(list(requests.values()), founding) for requests in self.by_caller.values()]

    def replies(self, committed: etcd.Committed, founding: Founding) -> dict[int, Reply | Problem]:
        stamp, token = founding.stamp(committed.header.revision), founding.lineage.token
        replies: dict[int, Reply | Problem] = {}
        for requests, answer in zip(self.by_caller.values(), committed.nested, strict=True):
            if answer.succeeded:
                replies |= {at: _applied(each, stamp, token) for at, each in zip(requests, answer.nested, strict=True)}
            else:
                replies |= dict.fromkeys(requests, _refusal(answer))
        return replies


def pack(requests: list[Request]) -> list[Bundle]:
    bundles: list[Bundle] = []
    for position, request in enumerate(requests):
        if not any(bundle.add(position, request) for bundle in bundles):
            bundles.append(Bundle())
            bundles[-1].add(position, request)
    return bundles


def _called(requests: list[Request], founding: Founding) -> etcd.Json:
    caller, round_ = requests[0].caller, requests[0].round
    calls = calls_of(caller)
    call, next_round = (b"%s%016x" % (calls[0], number) for number in (round_, round_ + 1))
    least_revision = founding.least_revision(caller, max(request.floor for request in requests))
    no_alarm = etcd.absent(key_range(ALARM))
    went_backwards = etcd.modified(calls, "LESS", least_revision)
    return etcd.nest(
        [no_alarm, etcd.modified(calls, "GREATER", least_revision - 1), etcd.absent((next_round, calls[1]))],
        then=[
            etcd.delete((calls[0], call)),
            sealed_put(call, caller.encode()),
            *(_transaction(request.txn) for request in requests),
        ],
        otherwise=[
            etcd.nest([no_alarm, went_backwards], [sealed_put(ALARM + caller.encode(), caller.encode())]),
            etcd.get(key_range(ALARM), limit=1),
            etcd.get(calls),
        ],
    )


def _refusal(answer: etcd.Committed) -> Superseded | Problem:
    key, caller = min(unsealed(answer.records).items())
    return rolled_back(caller.decode()) if key.startswith(ALARM) else Superseded(int(key.rpartition(b"/")[2], 16))


def _transaction(txn: Txn) -> etcd.Json:
    conditions = [
        etcd.absent(etcd.only(_data(key))) if value is None else etcd.holds(_data(key), seal(_data(key), value))
        for key, value in txn.expect.items()
    ]
    prefixes = list(map(_data, txn.delete_prefixes))
    writes = [etcd.delete(key_range(prefix)) for prefix in prefixes]
    writes += [sealed_put(DELETED, msgspec.msgpack.encode(prefixes))] if prefixes else []
    writes += [sealed_put(_data(key), value) for key, value in txn.put.items()]
    reads = reads_of(txn)
    # A condition that failed on a damaged value proves nothing, so those values are fetched to be checked.
    checks = [etcd.get(etcd.only(_data(key))) for key in txn.expect]
    return etcd.nest(conditions, then=[*writes, *reads], otherwise=[etcd.nest([], checks), *reads])


def _applied(answer: etcd.Committed, stamp: int, token: str) -> Applied:
    for checks in answer.nested:
        unsealed(checks.records)
    return Applied(stamp, token, answer.succeeded, values_in(answer.records))


def reads_of(txn: Txn) -> list[etcd.Json]:
    reads = [etcd.get(etcd.only(_data(key))) for key in txn.read]
    if txn.page:
        reads.append(etcd.get((_data(txn.page.start), key_range(_data(txn.page.prefix))[1]), txn.page.limit))
    return reads


def values_in(records: list[etcd.Record]) -> dict[str, bytes]:
    return {key.removeprefix(DATA).decode(): value for key, value in unsealed(records).items()}


def _data(key: str) -> bytes:
    return DATA + key.encode()
