"""Answering a bundle that only reads with one write to etcd's log, where any other takes two. No I/O.

That write is the tick, which proves that this member's copy is current. etcd's own linearizable reads would need none,
but before 3.5.28 a member that was paused can answer them from an old copy.

The bundle writes nothing else, not even its callers' last calls, so it has nothing to make durable. In return:

- It is answered only once the last call of any caller is durable, or it could show a write that a salvage would drop.
- The callers' marks note that last call, so that they notice a rollback past what they have read.
"""

from typing import NamedTuple

from slicefarm.ledger.etcd import gateway as etcd
from slicefarm.ledger.etcd.bundles import Bundle, reads_of, values_in
from slicefarm.ledger.etcd.layout import ALARM, LAST_CALL, Founding, calls_of, unsealed
from slicefarm.ledger.protocol import Applied, Request, key_range


class Reading(NamedTuple):
    replies: dict[int, Applied]
    """By position."""
    needed: int
    """The revision that must be durable before any of them is sent."""


def only_reads(bundle: Bundle, founding: Founding) -> bool:
    return all(_is_plain_read(request, founding) for each in bundle.by_caller.values() for request in each.values())


def _is_plain_read(request: Request, founding: Founding) -> bool:
    """A caller's first call in a generation gives it a stamp there, and so does one that asks for nothing."""
    txn = request.txn
    writes = txn.expect or txn.put or txn.delete_prefixes
    return bool((txn.read or txn.page) and not writes and request.token == founding.lineage.token)


def steps_of(bundle: Bundle) -> list[etcd.Json]:
    steps = [etcd.get(key_range(ALARM), limit=1), etcd.get_newest(key_range(LAST_CALL))]
    for caller, requests in bundle.by_caller.items():
        steps.append(etcd.get(calls_of(caller)))
        steps += [step for request in requests.values() for step in reads_of(request.txn)]
    return steps


def reading_of(bundle: Bundle, answer: etcd.Committed, founding: Founding) -> Reading | None:
    """None if the bundle must go the usual way, which raises or tells the alarm."""
    ranges = iter(answer.ranges)
    alarms, needed = next(ranges), _revision(next(ranges))
    replies, seen = {}, founding.stamp(needed)
    for requests in bundle.by_caller.values():
        stamp = founding.stamp(_revision(next(ranges)))
        for position, request in requests.items():
            values = values_in([record for _ in reads_of(request.txn) for record in next(ranges)])
            if alarms or request.floor > stamp:
                return None
            replies[position] = Applied(request.floor, request.token, True, values, seen=seen)
    return Reading(replies, needed)


def _revision(calls: list[etcd.Record]) -> int:
    unsealed(calls)
    return max((call.mod_revision for call in calls), default=0)
