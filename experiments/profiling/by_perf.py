"""Runs a command, and says where its stores spent their CPU: by system call, by library and by symbol.

python experiments/profiling/by_perf.py python -m benchmarks.data_path

It needs Linux's `perf`. ROLE names another word of the command line than "store", and SHOWN how many entries to show.
"""

import contextlib
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter

import psutil

_STARTING_S = 3


def _entry(symbols: list[str]) -> str:
    """Why the kernel was entered."""
    for symbol in reversed(symbols):
        if found := re.match("(?:__x64_sys|__sys|vfs|asm_exc|asm_sysvec)_(.+)", symbol):
            return found[1]
    return "kernel"


def _record(command: list[str], file: str) -> None:
    running, pids = psutil.Popen(command), []
    for pause_s in (0.2, _STARTING_S):
        pids = []
        while not pids and running.poll() is None:
            time.sleep(pause_s)
            with contextlib.suppress(psutil.Error):
                pids = [str(it.pid) for it in running.children(True) if os.environ.get("ROLE", "store") in it.cmdline()]
    perf = ["perf", "record", "-q", "-g", "-e", "cpu-clock", "-F", "1000", "-o", file, "-p", ",".join(pids)]
    subprocess.run(perf, check=False)
    running.wait()


def _report(file: str) -> None:
    script = ["perf", "script", "-i", file, "-F", "pid,tid,ip,sym,dso", "--no-inline"]
    places, symbols, threads = Counter[str](), Counter[str](), Counter[str]()
    for sample in subprocess.run(script, capture_output=True, text=True, check=True).stdout.split("\n\n"):
        if len(lines := sample.strip().splitlines()) > 1:
            frames = [line.split() for line in lines[1:]]
            library = frames[0][-1].strip("()")
            is_ours = "_native" in library
            place = _entry([it[1] for it in frames]) if "kernel" in library else library.split("/")[-1 - is_ours][:10]
            places[place] += 1
            symbols[f"{place[:4]}:{frames[0][1].strip('_')[:16]}"] += 1
            threads["loop" if len(set(lines[0].split()[0].split("/"))) == 1 else "threads"] += 1
    for counts in (threads, places, symbols):
        print("; ".join(f"{name} {ms / 1e3:.2f}" for name, ms in counts.most_common(int(os.environ.get("SHOWN", 16)))))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        _record(sys.argv[1:], f"{folder}/perf")
        _report(f"{folder}/perf")
