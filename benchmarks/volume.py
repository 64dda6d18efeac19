"""Times `Client.volume` of a finished scan into fresh memory, over TLS on loopback. Every slice is checked."""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from slicefarm.client import Client
from slicefarm.local.cluster import LocalPlan, local_cluster

_SCAN = "bench/volume"


def measure(flags: argparse.Namespace) -> None:
    cores, plan = sorted(os.sched_getaffinity(0)), LocalPlan(worker_cores=2, stores=flags.stores, tls=True)
    os.sched_setaffinity(0, cores[flags.cores :])
    with (
        tempfile.TemporaryDirectory(prefix="slicefarm-", dir=flags.data_in) as data,
        local_cluster(Path(data) / "cluster", plan) as cluster,
    ):
        scan = ["--scan", _SCAN, "--rows", str(flags.rows), "--columns", "2048", "--angles", str(flags.angles)]
        command = [sys.executable, "-m", "slicefarm", "simulate", "--cluster", str(cluster), "--deadline-s", "3600"]
        subprocess.run([*command, *scan], check=True, stdout=subprocess.DEVNULL)
        os.sched_setaffinity(0, cores[: flags.cores])
        with Client.from_file(cluster) as client:
            for _ in range(flags.repeats):
                began, cpu_s, received = time.monotonic(), time.process_time(), _loopback_bytes()
                volume = client.volume(_SCAN)
                took_s, cpu_ms = time.monotonic() - began, 1e3 * (time.process_time() - cpu_s) / len(volume)
                rate = (_loopback_bytes() - received) / took_s / 1e6
                print(f"{len(volume) / took_s:.0f} slices/s, {cpu_ms:.0f} ms of CPU each, {rate:.0f} MB/s packed")
                del volume


def _loopback_bytes() -> int:
    return psutil.net_io_counters(pernic=True)["lo"].bytes_recv


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=512)
    parser.add_argument("--angles", type=int, default=1500)
    parser.add_argument("--cores", type=int, default=8, help="the reader's; the cluster gets the others")
    parser.add_argument("--stores", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--data-in", type=Path, help="where the cluster keeps its data meanwhile")
    measure(parser.parse_args())
