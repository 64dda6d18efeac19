"""The MB/s that a disk takes in direct appends of 5 MB, each synced.

python -m experiments.raw_disk [WRITERS]
"""

import mmap
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

_APPEND_BYTES, _ALL_BYTES = 5 << 20, 4 << 30


def _write(path: str) -> None:
    file = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT)
    for _ in range(_ALL_BYTES // _APPEND_BYTES // writers):
        os.write(file, noise)
        os.fdatasync(file)
    os.close(file)


if __name__ == "__main__":
    writers, noise = int([*sys.argv, 8][1]), mmap.mmap(-1, _APPEND_BYTES)
    noise.write(os.urandom(_APPEND_BYTES))
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(writers) as pool:
        began_s = time.monotonic()
        list(pool.map(_write, [f"{folder}/{number}" for number in range(writers)]))
        print(round(_ALL_BYTES / (time.monotonic() - began_s) / 1e6))
