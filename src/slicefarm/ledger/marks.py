"""A caller's *mark*: its memory, kept outside the ledger, of how far it has come with the ledger."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.files import overwrite_file, read_file, write_file
from slicefarm.ledger.lineage import LEGACY
from slicefarm.model.errors import unavailable
from slicefarm.model.paths import exists
from slicefarm.net.complaints import Complaints
from slicefarm.net.loops import Bell, wait_until_set

log = logging.getLogger(__name__)

_SAVE_EVERY_S = 1.0
_DISK_HANGS_AFTER_S = 2.0
_MARK_BYTES = 64
ATTENDED_FILE = "ledger-runs"
"""It lies beside the mark, and stays when an operator deletes that."""


class Mark(msgspec.Struct, array_like=True):
    stamp: int = 0
    """Of the last acknowledged call."""
    token: str = LEGACY
    """Of the generation that gave out the stamp."""
    admitted: str = ""
    """The token of the last generation that has agreed to serve this node. Releases up to 0.8.0 kept none."""
    seen: int = 0
    """The stamp of the last call, by anyone, whose writes this caller may have read."""


class MarkFile:
    """A missing or damaged file proves nothing, nor does another node's."""

    def __init__(self, path: Path, caller: str) -> None:
        self._path, self._caller = path, caller
        self.mark = self._read()
        self._offered = self.mark.admitted
        self._is_closed = self.hangs = False
        self._saved_stamp = self.mark.stamp
        self._is_urgent, self._saved = asyncio.Event(), Bell()
        self.attended: dict[str, int] = {}
        """By generation, the stamp of the first call that was served to a node on this disk."""
        with contextlib.suppress(OSError, DamagedError):
            self.attended = read_file(path.with_name(ATTENDED_FILE), dict[str, int])
        self._saved_runs = len(self.attended)

    def attend(self, token: str, stamp: int) -> None:
        if token not in self.attended:
            self.attended[token] = stamp
            self._is_urgent.set()

    def _read(self) -> Mark:
        try:
            found = read_file(self._path, dict[str, Mark | int]).get(self._caller, 0) if exists(self._path) else 0
        except (OSError, DamagedError) as error:
            log.warning("Cannot read %s, so this node cannot tell a wrong ledger disk: %s", self._path, error)
            return Mark()
        return Mark(found) if isinstance(found, int) else found  # Up to 0.7.0, a stamp alone.

    async def admit(self, token: str) -> None:
        """The admission shows in `mark` only once it is on the disk, or the disk has refused it."""
        self._offered = token
        while self.mark.admitted != self._offered:
            self._is_urgent.set()
            await self._saved.wait()

    async def keep(self, stamp: int) -> None:
        """Returns once the mark is on the disk that far, or the disk has failed. Raises a 503 while that hangs."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_DISK_HANGS_AFTER_S):
                while self._saved_stamp < stamp and not self.hangs:
                    self._is_urgent.set()
                    await self._saved.wait()
        if self._saved_stamp < stamp:
            self.hangs = True
            raise unavailable(f"This node's disk is slow to save {self._path}.")

    def close(self) -> None:
        self._is_closed = True
        self._is_urgent.set()

    async def save_until_closed(self, saved: Mark) -> None:
        complaints, is_last = Complaints(log), False
        trouble = f"Cannot save {self._path}, so a restart would miss the ledger going backwards"
        while not is_last:
            await wait_until_set(self._is_urgent, _SAVE_EVERY_S)
            self._is_urgent.clear()
            is_last, mark = self._is_closed, msgspec.structs.replace(self.mark, admitted=self._offered)
            with complaints.noting(trouble, OSError):
                if mark != saved:
                    await self._write_watched(mark)
                    saved = mark
            self.mark.admitted, self._saved_stamp, self.hangs = mark.admitted, mark.stamp, False
            self._saved.ring()
            if len(self.attended) > self._saved_runs:
                with complaints.noting(f"Cannot save {(runs := self._path.with_name(ATTENDED_FILE))}", OSError):
                    await asyncio.to_thread(write_file, runs, attended := self.attended.copy())
                    self._saved_runs = len(attended)

    async def _write_watched(self, mark: Mark) -> None:
        """Nothing waits for a standby's mark, and yet its disk must be known to hang before it is counted on."""
        timer = asyncio.get_running_loop().call_later(_DISK_HANGS_AFTER_S, setattr, self, "hangs", True)
        try:
            await asyncio.to_thread(self._write, mark)
        finally:
            timer.cancel()

    def _write(self, mark: Mark) -> None:
        padding = bytes(_MARK_BYTES - len(msgspec.msgpack.encode(mark)))
        overwrite_file(self._path, {self._caller: (*msgspec.structs.astuple(mark), padding)})


@contextlib.asynccontextmanager
async def kept_mark(path: Path, caller: str) -> AsyncIterator[MarkFile]:
    """Saves the mark in the background, and at the end."""
    file = MarkFile(path, caller)
    saver = asyncio.create_task(file.save_until_closed(msgspec.structs.replace(file.mark)))
    try:
        yield file
    finally:
        file.close()
        await saver
