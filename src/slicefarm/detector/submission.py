"""Sending a file. It has no clock, so it can wait for room, and goes as fast as the cluster takes it.

Its acquisition is named after its files or all its frames, so another file's are refused. But another sender may
have begun the scan, and only a store can say whether a slot's pixels are the file's own: it refuses others.
So a file goes in *rounds*, each acknowledged whole before the next begins:

1. The frames that are saved already. A file that differs is refused here, having added nothing.
   One that does not has the scan handed over, so the sender that began it adds no more.
2. The first missing projection, flat and dark, one by one. Of two versions that race, one loses here.
3. All the rest but one.
4. The last, if the file is still as it was. Every other frame is known to be its own by now.
"""

import asyncio
import functools
import logging
import time
from collections.abc import Awaitable, Callable
from dataclasses import asdict, astuple, dataclass
from typing import TypeVar

import msgspec
import numpy as np

from slicefarm.client import AsyncClient
from slicefarm.client.reuse import Reuse
from slicefarm.detector.joining import (
    acquisition_in,
    acquisition_of,
    bound_to,
    declarations,
    first_lit,
    is_of_every_frame,
    lenders_of,
    saved_frames,
    take_over,
)
from slicefarm.detector.schedule import Exposure, Frame, frames_of
from slicefarm.detector.stream import FrameReader, stream
from slicefarm.engine.check import check_scan, refuse_mixed_up_frames, refuse_wrong_angles, report_of
from slicefarm.model.errors import Problem
from slicefarm.model.scan import FRAME_KINDS, MAX_DEADLINE_S, FrameKind, ScanSettings
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.comparison import Guard
from slicefarm.sources.files.file_scan import FileScan
from slicefarm.sources.source import Pixels, Source, read_frame

log = logging.getLogger(__name__)
T = TypeVar("T")
_NOTHING, _NO_CHOICES = Reuse(), Choices()
_VETTED = 5
"""Up to so many lent flats and darks are checked with the file's frames. One alone might be a bad one."""
_READ_TWICE_BYTES = 1 << 30
"""That takes under a second."""


@dataclass(frozen=True, kw_only=True)
class _Resumed(Reuse):
    """`scan` stands in for its `deleted` lenders. Its notes name them, so it cannot be opened with others."""

    scan: str
    deleted: frozenset[str]

    def holder(self, lender: str) -> str:
        return self.scan if lender in self.deleted else lender


async def reuse_for(client: AsyncClient, scan: str, reuse: Reuse) -> Reuse:
    """Sees that every lent frame is to be had: from its lender, or from `scan` if that has outlived the lender."""
    deleted: dict[str, Problem] = {}
    for lender in filter(None, dict.fromkeys(asdict(reuse).values())):
        try:
            await client.status(lender)
        except Problem as problem:
            if problem.code != "deleted":
                raise
            deleted[lender] = problem
    if deleted:
        try:
            await client.status(scan)
        except Problem as problem:
            raise next(iter(deleted.values())) if problem.code == "unknown_scan" else problem from None
        reuse = _Resumed(**asdict(reuse), scan=scan, deleted=frozenset(deleted))
    for kind, lender in reuse.lenders.items():
        recipe = await client.recipe(holder := reuse.holder(lender))
        for index in () if recipe.origin else range(recipe.settings.count(kind)):
            if not await client.is_saved(holder, kind, index):
                why = f"{lender} was deleted before {scan} had all" if lender in deleted else f"{lender} lacks some of"
                advice = "Submit the file under a new name" if lender in deleted else "Wait for them, or go on"
                raise Problem(409, "frames_missing", f"{why} its {kind}. {advice} with other {kind}.")
    return reuse


async def send_file(
    client: AsyncClient,
    scan: str,
    source: Source,
    on_acknowledged: Callable[[], object] = lambda: None,
    readers: int = 1,
    reuse: Reuse = _NOTHING,
    guard: Guard | None = None,
) -> None:
    """Returns once every frame is saved. Running it again carries on with the same scan. Files need their `guard`."""
    settings = await _own_settings(client, source, reuse)
    acquisition = await name_for(client, scan, source, readers, guard)
    try:
        is_new = await when_there_is_room(lambda: client.open(scan, settings, acquisition))
    except Problem as problem:
        if problem.code != "conflict":
            raise
        settings = await declared_settings(client, scan, source, reuse, guard.choices if guard else _NO_CHOICES)
        is_new = await when_there_is_room(lambda: client.open(scan, settings, acquisition))
    await send_rounds(client, scan, source, settings, acquisition, is_new, on_acknowledged, readers, reuse, guard)


async def name_for(client: AsyncClient, scan: str, source: Source, readers: int, guard: Guard | None) -> str:
    """A large file is named as a follower's is, unless it must take the scan over. So it is read only once."""
    read, settings = _reader(source, guard), source.settings
    if guard and guard.identity and settings.frames * settings.frame_bytes > _READ_TWICE_BYTES:
        own = f"{acquisition_of(await asyncio.to_thread(first_lit, read, settings))}@{guard.identity}"
        if await bound_to(client, scan) in (None, own):
            return own
    return await asyncio.to_thread(acquisition_in, read, settings, readers)


