"""Running a bridge: a detector on one side, the uploader on the other, and the spool between them."""

import asyncio
import contextlib
import logging
import math
import signal
import time
from collections.abc import Callable
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Protocol, TypeVar

import msgspec

from slicefarm.bridges.assembly import NOT_HELD, Assembly, Frame, Remark
from slicefarm.bridges.choices import Choices, require_whole
from slicefarm.bridges.lenders import PREVIOUS
from slicefarm.bridges.pixels import Label, Packed, UnusableError
from slicefarm.bridges.report import Report
from slicefarm.bridges.spool import Spool, open_spool
from slicefarm.bridges.state import Juncture, Lead
from slicefarm.bridges.uploader import Uploader
from slicefarm.client import AsyncClient, Problem
from slicefarm.model.errors import invalid
from slicefarm.model.scan import FrameKind, scan_name
from slicefarm.net.loops import Bell, run_together, wait_until_set

T = TypeVar("T")
log = logging.getLogger(__name__)

_TIMEOUT_S = 4.0
"""Of one round of attempts. The uploader goes on for ever."""
_FIRST_CONTACT_S = 2.0
_SAVE_EVERY_S = 0.5
_LAST_CALL_S = _ASIDE_AGAIN_S = 1.0
_LONGEST_PREFIX = 50
_MOST_BEHIND_S = 0.1
"""No Dectris message is taken before the last one is spooled, unless messages have been queueing for this long.
Waiting for a slow disk would only leave them where a kill takes them too."""


@dataclass(frozen=True)
class RunOptions:
    cluster: Path
    spool: Path
    memory_bytes: int
    group: str | None = None
    prefix: str = "scan"
    scans: int | None = None
    """Stop after this many."""
    drain_s: float = 10.0
    silence_s: float = 60.0

    def __post_init__(self) -> None:
        if self.group is not None:
            scan_name(self.group, self.prefix)
        if len(self.prefix) > _LONGEST_PREFIX:
            raise invalid(f"--prefix may have {_LONGEST_PREFIX} characters at most.")


class Intake:
    """What a protocol's shell sees of the bridge."""

    def __init__(self, spool: Spool, report: Report, silence_s: float) -> None:
        self.assembly: Assembly = spool.state.assembly
        self.report, self.silence_s = report, silence_s
        self.changed, self.stopping = Bell(), asyncio.Event()
        self.out_of_time, self.is_hurried = asyncio.Event(), False
        self._spool, self._last_call_s = spool, math.inf
        self._busy_since_s: float | None = None

    def stop_listening(self) -> None:
        self.stopping.set()
        self._last_call_s = min(self._last_call_s, time.monotonic() + _LAST_CALL_S)

    def stop(self, drain_s: float) -> None:
        self.stop_listening()
        asyncio.get_running_loop().call_later(drain_s, self.out_of_time.set)

    def hurry(self) -> None:
        """At a second signal."""
        self.is_hurried = True
        self.out_of_time.set()

    @property
    def is_past_last_call(self) -> bool:
        """After a stop, the detector has had its time to fall silent."""
        return time.monotonic() > self._last_call_s

    def recall(self, memory: type[T]) -> T | None:
        """What the last bridge in this spool gave as its `Detector.memory`."""
        if not (state := self._spool.state).protocol:
            return None
        try:
            return msgspec.msgpack.decode(state.protocol, type=memory)
        except msgspec.DecodeError as error:
            raise invalid(f"{self._spool.folder} is in use for another protocol. Give another --spool.") from error

    @staticmethod
    def now() -> str:
        """For names. In local time, as in the beamline's logbook."""
        return time.strftime("%Y%m%d-%H%M%S")

    async def hold(
        self,
        pixels: Packed,
        number: int,
        backlog_bytes: Callable[[], int] = int,
        message: bytes = b"",
        place: tuple[int, int] | None = None,
    ) -> Frame:
        """It waits for room only while few frames queue up behind this one, since they take memory too."""
        buffer, labelled = self._spool.buffer, msgspec.structs.replace(pixels, label=Label(number, message, place))
        draft_s = self._patience_s() if message else 0  # Only a Dectris detector keeps what has not been read.
        serial = await buffer.add(labelled, lambda: backlog_bytes() <= buffer.backlog_bytes, draft_s)
        self._spool.state.last_sorted = serial or self._spool.state.last_sorted
        return Frame(serial, number, pixels.shape)

    def leave_lead(self, lead: Lead, frames: dict[FrameKind, list[Frame]]) -> None:
        """For the next start. These frames have just been set aside."""
        aside = {each.serial: each for each in self.assembly.aside}
        files = {kind: [aside[it.serial] for it in some if it.serial in aside] for kind, some in frames.items()}
        self._spool.state.lead = msgspec.structs.replace(lead, frames=files)

    @property
    def lead_left(self) -> Lead | None:
        return self._spool.state.lead

    async def take_up_lead(self, now: Juncture | None) -> dict[FrameKind, list[Frame]]:
        """What the last start left, if nothing has happened since. Its files stay in `aside`."""
        lead, self._spool.state.lead = self._spool.state.lead, None
        if not lead or lead.juncture != now:
            return {}
        frames = dict[FrameKind, list[Frame]]()
        for kind, some in lead.frames.items():
            for aside in some:
                try:
                    pixels = await asyncio.to_thread(self._spool.read_aside, aside)
                    frames.setdefault(kind, []).append(await self.hold(pixels, aside.number))
                except UnusableError as error:
                    log.warning("One of the running scan's %s is left out. %s", kind, error)
        return frames

    async def note(self) -> None:
        """Spools the state, after a message that is no frame."""
        await self._spool.draft_now(_MOST_BEHIND_S)

    def caught_up(self) -> None:
        """No message is waiting."""
        self._busy_since_s = None

    def _patience_s(self) -> float:
        self._busy_since_s = self._busy_since_s or time.monotonic()
        return self._busy_since_s + _MOST_BEHIND_S - time.monotonic()

    def settle(self) -> None:
        """Acts on what the protocol has done to the assembly."""
        while self.assembly.dropped:
            self._spool.buffer.release(self.assembly.dropped.pop(), "live view")
        while self.assembly.remarks:
            self.report.remark(self.assembly.remarks.pop(0))
        self._spool.has_changed.set()
        self.changed.ring()


