"""Says what the threads of this machine's nodes wait for, while a command runs (journal/cores-of-a-worker.md).

python -m experiments.thread_states python -m benchmarks.tail ...

It looks at every thread of the command's descendants 50 times a second, and prints thread-seconds by role.
The interpreter's lock is a futex inside `_PyRuntime`. That needs Python 3.11, and the right to trace those processes.
"""

import contextlib
import ctypes
import os
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

import psutil

_ROLES = "worker", "store", "coordinator"
_FUTEX, _RUNTIME_BYTES = "202", 4096
_EVERY_S, _LIST_EVERY = 0.02, 25


def _base(pid: int, file: str) -> int:
    return min(int(each.addr.split("-")[0], 16) for each in psutil.Process(pid).memory_maps(False) if file in each.path)


def _runtime_address(pid: int) -> int:
    file = "libpython" if "libpython" in Path("/proc/self/maps").read_text() else os.path.realpath(sys.executable)
    own = ctypes.addressof(ctypes.c_char.in_dll(ctypes.pythonapi, "_PyRuntime"))
    return own - _base(os.getpid(), file) + _base(pid, file)


def _state(task: Path, runtime: int, libc: int) -> str:
    number, address, *_ = (task / "syscall").read_text().split() * 2
    if number != _FUTEX:
        return {"running": "running or ready", "-1": "page fault"}.get(number, f"call {number}")
    if 0 <= int(address, 16) - runtime < _RUNTIME_BYTES:
        return "interpreter's lock"
    return "malloc's lock" if 0 <= int(address, 16) - libc < 1 << 21 else "idle"


def main() -> None:
    seen, nodes = defaultdict[str, Counter[str]](Counter), dict[int, tuple[str, int, int]]()
    last = dict[tuple[str, Path], list[str]]()
    with subprocess.Popen(sys.argv[1:]) as command:
        while command.poll() is None:
            for child in psutil.Process().children(recursive=True):
                with contextlib.suppress(psutil.Error, ValueError):
                    for role in set(_ROLES).intersection(child.cmdline()[4:5]) if child.pid not in nodes else ():
                        nodes[child.pid] = role, _runtime_address(child.pid), _base(child.pid, "libc.so")
            for _ in range(_LIST_EVERY):
                began_s, now = time.monotonic(), list[tuple[str, str]]()
                for pid, (role, *addresses) in nodes.items():
                    with contextlib.suppress(OSError):
                        for task in Path(f"/proc/{pid}/task").iterdir():
                            now.append((role, state := _state(task, *addresses)))
                            if state != "idle":
                                last[role, task] = (task / "schedstat").read_text().split()
                time.sleep(_EVERY_S)
                for role, state in now:
                    seen[role][state] += time.monotonic() - began_s
    for (role, _), (on_ns, queued_ns, turns) in last.items():
        seen[role].update({"on a CPU": int(on_ns) / 1e9, "queued": int(queued_ns) / 1e9, "k wakes": int(turns) / 1e3})
    for role, states in seen.items():
        print(f"{role}:", ", ".join(f"{state} {s:.1f}" for state, s in states.most_common(9) if state != "idle"))


if __name__ == "__main__":
    main()