async def send_rounds(
    client: AsyncClient,
    scan: str,
    source: Source,
    settings: ScanSettings,
    acquisition: str,
    is_new: bool,
    on_acknowledged: Callable[[], object],
    readers: int,
    reuse: Reuse,
    guard: Guard | None,
) -> None:
    """To a scan that is open with these settings."""
    read, measured_deg = _reader(source, guard), source.measured_deg if isinstance(source, FileScan) else ()

    async def send(frames: list[Frame]) -> None:
        await reuse.send_frames(client, scan, settings, only=set(frames))
        own = [Exposure(kind, index, due_s=0.0) for kind, index in frames if kind not in reuse.lenders]
        await stream(client, scan, settings, own, read, time.time(), on_acknowledged, readers, measured_deg)

    async def send_all() -> None:
        saved, is_own = dict[Frame, None](), is_new
        while not is_own:
            await send(more := [frame for frame in await saved_frames(client, scan, settings) if frame not in saved])
            saved |= dict.fromkeys(more)
            may_take = saved and is_of_every_frame(acquisition)
            is_own = not may_take or await take_over(client, scan, settings, acquisition, saved)
        *early, last = _rounds([frame for frame in frames_of(settings) if frame not in saved])
        for frames in early:
            await send(frames)
        if guard:
            for frame in (frame for frame in last if frame[0] not in reuse.lenders):
                await asyncio.to_thread(guard.read, *frame)  # So that it is compared too.
            await asyncio.to_thread(guard.confirm)
        await send(last)

    try:
        await send_all()
    except Problem as problem:
        may_be_a_copy = problem.code == "conflict" and not is_of_every_frame(acquisition)
        if not may_be_a_copy or await bound_to(client, scan) == acquisition:
            raise
        acquisition, is_new = await asyncio.to_thread(acquisition_in, read, source.settings, readers), False
        await client.open(scan, settings, acquisition)
        await send_all()


def _reader(source: Source, guard: Guard | None) -> FrameReader:
    return guard.read if guard else functools.partial(read_frame, source)


async def declared_settings(
    client: AsyncClient, scan: str, source: Source, reuse: Reuse, choices: Choices = _NO_CHOICES
) -> ScanSettings:
    """A scan that is begun keeps all that makes no difference to its slices, whoever began it."""
    own = await _own_settings(client, source, reuse)
    try:
        begun = await client.recipe(scan)
    except Problem as problem:
        if problem.code not in ("unknown_scan", "deleted"):
            raise
        return own
    lacks_metadata = choices.metadata and not begun.settings.metadata
    if lacks_metadata or astuple(lenders_of(begun)) != (reuse.center_from, reuse.flats_from, reuse.darks_from):
        return own
    for settings in declarations(begun.settings, own, choices, source.jitters if isinstance(source, FileScan) else {}):
        try:
            await client.dry_run(scan, settings)
            return settings
        except Problem as problem:
            if problem.code != "conflict":
                raise
    return own


async def _own_settings(client: AsyncClient, source: Source, reuse: Reuse) -> ScanSettings:
    return msgspec.structs.replace(await reuse.settings(client, source.settings), deadline_s=MAX_DEADLINE_S)


async def vet_frames(client: AsyncClient, source: Source, packed: bool, reuse: Reuse, trust_angles: bool) -> None:
    """Refuses frames that contradict their kinds or angles, before they take a name."""
    source = source.volume(0) if isinstance(source, FileScan) else source
    settings = await reuse.settings(client, source.settings)
    used = {kind: settings.used(kind) for kind in reuse.lenders}
    some = {kind: numbers[:: len(numbers) // _VETTED + 1] for kind, numbers in used.items()}
    lent = {
        kind: np.array([await client.frame(reuse.holder(lender), kind, k, settings) for k in some[kind]])
        for kind, lender in reuse.lenders.items()
    }
    settings = settings.without({kind: set(range(settings.count(kind))).difference(some[kind]) for kind in some})

    def read_band(kind: FrameKind, frames: range, rows: range) -> Pixels:
        return (
            lent[kind][list(frames), rows.start : rows.stop] if kind in lent else source.read_band(kind, frames, rows)
        )

    checks = await asyncio.to_thread(check_scan, settings, read_band, None, packed)
    refuse_mixed_up_frames(checks, settings)
    if not trust_angles:
        refuse_wrong_angles(report_of(checks, settings))


def _rounds(missing: list[Frame]) -> list[list[Frame]]:
    early, last = missing[:-1], missing[-1:]
    # The projection leads, since different files often share their flats and darks.
    firsts = [[frame for frame in early if frame[0] == kind][:1] for kind in reversed(FRAME_KINDS)]
    rest = [frame for frame in early if [frame] not in firsts]
    return [*filter(None, (*firsts, rest)), last]


async def when_there_is_room(ask: Callable[[], Awaitable[T]]) -> T:
    """Asks again after each 429, as late as that says, unless the scan would be too much even for an idle cluster."""
    while True:
        try:
            return await ask()
        except Problem as problem:
            if problem.status != 429 or problem.extra.get("waiting_may_help") is False:
                raise
            retry_after_s = problem.extra["retry_after_s"]
            log.warning("%s Asking again in %g s.", problem, retry_after_s)
        await asyncio.sleep(retry_after_s)
