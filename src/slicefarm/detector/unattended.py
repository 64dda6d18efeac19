"""Making sure that the cluster has a file's scan, once.

The cluster is the only record. A file's scan is the first of NAME, NAME~2, NAME~3... that has the file's frames, or
else the first that is free. So an attempt may be cut short and repeated, and a file that is replaced gets a new scan.

Comparing means reading the whole file. A note in the user's cache spares that while the file stays as it is.
"""

import asyncio
import contextlib
import itertools
import os
from collections.abc import AsyncIterator
from pathlib import Path
from urllib.parse import quote, unquote

from slicefarm.blobs.protocol import Link
from slicefarm.client import AsyncClient
from slicefarm.client.reuse import Reuse
from slicefarm.detector.following import Follower
from slicefarm.detector.schedule import Frame, frames_of
from slicefarm.detector.submission import reuse_for, vet_frames
from slicefarm.detector.watching import Phase, stamps_of
from slicefarm.model.errors import Problem
from slicefarm.model.records import digest_of
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.net.tasks import all_of
from slicefarm.sources.files import FileScan, open_scan
from slicefarm.sources.files.assembly import SOURCE_FILE
from slicefarm.sources.files.growing import GrowingScan
from slicefarm.sources.files.plans import have_like_frames
from slicefarm.sources.source import read_frame

_UNFINISHED = ("acquiring", "stalled")
_COMPARED_AT_ONCE = 8
_FREE, _DELETED = "unknown_scan", "deleted"


class Unattended:
    def __init__(self, client: AsyncClient, name: str, growing: GrowingScan, reuse: Reuse, quiet_s: float) -> None:
        self._client, self._name, self._growing, self._reuse, self._quiet_s = client, name, growing, reuse, quiet_s

    async def send(self, phase: Phase) -> str | None:
        """The scan's name, once all its frames are saved. None if the file cannot be sent yet."""
        if phase == "quiet" or self._growing.is_whole():
            return None if phase == "changing" else await self._send_finished()
        if not self._growing.survey().plan:
            return None
        async for scan, state in self._names():
            if state in (_FREE, *_UNFINISHED):
                try:
                    await (await self._follower(scan)).run()
                    return scan
                except Problem as problem:
                    if problem.code == "invalid":  # It has left its plan, and is read again once it has ended.
                        return None
                    if problem.code != "conflict":
                        raise
        return None

    async def _send_finished(self) -> str:
        stamps = digest_of(repr(sorted(stamps_of(self._growing.path).items())).encode())
        with open_scan(self._growing.path, self._growing.choices) as source:
            deleted = None
            async for scan, state in self._names():
                if state == _FREE and deleted:
                    return deleted
                deleted = scan if state == _DELETED else None
                if state == _FREE or (not deleted and await self._is_of(source, scan, stamps)):
                    if state not in (_FREE, *_UNFINISHED) or await self._sends(source, scan):
                        note = _note_of((await self._client.recipe(scan)).id)
                        with contextlib.suppress(OSError):
                            note.parent.mkdir(parents=True, exist_ok=True)
                            note.write_bytes(stamps.encode())
                        return scan
                elif state in _UNFINISHED and await self._has_its_path(source, scan):
                    await self._client.cancel(scan)  # It can never be finished, and would keep its room.
        raise AssertionError("the names never end")

    async def _sends(self, source: FileScan, scan: str) -> bool:
        """False if the scan turns out to have other frames or settings."""
        await vet_frames(self._client, source, source.packed, self._reuse, self._growing.choices.trust_angles)
        try:
            await (await self._follower(scan)).send_finished(source)
        except Problem as problem:
            if problem.code != "conflict":
                raise
            return False
        return True

    async def _follower(self, scan: str) -> Follower:
        reuse = await reuse_for(self._client, scan, self._reuse)
        return Follower(self._client, scan, self._growing, reuse, self._quiet_s)

    async def _names(self) -> AsyncIterator[tuple[str, str]]:
        for number in itertools.count(1):
            scan = self._name + f"~{number}" * (number > 1)
            try:
                state: str = (await self._client.status(scan)).state
            except Problem as problem:
                if (state := problem.code) not in (_FREE, _DELETED):
                    raise
            yield scan, state

    async def _is_of(self, source: FileScan, scan: str, stamps: str) -> bool:
        """Whether every saved frame has the digest of the file's."""
        recipe = await self._client.recipe(scan)
        kinds = tuple(kind for kind in reversed(FRAME_KINDS) if kind not in self._reuse.lenders)
        if not have_like_frames(recipe.settings, source.settings, kinds):
            return False
        with contextlib.suppress(OSError):
            if _note_of(recipe.id).read_bytes() == stamps.encode():
                return True
        frames, differing = iter(frames_of(source.settings, kinds)), list[Frame]()

        def digest_in_file(frame: Frame) -> str:
            return digest_of(read_frame(source, *frame).tobytes())

        async def compare() -> None:
            for frame in itertools.takewhile(lambda _: not differing, frames):
                if (saved := await self._digest(scan, frame)) and saved != await asyncio.to_thread(
                    digest_in_file, frame
                ):
                    differing.append(frame)

        await all_of(compare() for _ in range(_COMPARED_AT_ONCE))
        return not differing

    async def _digest(self, scan: str, frame: Frame) -> str | None:
        """The link to a saved frame names it, so no pixel travels."""
        try:
            url = await self._client.frame_link(scan, *frame)
        except Problem as problem:
            if problem.code != "not_saved":
                raise
            return None
        return Link.from_text(unquote(url.split("/")[-2])).blob.rpartition(".")[2]

    async def _has_its_path(self, source: FileScan, scan: str) -> bool:
        own = (source.settings.metadata or {}).get(SOURCE_FILE)
        return bool(own) and (await self._client.status(scan)).metadata.get(SOURCE_FILE) == own


def _note_of(scan_id: str) -> Path:
    return Path(
        os.environ.get("XDG_CACHE_HOME") or "~/.cache", "slicefarm/watched", quote(scan_id, safe="")
    ).expanduser()
