"""Sending a scan while its files are being written.

The scan is declared from its plan, and each frame is sent once it is whole. One frame is held back until the finished
files have been read in the usual way and agree with that plan. So no slice turns final from a plan that was not kept.
Files that do not show their plan, or cannot be read while they are open, are waited for and then sent as usual.
"""

import asyncio
import functools
import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from msgspec.structs import replace

from slicefarm.client import AsyncClient
from slicefarm.client.reuse import Reuse
from slicefarm.detector.joining import saved_frames, until_quiet
from slicefarm.detector.schedule import Frame, frames_of
from slicefarm.detector.stream import frames_held
from slicefarm.detector.submission import send_rounds, vet_frames, when_there_is_room
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.records import digest_of
from slicefarm.model.scan import MAX_DEADLINE_S, ScanSettings
from slicefarm.net.tasks import together
from slicefarm.sources.files import FileScan, open_scan
from slicefarm.sources.files.contents import listed
from slicefarm.sources.files.growing import Ending, GrowingScan
from slicefarm.sources.files.plans import NO_MATTER, unlike
from slicefarm.sources.source import Pixels

log = logging.getLogger(__name__)
T = TypeVar("T")

_POLL_S = 0.05
_TIMED_S = 0.5
"""The writer is watched for this long, to tell the cluster its rate."""
_TOLD_AFTER_S = 3
_NO_PLAN = "It does not show how many projections are to come, so it is sent once it stops changing. See --planned."
_AFRESH = "submit the file under a new name, without --follow"


class _Quiet:
    """Whether something has stayed the same for so long."""

    def __init__(self, limit_s: float) -> None:
        self._limit_s, self._seen, self._since_s = limit_s, object(), 0.0

    def __call__(self, seen: object) -> bool:
        if seen != self._seen:
            self._seen, self._since_s = seen, time.monotonic()
        return time.monotonic() - self._since_s > self._limit_s


