"""Requests to stores, which are named as in the configuration."""

import functools
from collections.abc import Mapping
from typing import TypeVar

import aiohttp
import msgspec

from slicefarm.blobs.batches import MOST_BLOBS, BlobBatch
from slicefarm.blobs.format import Bytes
from slicefarm.blobs.parts import JOINS, KIND, NO_DRAFT, Kept
from slicefarm.blobs.probing import noise
from slicefarm.blobs.protocol import (
    PRIORITY_HEADER,
    SLOWEST_DISK_BYTES_PER_S,
    ArchiveCheck,
    ArchiveDisks,
    ArchiveErasure,
    ArchiveProbe,
    ArchiveRequest,
    BandRequest,
    BlobRequest,
    CopyRequest,
    DropRequest,
    Erasure,
    Listing,
    Priority,
    RescueRequest,
    ScanRequest,
    SummaryRequest,
    split_bands,
)
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.labels import Tombstone
from slicefarm.model.messages.probes import Probe, Probed
from slicefarm.model.nodes import Placement
from slicefarm.model.segments import outer_id
from slicefarm.net.calls import handshake_of, pool_of
from slicefarm.net.connections import Body, size_of
from slicefarm.net.greeter import GREETING_S, PADDING, Greeter
from slicefarm.net.handshake import Handshake
from slicefarm.net.paths import Paths

T = TypeVar("T")

_TIMEOUT_S = 5.0
_PROBE_GRACE_S = 2.0
_ARCHIVE_TIMEOUT_S = _LONG_LIST_TIMEOUT_S = 30.0
_SLOWEST_BYTES_PER_S = 20e3
"""Hedging deals with slow peers. Timeouts only end requests that nobody is left to hedge, and no upload that moves."""
_HAS_RIVALS = msgspec.msgpack.encode(True)


