"""`keeper.py SECONDS COMMAND...` runs a command, and leaves none of its processes behind.

Nodes run in sessions of their own, so ending a process group would miss them. The keeper adopts every orphan instead.
"""

import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import time

import psutil

PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER = 1, 36
TIMED_OUT = 124
TIDYING_S = 20


def keep(limit_s, command):
    stops = []  # A signal only ends the wait, so that a second one cannot cut the killing short.
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda number, _: stops.append(number))
    for option, value in ((PR_SET_CHILD_SUBREAPER, 1), (PR_SET_PDEATHSIG, signal.SIGTERM)):
        assert ctypes.CDLL(None).prctl(option, ctypes.c_ulong(value), 0, 0, 0) == 0
    script = subprocess.Popen(command)
    try:
        deadline = time.monotonic() + limit_s
        while time.monotonic() < deadline and not stops:
            pid, status = os.waitpid(-1, os.WNOHANG)  # Orphans too, or a script would take a dead node for alive.
            if pid == script.pid:
                return os.waitstatus_to_exitcode(status)
            time.sleep(0 if pid else 0.05)
        script.send_signal(signal.SIGINT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            script.wait(1 if stops else min(limit_s, TIDYING_S))
        print("It was ended by a signal" if stops else f"It was ended after {limit_s:g} s")
        return TIMED_OUT
    finally:
        while left := psutil.Process().children(recursive=True):
            for process in left:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            psutil.wait_procs(left, timeout=1)


if __name__ == "__main__":
    sys.exit(keep(float(sys.argv[1]), sys.argv[2:]))
