"""Sending a scan while its files are being written.

The scan is declared from its plan, and each frame is sent once it is whole. One frame is held back until the files
have come to rest, have been read as `submit` reads finished ones, and hold all that was declared and sent. So a scan
turns final only as its finished files would give it.
Files that do not show their plan, or cannot be read while they are open, are waited for and then sent as usual.
"""

import asyncio
import contextlib
import functools
import logging
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable, Container, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from slicefarm.client import AsyncClient
from slicefarm.client.reuse import Reuse
from slicefarm.detector.joining import acquisition_at, bound_to, declarations, saved_frames, with_recipe_of
from slicefarm.detector.schedule import Frame, frames_of
from slicefarm.detector.stream import frames_held
from slicefarm.detector.submission import name_for, send_rounds, vet_frames, when_there_is_room
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.paths import is_dir
from slicefarm.model.scan import MAX_DEADLINE_S, ScanSettings
from slicefarm.net.loops import wait_until_set
from slicefarm.net.tasks import together
from slicefarm.sources.files import FileScan
from slicefarm.sources.files.comparison import CHANGED, Guard, differences
from slicefarm.sources.files.contents import listed
from slicefarm.sources.files.growing import GrowingScan
from slicefarm.sources.files.plans import unlike
from slicefarm.sources.files.settling import left_from_before, overwritten_head, passed_over, rest_after_s
from slicefarm.sources.files.stamps import stamp_of, stamps_in
from slicefarm.sources.source import Pixels

log = logging.getLogger(__name__)
T = TypeVar("T")

_POLL_S = 0.05
_LOOK_S = 0.25
_TIMED_S = 0.5
"""The writer is watched for this long, to tell the cluster its rate."""
_TOLD_AFTER_S = 3
_SPARE_FRAMES, _MOST_SPARE_FRAMES, _SPARE_EVERY_S = 4, 24, 12
"""While a file may still get its angles, so many more frames are held, and sent in turn to prevent a stall."""
_NO_END = "It does not show whether its scan has ended, so it is sent once it stops changing. See --planned."
_AFRESH = "submit the file under a new name, without --follow"
_RETAKEN = "has been taken again, since its first projection is another now. Submit it under a new name."


def half_retaken(path: Path, evidence: str) -> Problem:
    return invalid(
        f"{path} seems to hold two acquisitions, since {evidence}. Finish the second, or remove what is left of the "
        "first. If it is right as it is, submit it without --follow."
    )


def spare_frames(found_s: Iterable[float]) -> int:
    """From when the latest frames turned whole. Beside a slow writer, some spares are spent before it has ended."""
    interval_s = min((after - before for before, after in pairwise(found_s)), default=0)
    return round(_SPARE_FRAMES / max(1 - interval_s / _SPARE_EVERY_S, _SPARE_FRAMES / _MOST_SPARE_FRAMES))


def written_s(source: FileScan) -> dict[int, float]:
    """Of the projections' files, by the projection."""
    paths = _files_of(source)
    stamps = {path: stamp_of(path) for path in set(paths) if path}
    return {index: stamp.written_ns / 1e9 for index, path in enumerate(paths) if path and (stamp := stamps[path])}


def _files_of(source: FileScan) -> list[Path | None]:
    return [source.frame("projections", index).stack.path for index in range(source.settings.angles)]


def _folder_s(source: FileScan) -> float:
    """When the projections' folder last got or lost a file."""
    stamps = (stamp_of(folder) for folder in {file.parent for file in _files_of(source) if file})
    return max((stamp.written_ns / 1e9 for stamp in stamps if stamp), default=0)


def _references_s(path: Path, source: FileScan) -> float:
    """When the first of the folder's own flats and darks was written."""
    files = {source.frame(*frame).stack.path for frame in frames_of(source.settings, ("darks", "flats"))}
    stamps = (stamp_of(file) for file in files if file and file.is_relative_to(path))
    return min((stamp.written_ns / 1e9 for stamp in stamps if stamp), default=0)


