"""Making sure that the cluster has a file's scan, once.

The cluster is the only record. A file's scan is the first of NAME, NAME~2, NAME~3... that has the file's frames, or
else the first that is free. So an attempt may be cut short and repeated, and a file that is replaced gets a new scan.

Comparing means reading the whole file. A note in the user's cache spares that while the file stays as it is.
Another says who cancelled a scan. Without it, a cancelled scan that matches its file is taken for the user's wish.
A third has a scan's first and last projection. Without it, a deleted scan's namesake is taken for that scan.
"""

import asyncio
import contextlib
import itertools
import math
import os
from collections.abc import AsyncIterator
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote, unquote

from msgspec import UNSET
from msgspec.structs import fields, replace

from slicefarm.blobs.protocol import Link
from slicefarm.client import AsyncClient
from slicefarm.client.retries import is_verdict
from slicefarm.client.reuse import Reuse
from slicefarm.detector.following import Follower, half_retaken, written_s
from slicefarm.detector.joining import first_lit, lenders_of
from slicefarm.detector.schedule import Frame, frames_of
from slicefarm.detector.submission import reuse_for
from slicefarm.detector.watching import Needs, Phase
from slicefarm.model.engines import as_accepted
from slicefarm.model.errors import Problem
from slicefarm.model.processing import COUNTING, given
from slicefarm.model.records import digest_of
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings
from slicefarm.net.tasks import all_of
from slicefarm.sources.files import Choices, FileScan
from slicefarm.sources.files.assembly import SOURCE_FILE
from slicefarm.sources.files.comparison import CHANGED, Guard, digest_of_pixels
from slicefarm.sources.files.growing import GrowingScan
from slicefarm.sources.files.plans import unlike
from slicefarm.sources.files.stamps import Stamps, stamp_of

_UNFINISHED, _WHOLE = ("acquiring", "stalled"), ("reconstructing", "complete")
_COMPARED_AT_ONCE = 8
_FREE, _DELETED = "unknown_scan", "deleted"
_OTHER = "other"
"""Stands for the flags of a scan that is known to have been sent with others."""
_BEGUN, _FOLLOWED, _GIVEN_UP = "begun", "followed", "given up"
"""Notes on unfinished scans. That on a scan whose frames are all saved is a `_Sent`."""


class _Sent(NamedTuple):
    """Digests of the flags that a scan was sent with, and of its files' stamps when they last matched it."""

    flags: str = ""
    stamps: str = ""
    writes: str = ""
    """Without the times that new rights move too, and the files elsewhere that flags may name."""

    @classmethod
    def of(cls, path: Path, choices: Choices, stamps: Stamps) -> "_Sent":
        flags = replace(choices, reused=frozenset()), sorted(choices.reused)
        own = {name: str(Path(name).relative_to(path)) for name in stamps if Path(name).is_relative_to(path)}
        writes = sorted((own[name], it.of_writes) for name, it in stamps.items() if it and name in own)
        every = {own.get(name) or os.path.realpath(name): it for name, it in stamps.items()}
        parts = flags, sorted(every.items()), writes
        return cls(*(digest_of(repr(part).encode(errors="replace")) for part in parts))

    @classmethod
    def read(cls, note: str) -> "_Sent":
        return cls(*words) if len(words := note.split()) == len(cls._fields) else cls()


def _is_retaken(new: list[Frame]) -> bool:
    """From those of a scan's first frames that are new. One or two may be mended, unless a retake would begin so."""
    projections = [index for kind, index in new if kind == "projections"]
    return bool(projections) and (len(new) > 2 or (len(new) == 2 and projections in ([0], [0, 1])))


