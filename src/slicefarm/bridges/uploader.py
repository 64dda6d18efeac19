"""Getting scans to the cluster, however long it is away or full. It reads the assembly, and never holds it up."""

import asyncio
import contextlib
import dataclasses
import functools
import itertools
import logging
import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from slicefarm.bridges.assembly import DAMAGED, NOT_HELD, Aside, LiveScan, Remark
from slicefarm.bridges.borrowing import Previous, find_previous, find_stand_ins
from slicefarm.bridges.choices import Choices, dark_level, searching
from slicefarm.bridges.pixels import Packed, UnusableError
from slicefarm.bridges.report import Report
from slicefarm.bridges.spool import Spool
from slicefarm.client import AsyncClient, Problem, Reuse, ScanSettings
from slicefarm.client.retries import is_verdict
from slicefarm.model.errors import invalid
from slicefarm.model.records import digest_of
from slicefarm.model.scan import FRAME_KINDS, MAX_DEADLINE_S, FrameKind
from slicefarm.net.loops import Bell
from slicefarm.net.tasks import together

T = TypeVar("T")
log = logging.getLogger(__name__)

_WARN_EVERY_S = 15.0
_LONGEST_WAIT_S = 5.0
_SAVE_WAIT_S = 0.5
_DIFFERS = "differ from what another sender saved"
_NOT_LENT = "could not be copied from their lender"
_READ_AGAIN_S, _READ_PATIENCE_S = 1.0, 10.0
_UNPACKED_IN_PLACE_BYTES = 1 << 17
"""Smaller frames cost less to unpack than to hand to a thread."""


class _NotNowError(Exception):
    """The scan must wait, and the later ones go ahead."""

    def __init__(self, why: object, wait_s: float, is_worth_waiting: bool) -> None:
        super().__init__(why)
        self.wait_s, self.is_worth_waiting = min(wait_s, _LONGEST_WAIT_S), is_worth_waiting