def sign_of_a_retake(path: Path, source: FileScan, is_watched: bool = False) -> str:
    """Copies of a few large files end in any order. Theirs counts only if their master was written between them.

    A copy can show the weaker signs too. A watcher does without them, since it has the earlier scan's frames to go by.
    """
    times_s, own = [*written_s(source).values()], None if is_watched or is_dir(path) else stamp_of(path)
    head, has_own_files = overwritten_head(times_s), len(set(_files_of(source))) == source.settings.angles
    if head and (has_own_files or (own and times_s[head] + rest_after_s(0) < own.written_ns / 1e9 <= times_s[0])):
        return f"its first {head} projections were written after all the others"
    if has_own_files and (count := left_from_before(times_s, _folder_s(source), _references_s(path, source))):
        return f"{count} of its projections are left from before the others were written anew"
    count = passed_over(times_s) if has_own_files and not is_watched else 0
    return f"{count} of its projections were written well before the first" * bool(count)


class _Stillness:
    """For how long something has been seen to stay the same."""

    def __init__(self) -> None:
        self._seen, self._since_s, self._last_s = object(), math.inf, 0.0
        self.pause_s = 0.0
        """The longest time after which it changed again."""

    def __call__(self, seen: object, at_s: float) -> float:
        """`at_s` is from before the look, which may itself take long."""
        if seen != self._seen:
            self._seen, self._since_s, self.pause_s = seen, time.monotonic(), max(self.pause_s, self._last_s)
        self._last_s = max(0, at_s - self._since_s)
        return self._last_s


