"""Answering a bundle that only reads, without writing to etcd's log. No I/O.

etcd makes such a read linearizable by asking a majority. Two more things make it as good as a call through the log:

- It may have seen a write that a salvage would still drop. So it is answered only once the last call of any caller is
  known to be durable, which the tick usually shows.
- It leaves no call of its own that a rollback could lose. So the caller's mark notes that last call instead.
"""

from typing import NamedTuple

from slicefarm.ledger.etcd import gateway as etcd
from slicefarm.ledger.etcd.bundles import Bundle, reads_of, values_in
from slicefarm.ledger.etcd.layout import ALARM, LAST_CALL, TICK, Founding, calls_of, confirmed_by, unsealed
from slicefarm.ledger.protocol import Applied, Request, key_range


class Reading(NamedTuple):
    replies: dict[int, Applied]
    """By position. A request that is left out must go through the log, which raises or tells the alarm."""
    needed: int
    """The revision that must be durable before any of them is sent."""
    durable: int


def is_plain_read(request: Request, founding: Founding) -> bool:
    """A caller's first call in a generation gives it a stamp there, and so does one that asks for nothing."""
    txn = request.txn
    writes = txn.expect or txn.put or txn.delete_prefixes
    return bool((txn.read or txn.page) and not writes and request.token == founding.lineage.token)


def steps_of(bundle: Bundle) -> list[etcd.Json]:
    """None is nested, or etcd would log them."""
    steps = [etcd.get(key_range(ALARM), limit=1), etcd.get(etcd.only(TICK)), etcd.get_newest(key_range(LAST_CALL))]
    for caller, requests in bundle.by_caller.items():
        steps.append(etcd.get(calls_of(caller)))
        steps += [step for request in requests.values() for step in reads_of(request.txn)]
    return steps


def reading_of(bundle: Bundle, answer: etcd.Committed, founding: Founding) -> Reading:
    ranges = iter(answer.ranges)
    alarms, tick, needed = next(ranges), unsealed(next(ranges)).get(TICK, b""), _revision(next(ranges))
    replies, seen = {}, founding.stamp(needed)
    for requests in bundle.by_caller.values():
        stamp = founding.stamp(_revision(next(ranges)))
        for position, request in requests.items():
            values = values_in([record for _ in reads_of(request.txn) for record in next(ranges)])
            if not alarms and request.floor <= stamp and request.seen <= seen:
                replies[position] = Applied(request.floor, request.token, True, values, seen=seen)
    return Reading(replies, needed, confirmed_by(tick, answer.header.raft_term))


def _revision(calls: list[etcd.Record]) -> int:
    unsealed(calls)
    return max((call.mod_revision for call in calls), default=0)
