"""Prints the ledger's latency and what faults cost. Run `python -m tests.ledger.measure` from the checkout."""

import asyncio
import contextlib
import io
import itertools
import os
import signal
import statistics
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from tests.ledger.rig import ALL, eventually, everything, running_rig


@contextlib.contextmanager
def stopwatch(durations):
    began = time.monotonic()
    yield
    durations.append(time.monotonic() - began)


def cpu_s(rig):
    processes = [
        p for member in rig.members for p in [psutil.Process(rig.processes[member].pid), *rig.children(member)]
    ]
    return sum(sum(process.cpu_times()[:2]) for process in processes)


async def steady_load(rig, ledger, rate, seconds=5):
    durations = []

    async def commit(index):
        await asyncio.sleep(index / rate)
        key = f"load/{rate}/{index}"
        with stopwatch(durations):
            await ledger.transact(expect={key: None}, put={key: bytes(200)}, read=[key])

    before = cpu_s(rig)
    await asyncio.gather(*map(commit, range(rate * seconds)))
    cuts = statistics.quantiles(durations, n=100)
    cores = (cpu_s(rig) - before) / seconds
    return f"{rate} a second: median {cuts[49] * 1e3:.1f} ms, p99 {cuts[98] * 1e3:.1f} ms, {cores:.2f} cores"


async def longest_call(ledger, seconds):
    durations, end = [], time.monotonic() + seconds
    while time.monotonic() < end:
        with stopwatch(durations):
            await eventually(lambda: ledger.transact(put={"probe": b""}))
    return max(durations)


async def faults(rig, ledger):
    """Each member in turn, so the longest of three calls is the one that lost the leader."""
    killed, rejoined, paused, recovered = [], [], [], []
    for member in itertools.chain(ALL, ALL):
        rig.kill(member)
        killed.append(await longest_call(ledger, 0.3))
        with stopwatch(rejoined):
            rig.start(member)
            await rig.serving()
    for member in itertools.chain(ALL, ALL):
        rig.signal(signal.SIGSTOP, member)
        paused.append(await longest_call(ledger, 0.3))
        rig.signal(signal.SIGCONT, member)
        await asyncio.sleep(0.5)
    for _ in range(3):
        rig.kill(*ALL)
        with stopwatch(recovered):
            rig.start(*ALL)
            await eventually(lambda: ledger.transact())
        await rig.serving()
    figures = {"one killed": killed, "its rejoin": rejoined, "one paused": paused, "all restarted": recovered}
    return [f"{name}: {' '.join(f'{each:.2f}' for each in values)} s" for name, values in figures.items()]


async def measure(rig):
    durations = []
    with stopwatch(durations):
        await rig.serving()
    async with rig.caller() as ledger:
        lines = [await steady_load(rig, ledger, rate) for rate in (20, 300, 1000)]
        with stopwatch(durations):
            await ledger.transact(put={f"big/{index}": os.urandom(4200) for index in range(1000)})
        await ledger.transact(delete_prefixes=["big/"])
        with stopwatch(durations):
            keys = len(await everything(ledger))
        lines.append(
            "first start {:.2f} s, 4 MiB put {:.2f} s, reading {keys} keys {:.2f} s".format(*durations, keys=keys)
        )
        return lines + (await faults(rig, ledger) if rig.config.uses_etcd else [])


if __name__ == "__main__":
    for back_end, members in (("SQLite", 1), ("etcd", 3)):
        with (
            tempfile.TemporaryDirectory() as folder,
            contextlib.redirect_stdout(io.StringIO()),
            running_rig(Path(folder), members) as rig,
        ):
            lines = uvloop.run(measure(rig))
        print(back_end, *lines, sep="\n  ")