class Follower:
    """A writer that changes nothing for `quiet_s` is taken to have ended, or died.

    `record` is called with False once a growing scan is open, and with True before the follower itself cancels it.
    If it `is_watched`, a scan that is begun goes on even if it had other flags.
    """

    def __init__(
        self,
        client: AsyncClient,
        scan: str,
        growing: GrowingScan,
        reuse: Reuse,
        quiet_s: float,
        on_progress: Callable[[int, int], object] = lambda done, total: None,
        record: Callable[[bool], Awaitable[object]] = lambda gives_up: asyncio.sleep(0),
        is_watched: bool = False,
    ) -> None:
        self._client, self._scan, self._growing, self._reuse = client, scan, growing, reuse
        self._quiet_s, self._on_progress, self._path = quiet_s, on_progress, growing.path
        self._reader, self._record, self._is_watched = ThreadPoolExecutor(1), record, is_watched
        self._sent = self._frames = 0
        self._found_last: Frame | None = None
        self._acquisition: str | None = None
        self._found_first: Container[str] | None = None
        """The files that were in or beside its path when it began, if it has run."""
        self._held, self._put_s = list[tuple[Frame, Pixels]](), time.monotonic()

    async def run(self) -> ScanSettings:
        """Returns once every frame is saved."""
        with self._reader:
            self._found_first = await self._in_thread(self._list_files)
            if (planned := await self._plan()) and (settings := await self._follow(planned)):
                return settings
            still = _Stillness()
            while planned and not await self._has_rested(still):
                await asyncio.sleep(_LOOK_S)
        with Guard(self._path, self._growing.choices) as guard:
            return await self.send_finished(guard)

    async def send_finished(self, guard: Guard, on_new: Callable[[], Awaitable[object]] | None = None) -> ScanSettings:
        """It carries on with a scan that was begun while the file was being written."""
        await self.vet(source := guard.source)
        self._acquisition = own = await name_for(self._client, self._scan, source, source.readers, guard)
        settings, is_new = await self._open(replace(source.settings, deadline_s=MAX_DEADLINE_S), source.jitters)
        if is_new and on_new:
            await on_new()
        await send_rounds(
            self._client, self._scan, source, settings, own, is_new, self._count, source.readers, self._reuse, guard
        )
        return settings

    async def _plan(self) -> FileScan | None:
        """None if the writer ends before its scan can be followed."""
        still, resting, lasting, told, first = _Stillness(), _Stillness(), _Stillness(), "", None
        while True:
            at_s, seen = time.monotonic(), await self._in_thread(self._growing.survey)
            is_quiet = still(self._growing.stamps, at_s) > self._quiet_s
            if seen.plan:
                first = first or (time.monotonic(), seen.projections)
                if (watched_s := time.monotonic() - first[0]) >= _TIMED_S:
                    fps = max(0, seen.projections - first[1]) / watched_s or seen.plan.settings.fps
                    seen.plan.settings = replace(seen.plan.settings, fps=float(f"{fps:.2g}"))
                    return seen.plan
            elif seen.lack and is_quiet:
                raise invalid(f"{self._silence} Nothing was sent. {seen.lack}")
            elif not seen.lack and await self._has_rested(resting, still.pause_s):
                return None
            elif lasting(why := seen.lack or self._growing.trouble or _NO_END, at_s) > _TOLD_AFTER_S and why != told:
                log.warning("Waiting for %s. %s", self._path, told := why)
            await asyncio.sleep(_POLL_S if seen.plan or seen.lack else _LOOK_S)

    async def _has_rested(self, still: _Stillness, pause_s: float = 0) -> bool:
        at_s, rest_s = time.monotonic(), await self._in_thread(functools.partial(self._growing.rest_s, self._quiet_s))
        return still(self._growing.stamps, at_s) > min(self._quiet_s, max(rest_s, rest_after_s(pause_s)))

    async def _open(self, own: ScanSettings, jitters: Mapping[str, float]) -> tuple[ScanSettings, bool]:
        """A scan that is begun keeps all that makes no difference to its slices. Also says whether it is new."""
        settings = await self._reuse.settings(self._client, own)
        self._frames = settings.frames - sum(map(settings.count, self._reuse.lenders))
        try:
            return settings, await self._client.open(self._scan, settings, self._acquisition)
        except Problem as problem:
            if problem.code == "conflict" and (begun := await self._join(settings, jitters)):
                return begun, False
            if problem.status != 429:
                raise
            log.warning("%s The frames are safe in their files, so the scan goes without a deadline.", problem)
        settings = replace(settings, deadline_s=MAX_DEADLINE_S)
        return settings, await when_there_is_room(lambda: self._client.open(self._scan, settings, self._acquisition))

    async def _join(self, own: ScanSettings, jitters: Mapping[str, float]) -> ScanSettings | None:
        recipe, choices = await self._client.recipe(self._scan), self._growing.choices
        asked, own = own, with_recipe_of(recipe, own, choices) if self._is_watched else own
        for settings in declarations(recipe.settings, own, choices, jitters):
            try:
                await self._client.open(self._scan, settings, self._acquisition)
                if words := unlike(asked, own, jitters).values():
                    log.warning("%s was begun with other flags, and keeps %s.", self._scan, listed([*words]))
                return settings
            except Problem as problem:
                if problem.code != "conflict":
                    raise
        return None

    async def _follow(self, planned: FileScan) -> ScanSettings | None:
        """As for a finished file, the saved frames are compared first, and the last waits for all others.

        None if the scan is another sender's. Only the finished files can then take it over.
        """
        settings, is_new = await self._open(planned.settings, planned.jitters)
        await self._record(False)
        await self._client.open(self._scan, settings, acquisition := await self._name_acquisition(planned))
        declared = replace(planned.settings, metadata=settings.metadata)
        if settings.metadata and planned.settings.metadata:  # The finished files are read with today's flags.
            said = {key: value for key, value in settings.metadata.items() if key in planned.settings.metadata}
            declared = replace(declared, metadata=said | (self._growing.choices.metadata or {}))
        own = [frame for frame in frames_of(settings) if frame[0] not in self._reuse.lenders]
        saved = set[Frame]()
        if not is_new:
            saved.update(await saved_frames(self._client, self._scan, settings))
            await self._send(planned, [frame for frame in own if frame in saved], holds_last=False)
        try:
            await self._reuse.send_frames(self._client, self._scan, settings)
            await self._finish(planned, declared, [frame for frame in own if frame not in saved])
        except Problem as problem:
            if problem.code != "conflict" or await bound_to(self._client, self._scan) in (None, acquisition):
                raise
            log.warning("%s has another sender, so %s is sent once it is finished.", self._scan, self._path)
            self._sent = 0
            return None
        return settings

    async def _finish(self, planned: FileScan, declared: ScanSettings, unsaved: list[Frame]) -> None:
        async with together() as tasks:
            is_judged, self._put_s = asyncio.Event(), time.monotonic()
            tasks.create_task(self._send_spares(is_judged, but=unsaved[-1:]))
            await self._send(planned, unsaved, holds_last=True)
            fault = _RETAKEN if self._growing.is_retaken else await self._judge(declared)
            is_judged.set()
        if fault:
            if is_unfinished := bool(unsaved):
                if (await self._client.status(self._scan)).state != "cancelled":
                    await self._record(True)
                await self._client.cancel(self._scan)
            raise Problem(409, CHANGED, f"{self._path} {fault}{f' {self._scan} is cancelled.' * is_unfinished}")
        while self._held:
            await self._put(*self._held.pop(0))

    async def _name_acquisition(self, planned: FileScan) -> str:
        """Waits for a projection that is not blank. It sends nothing, since each frame is its list's last."""
        for frame in frames_of(planned.settings, ("projections",)):
            await self._send(planned, [frame], holds_last=True)
            if (pixels := self._held.pop()[1]).any():
                break
        return await self._in_thread(functools.partial(acquisition_at, self._path, self._growing.choices, pixels))

    async def _send_spares(self, is_judged: asyncio.Event, but: list[Frame]) -> None:
        while not is_judged.is_set():
            spares = [at for at, (frame, _) in enumerate(self._held) if frame not in (*but, self._found_last)]
            if spares and time.monotonic() > self._put_s + _SPARE_EVERY_S:
                await self._put(*self._held.pop(spares[0]))
            await wait_until_set(is_judged, _LOOK_S)

    async def _send(self, planned: FileScan, frames: list[Frame], holds_last: bool) -> None:
        """Each as it turns whole. If it `holds_last`, it keeps the last that it finds, and any spare ones.

        It then holds the last in the list too. Another follower may find them in another order, but holds that one.
        """
        wanted, still, at_s = dict.fromkeys(frames), _Stillness(), 0.0
        room, found_s = asyncio.Semaphore(frames_held(planned.settings)), deque[float](maxlen=_SPARE_FRAMES)
        async with together() as sending:
            while wanted and still((len(wanted), self._growing.stamps), at_s) <= self._quiet_s:
                if self._growing.is_retaken:
                    return
                at_s = time.monotonic()
                whole = self._growing.whole_frames(planned, list(wanted))
                try:
                    while found := await self._in_thread(functools.partial(next, whole, None)):
                        del wanted[found[0]]
                        self._found_last = None if wanted else found[0]
                        found_s.append(time.monotonic())
                        spares = spare_frames(found_s) * self._growing.may_get_theta
                        if holds_last and (len(wanted) <= spares or found[0] == frames[-1]):
                            self._held.append(found)
                            continue
                        await room.acquire()
                        sending.create_task(self._put(*found)).add_done_callback(lambda _: room.release())
                finally:
                    self._reader.submit(whole.close)
                await asyncio.sleep(_POLL_S * bool(wanted))
        if wanted:
            while self._held:
                await self._put(*self._held.pop(0))
            kind, index = next((frame for frame in wanted if frame[0] == "projections"), next(iter(wanted)))
            raise self._stalled(f"It waits for {kind[:-1]} {index}, counted from 0. {self._growing.trouble}")

    async def _judge(self, declared: ScanSettings) -> str:
        """Why the finished files do not give the scan that was sent, if they do not."""
        still, choices = _Stillness(), self._growing.choices
        while True:
            while not await self._has_rested(still):
                await asyncio.sleep(_LOOK_S)
            try:
                with Guard(self._path, choices) as guard:
                    found = guard.source
                    words = await self._in_thread(
                        functools.partial(differences, declared, self._growing.digests, found)
                    )
                    if not words:
                        await self.vet(found)
                fault = f"did not end as planned: it has {listed(words)}. To reconstruct it as it is, {_AFRESH}."
                fault *= bool(words)
            except Problem as problem:
                if problem.status != 422:
                    raise
                if self._growing.trouble:  # Its writer may yet go on.
                    raise self._stalled(self._growing.trouble) from problem
                fault = f"is refused, now that it is finished. {problem}"
            if await self._has_rested(still):  # Or else it has changed during the comparison.
                for note in () if fault else found.settings.notes:
                    if note not in declared.notes:
                        log.warning("%s: %s", self._path, note)
                return fault

    async def vet(self, source: FileScan) -> None:
        sign = await asyncio.to_thread(sign_of_a_retake, self._path, source, self._is_watched)
        if sign and not self._saw_it_begin(source):
            raise half_retaken(self._path, sign)
        await vet_frames(self._client, source, source.packed, self._reuse, self._growing.choices.trust_angles)

    def _list_files(self) -> Container[str] | None:
        with contextlib.suppress(OSError):
            return stamps_in(self._path) if is_dir(self._path) else stamps_in(self._path.parent, depth=0)
        return None

    def _saw_it_begin(self, source: FileScan) -> bool:
        """If its first projection's file has come since, no earlier acquisition was there. Copies come in any order."""
        first = source.frame("projections", 0).stack.path
        if not first or self._found_first is None:
            return False
        was_listed = first.parent == self._path.parent or self._path in first.parents[:2]
        return was_listed and str(first) not in self._found_first

    async def _put(self, frame: Frame, pixels: Pixels) -> None:
        self._put_s = time.monotonic()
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
