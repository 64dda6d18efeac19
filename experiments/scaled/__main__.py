"""Runs a series of scaled runs on this machine, checks every slice, and prints a table of full-size times.

Each run is added to --out as it ends. Given the same file again, the command makes only the runs that are missing.
"""

import argparse
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from benchmarks.tail import Figures
from experiments.scaled.results import Run, by_point, load_runs, table
from experiments.scaled.series import SERIES, Point


def _measure(point: Point, flags: argparse.Namespace) -> bool:
    command = [*point.command(flags.workers, flags.shrink), f"--data-in={flags.data_in}", "--json"]
    ended = subprocess.run([sys.executable, "-m", *command], capture_output=True, text=True)
    if ended.returncode:
        print(f"FAILED: python -m {' '.join(command)}\n{ended.stdout}{ended.stderr}", file=sys.stderr)
        return False
    run = Run(point, flags.shrink, os.getloadavg()[0], msgspec.json.decode(ended.stdout, type=Figures).observed)
    with flags.out.open("ab") as out:
        out.write(msgspec.json.encode(run) + b"\n")
    return True


def _run_series(flags: argparse.Namespace) -> bool:
    points = [point for point in SERIES[flags.series] if flags.case in (None, point.case)]
    done = by_point(load_runs(flags.out))
    # Round by round, so that a noisy minute does not spoil every run of one point.
    missing = [point for turn in range(flags.repeats) for point in points if len(done.get(point, ())) <= turn]
    with ThreadPoolExecutor(flags.jobs) as pool:
        passed = list(pool.map(lambda point: _measure(point, flags), missing))
    print(table(points, load_runs(flags.out)))
    return all(passed)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("series", choices=SERIES)
    parser.add_argument("--out", type=Path, required=True, help="a file of JSON lines; use one for each scale")
    parser.add_argument("--case", help="run only this case, as the table names it")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each point (default: 3)")
    parser.add_argument("--jobs", type=int, default=1, help="runs at a time; each takes a core a worker (default: 1)")
    parser.add_argument("--workers", type=int, default=4, help="default: 4")
    parser.add_argument("--shrink", type=int, choices=(1, 2, 4), default=4, help="of columns, angles and time")
    parser.add_argument("--data-in", type=Path, default=Path("/dev/shm"), help="default: /dev/shm")
    sys.exit(0 if _run_series(parser.parse_args()) else 1)