class Detector(Protocol):
    async def listen(self) -> None:
        """Returns when the intake is stopping, after taking in what has arrived already."""

    def memory(self) -> tuple[bytes, list[Frame]]:
        """What a restart needs, and the frames that this refers to."""


async def run_bridge(connect: Callable[[Intake], Detector] | None, choices: Choices, options: RunOptions) -> int:
    """Returns the exit status. With nothing to connect to, it only delivers what the spool holds."""
    async with AsyncClient.from_file(options.cluster, _TIMEOUT_S) as client:
        await _check_access(client, options.group, choices)
        with open_spool(options.spool, options.memory_bytes) as spool:
            return await _Bridge(client, connect, choices, options, spool).run()


class _Bridge:
    def __init__(
        self,
        client: AsyncClient,
        connect: Callable[[Intake], Detector] | None,
        choices: Choices,
        options: RunOptions,
        spool: Spool,
    ) -> None:
        self._options, self._spool, self._report = options, spool, Report()
        self._intake = Intake(spool, self._report, options.silence_s)
        self._assembly, self._changed = self._intake.assembly, self._intake.changed
        self._aside_fails = self._is_draining = False
        self._ended_earlier = 0
        self._uploader = Uploader(client, choices, options.group, spool, self._report, self._changed)
        self._detector = connect(self._intake) if connect else None
        if options.group:  # Only now, since what the detector recalls is the last owner's.
            self._assembly.stem, self._assembly.chosen = f"{options.group}/{options.prefix}", asdict(choices)
        spool.protocol_memory = self._detector.memory if self._detector else None

    async def run(self) -> int:
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            if signal.getsignal(number) != signal.SIG_IGN:
                asyncio.get_running_loop().add_signal_handler(number, self._stop)
        self._spool.sort_out_strays()
        if not self._spool.state.protocol:
            self._assembly.end()  # A crash left it open, and nothing can carry it on.
        elif not self._detector:
            self._assembly.stop_awaiting()  # Or it could not be declared.
        self._intake.settle()
        self._report.carry_on(self._assembly.scans)
        self._ended_earlier = self._ended
        if self._assembly.scans:
            log.info("Carrying on with %d scans from %s.", len(self._assembly.scans), self._spool.folder)
        keepers = self._spool.buffer.keep_spilling(), self._spool.keep_drafting(), self._keep_saving()
        await run_together(*keepers, self._work_and_keep())
        return self._conclude(await self._spool.save())

    async def _work_and_keep(self) -> None:
        try:
            helpers = self._uploader.run(), self._keep_writing_aside(), self._stop_after_scans()
            await run_together(self._listen_and_drain(), *helpers)
        except Exception:
            await self._spool.buffer.flush()  # A fault of ours must not cost frames.
            await self._spool.save()
            raise
        await self._spool.buffer.flush()

    async def _listen_and_drain(self) -> None:
        if self._detector:
            await run_together(self._detector.listen(), self._spool_when_overdue())
            self._intake.settle()
        await run_together(self._until_drained(), wait_until_set(self._intake.out_of_time, None))

    def _stop(self) -> None:
        if self._is_draining:
            self._intake.hurry()
            return
        self._is_draining = True
        log.info("Stopping. What is not delivered in %g s, or at a second signal, is kept.", self._options.drain_s)
        self._intake.stop(self._options.drain_s)

    @property
    def _ended(self) -> int:
        return self._assembly.taken - bool(self._assembly.open)

    async def _stop_after_scans(self) -> None:
        """It takes no more than those, but has any time to deliver them."""
        wanted = self._options.scans or math.inf
        while self._report.new_scans < wanted:
            if self._ended - self._ended_earlier >= wanted:
                self._intake.stop_listening()
            await asyncio.sleep(0.02)
        if not self._is_draining:
            self._stop()
        await asyncio.Future()

    async def _spool_when_overdue(self) -> None:
        """The detector may have to be read for longer, and whoever stops us may not wait for that."""
        await self._intake.out_of_time.wait()
        await self._spool.buffer.flush()
        await asyncio.Future()

    async def _until_drained(self) -> None:
        while self._uploader.is_busy or (self._assembly.aside and not self._aside_fails):
            await asyncio.sleep(0.02)

    async def _keep_writing_aside(self) -> None:
        while True:
            waiting, failure = len(await self._changed.until(lambda: self._assembly.aside or None)), None
            for _ in range(waiting):
                aside = self._assembly.aside[0]
                try:
                    if lost := await self._spool.write_aside(aside):
                        self._report.refused(f"A frame for aside/{aside.folder} could not be written: {lost}")
                except OSError as error:
                    failure = error
                    self._assembly.aside.append(aside)
                del self._assembly.aside[0]
            if failure and not self._aside_fails:
                log.error("Frames for aside/ stay in the spool for now: %s", failure)
            self._aside_fails = bool(failure)
            await asyncio.sleep(_ASIDE_AGAIN_S if failure else 0)

    async def _keep_saving(self) -> None:
        while True:
            await self._spool.save()
            await asyncio.sleep(_SAVE_EVERY_S)

    def _conclude(self, is_saved: bool) -> int:
        on_disk = self._spool.buffer.kept if is_saved else set()
        for scan in self._assembly.scans:
            for kind, index, serial in scan.unsaved():
                if serial not in on_disk:
                    scan.lose(NOT_HELD, kind, index)
            self._report.kept(scan)
        aside = (each.serial for each in self._assembly.aside)
        if undecided := {*self._spool.state.undecided, *aside} - self._assembly.gone:
            is_loss = not on_disk.issuperset(undecided)
            fate = "could not be kept" if is_loss else "are kept in the spool"
            self._report.remark(Remark(f"{len(undecided)} frames that are in no scan yet {fate}.", is_loss))
        if self._spool.state.undecided and not self._detector:
            log.warning("Only the detector can say what scan they belong to, so start its bridge again.")
        return self._report.conclude(self._spool.buffer.came, self._spool.buffer.fates, len(self._spool.buffer.kept))


async def _check_access(client: AsyncClient, group: str | None, choices: Choices) -> None:
    """A wrong token or name is refused before there are frames to lose. A cluster that is down can be waited for."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_FIRST_CONTACT_S):
            try:
                await client.scans(group, limit=1)
                for lender in choices.named_lenders:
                    await client.status(lender)
                if choices.flats_from not in (None, PREVIOUS):
                    await require_whole(client, choices.flats_from, "flats")
                if choices.darks_from not in (None, PREVIOUS):
                    await require_whole(client, choices.darks_from, "darks")
                return
            except Problem as problem:
                if problem.status != 503:
                    raise
    log.warning("The cluster does not answer. Frames will be held until it does.")
