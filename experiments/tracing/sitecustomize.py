"""Follows a scan's last frame through every hop (journal/last-frame.md).

TRACES=FOLDER PYTHONPATH=$PWD/experiments/tracing python -m benchmarks.tail ...
python experiments/tracing/sitecustomize.py FOLDER [NODE]

Times are by the wall clock, from when the last frame was due. With a NODE, it lists that node's steps near the end.
"""

import functools
import inspect
import json
import os
import statistics
import sys
import time
from collections import defaultdict
from pathlib import Path


def _trace(node: str) -> None:
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # The command line would set it too late, after these imports.
    from slicefarm.worker.forks import thread_time

    file = (Path(os.environ["TRACES"]) / f"{node}.{os.getpid()}").open("a", buffering=1)

    def watch(owner, name, about=lambda *_: "") -> None:
        inner = getattr(owner, name)

        def note(began_s, cpu_s, arguments):
            if (text := about(*arguments)) is not None:
                file.write(json.dumps([node, name.strip("_"), began_s, time.time(), cpu_s, text]) + "\n")

        async def waiting(*arguments, **named):
            began_s = time.time()
            try:
                return await inner(*arguments, **named)
            finally:
                note(began_s, 0, arguments)

        def blocking(*arguments, **named):
            began_s, cpu_s = time.time(), thread_time()
            try:
                return inner(*arguments, **named)
            finally:
                note(began_s, thread_time() - cpu_s, arguments)

        setattr(owner, name, functools.wraps(inner)(waiting if inspect.iscoroutinefunction(inner) else blocking))

    if node.startswith("worker"):
        from slicefarm.worker.computing import Computer
        from slicefarm.worker.node import _Worker
        from slicefarm.worker.outbox import Outbox

        watch(_Worker, "_fetch", lambda _, chunk: f"{chunk.job.task.rows} {len(chunk.positions)}")
        watch(Computer, "_add", lambda _, chunk, piece, *rest: f"{piece.rows} {len(chunk.frames)} {chunk.kind}")
        watch(Computer, "final_slice", lambda _, job, row: row)
        watch(_Worker, "_deliver", lambda _, parcel: f"{len(parcel.sectors)} rows {parcel.size_bytes}")
        watch(Outbox, "report", lambda _, results: len(results))
        watch(_Worker, "_search")
        for name in ("_pack", "_send"):
            watch(_Worker, name, lambda _, batch: f"{batch.rows} {batch.size_bytes}" + " awaited" * batch.is_awaited)
    elif node.startswith("coordinator"):
        from slicefarm.coordinator.core.frames import Frames

        watch(Frames, "seen", lambda _, scan, new: len(scan.unsaved) if new else None)
    else:
        from benchmarks.observer import _Observer

        watch(_Observer, "_watch_scan", lambda _, scan, start_at: start_at + scan.last_due_s)


def _show(folder: Path, chosen: str) -> None:
    events = [json.loads(line) for file in folder.iterdir() for line in file.read_text().splitlines()]
    zero_s, ends = max(each[5] for each in events if each[1] == "watch_scan"), defaultdict(dict)
    for node, step, began_s, ended_s, cpu_s, text in sorted(events, key=lambda each: each[3]):
        ends[step + " awaited" * str(text).endswith("awaited")][node] = began_s - zero_s, ended_s - zero_s
        if node == chosen and ended_s > zero_s - 0.5:
            print(f"{began_s - zero_s:7.3f} {ended_s - zero_s:7.3f} {cpu_s:.3f} {step} {text}")
    print("Step: last end on the first, median and last node; count, seconds, core-seconds")
    for step, by_node in sorted(ends.items(), key=lambda item: max(end for _, end in item[1].values())):
        last, own = sorted(end for _, end in by_node.values()), [each for each in events if each[1] == step]
        totals = f"{len(own)}, {sum(each[3] - each[2] for each in own):.2f}, {sum(each[4] for each in own):.1f}"
        print(f"{step}: {last[0]:.2f} {statistics.median(last):.2f} {last[-1]:.2f}; {totals}")


if __name__ == "__main__":
    _show(Path(sys.argv[1]), [*sys.argv, ""][2])
elif "TRACES" in os.environ and "--name" in sys.orig_argv and "slicefarm" in sys.orig_argv:
    if (role := sys.orig_argv[sys.orig_argv.index("slicefarm") + 1]) in ("worker", "coordinator"):
        _trace(f"{role}-{sys.orig_argv[sys.orig_argv.index('--name') + 1].removeprefix(f'{role}-')}")
elif "TRACES" in os.environ and "--multiprocessing-fork" in sys.orig_argv:
    sys.path.insert(0, "")
    _trace("observer")