class Follower:
    """A writer that changes nothing for `quiet_s` is taken to have ended, or died."""

    def __init__(
        self,
        client: AsyncClient,
        scan: str,
        growing: GrowingScan,
        reuse: Reuse,
        quiet_s: float,
        on_progress: Callable[[int, int], object] = lambda done, total: None,
    ) -> None:
        self._client, self._scan, self._growing, self._reuse = client, scan, growing, reuse
        self._quiet_s, self._on_progress, self._path = quiet_s, on_progress, growing.path
        self._reader = ThreadPoolExecutor(1)
        self._sent = self._frames = 0

    async def run(self) -> ScanSettings:
        """Returns once every frame is saved."""
        with self._reader:
            if planned := await self._plan():
                return await self._follow(planned)
        with open_scan(self._path, self._growing.choices) as source:
            await vet_frames(self._client, source, source.packed, self._reuse, self._growing.choices.trust_angles)
            return await self.send_finished(source)

    async def send_finished(self, source: FileScan) -> ScanSettings:
        """It carries on with a scan that was begun while the file was being written."""
        settings, is_new = await self._open(replace(source.settings, deadline_s=MAX_DEADLINE_S))
        await send_rounds(self._client, self._scan, source, settings, is_new, self._count, source.readers, self._reuse)
        return settings

    async def _plan(self) -> FileScan | None:
        """None if the writer ends before its scan can be followed."""
        is_quiet, lasts, told, first = _Quiet(self._quiet_s), _Quiet(_TOLD_AFTER_S), "", None
        while True:
            seen = await self._in_thread(self._growing.survey)
            if seen.plan:
                first = first or (time.monotonic(), seen.projections)
                if (watched_s := time.monotonic() - first[0]) >= _TIMED_S:
                    fps = max(0, seen.projections - first[1]) / watched_s or seen.plan.settings.fps
                    seen.plan.settings = replace(seen.plan.settings, fps=float(f"{fps:.2g}"))
                    return seen.plan
            elif seen.has_ended:
                return None
            elif is_quiet(seen.stamps):
                if seen.lack:
                    raise invalid(f"{self._silence} Nothing was sent. {seen.lack}")
                return None
            elif lasts(why := seen.lack or _NO_PLAN) and why != told:
                log.warning("Waiting for %s. %s", self._path, told := why)
            await asyncio.sleep(_POLL_S)

    async def _open(self, own: ScanSettings) -> tuple[ScanSettings, bool]:
        """A scan that is begun keeps all that makes no difference to its slices. Also says whether it is new."""
        settings = await self._reuse.settings(self._client, own)
        self._frames = settings.frames - sum(map(settings.count, self._reuse.lenders))
        try:
            return settings, await self._client.open(self._scan, settings)
        except Problem as problem:
            if problem.code == "conflict" and not unlike(
                begun := (await self._client.recipe(self._scan)).settings, settings
            ):
                settings = replace(settings, **{name: getattr(begun, name) for name in NO_MATTER})
            elif problem.status == 429:
                log.warning("%s The frames are safe in their files, so the scan goes without a deadline.", problem)
                settings = replace(settings, deadline_s=MAX_DEADLINE_S)
            else:
                raise
        return settings, await when_there_is_room(lambda: self._client.open(self._scan, settings))

    async def _follow(self, planned: FileScan) -> ScanSettings:
        """As for a finished file, the saved frames are compared first, and the last waits for all others."""
        settings, is_new = await self._open(planned.settings)
        own = [frame for frame in frames_of(settings) if frame[0] not in self._reuse.lenders]
        saved = set[Frame]()
        if not is_new:
            await until_quiet(self._client, self._scan)
            saved.update(await saved_frames(self._client, self._scan, settings))
            await self._send(planned, [frame for frame in own if frame in saved], but=0)
        await self._reuse.send_frames(self._client, self._scan, settings)
        last = await self._send(planned, [frame for frame in own if frame not in saved], but=1)
        ending = await self._ending(planned)
        differences = ending.differences or [
            f"other pixels in {kind} {index}"
            for (kind, index), digest in ending.rewritten
            if digest_of((await self._client.frame(self._scan, kind, index, settings)).tobytes()) != digest
        ]
        if differences:
            if last:
                await self._client.cancel(self._scan)
            raise invalid(
                f"{self._path} did not end as planned: it has {listed(differences)}. "
                f"{f'So {self._scan} is cancelled. ' * bool(last)}To reconstruct it as it is, {_AFRESH}."
            )
        for frame, pixels in last:
            await self._put(frame, pixels)
        return settings

    async def _send(self, planned: FileScan, frames: list[Frame], but: int) -> list[tuple[Frame, Pixels]]:
        """Each as it turns whole, `but` for so many of the last, which it returns."""
        wanted, held, is_quiet = dict.fromkeys(frames), [], _Quiet(self._quiet_s)
        room = asyncio.Semaphore(frames_held(planned.settings))
        async with together() as sending:
            while wanted and not is_quiet((len(wanted), self._growing.stamps)):
                whole = self._growing.whole_frames(planned, list(wanted))
                try:
                    while found := await self._in_thread(functools.partial(next, whole, None)):
                        del wanted[found[0]]
                        if len(wanted) < but:
                            held.append(found)
                            continue
                        await room.acquire()
                        sending.create_task(self._put(*found)).add_done_callback(lambda _: room.release())
                finally:
                    self._reader.submit(whole.close)
                await asyncio.sleep(_POLL_S * bool(wanted))
        if wanted:
            kind, index = next((frame for frame in wanted if frame[0] == "projections"), next(iter(wanted)))
            raise self._stalled(f"It waits for {kind[:-1]} {index}, counted from 0. {self._growing.trouble}")
        return held

    async def _ending(self, planned: FileScan) -> Ending:
        is_quiet = _Quiet(self._quiet_s)
        while True:
            is_last_try = is_quiet(self._growing.stamps)
            if ending := await self._in_thread(functools.partial(self._growing.ending, planned, is_last_try)):
                return ending
            if is_last_try:
                raise self._stalled(self._growing.trouble)
            await asyncio.sleep(_POLL_S)

    async def _put(self, frame: Frame, pixels: Pixels) -> None:
        await self._client.put_frame(self._scan, *frame, pixels)
        self._count()

    def _count(self) -> None:
        self._sent += 1
        self._on_progress(self._sent, self._frames)

    async def _in_thread(self, work: Callable[[], T]) -> T:
        return await asyncio.wrap_future(self._reader.submit(work))

    @property
    def _silence(self) -> str:
        return f"{self._path} has not changed for {self._quiet_s:g} s, so its writer may have died."

    def _stalled(self, why: str) -> Problem:
        return invalid(
            f"{self._silence} {self._scan} is left unfinished. {why.strip()} If the writer goes on, run this again, "
            f"perhaps with a longer --quiet-s. If it has ended, {_AFRESH}."
        )
