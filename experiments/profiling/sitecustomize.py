"""Says where stores spend their CPU: the event loop by function, and the threads by job (journal/bulk-path.md).

PROFILES=FOLDER PYTHONPATH=$PWD/experiments/profiling python -m benchmarks.data_path
python experiments/profiling/sitecustomize.py FOLDER [LINES]

ROLE names another word of the command line to go by than "store".
"""

import ctypes
import functools
import json
import os
import signal
import sys
import time
from collections import Counter
from pathlib import Path

_EVERY_NS, _WRITE_EVERY_S = 1_000_000, 0.5


def _profile(folder: Path) -> None:
    from concurrent.futures import ThreadPoolExecutor

    from slicefarm.net.front import Request
    from slicefarm.net.threads import Threads

    spent, sampled_s, written_s = Counter[str](), time.thread_time(), 0.0

    def sample(_, frame) -> None:
        nonlocal sampled_s, written_s
        took_s, names = time.thread_time() - sampled_s, []
        while frame:
            names.append(frame.f_code.co_qualname.replace(".<locals>", ""))
            frame = frame.f_back
        if "Runner.run" in names:
            spent.update(dict.fromkeys({f"in {name}" for name in names[: names.index("Runner.run") + 1]}, took_s))
            spent[f"own {names[0]}"] += took_s
        if time.monotonic() > written_s + _WRITE_EVERY_S:
            written_s = time.monotonic()
            (folder / str(os.getpid())).write_text(json.dumps(spent.copy()))
        sampled_s = time.thread_time()

    def timing(start):
        def timed(work, *arguments):
            began_s, inner = time.thread_time(), work
            while isinstance(inner, functools.partial):
                inner = inner.args[0] if getattr(inner.func, "__name__", "") == "run" else inner.func
            try:
                return work(*arguments)
            finally:
                name = getattr(inner, "__qualname__", "?").replace(".<locals>", "")
                spent.update({f"job {name}": time.thread_time() - began_s, f"count {name}": 1})

        return lambda pool, work, *rest: start(pool, functools.partial(timed, work), *rest)

    def counting(request, response, head_of=Request.head_of):
        spent[f"count {request.method} {request.target.split('/')[1]}"] += 1
        return head_of(request, response)

    Request.head_of = counting
    Threads.start, ThreadPoolExecutor.submit = timing(Threads.start), timing(ThreadPoolExecutor.submit)
    signal.signal(signal.SIGALRM, sample)
    (libc := ctypes.CDLL(None)).timer_create(
        time.CLOCK_THREAD_CPUTIME_ID, None, ctypes.byref(timer := ctypes.c_void_p())
    )
    libc.timer_settime(timer, 0, (ctypes.c_long * 4)(0, _EVERY_NS, 0, _EVERY_NS), None)


if __name__ == "__main__":
    totals = sum((Counter(json.loads(file.read_text() or "{}")) for file in Path(sys.argv[1]).iterdir()), Counter())
    for kind in ("in ", "own ", "job ", "count "):
        found = [
            f"{name.removeprefix(kind)} {value:.3g}" for name, value in totals.most_common() if name.startswith(kind)
        ]
        print(kind.upper(), "; ".join(found[: int([*sys.argv, 40][2])]))
elif os.environ.get("ROLE", "store") in sys.orig_argv and "PROFILES" in os.environ:
    _profile(Path(os.environ["PROFILES"]))