class Uploader:
    def __init__(
        self, client: AsyncClient, choices: Choices, group: str | None, spool: Spool, report: Report, changed: Bell
    ) -> None:
        """`choices` are those of this start, which is for `group`, or only delivers."""
        self._client, self._choices, self._spool, self._report, self._changed = client, choices, spool, report, changed
        self._scans, lending = spool.state.assembly.scans, {name.partition("/")[0] for name in choices.named_lenders}
        self._groups = {group} if group else lending & {scan.group for scan in self._scans}
        """Those that the choices are for, if not all."""
        # Scans are known here by their identity, since their names can change.
        self._refused: set[int] = set()
        """They stay in the spool, for a start with other choices."""
        self._put_off: set[int] = set()
        """Until the next round."""
        self._hopeless: set[int] = set()
        """They are tried in every round, but nobody waits for them."""
        self._checked: set[int] = set()
        self._unreconciled = {id(scan) for scan in self._scans if scan.may_lack_its_last}
        """An earlier start may have taken and sent more of them than it wrote down."""
        self._unreadable_since_s: dict[int, float] = {}
        self._beyond_the_end = Counter[int]()
        """Projections that were set aside, since someone had finished their series."""
        self._asked_again: set[str] = set()
        self._next_warning_s = self._next_look_up_s = 0.0

    @property
    def is_busy(self) -> bool:
        """Whether waiting can deliver more."""
        scans = (scan for scan in self._scans if id(scan) not in self._refused | self._hopeless)
        return any(scan.ended or (not scan.uncounted and self._has_work(scan)) for scan in scans)

    def _has_work(self, scan: LiveScan) -> bool:
        return id(scan) in self._unreconciled or bool(scan.unsaved())

    async def run(self) -> None:
        """One scan at a time, oldest first, as the cluster itself serves them. One that must wait blocks no other."""
        next_round_s = math.inf
        while True:
            if time.monotonic() >= next_round_s:
                self._put_off, next_round_s = set(), math.inf
            if (scan := self._next_scan()) is None:
                await self._changed.wait(max(next_round_s - time.monotonic(), 0) if self._put_off else None)
                continue
            try:
                await self._deliver(scan)
            except _NotNowError as reason:
                self._put_off.add(id(scan))
                if not reason.is_worth_waiting and id(scan) not in self._hopeless:
                    log.error("%s: %s Its frames are kept in the spool.", scan.name, reason)
                    self._hopeless.add(id(scan))
                self._warn(reason)
                next_round_s = min(next_round_s, time.monotonic() + reason.wait_s)
            self._changed.ring()

    def _next_scan(self) -> LiveScan | None:
        passed = self._refused | self._put_off
        return next((scan for scan in self._scans if id(scan) not in passed and not scan.uncounted), None)

    async def _deliver(self, scan: LiveScan) -> None:
        is_unwanted = False
        try:
            settings = await self._open(scan)
            await self._send(scan, settings)
            if scan.is_unsure:
                await self._strike_saved_from_lost(scan, settings)
            if (taken := scan.counts["projections"]) < settings.angles and not scan.may_lack_its_last:
                await self._finish(scan, taken)
            for kind in filter(scan.was_stopped_before, FRAME_KINDS[:2]):
                if not await self._stand_in_for(scan, kind, settings):
                    break
        except Problem as problem:
            if problem.status >= 500:  # Such as a certificate that has expired. Only the operator can mend that.
                raise _NotNowError(problem, _LONGEST_WAIT_S, is_worth_waiting=False) from problem
            if scan.ended and not (scan.settings or any(self._spool.buffer.holds(it) for *_, it in scan.unsaved())):
                self._report.vanished(scan)
                return self._forget(scan)
            is_unwanted = bool(scan.settings) and problem.code in ("cancelled", "deleted") and await self._is_over(scan)
            log.error("%s: %s%s", scan.name, problem, "" if is_unwanted else " Its frames are kept in the spool.")
            if not is_unwanted:
                self._refused.add(id(scan))
                await self._changed.until(lambda: scan.ended or None)
                return self._report.count(scan)
            await self._changed.until(lambda: self._drop_frames(scan) or None)
            self._report.abandoned(scan, problem.detail)
        else:
            self._report.delivered(scan, self._beyond_the_end.pop(id(scan), 0))
        self._forget(scan)
        return self._spool.state.lenders.add(scan, is_unwanted, self._scans)

    async def _finish(self, series: LiveScan, taken: int) -> None:
        try:
            await self._retrying(lambda: self._client.finish(series.name, taken))
        except Problem as problem:
            if problem.code != "conflict":
                raise
            log.warning("%s: It had %d projections. %s", series.name, taken, problem)

    async def _stand_in_for(self, series: LiveScan, kind: FrameKind, settings: ScanSettings) -> bool:
        """The series was stopped before its only flats or darks, and all its volumes would wait for them for ever.

        Unless the user has said to borrow them, it is cancelled: final slices could not be put right afterwards.
        """
        stopped = f"{series.name}: It was stopped before its {kind}"
        try:
            if not series.chosen or kind not in Choices(**series.chosen).from_previous:
                raise invalid(f"With --{kind}-from previous, it would borrow them.")
            find = functools.partial(find_stand_ins, self._client, self._spool, series, kind)
            series.lenders[kind], series.lent_parts[kind] = await self._borrowing(find, series)
        except Problem as problem:
            if not is_verdict(problem):
                raise
            log.warning("%s, and is cancelled. %s", stopped, problem)
            await self._retrying(lambda: self._client.cancel(series.name))
            return False
        log.warning("%s, and gets those of %s.", stopped, series.lenders[kind])
        await self._send(series, settings)
        return True

    def _forget(self, scan: LiveScan) -> None:
        if not scan.settings:
            self._spool.state.assembly.lend_nothing_across(scan)
        self._hopeless.discard(id(scan))
        self._checked.discard(id(scan))
        self._unreconciled.discard(id(scan))
        self._unreadable_since_s.pop(id(scan), None)
        self._scans[:] = [other for other in self._scans if other is not scan]

    async def _open(self, scan: LiveScan) -> ScanSettings:
        if scan.settings:
            await self._reopen(scan, scan.settings)
            return scan.settings
        if id(scan) not in self._checked:
            await self._leave_out_damaged(scan)
            self._checked.add(id(scan))
        later = self._choices if not self._groups or scan.group in self._groups else Choices(recipe={})
        if scan.chosen:
            own = Choices(**scan.chosen)
        else:
            own = dataclasses.replace(later, flats_from=None, darks_from=None).mended(scan, later)
        # If it cannot be sent with its own choices, it takes as little as it can from those of this start.
        lenders = dataclasses.replace(later, recipe={}, center_from=None)
        attempts = [own]
        for offered in lenders, later:
            with contextlib.suppress(Problem):  # They need not go with its own.
                if (mended := own.mended(scan, offered)) != attempts[-1]:
                    attempts.append(mended)
        for choices in attempts[:-1]:
            try:
                return await self._open_with(scan, choices)
            except Problem as problem:
                if not is_verdict(problem):
                    raise
                log.warning("%s: %s Trying the options of this start.", scan.name, problem)
        return await self._open_with(scan, attempts[-1])

    async def _leave_out_damaged(self, scan: LiveScan) -> None:
        """A scan can do without a leading flat or dark, but not once it is declared with it."""
        for kind, count in list(scan.unchecked.items()):
            for index in reversed(range(count)):
                if (serial := scan.placed[kind][index]) is not None and await self._is_damaged(scan, serial):
                    scan.leave_out(kind, index)
                    self._spool.buffer.release(serial, "lost")
            if damaged := count - scan.unchecked[kind]:
                scan.notes.append(f"Of {count} leading {kind}, {damaged} came damaged and are left out.")
                self._report.remark(Remark(f"{scan.name}: {scan.notes[-1]}", is_loss=True))

    async def _is_damaged(self, scan: LiveScan, serial: int) -> bool:
        try:
            if (packed := await self._spool.buffer.get(serial)) is None:
                return not (scan.is_unsure and await self._may_have_begun(scan))  # The cluster may have it.
            await _unpack(packed)
        except OSError:
            return False  # It is read again when it is sent.
        except UnusableError as error:
            self._report.refused(str(error))
            return True
        return False

    async def _may_have_begun(self, scan: LiveScan) -> bool:
        try:
            await self._retrying(lambda: self._client.status(scan.name))
        except Problem as problem:
            return problem.code != "unknown_scan"
        return True

    async def _reopen(self, scan: LiveScan, settings: ScanSettings) -> None:
        try:
            await self._retrying(lambda: self._client.status(scan.name))
        except Problem as problem:
            if problem.code != "unknown_scan":
                raise
            known = {slot for slots in scan.lost.values() for slot in slots}
            while scan.settled:
                first, last = scan.settled.pop()
                scan.placed["projections"] |= dict.fromkeys(range(first, last + 1))
            for kind, placed in scan.placed.items():
                for index in [index for index, serial in placed.items() if serial is None]:
                    if (kind, index) not in known:
                        scan.lose("went to another cluster, or to one that has forgotten them", kind, index)
        await self._ask_for_room(scan, scan.name, settings)

    async def _open_with(self, scan: LiveScan, choices: Choices) -> ScanSettings:
        previous = await self._find_previous(scan, choices)
        while True:
            try:
                settings = await self._borrowing(
                    functools.partial(choices.settings, self._client, scan, previous), scan
                )
                break
            except Problem:  # A lender may have been deleted meanwhile.
                tried, previous = previous, await self._find_previous(scan, choices)
                if previous == tried:
                    raise
        scan.name, settings = await self._declare(scan, settings)
        scan.settings, scan.lenders, scan.lent_parts = settings, choices.reuse(previous).lenders, previous.parts
        # Before any frame, so that a restart finds the scan that they went to. But a stalled disk must not stop them.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_SAVE_WAIT_S):
                await self._spool.draft_now(_SAVE_WAIT_S)  # A slow sync does not hold this up.
                await self._spool.save()
        log.info("%s: Began, with %d projections of %s.", scan.name, settings.angles, scan.shape)
        return settings

    async def _find_previous(self, scan: LiveScan, choices: Choices) -> Previous:
        try:
            find = functools.partial(find_previous, self._client, self._spool, scan, choices.from_previous)
            return await self._borrowing(find, scan)
        except OSError as error:
            raise self._unreadable(scan, f"The previous scan's frames cannot be copied: {error}.") from error

    def _unreadable(self, scan: LiveScan, why: str) -> _NotNowError:
        waited_s = time.monotonic() - self._unreadable_since_s.setdefault(id(scan), time.monotonic())
        return _NotNowError(why, _READ_AGAIN_S, is_worth_waiting=waited_s < _READ_PATIENCE_S)

    async def _declare(self, scan: LiveScan, settings: ScanSettings) -> tuple[str, ScanSettings]:
        """A scan's notes name its source, so its settings never equal another's, and it never joins one."""
        names = itertools.chain([scan.name], (f"{scan.name}.{number}" for number in itertools.count(2)))
        name = next(names)
        while True:
            try:
                await self._ask_for_room(scan, name, settings)
                return name, settings
            except _NotNowError as reason:
                taken = max(scan.counts["projections"] + scan.may_lack_its_last, settings.window or 0)
                if taken < settings.angles:  # A series that has ended needs no room for the rest.
                    settings = replace(settings, max_projections=taken)
                    continue
                if settings.deadline_s >= MAX_DEADLINE_S:
                    raise
                # Late slices on the cluster beat frames in one folder.
                if name not in self._asked_again:
                    log.warning("%s: %s Asking again without a deadline.", name, reason)
                self._asked_again.add(name)
                settings = replace(settings, deadline_s=MAX_DEADLINE_S)
            except Problem as problem:
                if problem.code in ("conflict", "deleted"):
                    name = next(names)
                elif problem.code == "offset_axis" and settings.center is not None:
                    settings = searching(name, settings, problem)
                else:
                    raise

    async def _ask_for_room(self, scan: LiveScan, name: str, settings: ScanSettings) -> None:
        async def open_it() -> None:
            await self._client.open(name, settings, scan.acquisition)
            if not scan.acquisition:  # The earlier release named none, so the cluster has chosen one for its frames.
                scan.acquisition = (await self._client.status(name)).acquisition or digest_of(scan.notes[0].encode())
                await open_it()

        try:
            await self._retrying(open_it, wait_for_room=False)
        except Problem as problem:
            if problem.status != 429:
                raise
            wait_s, may_help = problem.extra.get("retry_after_s", 1), problem.extra.get("waiting_may_help", True)
            raise _NotNowError(problem, wait_s, may_help) from problem

    async def _send(self, scan: LiveScan, settings: ScanSettings) -> None:
        room = asyncio.Semaphore(min(max(self._spool.buffer.under_way_bytes // settings.frame_bytes, 4), 64))
        scan.queue, errors = [(kind, index) for kind, index, _ in scan.unsaved()], list[OSError]()
        async with together() as senders:
            copies = [senders.create_task(self._copy(scan, kind, settings)) for kind in scan.lenders]
            senders.create_task(self._send_dark_value(scan, settings))
            if id(scan) in self._unreconciled:
                senders.create_task(self._reconcile(scan, settings))
            while await self._changed.until(lambda: scan.queue or scan.ended or errors or None) and scan.queue:
                batch, scan.queue = scan.queue, []
                for kind, index in batch:
                    await room.acquire()
                    await self._spool.buffer.take_turn(scan.placed[kind][index] or 0)
                    sender = senders.create_task(self._send_frame(scan, kind, index, errors))
                    sender.add_done_callback(lambda _: room.release())
        if errors:
            raise self._unreadable(scan, f"{len(errors)} frames in the spool cannot be read: {errors[0]}.")
        for copy in copies:
            if reason := copy.result():
                raise reason
        for cause, slots in scan.lost.items():
            slots[:] = [(kind, index) for kind, index in slots if kind not in scan.lenders or cause == _NOT_LENT]

    async def _copy(self, scan: LiveScan, kind: FrameKind, settings: ScanSettings) -> _NotNowError | None:
        """The lender may be gone or out of reach by now. That must not keep the scan's own frames from the cluster."""
        reuse = Reuse(**{f"{kind}_from": scan.lenders[kind]})

        async def copy() -> None:
            if kind not in scan.lent_parts:
                await reuse.send_frames(self._client, scan.name, settings)
            for index, theirs in enumerate(scan.lent_parts.get(kind, ())):
                pixels = await self._client.frame(scan.lenders[kind], kind, theirs, settings)
                await self._client.put_frame(scan.name, kind, index, pixels)

        try:
            await self._saving(scan, lambda: self._unless_in_the_way(copy, scan))
        except _NotNowError as reason:
            return reason
        except Problem as problem:
            if not is_verdict(problem):
                return _NotNowError(problem, _LONGEST_WAIT_S, is_worth_waiting=False)
            log.warning("%s: Cannot copy the %s of %s. %s", scan.name, kind, scan.lenders[kind], problem)
            slots = scan.lost.setdefault(_NOT_LENT, [])
            slots += [(kind, index) for index in range(settings.count(kind)) if (kind, index) not in slots]
            scan.is_unsure = True
        return None

    async def _send_dark_value(self, scan: LiveScan, settings: ScanSettings) -> None:
        if settings.darks and not scan.counts["darks"] and "darks" not in scan.lenders:
            dark = np.full((settings.rows, settings.columns), dark_level(scan), settings.dtype)
            await self._saving(scan, lambda: self._client.put_frame(scan.name, "darks", 0, dark))

    async def _send_frame(self, scan: LiveScan, kind: FrameKind, index: int, errors: list[OSError]) -> None:
        serial, buffer = scan.placed[kind][index], self._spool.buffer
        assert serial is not None and scan.settings
        if kind in scan.lenders:
            return self._set_aside(scan, kind, index, serial, "unused")
        try:
            packed = await buffer.get(serial)
        except OSError as error:
            errors.append(error)
            self._changed.ring()
            return None
        try:
            if packed is not None:
                await self._put(scan, kind, index, packed)
            elif not (scan.is_unsure and await self._is_saved(scan, kind, index, scan.settings)):
                scan.lose(NOT_HELD, kind, index)
        except UnusableError as error:
            self._report.refused(str(error))
            scan.lose(DAMAGED, kind, index)
        except Problem as problem:
            if problem.code == "finished":
                self._beyond_the_end[id(scan)] += 1
                return self._set_aside(scan, kind, index, serial, "later")
            if problem.code != "conflict":
                raise
            scan.lose(_DIFFERS, kind, index)
            return self._set_aside(scan, kind, index, serial, "differing")
        buffer.release(serial, "lost" if scan.placed[kind][index] is None else "saved")
        scan.placed[kind][index] = None
        return None

    def _set_aside(self, scan: LiveScan, kind: FrameKind, index: int, serial: int, word: str) -> None:
        scan.placed[kind][index] = None
        self._spool.state.assembly.aside.append(Aside(f"{scan.name}/{word}-{kind}", index, serial))
        self._changed.ring()

    async def _put(self, scan: LiveScan, kind: FrameKind, index: int, packed: Packed) -> None:
        """Stores unpack Dectris's usual codec. If they refuse a frame, unpacking it here shows any damage."""
        if packed.codec == "bslz4hdf5":
            try:
                await self._saving(scan, lambda: self._client.put_bslz4_frame(scan.name, kind, index, packed.data))
                return
            except Problem as problem:
                if problem.status != 422:
                    raise
        pixels = await _unpack(packed)
        await self._saving(scan, lambda: self._client.put_frame(scan.name, kind, index, pixels))

    async def _reconcile(self, scan: LiveScan, settings: ScanSettings) -> None:
        """Finds the frames that came, were saved and were erased after an earlier start's last state."""
        so_far = scan.projections_so_far
        for kind, index in scan.absent():
            may_be_ours = index < so_far if kind == "projections" else kind not in scan.lenders
            if may_be_ours and await self._is_saved(scan, kind, index, settings):
                scan.find(kind, index)
        for index in range(so_far, settings.angles):
            if scan.knows("projections", index) or not await self._is_saved(scan, "projections", index, settings):
                break
            scan.find("projections", index)
        await self._strike_saved_from_lost(scan, settings)
        self._unreconciled.discard(id(scan))
        self._changed.ring()

    async def _strike_saved_from_lost(self, scan: LiveScan, settings: ScanSettings) -> None:
        """The cluster may have acknowledged frames after the state was last written."""
        for cause, slots in list(scan.lost.items()):
            for kind, index in list(slots) if cause != _DIFFERS else ():
                if await self._is_saved(scan, kind, index, settings):
                    slots.remove((kind, index))

    async def _is_saved(self, scan: LiveScan, kind: FrameKind, index: int, settings: ScanSettings) -> bool:
        try:
            await self._retrying(lambda: self._client.frame(scan.name, kind, index, settings))
        except Problem as problem:
            if not is_verdict(problem):
                raise
            if problem.code != "not_saved":
                log.warning("%s: Cannot tell whether %s %d is saved. %s", scan.name, kind, index, problem)
            return False
        return True

    async def _is_over(self, scan: LiveScan) -> bool:
        """Whether it is this scan that someone cancelled or deleted, and not one that lends it frames."""
        try:
            return (await self._retrying(lambda: self._client.status(scan.name))).state in ("cancelled", "failed")
        except Problem as problem:
            return problem.code == "deleted"

    def _drop_frames(self, scan: LiveScan) -> bool:
        """Says whether those were the last."""
        for kind, index, serial in scan.unsaved():
            scan.placed[kind][index] = None
            self._spool.buffer.release(serial, "dropped with their scan")
        return scan.ended

    async def _saving(self, scan: LiveScan, request: Callable[[], Awaitable[None]]) -> None:
        """The stores may have been replaced since the scan was opened. Opening it again names the present ones."""

        async def attempt() -> None:
            try:
                await request()
            except Problem as problem:
                if problem.status == 503 and scan.settings and time.monotonic() > self._next_look_up_s:
                    self._next_look_up_s = time.monotonic() + _LONGEST_WAIT_S
                    with contextlib.suppress(Problem):
                        await self._client.status(scan.name)  # A cluster that has forgotten it must not begin it anew.
                        await self._client.open(scan.name, scan.settings, scan.acquisition)
                raise

        await self._retrying(attempt)

    async def _borrowing(self, request: Callable[[], Awaitable[T]], scan: LiveScan) -> T:
        return await self._retrying(lambda: self._unless_in_the_way(request, scan))

    async def _unless_in_the_way(self, request: Callable[[], Awaitable[T]], scan: LiveScan) -> T:
        """A lender can be out of reach in a cluster that would take later scans, as when the archive is away."""
        try:
            return await request()
        except Problem as problem:
            if problem.status != 503 or not scan.ended or len(self._scans) == 1:
                raise
            await self._client.scans(scan.group, limit=1)  # While the cluster is away, the scans keep their order.
            raise _NotNowError(problem, _LONGEST_WAIT_S, is_worth_waiting=True) from problem

    async def _retrying(self, request: Callable[[], Awaitable[T]], wait_for_room: bool = True) -> T:
        while True:
            try:
                return await request()
            except Problem as problem:
                if problem.status != 503 and not (problem.status == 429 and wait_for_room):
                    raise
                self._warn(problem.__cause__ or problem)
                await asyncio.sleep(min(problem.extra.get("retry_after_s", 0), _LONGEST_WAIT_S))

    def _warn(self, why: BaseException) -> None:
        if time.monotonic() > self._next_warning_s:
            self._next_warning_s = time.monotonic() + _WARN_EVERY_S
            held = sum(len(scan.unsaved()) for scan in self._scans)
            log.warning("Holding %d frames, and still trying. %s", held, why)


async def _unpack(packed: Packed) -> NDArray[Any]:
    is_quick = not packed.codec or packed.shape.size <= _UNPACKED_IN_PLACE_BYTES
    return packed.unpack() if is_quick else await asyncio.to_thread(packed.unpack)
