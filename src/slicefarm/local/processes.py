"""Starting, watching and stopping a cluster's processes.

One thread does all three. So a process is never signalled after it was reaped, when its id may be another's, and
Ctrl-C, which interrupts only the main thread, cannot leave a process started and not yet recorded.
"""

import contextlib
import ctypes
import logging
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from slicefarm.model.errors import unavailable

log = logging.getLogger(__name__)

STOP_GRACE_S = 10.0
_POLL_S = 0.05
LOG_BYTES = 20_000_000
_PR_SET_CHILD_SUBREAPER = 36


def adopt_orphans() -> None:
    """What a program leaves behind becomes this process's child, so that it can be waited for."""
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, *map(ctypes.c_ulong, (1, 0, 0, 0)))


@dataclass
class Program:
    name: str
    argv: list[str]
    log_file: Path
    process: subprocess.Popen[bytes] | None = None
    has_witness: bool = False
    """Its child must outlive it for a moment, and ends by itself."""
    _has_orphans: bool = False

    @property
    def running(self) -> bool:
        return self.process is not None and self.process.returncode is None

    @property
    def pid(self) -> int:
        assert self.process is not None, f"{self.name} has not started"
        return self.process.pid

    def start(self) -> None:
        self.log_file.touch(mode=0o600)
        with self.log_file.open("ab") as output:
            self.process = subprocess.Popen(
                self.argv, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True
            )

    def signal_group(self, number: signal.Signals) -> None:
        if self.running:
            os.killpg(self.pid, number)

    def reap(self, wait: bool = False) -> bool:
        """If the process has just ended, ends what it left in its group, while its id is still its own."""
        flags = os.WEXITED | os.WNOWAIT | (0 if wait else os.WNOHANG)
        if self.process is None or not self.running or os.waitid(os.P_PID, self.pid, flags) is None:
            return False
        if not self.has_witness:
            self.signal_group(signal.SIGKILL)
        self.process.wait()
        self._has_orphans = True
        self.reap_orphans()
        return True

    def reap_orphans(self, end_them: bool = False) -> None:
        """Those that were adopted. Until the last is reaped, the group's id is still theirs."""
        try:
            while self._has_orphans:
                if os.waitid(os.P_PGID, self.pid, os.WEXITED | os.WNOHANG) is None:
                    if not end_them:
                        return
                    os.killpg(self.pid, signal.SIGKILL)
                    time.sleep(_POLL_S)
        except ChildProcessError:
            self._has_orphans = False

    def rotate_log(self) -> None:
        """The process appends to its open file, so that is copied and then emptied."""
        with contextlib.suppress(OSError):  # With no room for the copy, the log stays as it is.
            if self.log_file.stat().st_size > LOG_BYTES:
                (older := self.log_file.with_name(f"{self.log_file.name}.1")).touch(mode=0o600)
                with self.log_file.open("r+b", buffering=0) as current, older.open("wb") as copy:
                    shutil.copyfileobj(current, copy)
                    current.truncate(0)

    def log_end(self) -> str:
        return "\n".join(self.log_file.read_bytes()[-4000:].decode(errors="replace").splitlines()[-15:])


@dataclass(frozen=True)
class Supervised:
    programs: list[Program]
    _supervisor: Future[None]

    def all_running(self) -> bool:
        """False while some are still to be started. Raises if one has ended."""
        if self._supervisor.done():
            self._supervisor.result()
        for program in self.programs:
            if program.process is not None and (status := program.process.returncode) is not None:
                raise unavailable(
                    f"{program.name} exited with status {status}. The end of {program.log_file}:\n{program.log_end()}"
                )
        return all(program.running for program in self.programs)


@contextlib.contextmanager
def supervising(programs: list[Program], grace_s: float = STOP_GRACE_S) -> Iterator[Supervised]:
    """Runs each program once, as the leader of its own process group. None is left on the way out."""
    stopping = threading.Event()
    with ThreadPoolExecutor(1, "supervisor") as thread:
        try:
            yield Supervised(programs, thread.submit(_supervise, programs, stopping, grace_s))
        finally:
            _stop_through_interrupts(stopping, thread.submit(int))  # Its turn comes when the supervisor has ended.


def _stop_through_interrupts(stopping: threading.Event, ended: Future[int]) -> None:
    """After an interrupted `join`, Python would exit while the thread is still stopping the programs."""
    try:
        stopping.set()
        ended.result()
    except KeyboardInterrupt:
        _stop_through_interrupts(stopping, ended)
        raise


def _supervise(programs: list[Program], stopping: threading.Event, grace_s: float) -> None:
    try:
        for program in programs:
            if not stopping.is_set():
                program.start()
        while not stopping.wait(_POLL_S):
            for program in programs:
                program.rotate_log()
                program.reap_orphans()
                if program.reap():
                    log.warning("%s has exited, and is not restarted. Its log is %s", program.name, program.log_file)
    finally:
        _stop(programs, grace_s)


def _stop(programs: list[Program], grace_s: float) -> None:
    for program in programs:
        program.signal_group(signal.SIGTERM)
        program.signal_group(signal.SIGCONT)  # A paused process cannot act on SIGTERM.
    deadline = time.monotonic() + grace_s
    while any(program.running for program in programs) and time.monotonic() < deadline:
        time.sleep(_POLL_S)
        for program in programs:
            program.reap()
    for program in programs:
        program.signal_group(signal.SIGKILL)
    for program in programs:
        program.reap(wait=True)
        program.reap_orphans(end_them=True)
