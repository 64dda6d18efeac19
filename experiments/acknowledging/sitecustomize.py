"""Says where frames wait for their acknowledgements (journal/acknowledgements.md).

TRACES=FOLDER PYTHONPATH=$PWD/experiments/acknowledging python -m benchmarks.tail ...
python experiments/acknowledging/sitecustomize.py FOLDER
"""

import functools
import json
import os
import re
import sys
import time
from collections import defaultdict
from pathlib import Path


def _trace() -> None:
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    from slicefarm.blobs.client import Stores
    from slicefarm.client.ingest import Ingest as Sender
    from slicefarm.client.packed import Fetcher
    from slicefarm.ledger.batching import Batcher
    from slicefarm.net.pool import Pool
    from slicefarm.store.joining.parts import PartService
    from slicefarm.store.receiving.frames import Layout
    from slicefarm.store.receiving.gate import Gate
    from slicefarm.store.receiving.ingest import Ingest
    from slicefarm.store.saving.commits import Committer
    from slicefarm.store.saving.copies import CopyWriter
    from slicefarm.store.saving.saver import Saver

    file = (Path(os.environ["TRACES"]) / str(os.getpid())).open("a", buffering=1)

    def watch(owner, name, label, about=lambda *a: "") -> None:
        inner = getattr(owner, name)

        @functools.wraps(inner)
        async def timed(*arguments, **named):
            began_s = time.time()
            try:
                return await inner(*arguments, **named)
            finally:
                file.write(json.dumps([label + about(*arguments), began_s, time.time() - began_s, os.getpid()]) + "\n")

        setattr(owner, name, timed)

    watch(Sender, "put_pixels", "1 frame")
    watch(Sender, "_put", "2 packed")
    watch(Sender, "_send", "3 request")
    watch(Ingest, "_put_frames", "4 at the store")
    watch(Gate, "enter", "5 gate ", lambda _, turn: turn.priority.name)
    watch(Ingest, "_receive", "6 receive and check")
    watch(Layout, "frames", "7 check")
    watch(Saver, "_write", "8 two copies")
    watch(CopyWriter, "write_here", "8a disk")
    watch(Stores, "put_copy", "8b peer")
    watch(Batcher, "submit", "9 ", lambda _, item, *a: type(item).__name__)
    watch(Committer, "_commit_together", "9a ledger")
    watch(
        Pool,
        "exchange",
        "reader ",
        lambda _, method, server, path, *a: re.sub(r"[\d,]|links/.*", "", path) * (method == "GET"),
    )
    watch(Fetcher, "in_thread", "reader ", lambda _, work, *a: work.__name__)
    watch(PartService, "_write_here", "parts on disk")


if __name__ == "__main__":
    steps = defaultdict(list)
    for file in Path(sys.argv[1]).iterdir():
        for label, _, took_s, _ in map(json.loads, file.read_text().splitlines()):
            steps[label].append(1e3 * took_s)
    for label, each in sorted(steps.items()):
        each.sort()
        print(f"{label}: {len(each)} x", *(f"{each[int(q * (len(each) - 1))]:.0f}" for q in (0.5, 0.9, 0.99, 1)), "ms")
elif "TRACES" in os.environ and {"store", "--multiprocessing-fork", "benchmarks.data_path"} & set(sys.orig_argv):
    _trace()
