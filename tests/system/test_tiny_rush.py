import os
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.skipif(not os.environ.get("SLICEFARM_LONG"), reason="It needs three free cores. Set SLICEFARM_LONG=1")
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 3, reason="It needs three cores")
@pytest.mark.timeout(900)
def test_a_rush_of_tiny_frames_is_saved_by_sixteen_stores_on_three_cores():
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:3]))
    flags = "--rows 2 --columns 16 --angles 8000 --fps 1000 --scans 8 --period-s 0.01 --senders 8 --stores 16 "
    flags += "--coordinators 2 --workers 2 --deadline-s 600 --reserve-mb 0 --data-in /dev/shm"
    command = ["taskset", "-c", cores, sys.executable, "-m", "benchmarks.tail", *flags.split()]
    done = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert not done.returncode, done.stderr
