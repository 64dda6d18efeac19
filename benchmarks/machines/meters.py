"""What the operating system says of one machine while the scans run."""

import asyncio
import contextlib
import os
import time

import msgspec
import psutil

from benchmarks.usage import family_cpu_s
from slicefarm.local.processes import Program

_EVERY_S = 0.25


class Sample(msgspec.Struct, frozen=True, array_like=True):
    at_s: float
    """From when the first scan's last frame was due."""
    machine_cpu_s: float
    cpu_s: dict[str, float]
    resident_mb: dict[str, int]
    """Both by role."""
    cores: int
    stolen_s: float
    """Core-seconds for which the host ran something else."""
    disk_wait_s: float
    """Core-seconds that were idle while a task waited for a disk."""


async def keep_sampling(programs: list[Program], last_due_at: float, samples: list[Sample]) -> None:
    processes = {program.name: psutil.Process(program.pid) for program in programs}
    cores = len(os.sched_getaffinity(0))
    while True:
        machine, cpu_s, resident_mb = psutil.cpu_times(), {}, {}
        for name, process in processes.items():
            role = name.partition("-")[0]  # A machine may have several workers.
            with contextlib.suppress(psutil.Error):
                cpu_s[role] = cpu_s.get(role, 0) + family_cpu_s(process)
                resident_mb[role] = process.memory_info().rss // 10**6
        busy_s = machine.user + machine.nice + machine.system + machine.irq + machine.softirq
        at_s = time.time() - last_due_at
        samples.append(Sample(at_s, busy_s, cpu_s, resident_mb, cores, machine.steal, machine.iowait))
        await asyncio.sleep(_EVERY_S)


def summary(samples_by_host: dict[str, list[Sample]]) -> list[str]:
    """For each role: the CPU of its node and of its whole machine, as median and most, and its largest size.

    The last line has the CPU of all nodes together.
    """
    lines, totals = [], {}
    for role in ("worker", "store", "coordinator", "ledger"):
        series = [kept for samples in samples_by_host.values() if (kept := [s for s in samples if role in s.cpu_s])]
        own = sorted(samples[-1].cpu_s[role] - samples[0].cpu_s[role] for samples in series)
        whole = sorted(samples[-1].machine_cpu_s - samples[0].machine_cpu_s for samples in series)
        largest = max(sample.resident_mb[role] for samples in series for sample in samples)
        totals[role] = sum(own)
        lines.append(
            f"{role}: {own[len(own) // 2]:.0f} CPU s (most {own[-1]:.0f}) of its machine's "
            f"{whole[len(whole) // 2]:.0f} (most {whole[-1]:.0f}); at most {largest} MB resident"
        )
    each = ", ".join(f"{role}s {seconds:.0f}" for role, seconds in totals.items())
    return [*lines, f"All nodes: {sum(totals.values()):.0f} CPU s ({each})"]
