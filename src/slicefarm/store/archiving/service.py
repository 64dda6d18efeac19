"""What a store does in the archive for the leader.

A mount point without its mount looks like an empty archive. So every request names the cluster's identity file, and
works only in an archive that has it.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from aiohttp import web

from slicefarm.archive.identity import Identity
from slicefarm.archive.objects import Archive
from slicefarm.archive.scans import check_and_mend, in_growing_groups, names_in_either_tree, needs_writing, prefixes_of
from slicefarm.archive.second_tree import SecondTree
from slicefarm.blobs.protocol import (
    NOT_SOLE_OWNER,
    ArchiveCheck,
    ArchiveDisks,
    ArchiveErasure,
    ArchiveProbe,
    ArchiveRequest,
    ScanRequest,
    SummaryRequest,
)
from slicefarm.ledger.places import LedgerPlaces
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.moments import unattended
from slicefarm.net.server import message_response, read_message
from slicefarm.store.keeping.blob_source import NoCopyError
from slicefarm.store.keeping.disk import Disk

T = TypeVar("T")

_BATCH_S = 3.0


class ArchiveService:
    """It has one thread, so that neither a large scan nor a hanging file system holds up the store."""

    def __init__(
        self, archive: Archive, disk: Disk, ledgers: LedgerPlaces, require_served: Callable[[], Awaitable[object]]
    ) -> None:
        """`require_served` raises unless the ledger serves this store. A leader on another one must erase nothing."""
        self._archive, self._disk, self._ledgers, self._require_served = archive, disk, ledgers, require_served
        self._thread = ThreadPoolExecutor(1)

    def routes(self) -> list[web.RouteDef]:
        return [
            self._route("probes", ArchiveProbe, self._probe),
            self._route("disks", type(None), self._disks),
            self._route("claims", SummaryRequest, self._claim),
            self._route("writes", ArchiveRequest, self._write),
            self._route("checks", ArchiveRequest, self._check),
            self._route("scans", type(None), self._list_scans),
            self._route("listings", ScanRequest, self._list_blobs),
            self._route("finds", ScanRequest, self._find_blobs),
            self._route("absences", type(None), self._why_second_is_absent),
            self._route("erasures", ArchiveErasure, self._erase),
        ]

    def _route(self, action: str, kind: type[T], work: Callable[[str, T], object]) -> web.RouteDef:
        async def answer(request: web.Request) -> web.Response:
            arguments = request.match_info["identity"], await read_message(request, kind)
            if kind is ArchiveErasure:
                await self._require_served()
            try:
                return message_response(await asyncio.wrap_future(self._thread.submit(work, *arguments)))
            except OSError as error:
                advice = " Is it mounted? A new one must exist before `slicefarm begin-archive`." * isinstance(
                    error, FileNotFoundError
                )
                detail = f"The archive {self._archive.location} cannot be used: {error.strerror}.{advice}"
                raise unavailable(detail) from error

        return web.post(f"/archive/{{identity:identity-[0-9a-f]+}}/{action}", answer)

    @contextlib.contextmanager
    def _own(self, name: str) -> Iterator[Identity]:
        with self._archive.opened() as archive:
            if not (identity := Identity(archive, name)).is_there():
                advice = "If so, and the archive is new, run `slicefarm begin-archive` to create that file."
                raise unavailable(f"{self._lacks(name)}. {archive.question} {advice}")
            identity.claim(self._ledgers.current())
            SecondTree(identity).claim_if_new()
            yield identity

    def _lacks(self, name: str) -> str:
        return f"The archive {self._archive.location} lacks this cluster's file {name}"

    def _probe(self, _: str, asked: ArchiveProbe) -> bool:
        with self._archive.opened() as archive:
            if asked.step == "put":
                archive.try_out(asked.name)
            elif asked.step == "delete":
                archive.delete(asked.name)
            return archive.modified_ns(asked.name) is not None

    def _disks(self, name: str, _: None) -> ArchiveDisks:
        with self._archive.opened() as archive:
            return ArchiveDisks(SecondTree(Identity(archive, name)).shares_a_disk(), self._disk.folder.stat().st_dev)

    def _claim(self, name: str, asked: SummaryRequest) -> None:
        """With no scans to know the archive by, the leader asks only on the operator's command."""
        with self._archive.opened() as archive:
            identity, places = Identity(archive, name), self._ledgers.current()
            if not identity.is_there():
                if asked.scan_ids and 2 * len({*asked.scan_ids} & {*archive.names()}) <= len(asked.scan_ids):
                    advice = f"{archive.question} If they are lost for good, create that file, which may be empty."
                    raise Problem(409, "conflict", f"{self._lacks(name)}, and scans that were archived. {advice}")
                identity.refuse_to_be_second(places)
                identity.create(places)
            identity.claim(places)
            archive.sync("")

    def _write(self, name: str, asked: ArchiveRequest) -> None:
        with self._own(name) as identity:
            if doubt := identity.why_not_to_add():
                raise unavailable(doubt)
            archive, (prefix, _) = identity.archive, prefixes_of(asked.scan_id)
            for group in in_growing_groups(for_a_while(self._disk.held(asked.scan_id, asked.blobs))):
                contents = {}
                for blob in (blob for blob in group if needs_writing(archive, prefix + blob)):
                    with contextlib.suppress(NoCopyError):  # The disk has reported it, and the check will not find it.
                        contents[prefix + blob] = self._disk.read_whole(asked.scan_id, blob, prove=True)
                for failure in archive.put_all(contents).values():
                    raise failure
            archive.sync(prefix)

    def _check(self, name: str, asked: ArchiveRequest) -> ArchiveCheck:
        with self._own(name) as identity:
            blobs, second = for_a_while(asked.blobs), SecondTree(identity)
            return check_and_mend(identity.archive, asked.scan_id, blobs, asked.description, second.why_absent)

    def _list_scans(self, name: str, _: None) -> set[str]:
        """Only the first tree's identity files say who shares the archive."""
        with self._own(name) as identity:
            names, archive = names_in_either_tree(identity.archive), identity.archive
            return {it for it in names if it == name or not it.startswith("identity-") or archive.modified_ns(it)}

    def _list_blobs(self, name: str, asked: ScanRequest) -> list[str]:
        with self._own(name) as identity:
            return identity.archive.names(f"{asked.scan_id}/")

    def _find_blobs(self, name: str, asked: ScanRequest) -> set[str]:
        with self._own(name) as identity:
            return names_in_either_tree(identity.archive, f"{asked.scan_id}/")

    def _why_second_is_absent(self, name: str, _: None) -> str:
        with self._own(name) as identity:
            return SecondTree(identity).why_absent()

    def _erase(self, name: str, asked: ArchiveErasure) -> None:
        with self._own(name) as identity:
            if absence := SecondTree(identity).why_absent():
                raise unavailable(absence)
            archive, places = identity.archive, self._ledgers.current()
            is_there = not all(map(archive.is_empty, prefixes_of(asked.scan_id)))
            if is_there and (doubt := identity.why_not_to_erase(places, asked.is_of_earlier_release)):
                raise Problem(409, NOT_SOLE_OWNER, doubt)
            if is_there and not identity.has_attended(asked.deleted_at, places):
                raise unattended("the archive")
            for prefix in reversed(prefixes_of(asked.scan_id)):
                archive.delete(prefix)


def for_a_while(names: list[str]) -> Iterator[str]:
    """The first, and as many more as fit. On a slow file system a whole batch would outlast its request."""
    deadline = time.monotonic() + _BATCH_S
    for name in names:
        yield name
        if time.monotonic() > deadline:
            return
