"""etcd's JSON gateway, over a unix socket.

The gateway ignores a field that it does not know, so a misspelt condition would always hold. Every field name is
therefore spelt once, here. In its answers, numbers are strings and fields that are zero or false are left out.
"""

import re
import socket
from collections.abc import Sequence
from typing import Any, Literal, TypeVar

import msgspec

from slicefarm.ledger.protocol import Seat
from slicefarm.model.errors import unavailable
from slicefarm.net.pool import Pool

T = TypeVar("T")
Json = dict[str, Any]
Span = tuple[bytes, bytes]
"""Half-open bounds of keys. An empty end means the first key alone."""

_TIMEOUT_S = 10.0
_MOST_IDLE = 8
"""Calls pile up during an election. Each connection is an open file at both ends, and a new one needs no handshake."""


class Header(msgspec.Struct):
    cluster_id: int = 0
    member_id: int = 0
    revision: int = 0
    raft_term: int = 0


class Record(msgspec.Struct):
    key: bytes = b""
    value: bytes = b""
    mod_revision: int = 0
    version: int = 0


class Range(msgspec.Struct):
    header: Header = msgspec.field(default_factory=Header)
    kvs: list[Record] = []
    more: bool = False
    count: int = 0
    """Of all keys in the span, whatever the limit."""


class _Response(msgspec.Struct):
    response_range: Range | None = None
    response_txn: "Committed | None" = None


class Committed(msgspec.Struct):
    header: Header = msgspec.field(default_factory=Header)
    succeeded: bool = False
    responses: list[_Response] = []

    @property
    def records(self) -> list[Record]:
        """All that the transaction's own `get` operations found."""
        return [record for each in self.responses if each.response_range for record in each.response_range.kvs]

    @property
    def ranges(self) -> list[list[Record]]:
        """The same, for each of those operations."""
        return [each.response_range.kvs for each in self.responses if each.response_range]

    @property
    def nested(self) -> "list[Committed]":
        return [each.response_txn for each in self.responses if each.response_txn]


class _Member(msgspec.Struct):
    id: int = msgspec.field(name="ID")
    peer_urls: list[str] = msgspec.field(name="peerURLs")
    is_learner: bool = msgspec.field(name="isLearner", default=False)


class _Members(msgspec.Struct):
    members: list[_Member] = []


class Health(msgspec.Struct):
    leader: int = 0
    """The seat that this member follows, if any."""
    errors: list[str] = []
    header: Header = msgspec.field(default_factory=Header)
    version: str = ""

    @property
    def leads(self) -> bool:
        return self.leader == self.header.member_id

    @property
    def is_over_quota(self) -> bool:
        return any("NOSPACE" in error for error in self.errors)


class Metrics(msgspec.Struct, frozen=True):
    sync_s: float = 0
    """The seconds that this member has spent syncing its log."""
    syncs: float = 0
    connected: frozenset[int] = frozenset()
    """The seats whose etcd this one has a working connection with."""


def only(key: bytes) -> Span:
    return key, b""


def put(key: bytes, value: bytes) -> Json:
    return {"request_put": {"key": key, "value": value}}


def get(span: Span, limit: int = 0) -> Json:
    return {"request_range": _bounds(span) | {"limit": limit}}


def get_newest(span: Span) -> Json:
    return {"request_range": _bounds(span) | {"limit": 1, "sort_target": "MOD", "sort_order": "DESCEND"}}


def delete(span: Span) -> Json:
    return {"request_delete_range": _bounds(span)}


def nest(conditions: Sequence[Json], then: Sequence[Json], otherwise: Sequence[Json] = ()) -> Json:
    return {"request_txn": {"compare": conditions, "success": then, "failure": otherwise}}


def holds(key: bytes, value: bytes) -> Json:
    return {"key": key, "target": "VALUE", "result": "EQUAL", "value": value}


def modified(span: Span, result: Literal["LESS", "GREATER"], revision: int) -> Json:
    """Compares when each key in the span was last written. An empty span counts as written at revision 0."""
    return _bounds(span) | {"target": "MOD", "result": result, "mod_revision": revision}


