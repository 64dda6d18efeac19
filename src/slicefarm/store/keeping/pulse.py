"""Whether the disk takes writes just now. One that hangs gives no error, and an idle store would meet none.

While writes hang, a read is tried too. If that hangs as well, the store's copies are as good as gone, although it could
go on listing them from memory. So they are if both fail, and if reads alone hang for much longer.
"""

import asyncio
import contextlib
import errno
import logging
import math
import os
import statistics
import tempfile
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Executor, Future
from pathlib import Path
from typing import Any

from slicefarm.net.complaints import Complaints
from slicefarm.net.loops import next_beat, run_together
from slicefarm.store.keeping.lines import PAGE_BYTES
from slicefarm.store.keeping.pack import Extent

log = logging.getLogger(__name__)

_EVERY_S, _HUNG_S = 1.0, 5.0
_READ_EVERY_S, _READS_ALONE_HUNG_S = 5.0, 30.0
"""On a busy disk a read may wait long behind writes."""
_SUSPECT_S = 0.05
"""After so slow a trial write, even a busy store tries one every second. Health then soon knows whether it lasts."""
_TRIAL_PAGES = range(0, 8, 2)
"""They lie apart, so that each is a write of its own. One alone would not meet a cap on writes a second."""
_SAMPLE_FILE = "pulse"
"""A page of noise. Btrfs keeps a smaller file among its metadata, and so reads it from memory."""


class Pulse:
    def __init__(self, folder: Path, clock: Callable[[], float] = time.monotonic) -> None:
        self._folder, self._clock, self._complaints = folder, clock, Complaints(log)
        self._failure, self._written_at, self._trying_since = "", -math.inf, math.inf
        self._reading_since, self._tried_at, self._trials_s = math.inf, -math.inf, deque[float](maxlen=3)
        self._unwritten_sample: Path | None = None
        self._old_file: Path | None = None
        self.is_unreadable = False
        """Its latest trial write failed, and the read after it too."""

    @property
    def is_hung(self) -> bool:
        return self._clock() - max(self._trying_since, self._written_at) > _HUNG_S

    @property
    def is_dead(self) -> bool:
        return self._clock() - self._reading_since > (_HUNG_S if self.is_hung else _READS_ALONE_HUNG_S)

    @property
    def trouble(self) -> str:
        """It ends only when a write has worked."""
        if self.is_dead:
            return "The disk answers neither writes nor reads" if self.is_hung else "The disk answers no reads"
        if self.is_hung:
            return f"The disk has not finished a write for over {_HUNG_S:g} s"
        return self._failure

    @property
    def write_s(self) -> float:
        return statistics.median_low(self._trials_s or [0])

    def note_written(self) -> None:
        """Any thread may call it."""
        self._failure, self._written_at, self.is_unreadable = "", self._clock(), False

    async def run(self, threads: Executor, old_file: Path) -> None:
        """A store that is busy writing makes fewer trial writes. It takes two threads, which no other work may fill."""
        self._old_file, self._unwritten_sample = old_file, old_file.with_name(_SAMPLE_FILE)
        await run_together(self._keep_writing(threads), self._keep_reading(threads, old_file))

    async def _keep_writing(self, threads: Executor) -> None:
        while True:
            await next_beat(_EVERY_S)
            is_due = self._clock() - self._written_at > _EVERY_S or self._clock() - self._tried_at > _READ_EVERY_S
            if is_due or self._unwritten_sample or max(self._trials_s, default=0) > _SUSPECT_S:
                await self._attend(threads.submit(self.try_a_write))

    async def _keep_reading(self, threads: Executor, old_file: Path) -> None:
        read_at = self._clock()
        while True:
            await next_beat(_EVERY_S)
            if self.is_hung or self._clock() - read_at > _READ_EVERY_S:
                await self._attend(threads.submit(self._try_a_read, old_file))
                read_at = self._clock()

    async def _attend(self, job: Future[Any]) -> None:
        trial = asyncio.wrap_future(job)
        while not trial.done():
            await asyncio.wait([trial], timeout=_EVERY_S)
            if trouble := self.trouble:
                self._complaints.add(f"This store {'is down' if self.is_dead else 'cannot save'}", trouble)

    def try_a_write(self) -> None:
        self._trying_since = self._tried_at = self._clock()
        try:
            with tempfile.TemporaryFile(dir=self._folder) as file:  # It has no name, so a crash leaves nothing behind.
                for page in _TRIAL_PAGES:
                    os.pwrite(file.fileno(), bytes(PAGE_BYTES), page * PAGE_BYTES)
                os.fdatasync(file)
            self._trials_s.append(self._clock() - self._tried_at)
            self.note_written()
            self._keep_sample()
        except OSError as error:
            # This comes first, since the leader compares the copies as soon as it hears of the failure.
            self.is_unreadable = bool(self._old_file and not self._try_a_read(self._old_file))
            self._failure = f"The disk refused a write: {error.strerror}"
        finally:
            self._trying_since = math.inf

    def _keep_sample(self) -> None:
        if sample := self._unwritten_sample:
            with contextlib.suppress(OSError), sample.open("ab", buffering=0) as file:
                if file.tell() < PAGE_BYTES:
                    file.write(os.urandom(PAGE_BYTES))
                    os.fdatasync(file)
                self._unwritten_sample = None

    def _try_a_read(self, old_file: Path) -> bool:
        """False if the medium gave only errors. The disk may have failed before it had the sample."""
        self._reading_since, outcomes = self._clock(), set[bool]()
        for file in old_file.with_name(_SAMPLE_FILE), old_file:
            try:
                with file.open("rb", buffering=0) as opened:
                    Extent(opened.fileno(), 0, PAGE_BYTES).read_uncached()
                outcomes.add(True)
            except OSError as error:
                outcomes |= {False} if error.errno == errno.EIO else set()
        self._reading_since = math.inf
        return outcomes != {False}
