"""Telling the leader that a scan's work has killed this worker. To the leader, any death looks like a lost machine.

A small process waits beside the worker. It blames a scan only if the worker crashed in native code or was killed for
memory, while it was computing for that scan and no other. It also tells of any other crash, so that nobody waits for
the worker to return. It says nothing of one that is stopped, or killed by somebody.
"""

import contextlib
import ctypes
import faulthandler
import json
import os
import select
import signal
import subprocess
import sys
import threading
from collections import Counter, deque
from collections.abc import Iterator

from slicefarm.net.memfd import memfd_create
from slicefarm.net.memory_limit import oom_kills

NO_MEMORY = "The worker's process was killed for lack of memory."
_SUSPECT_BYTES = 256
_RECENT_S = 3
"""A process that is killed for memory may take so long to end."""

Work = tuple[str, int] | None
"""A scan's id and its number of slices. None is work for which no scan is to blame, such as a preview."""


class Witness:
    """The worker's side. Its notes are in a file in memory, which outlives it."""

    def __init__(self) -> None:
        self._busy, self._lock = Counter[Work](), threading.Lock()
        self._notes: int | None = None
        self._noted: Work = None

    @contextlib.contextmanager
    def watching(self, last_words: bytes) -> Iterator[None]:
        """At most one for each process. `last_words` are for `testify`."""
        with os.fdopen(notes := memfd_create("witness"), "wb", buffering=0) as file:
            file.write(b"null".ljust(_SUSPECT_BYTES) + last_words)
            command = [sys.executable, "-P", "-m", __name__, str(notes)]
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, pass_fds=[notes]) as child:
                assert child.stdin
                faulthandler.enable(child.stdin)
                self._notes = notes
                with _telling_of_native_exit(child.stdin.fileno()):
                    try:
                        yield
                    finally:
                        with self._lock:
                            self._notes = None
                        faulthandler.disable()
                        child.kill()

    @contextlib.contextmanager
    def busy_with(self, work: Work) -> Iterator[None]:
        """Any thread may call this."""
        self._note(work, 1)
        try:
            yield
        finally:
            self._note(work, -1)

    def _note(self, work: Work, change: int) -> None:
        with self._lock:
            self._busy += {work: change}
            suspect = next(iter(self._busy)) if len(self._busy) == 1 else None
            if self._notes is not None and suspect != self._noted:
                self._noted = suspect
                os.pwrite(self._notes, json.dumps(suspect).encode().ljust(_SUSPECT_BYTES), 0)


@contextlib.contextmanager
def _telling_of_native_exit(pipe: int) -> Iterator[None]:
    """OpenBLAS calls C's `exit` if it gets no memory. That raises no signal, but it flushes C's streams."""
    libc = ctypes.CDLL(None, use_errno=True)
    libc.fdopen.restype = ctypes.c_void_p
    if not (stream := ctypes.c_void_p(libc.fdopen(os.dup(pipe), b"w"))):
        raise OSError(code := ctypes.get_errno(), os.strerror(code))
    libc.fputs(b"a native library gave up", stream)
    try:
        yield
    finally:
        libc.fclose(stream)


def _cause_of_death() -> str | None:
    """Waits for it. The worker writes to this pipe only as it crashes."""
    kills = deque([oom_kills()], 1 + _RECENT_S)
    while not select.select([sys.stdin], [], [], 1)[0]:
        kills.append(oom_kills())
    if dump := sys.stdin.buffer.read().decode(errors="replace"):
        print(dump, file=sys.stderr)
        return f"The worker's process crashed ({dump.splitlines()[0].removeprefix('Fatal Python error: ')})."
    return NO_MEMORY if oom_kills() > kills[0] else None


def _main(notes: int) -> None:
    for number in (signal.SIGINT, signal.SIGTERM):  # A service manager ends the rest of a unit whose process has died.
        signal.signal(number, signal.SIG_IGN)
    cause, noted = _cause_of_death(), os.pread(notes, os.fstat(notes).st_size, 0)
    suspect = json.loads(noted[:_SUSPECT_BYTES])
    if cause and (suspect or cause != NO_MEMORY):
        from slicefarm.worker.testimony import testify  # Until now it needs next to no memory.

        testify(noted[_SUSPECT_BYTES:], suspect, cause, killed_for_memory=cause == NO_MEMORY)


if __name__ == "__main__":
    _main(int(sys.argv[1]))
