"""A bridge's folder: frames that wait, the state that says what they are, and frames that were set aside."""

import asyncio
import contextlib
import logging
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import tifffile

from slicefarm.bridges.assembly import Aside, Frame
from slicefarm.bridges.buffer import FrameBuffer, require_room
from slicefarm.bridges.pixels import Packed, Shape, UnusableError
from slicefarm.bridges.state import State, StateDrafts
from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.files import sync_directory, write_file
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.paths import exists, locked
from slicefarm.sources.output import whole_file

log = logging.getLogger(__name__)

_LEAST_REST_S, _REST_FACTOR = 0.01, 20
"""Between two drafts of the state. A large state takes a twentieth of the event loop's time."""


class Spool:
    def __init__(self, folder: Path, synced: State, memory_bytes: int) -> None:
        self.folder, self._drafts = folder, StateDrafts(folder)
        self.state = state = self._drafts.latest(synced)
        self.buffer = FrameBuffer(folder / "frames", memory_bytes, state.next_serial, state.released)
        self._take_up_latest()
        # An earlier start may have done more than it could write down, and the detector may have gone on without it.
        for scan in state.assembly.scans:
            scan.is_unsure = True
        state.assembly.lose_track()
        state.lenders.upgrade(state.previous)
        state.previous = {}
        self._writer = ThreadPoolExecutor(1)  # One, so that a write that was cancelled cannot overtake the next.
        self._drafter, self.has_changed = ThreadPoolExecutor(1), asyncio.Event()
        self.protocol_memory: Callable[[], tuple[bytes, list[Frame]]] | None = None
        self._saving, self._saved, self._save_fails = asyncio.Lock(), b"", False
        self._live_view_bytes = 0

    def _take_up_latest(self) -> None:
        """The frames that came after a killed bridge's last state. Each says itself what it is."""
        state, images = self.state, list[tuple[bytes, Frame]]()
        self._numbers = dict[int, int]()
        waiting = set() if state.protocol else set(state.undecided)
        for serial in sorted(self.buffer.on_disk - (state.known() - waiting)):
            if found := self.buffer.label(serial):
                label, shape = found
                self._numbers[serial] = label.number
                if label.message and serial > state.last_sorted:
                    images.append((label.message, Frame(serial, label.number, shape)))
                    state.last_sorted = serial
                elif label.place:
                    state.place(Frame(serial, label.number, shape), *label.place)
        if images and state.protocol:
            from slicefarm.bridges.dectris.replay import replay  # It needs that extra.

            replay(state, images)

    def sort_out_strays(self) -> None:
        """Sets aside the files that a crash left behind, and of which the state knows nothing."""
        assembly = self.state.assembly
        for scan in assembly.scans:
            if scan.lacks_its_warning:  # Its remaining frames must not complete it.
                for kind, index, _ in scan.unsaved():
                    scan.lose("may be live view", kind, index)
        undecided = set(self.state.undecided)
        ids = dict(zip(self.state.undecided, self.state.undecided_ids, strict=False))
        if gone := undecided - self.buffer.on_disk - assembly.gone:
            text = f"{len(gone)} frames were in memory only, and had no place in a scan yet, when the bridge ended."
            assembly.remark(f"{text} They are lost, unless it sent them without writing that down.", is_loss=True)
        assembly.gone = undecided - self.buffer.on_disk
        if not self.state.protocol:  # Nothing can give them a place any more.
            orphans = [Aside("crash", ids.get(serial, serial), serial) for serial in sorted(undecided - assembly.gone)]
            assembly.aside += orphans
            if orphans:
                assembly.report_aside("crash", [each.number for each in orphans], "the bridge ended too soon")
            self.state.undecided, self.state.undecided_ids = [], []
        if strays := sorted(self.buffer.on_disk - self.state.known()):
            assembly.aside += [Aside("crash", self._numbers.get(serial, serial), serial) for serial in strays]
            assembly.remark(f"{len(strays)} frames of unknown place go to aside/crash in the spool.")

    async def save(self) -> bool:
        """Says whether the state is on disk. A failing disk must not keep frames from the cluster."""
        async with self._saving:
            if self._snapshot() == self._saved:
                return True
            self.state.generation += 1
            self.has_changed.set()
            snapshot = self._snapshot()
            try:
                await asyncio.wrap_future(self._writer.submit(self._write_state, snapshot))
                self._saved, self._save_fails = snapshot, False
            except OSError as error:
                if not self._save_fails:
                    log.error("Cannot write to %s: %s.", self.folder, error.strerror)
                self._saved, self._save_fails = b"", True
            return not self._save_fails

    async def keep_drafting(self) -> None:
        """Writes a draft of the state whenever `has_changed` is set. `save` reports a failing disk."""
        while await self.has_changed.wait():
            self.has_changed.clear()
            began_s, snapshot = time.thread_time(), self._snapshot()
            rest_s = max(_LEAST_REST_S, _REST_FACTOR * (time.thread_time() - began_s))
            await self._draft(snapshot)
            await asyncio.sleep(rest_s)

    async def draft_now(self, limit_s: float) -> None:
        """For a change that no frame's file shows."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(limit_s):
                await self._draft(self._snapshot())

    async def _draft(self, snapshot: bytes) -> None:
        with contextlib.suppress(OSError):
            await asyncio.wrap_future(self._drafter.submit(self._drafts.write, snapshot))

    def _snapshot(self) -> bytes:
        if self.protocol_memory:
            self.state.remember(*self.protocol_memory())
        self.state.next_serial, self.state.released = self.buffer.next_serial, self.buffer.released
        return msgspec.msgpack.encode(self.state)

    def _write_state(self, snapshot: bytes) -> None:
        write_file(self.folder / "state", msgspec.Raw(snapshot))

    async def write_aside(self, aside: Aside) -> str | None:
        """Turns a held frame into a TIFF file and releases it. Returns why it is lost instead, if it is.

        After an `OSError` the frame is still held.
        """
        failure = None
        try:
            if pixels := await self.buffer.get(aside.serial):
                await asyncio.to_thread(self._write_tiff, aside, pixels)
            else:
                failure = "it could not be held"
        except UnusableError as error:
            failure = str(error)
        except (OSError, Problem) as error:
            if not self.buffer.is_in_the_way(aside.serial):
                raise OSError(str(error)) from error
            failure = f"{error}, and memory is needed for scans"
        self.buffer.release(aside.serial, "lost" if failure else "set aside")
        return failure

    def _write_tiff(self, aside: Aside, pixels: Packed) -> None:
        if aside.may_be_live_view and self._live_view_bytes >= shutil.disk_usage(self.folder).free:
            raise UnusableError("its ImageMode is no scan's, and such frames have taken half of the disk's room")
        require_room(self.folder, pixels.shape.size)
        self._live_view_bytes += pixels.shape.size * aside.may_be_live_view
        file, second = self._files_for(aside)
        file.parent.mkdir(parents=True, exist_ok=True)
        with whole_file(second if exists(file) else file) as stream:
            tifffile.imwrite(stream, pixels.unpack())
        for folder in file.relative_to(self.folder).parents[1:]:  # The frame's own file is about to go.
            sync_directory(self.folder / folder)

    def read_aside(self, aside: Aside) -> Packed:
        """Raises an `UnusableError` if someone has removed or spoilt its file."""
        file, second = self._files_for(aside)
        try:
            pixels = tifffile.imread(second if exists(second) else file)
            return Packed(msgspec.convert([*pixels.shape, pixels.dtype.name], Shape), "", pixels.data.cast("B"))
        except Exception as error:  # The library raises errors of many types.
            raise UnusableError(f"{file} cannot be read: {error}") from error

    def _files_for(self, aside: Aside) -> tuple[Path, Path]:
        """The second is for when the first exists. Ids can repeat, where they restart."""
        file = self.folder / "aside" / aside.folder / f"{aside.number:06}.tiff"
        return file, file.with_stem(f"{file.stem}.{aside.serial}")


@contextlib.contextmanager
def open_spool(folder: Path, memory_bytes: int) -> Iterator[Spool]:
    """Takes the folder for one bridge."""
    with contextlib.ExitStack() as stack:
        try:
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            in_use = Problem(409, "in_use", f"Another bridge is using {folder}. Give each its own --spool.")
            stack.enter_context(locked(folder / "lock", in_use))
            if not exists(folder / "state"):
                if exists(folder / "frames"):
                    raise invalid(f"{folder} has a folder named frames, but is no spool. Give another --spool.")
                write_file(folder / "state", State(generation=1))
                sync_directory(folder.parent)
            spool = Spool(folder, StateDrafts(folder).read_synced(folder / "state"), memory_bytes)
        except (OSError, DamagedError, UnusableError, msgspec.DecodeError) as error:
            raise invalid(f"Cannot use {folder} as a spool: {error}. Give another --spool.") from error
        yield spool
