"""Making sure that the cluster has a file's scan, once.

The cluster is the only record. A file's scan is the first of NAME, NAME~2, NAME~3... that has the file's frames, or
else the first that is free. So an attempt may be cut short and repeated, and a file that is replaced gets a new scan.
"""

import contextlib
import itertools
from collections.abc import AsyncIterator, Iterator

import numpy as np

from slicefarm.client import AsyncClient
from slicefarm.client.reuse import Reuse
from slicefarm.detector.following import Follower
from slicefarm.detector.submission import reuse_for, vet_frames
from slicefarm.detector.watching import Phase
from slicefarm.model.errors import Problem
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.sources.files import FileScan, open_scan
from slicefarm.sources.files.assembly import SOURCE_FILE
from slicefarm.sources.files.growing import GrowingScan
from slicefarm.sources.files.plans import have_like_frames
from slicefarm.sources.source import read_frame

_UNFINISHED = ("acquiring", "stalled")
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
        with open_scan(self._growing.path, self._growing.choices) as source:
            deleted = None
            async for scan, state in self._names():
                if state == _FREE and deleted:
                    return deleted
                deleted = scan if state == _DELETED else None
                if state == _FREE or (not deleted and await self._is_of(source, scan, state == "cancelled")):
                    if state not in (_FREE, *_UNFINISHED) or await self._sends(source, scan):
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

    async def _is_of(self, source: FileScan, scan: str, by_all: bool) -> bool:
        """Noise makes each scan's frames its own, so a few show that. One that was replaced gets a scan cancelled."""
        settings = (await self._client.recipe(scan)).settings
        kinds = [kind for kind in FRAME_KINDS if kind not in self._reuse.lenders]
        if not have_like_frames(settings, source.settings, kinds):
            return False
        for kind in kinds:
            every = range(settings.count(kind))
            for index in every if by_all else {*every[:1], *every[-1:]}:
                with _unless_missing():
                    saved = await self._client.frame(scan, kind, index, settings)
                    if not np.array_equal(saved, read_frame(source, kind, index), equal_nan=True):
                        return False
        return True

    async def _has_its_path(self, source: FileScan, scan: str) -> bool:
        own = (source.settings.metadata or {}).get(SOURCE_FILE)
        return bool(own) and (await self._client.status(scan)).metadata.get(SOURCE_FILE) == own


@contextlib.contextmanager
def _unless_missing() -> Iterator[None]:
    try:
        yield
    except Problem as problem:
        if problem.code != "not_saved":
            raise