class Stores:
    def __init__(self, session: aiohttp.ClientSession, config: ClusterConfig, seen_from: Placement) -> None:
        self.members = config.membership
        self.down: set[str] = set()
        """Those that the coordinator has not heard from just now."""
        self.crowded: dict[str, float] = {}
        self.homes: dict[str, list[str]] = {}
        """As in `WorkerOrders`."""
        self.greeter = Greeter(self.members, self._greet, lambda store: store in self.down)
        """Its greetings also keep connections open, or every node would shake hands just as a scan begins."""
        self.paths = Paths(lambda store: store in self.down or store in self.greeter.unreached, self.crowding)
        self.archive_identity = ""
        """The file without which a store does not take a folder for the archive."""
        self.session = session
        self._url_of = functools.cache(functools.partial(config.url, seen_from=seen_from))

    @property
    def handshake(self) -> Handshake:
        return handshake_of(self.session)

    def is_down(self, store: str) -> bool:
        """By the leader's word, or because this node cannot reach it, or its transfers there keep being outrun."""
        return self.paths.is_shunned(store)

    def is_away_from(self, scan_id: str, store: str) -> bool:
        """Whether the scan has homes, and this is none of them."""
        return store not in (self.homes.get(outer_id(scan_id)) or [store])

    def crowding(self, store: str) -> float:
        """How many times the usual amount it has under way, as the coordinator last said. It is at least 1."""
        return self.crowded.get(store, 1)

    async def put_copy(self, store: str, scan_id: str, batch: BlobBatch, patient: bool = False) -> bool:
        """Returns whether it has other pixels for any of these frames. A `patient` one gives up only on silence."""
        answer = await self.put(store, f"/copies/{scan_id}/{batch.label}?rivals", batch.body, patient=patient)
        return answer == _HAS_RIVALS or bool(_decoded(store, answer, type(None)))  # Anything else has synced nothing.

    async def put_two_copies(
        self, store: str, scan_id: str, batch: BlobBatch, priority: Priority = Priority.BULK
    ) -> tuple[str, ...]:
        """Sends the batch once. Returns the two stores that synced all of it."""
        answer = await self.put(store, f"/pairs/{scan_id}/{batch.label}", batch.body, priority)
        return _decoded(store, answer, tuple[str, ...])

    async def put_parts(
        self, store: str, peer: str, scan_id: str, parts: Mapping[str, Bytes], priority: Priority
    ) -> list[tuple[str, ...]]:
        """Early parts of different rows. Returns the stores that keep each, which are none if it was refused."""
        return await self._put_each(KIND, store, peer, scan_id, parts, priority)

    async def join_parts(
        self, store: str, peer: str, scan_id: str, parts: Mapping[str, Bytes], priority: Priority
    ) -> list[tuple[str, ...]]:
        """Last parts. Returns the two stores that synced each slice, which are none if it was refused."""
        return await self._put_each(JOINS, store, peer, scan_id, parts, priority)

    async def _put_each(
        self, route: str, store: str, peer: str, scan_id: str, parts: Mapping[str, Bytes], priority: Priority
    ) -> list[tuple[str, ...]]:
        holders, items = list[tuple[str, ...]](), list(parts.items())
        for some in (dict(items[first : first + MOST_BLOBS]) for first in range(0, len(items), MOST_BLOBS)):
            answers = await self.send_parts(route, store, scan_id, some, f"?peer={peer}", priority)
            holders += [kept.holders for kept in answers]
        if not any(holders):
            raise Problem(503, NO_DRAFT, f"{store} and its peer lack the earlier parts.")
        return holders

    async def send_parts(
        self,
        route: str,
        store: str,
        scan_id: str,
        parts: Mapping[str, Bytes],
        query: str = "",
        priority: Priority | None = None,
    ) -> list[Kept]:
        batch = BlobBatch.of(parts)
        answer = await self.put(store, f"/{route}/{scan_id}/{batch.label}{query}", batch.body, priority)
        return _decoded(store, answer, list[Kept])

    async def put_preview(self, store: str, scan_id: str, name: str, blob: Bytes) -> None:
        await self.put(store, f"/previews/{scan_id}/{name}", blob)

    async def read_bands(self, store: str, request: BandRequest, size_bytes: int) -> list[memoryview]:
        """One for each blob asked for, not yet checked. It is empty where this store has no sound copy."""
        return split_bands(await self._post(store, "/bands", request, _timeout_s(size_bytes)), len(request.blobs))

    async def read_manifest(self, store: str, request: BlobRequest, size_bytes: int) -> bytes | None:
        """The whole blob, or None if this store has no sound copy."""
        return await self._call(store, "/manifests", request, bytes, _timeout_s(size_bytes)) or None

    async def get_noise(self, store: str, size_bytes: int) -> None:
        await self._call(store, "/noise", size_bytes, msgspec.Raw)

    async def put_noise(self, store: str, size_bytes: int) -> None:
        await self.put(store, "/noise", noise()[:size_bytes])

    async def probe_disk(self, store: str, probe: Probe) -> Probed:
        return await self._call(store, "/probes", probe, Probed, probe.seconds + _PROBE_GRACE_S)

    async def probe_cores(self, store: str, probe: Probe) -> float:
        """The share of a core that one of its threads gets."""
        return await self._call(store, "/core-probes", probe, float, probe.seconds + _PROBE_GRACE_S)

    async def probe_bands(self, store: str, request: BandRequest) -> float:
        """How many of these it can read from the archive in a second."""
        return await self._call(store, "/band-probes", request, float, _ARCHIVE_TIMEOUT_S)

    async def list_scans(self, store: str) -> list[str]:
        return await self._call(store, "/scans", None, list[str], _LONG_LIST_TIMEOUT_S)

    async def summarise(self, store: str, scan_ids: list[str]) -> dict[str, str]:
        """For as many of the first scans as it has time for."""
        return await self._call(store, "/summaries", SummaryRequest(scan_ids), dict[str, str])

    async def list_blobs(self, store: str, scan_id: str) -> Listing:
        return await self._call(store, "/listings", ScanRequest(scan_id), Listing)

    async def verify(self, store: str, scan_id: str, blobs: list[str], largest_bytes: float = 0) -> list[str]:
        """Those that it reads and finds sound, among as many of the first as it has time for."""
        timeout_s = _TIMEOUT_S + largest_bytes / SLOWEST_DISK_BYTES_PER_S
        return await self._call(store, "/verifications", ArchiveRequest(scan_id, blobs), list[str], timeout_s)

    async def copy(self, store: str, request: CopyRequest) -> int:
        """It gives up only on silence."""
        return await self._call(store, "/transfers", request, int, None)

    async def rescue(self, store: str, request: RescueRequest) -> None:
        await self._call(store, "/rescues", request, type(None), None)

    async def read_remains(self, store: str, request: BlobRequest) -> bytes:
        return await self._call(store, "/remains", request, bytes, None)

    async def drop(self, store: str, request: DropRequest) -> None:
        await self._call(store, "/drops", request, type(None))

    async def erase(self, store: str, request: Erasure) -> bool:
        return await self._call(store, "/erasures", request, bool)

    async def bury(self, store: str, tombstone: Tombstone) -> None:
        await self._call(store, "/burials", tombstone, type(None))

    async def revoked_links(self, store: str, more: set[tuple[str, str]]) -> set[tuple[str, str]]:
        """Their groups and ids, once it has synced those `more`."""
        return await self._call(store, "/revocations", more, set[tuple[str, str]])

    async def keep_receipts(self, store: str, receipts: bytes) -> None:
        await self._call(store, "/second-receipts", receipts, type(None))

    async def find_receipts(self, store: str, sought: set[bytes]) -> set[bytes]:
        return await self._call(store, "/receipts", sought, set[bytes], _LONG_LIST_TIMEOUT_S)

    async def list_tombstones(self, store: str) -> list[Tombstone]:
        return await self._call(store, "/tombstones", None, list[Tombstone], _LONG_LIST_TIMEOUT_S)

    async def claim_archive(self, store: str, archived_ids: list[str]) -> None:
        """The store creates the identity file, if most of these scans are in its archive."""
        await self._call_archive(store, "claims", SummaryRequest(archived_ids), type(None))

    async def archive_disks(self, store: str) -> ArchiveDisks:
        return await self._call_archive(store, "disks", None, ArchiveDisks)

    async def probe_archive(self, store: str, request: ArchiveProbe) -> bool:
        return await self._call_archive(store, "probes", request, bool)

    async def write_to_archive(self, store: str, request: ArchiveRequest) -> None:
        await self._call_archive(store, "writes", request, type(None))

    async def check_archive(self, store: str, request: ArchiveRequest) -> ArchiveCheck:
        """The store reads both copies of each blob, and makes a bad or missing one again from the other."""
        return await self._call_archive(store, "checks", request, ArchiveCheck)

    async def list_archive(self, store: str) -> list[str]:
        return await self._call_archive(store, "scans", None, list[str])

    async def why_second_tree_is_absent(self, store: str) -> str:
        """Empty if it is there, or the store's release does not know of that."""
        try:
            return await self._call_archive(store, "absences", None, str)
        except Problem as problem:
            if problem.status != 404:
                raise
            return ""

    async def list_archived_blobs(self, store: str, scan_id: str) -> set[str]:
        return await self._call_archive(store, "listings", ScanRequest(scan_id), set[str])

    async def find_in_archive(self, store: str, scan_id: str) -> set[str]:
        """The files that either of its two trees has."""
        return await self._call_archive(store, "finds", ScanRequest(scan_id), set[str])

    async def erase_from_archive(self, store: str, request: ArchiveErasure) -> None:
        await self._call_archive(store, "erasures", request, type(None))

    async def _call_archive(self, store: str, action: str, message: object, answer: type[T]) -> T:
        both_copies_bytes = 2 * message.largest_bytes if isinstance(message, ArchiveRequest) else 0
        timeout_s = _ARCHIVE_TIMEOUT_S + both_copies_bytes / SLOWEST_DISK_BYTES_PER_S
        return await self._call(store, f"/archive/{self.archive_identity}/{action}", message, answer, timeout_s)

    async def put(
        self, store: str, path: str, body: Body, priority: Priority | None = None, patient: bool = False
    ) -> Bytes:
        """With a `priority`, it waits for its turn at the store's gate."""
        headers = {} if priority is None else {PRIORITY_HEADER: str(priority)}
        return await self._request("PUT", store, path, body, None if patient else _timeout_s(size_of(body)), headers)

    async def _greet(self, store: str) -> None:
        await self._call(store, "/greetings", PADDING, type(None), GREETING_S)

    async def _call(
        self, store: str, path: str, message: object, answer: type[T], timeout_s: float | None = _TIMEOUT_S
    ) -> T:
        return _decoded(store, await self._post(store, path, message, timeout_s), answer)

    async def _post(self, store: str, path: str, message: object, timeout_s: float | None) -> Bytes:
        return await self._request("POST", store, path, msgspec.msgpack.encode(message), timeout_s)

    async def _request(
        self, method: str, store: str, path: str, body: Body, timeout_s: float | None, headers: Mapping[str, str] = {}
    ) -> Bytes:
        if not (node := self.members.get(store)):
            raise unavailable(f"{store} is no member of the cluster, as far as this node knows.")
        overdue = self.greeter.expect_answer(store)
        answer = await pool_of(self.session).request(
            method, self._url_of(node), path, body, headers, timeout_s=timeout_s, may_trickle=True
        )
        overdue.cancel()
        self.greeter.answered(store)
        return answer


def _decoded(store: str, answer: Bytes, kind: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(answer, type=kind)
    except msgspec.DecodeError as error:
        raise unavailable(f"What answers at the address of {store} is no store of this version: {error}.") from error


def _timeout_s(size_bytes: int) -> float:
    return _TIMEOUT_S + min(60, size_bytes / _SLOWEST_BYTES_PER_S)