def absent(span: Span) -> Json:
    return modified(span, "LESS", 1)


def _bounds(span: Span) -> Json:
    return {"key": span[0], "range_end": span[1]}


class Gateway:
    def __init__(self, socket_path: str) -> None:
        self._socket_path, self._is_closed = socket_path, False
        self._pool = Pool(lambda _: "", dial=self._dial, most_idle=_MOST_IDLE)

    async def aclose(self) -> None:
        self._is_closed = True
        await self._pool.aclose()

    async def commit(self, steps: Sequence[Json]) -> Committed:
        return await self._post("kv/txn", nest([], steps)["request_txn"], Committed)

    async def read_own_copy(self, span: Span, limit: int = 0, revision: int = 0, keys_only: bool = False) -> Range:
        """Asks no other member, so the answer may be stale. It is as of the latest revision, unless one is given."""
        asked = _bounds(span) | {"limit": limit, "revision": revision, "keys_only": keys_only, "serializable": True}
        return await self._post("kv/range", asked, Range)

    async def changes_in(self, span: Span, since: int, revision: int) -> Range:
        """At most one key that was written after `since`, and the count of all, as of `revision` in this copy."""
        asked = {
            "limit": 1,
            "revision": revision,
            "min_mod_revision": since + 1,
            "keys_only": True,
            "serializable": True,
        }
        return await self._post("kv/range", _bounds(span) | asked, Range)

    async def seats(self) -> list[Seat]:
        """As far as this member knows. A learner refuses to say."""
        return await self._membership("list", {})

    async def add_learner(self, peer_url: str) -> list[Seat]:
        return await self._membership("add", {"peerURLs": [peer_url], "isLearner": True})

    async def promote(self, seat_id: int) -> list[Seat]:
        return await self._membership("promote", {"ID": seat_id})

    async def remove(self, seat_id: int) -> list[Seat]:
        return await self._membership("remove", {"ID": seat_id})

    async def health(self) -> Health:
        return await self._post("maintenance/status", {}, Health)

    async def hand_lead_to(self, seat_id: int) -> None:
        """Refused unless this member leads."""
        await self._post("maintenance/transfer-leadership", {"targetID": seat_id}, Json)

    async def metrics(self) -> Metrics:
        """It costs etcd as much as a write."""
        text = await self._request("GET", "metrics")
        totals = dict(re.findall(rb"\netcd_disk_wal_fsync_duration_seconds_(sum|count) (\S+)", text))
        peers = re.findall(rb'\netcd_network_active_peers\{[^}]*Remote="(\w+)"\} (\S+)', text)
        connected = frozenset(int(seat, 16) for seat, active in peers if float(active) > 0)
        return Metrics(float(totals[b"sum"]), float(totals[b"count"]), connected)

    async def _membership(self, verb: str, request: Json) -> list[Seat]:
        answer = await self._post(f"cluster/member/{verb}", request, _Members)
        return [Seat(member.id, member.peer_urls[0], not member.is_learner) for member in answer.members]

    async def _post(self, path: str, request: Json, answer: type[T]) -> T:
        body = await self._request("POST", f"v3/{path}", msgspec.json.encode(request))
        return msgspec.json.decode(body, type=answer, strict=False)

    async def _request(self, method: str, path: str, content: bytes = b"") -> bytes:
        if self._is_closed:  # The next etcd has the same socket.
            raise unavailable("etcd has stopped.")
        answer = await self._pool.exchange(
            method, "//etcd", f"/{path}", content, {"Authorization": ""}, timeout_s=_TIMEOUT_S, silence_s=_TIMEOUT_S
        )
        body = bytes(answer.body)
        if answer.status != 200:
            raise unavailable(f"etcd refused {path}: {body[:300].decode(errors='replace')}")
        return body

    def _dial(self, _: str) -> socket.socket:
        with socket.socket(socket.AF_UNIX) as dialled:
            dialled.setblocking(False)
            dialled.connect(self._socket_path)
            return dialled.dup()