class Unattended:
    def __init__(self, client: AsyncClient, name: str, growing: GrowingScan, reuse: Reuse, quiet_s: float) -> None:
        self._client, self._name, self._growing, self._reuse, self._quiet_s = client, name, growing, reuse, quiet_s
        self.unasked: list[str] = []
        """If `send` has found the scan whole, what it has that today's flags would not give."""

    async def send(self, phase: Phase, known: Needs) -> str | Needs:
        """The scan's name, once all its frames are saved. The `phase` holds only for needs that were `known`."""
        rest_s = self._growing.rest_s(self._quiet_s)
        linked = known.linked | (self._growing.linked - {str(self._growing.path)})
        needs = Needs(linked, rest_s if math.isfinite(rest_s) else 0)
        scan = None
        if linked != known.linked:
            return needs
        if phase == "quiet" or (phase == "resting" and rest_s <= known.rest_s):
            scan = await self._send_finished(phase)
        elif math.isinf(rest_s) and (seen := self._growing.survey()).plan and seen.awaits_projections:
            scan = await self._follow(seen.plan)
        return scan or needs

    async def _follow(self, plan: FileScan) -> str | None:
        """After a scan that the user has ended, only the finished file shows whether it holds another."""
        was_ended = False
        async for scan, state in self._names():
            if state == _FREE and was_ended:
                break
            if state in (_FREE, *_UNFINISHED):
                try:
                    await (await self._follower(scan)).run()
                    with contextlib.suppress(Problem, OSError), self._guard() as guard:  # It may be gone already.
                        _write(_notes_folder() / _name_note(scan), await _digest_of_ends(guard))
                    return scan
                except Problem as problem:
                    if problem.code == "invalid" and not stamp_of(self._growing.path):
                        await self._give_up(plan, scan)
                    if problem.code in ("invalid", CHANGED, "cancelled", _DELETED):  # It is read again at its end.
                        break
                    if problem.code != "conflict":
                        raise
                    if state == "stalled":  # Otherwise another command may be sending it.
                        await self._give_up(plan, scan)
            was_ended = state == _DELETED or (state == "cancelled" and await self._note(scan) != _GIVEN_UP)
        return None

    def _guard(self) -> Guard:
        return Guard(self._growing.path, self._growing.choices)

    async def _send_finished(self, phase: Phase) -> str | None:
        with self._guard() as guard:
            now = _Sent.of(self._growing.path, self._growing.choices, guard.stamps)
            deleted, earlier = None, list[str]()
            async for scan, state in self._names():
                if state == _FREE and deleted:
                    return deleted
                if state == _DELETED:
                    deleted = deleted if await self._was_of_another(guard, scan) else scan
                    continue
                if deleted and await self._source_file(scan) in ("", os.path.realpath(self._growing.path)):
                    deleted = None  # This file has had a later scan.
                for other in earlier if state == _FREE else ():
                    if _is_retaken(await self._new_beginning(guard, other)):
                        raise half_retaken(self._growing.path, f"it begins with new frames, but has some of {other}")
                if state in _UNFINISHED and await self._sends_as_it_began(scan):
                    await self._write_note(scan, " ".join(now._replace(flags=_OTHER)))
                    return scan
                if is_its := state == _FREE or await self._is_of(guard, scan, state, now):
                    if state == "cancelled":  # If a follower did that for the file's faults, they are told again.
                        await (await self._follower(scan)).vet(guard.source)
                        return scan
                    if state not in (_FREE, *_UNFINISHED) or await self._sends(guard, scan):
                        then = _Sent.read(await self._note(scan)).flags
                        unasked = [] if then == now.flags or state == _FREE else await self._unasked(guard, scan, then)
                        _write(_notes_folder() / _name_note(scan), await _digest_of_ends(guard))
                        self.unasked = unasked if state in _WHOLE else []
                        await self._write_note(scan, " ".join(now._replace(flags=_OTHER) if unasked else now))
                        return scan
                elif state in _WHOLE:
                    if phase != "quiet" and await self._may_be_half_retaken(guard, scan):
                        return None
                    earlier.append(scan)
                if state == "stalled" or (state in _UNFINISHED and not is_its and await self._began(scan)):
                    await self._give_up(guard.source, scan)
        raise AssertionError("the names never end")

    async def _was_of_another(self, guard: Guard, scan: str) -> bool:
        """For a scan that was deleted or has expired. Only a note can still tell."""
        noted = _read(_notes_folder() / _name_note(scan))
        return bool(noted) and noted != await _digest_of_ends(guard)

    async def _unasked(self, guard: Guard, scan: str, earlier_flags: str) -> list[str]:
        """In words. Without a note of `earlier_flags`, flats that a flag names may just have been taken anew."""
        recipe, source = await self._client.recipe(scan), guard.source
        if lenders_of(recipe) != self._reuse:
            return ["other lenders"]
        lent = {name for kind in self._reuse.lenders for name in (kind, *COUNTING[kind], f"{kind[:-1]}_value")}
        theirs = replace(recipe.settings, center=None) if recipe.search else recipe.settings
        words = unlike(as_accepted(recipe.engine, source.settings), theirs, source.jitters)
        if theirs.tolerance is UNSET and source.settings.tolerance is not UNSET:
            words["tolerance"] = "rounding by the noise"
        if theirs.center is None and source.settings.center is not None:
            words["center"] = "a centre that was searched for"
        for kind in FRAME_KINDS[:2] if earlier_flags else ():
            if kind not in {*words, *lent} and theirs.count(kind) and await self._differs(guard, scan, (kind, 0)):
                words[kind] = f"other {kind}"
        lent |= {"center", "center_guess"} if self._reuse.center_from else set()
        return [text for name, text in words.items() if name not in lent and not name.startswith("metadata.")]

    async def _began(self, scan: str) -> bool:
        return await self._note(scan) in (_BEGUN, _FOLLOWED)

    async def _sends_as_it_began(self, scan: str) -> bool:
        """For a scan that borrows other kinds of frame than today's flags do."""
        borrowed = lenders_of(await self._client.recipe(scan)).lenders
        if borrowed.keys() == self._reuse.lenders.keys() or not await self._began(scan):
            return False
        try:
            with Guard(self._growing.path, replace(self._growing.choices, reused=frozenset(borrowed))) as guard:
                return await self._sends(guard, scan)
        except Problem as problem:
            if problem.code != "invalid":
                raise
            return False

    async def _sends(self, guard: Guard, scan: str) -> bool:
        """False if the scan turns out to have other frames or settings."""
        try:
            await (await self._follower(scan)).send_finished(guard, lambda: self._write_note(scan, _BEGUN))
        except Problem as problem:
            if problem.code != "conflict":
                raise
            return False
        return True

    async def _follower(self, scan: str) -> Follower:
        async def record(gives_up: bool) -> None:
            await self._write_note(scan, _GIVEN_UP if gives_up else _FOLLOWED)

        try:
            lenders = lenders_of(await self._client.recipe(scan))
        except Problem as problem:
            if problem.code != _FREE:
                raise
            lenders = self._reuse
        try:
            reuse = await reuse_for(self._client, scan, lenders)
        except Problem as problem:  # Its lender is gone or out of this token's reach, so it may not be carried on.
            if lenders == self._reuse or not is_verdict(problem):
                raise
            reuse = await reuse_for(self._client, scan, self._reuse)
        choices = replace(self._growing.choices, reused=frozenset(reuse.lenders))
        growing = GrowingScan(self._growing.path, choices, self._growing.planned)
        return Follower(self._client, scan, growing, reuse, self._quiet_s, record=record, is_watched=True)

    async def _names(self) -> AsyncIterator[tuple[str, str]]:
        for number in itertools.count(1):
            scan = self._name + f"~{number}" * (number > 1)
            try:
                state: str = (await self._client.status(scan)).state
                if (await self._client.recipe(scan)).origin:  # A re-run has no frames of its own.
                    continue
            except Problem as problem:
                if (state := problem.code) not in (_FREE, _DELETED):
                    raise
            yield scan, state

    async def _is_of(self, guard: Guard, scan: str, state: str, now: _Sent) -> bool:
        """Whether it has all that the file says, and every saved frame has the digest of the file's."""
        recipe, note, source = await self._client.recipe(scan), await self._note(scan), guard.source
        settings, borrowed = recipe.settings, lenders_of(recipe).lenders if note or state in _WHOLE else {}
        kinds = tuple(kind for kind in reversed(FRAME_KINDS) if self._has_own(source, kind) and kind not in borrowed)
        other = unlike(settings, source.settings, source.jitters).keys() & self._said_by(source.settings, kinds)
        if (then := _Sent.read(note)).writes == now.writes and "angles_deg" not in other:
            if then.stamps == now.stamps:
                return True
            if then.flags != now.flags:  # The earlier flags may have given it any other settings, flats or darks.
                kinds, other = ("projections",), set()
        if (note == _GIVEN_UP or (other and note != _FOLLOWED)) if state == "cancelled" else other:
            return False
        frames = (frame for frame in frames_of(source.settings, kinds) if frame[1] < settings.count(frame[0]))
        differing = list[Frame]()

        async def compare() -> None:
            for frame in itertools.takewhile(lambda _: not differing, frames):
                if await self._differs(guard, scan, frame):
                    differing.append(frame)

        await all_of(compare() for _ in range(_COMPARED_AT_ONCE))
        return not differing

    def _has_own(self, source: FileScan, kind: FrameKind) -> bool:
        """Flats or darks that a flag gives to all scans may be taken anew. That makes no old scan another."""
        if kind == "projections":
            return True
        if kind in self._reuse.lenders:
            return False
        if not getattr(self._growing.choices, kind) or not (path := source.frame(kind, 0).stack.path):
            return True
        return path.is_relative_to(self._growing.path) or path == source.frame("projections", 0).stack.path

    def _said_by(self, own: ScanSettings, kinds: tuple[FrameKind, ...]) -> set[str]:
        """The settings that come from the file, as `unlike` names them. Other flags make no old scan another."""
        choices = self._growing.choices
        said = {field.name for field in fields(own) if getattr(own, field.name) != field.default} | {*kinds}
        said |= {f"metadata.{key}" for key in own.metadata or () if key not in (choices.metadata or ())}
        for kind in set(COUNTING).difference(kinds):
            said -= {kind, *COUNTING[kind]}
        if "flats" not in kinds or choices.flat_value is not None:
            said.discard("flat_value")
        return said - given(choices).keys() - ({"center"} if self._reuse.center_from else set())

    async def _new_beginning(self, guard: Guard, scan: str) -> list[Frame]:
        """Those of the files' first frames that differ from that scan's, if their last or oldest projection is its."""
        own, theirs = guard.source.settings, (await self._client.recipe(scan)).settings
        if own.angles != theirs.angles:
            return []
        times_s, last = await asyncio.to_thread(written_s, guard.source), own.angles - 1
        oldest = min(reversed(times_s), key=times_s.__getitem__, default=last)
        if not any([await self._is_kept(guard, scan, ("projections", index)) for index in {last, oldest}]):
            return []
        first: list[Frame] = [*((kind, 0) for kind in FRAME_KINDS), *(("projections", index) for index in (1, 2, 3))]
        shared = (frame for frame in first if frame[1] < min(own.count(frame[0]), theirs.count(frame[0])))
        return [frame for frame in shared if await self._differs(guard, scan, frame)]

    async def _may_be_half_retaken(self, guard: Guard, scan: str) -> bool:
        """A folder with new projections may yet get new flats or darks in the place of that scan's."""
        own, theirs = guard.source.settings, (await self._client.recipe(scan)).settings
        for kind in FRAME_KINDS[:2] if await self._differs(guard, scan, ("projections", 0)) else ():
            if 0 < (count := own.count(kind)) == theirs.count(kind) and kind not in self._reuse.lenders:
                file = guard.source.frame(kind, count - 1).stack.path
                is_inside = file and self._growing.path in file.parents
                if is_inside and await self._is_kept(guard, scan, (kind, count - 1)):
                    return True
        return bool(await self._new_beginning(guard, scan))

    async def _is_kept(self, guard: Guard, scan: str, frame: Frame) -> bool:
        return not await self._differs(guard, scan, frame) and bool(guard.read(*frame).any())

    async def _differs(self, guard: Guard, scan: str, frame: Frame) -> bool:
        saved = await self._digest(scan, frame)
        return bool(saved) and saved != await asyncio.to_thread(lambda: digest_of_pixels(guard.read(*frame)))

    async def _digest(self, scan: str, frame: Frame) -> str | None:
        """The link to a saved frame names it, so no pixel travels."""
        try:
            url = await self._client.frame_link(scan, *frame)
        except Problem as problem:
            if problem.code != "not_saved":
                raise
            return None
        return Link.from_text(unquote(url.split("/")[-2])).blob.rpartition(".")[2]

    async def _give_up(self, source: FileScan, scan: str) -> None:
        """Cancels an unfinished scan of this path. It can never be finished, and would keep its room."""
        own, theirs = (source.settings.metadata or {}).get(SOURCE_FILE), await self._source_file(scan)
        is_own = own and theirs and os.path.realpath(str(own)) == theirs
        if is_own and (await self._client.status(scan)).state in _UNFINISHED:
            await self._write_note(scan, _GIVEN_UP)
            await self._client.cancel(scan)

    async def _source_file(self, scan: str) -> str:
        path = (await self._client.status(scan)).metadata.get(SOURCE_FILE)
        return os.path.realpath(str(path)) if path else ""

    async def _note(self, scan: str) -> str:
        return _read(await self._note_path(scan))

    async def _write_note(self, scan: str, text: str) -> None:
        _write(await self._note_path(scan), text)

    async def _note_path(self, scan: str) -> Path:
        return _notes_folder() / quote((await self._client.recipe(scan)).id, safe="")


def _notes_folder() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or "~/.cache", "slicefarm/watched").expanduser()


def _name_note(scan: str) -> str:
    """It goes by the name, since a deleted scan's id cannot be asked for."""
    return f"first-{digest_of(scan.encode())}"


async def _digest_of_ends(guard: Guard) -> str:
    settings = guard.source.settings
    first = await asyncio.to_thread(first_lit, guard.read, settings)
    last = await asyncio.to_thread(guard.read, "projections", settings.angles - 1)
    return f"{digest_of_pixels(first)} {digest_of_pixels(last)}"


def _read(note: Path) -> str:
    with contextlib.suppress(OSError):
        return note.read_text(errors="replace")
    return ""


def _write(note: Path, text: str) -> None:
    with contextlib.suppress(OSError):
        note.parent.mkdir(parents=True, exist_ok=True)
        note.write_text(text)
