"""One machine's part in the benchmark."""

import argparse
import asyncio
import math
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import uvloop

from benchmarks import hops
from benchmarks.flags import chosen, parser_for, run
from benchmarks.machines import meters
from benchmarks.machines.faults import Fault
from benchmarks.machines.layout import Layout
from benchmarks.machines.meeting import Meeting
from benchmarks.machines.series import Series
from benchmarks.observer import Observation, Watching, observe
from benchmarks.readers import read_slices
from benchmarks.sender import Sent, memory_for_frames, merged, send
from benchmarks.tail import Figures
from benchmarks.timeline import Moment, keep_recording
from benchmarks.verifier import Verdict, verify
from benchmarks.workload import Workload
from slicefarm.client import AsyncClient
from slicefarm.detector.schedule import Share
from slicefarm.detector.start import OPENING_LEAD_S
from slicefarm.local.processes import Program, Supervised, supervising
from slicefarm.local.readiness import wait_until_ready

T = TypeVar("T")


class Part(msgspec.Struct):
    """What one machine hands in."""

    samples: list[meters.Sample] = []
    sent: list[Sent] | None = None
    observed: Observation | None = None
    verdict: Verdict | None = None
    timings: dict[str, list[hops.Timing]] = {}
    series: list[Any] = []


class _Machine:
    def __init__(self, layout: Layout, flags: argparse.Namespace) -> None:
        self._layout, self._workload = layout, chosen(Workload, flags)
        self._watching, self._fault, self._record_to = chosen(Watching, flags), chosen(Fault, flags), flags.record
        self._meeting, self._series = Meeting(layout, self._workload.seed), chosen(Series, flags)
        self._part, self._cores = Part(), len(os.sched_getaffinity(0))
        self._timeline: list[Moment] = []

    async def run(self) -> object:
        layout = self._layout
        programs = layout.prepare(self._watching.gups)
        async with self._meeting.hosted(), self._meeting.sharing_failure(programs):
            with supervising(programs, grace_s=0) as nodes:
                await self._meeting.meet("started")
                await asyncio.to_thread(self._wait_until_ready, nodes)
                early_check = asyncio.create_task(self._check()) if self._watching.delete else None
                await self._stream(programs)
                await (early_check or self._check())
                self._part.timings = hops.timings_by_worker(layout.log_dir)
                await self._meeting.meet("checked", self._part)
            await self._meeting.meet("stopped")  # Or the next run's nodes could join this one's, on the same ports.
        return self._figures() if layout.me == layout.observer else ""

    def _wait_until_ready(self, nodes: Supervised) -> None:
        if self._layout.me == self._layout.observer:
            wait_until_ready(self._layout.config(self._watching.gups), list(self._layout.worker_hosts), nodes)

    async def _stream(self, programs: list[Program]) -> None:
        layout, workload, loop = self._layout, self._workload, asyncio.get_running_loop()
        background, series = list[asyncio.Task[None]](), list[asyncio.Task[list[Any]]]()
        await asyncio.to_thread(self._series.prepare, layout)

        async def agree_start() -> float:
            start_at = await self._meeting.meet("ready") + 2 * OPENING_LEAD_S
            last_due_at = start_at + workload.series[0].last_due_s
            jobs = [meters.keep_sampling(programs, last_due_at, self._part.samples)]
            jobs += [self._fault.strike(layout, self._meeting, programs, last_due_at)]
            if layout.me == layout.observer:
                jobs += [keep_recording(layout.cluster_file, last_due_at, self._timeline)]
            background.extend(map(asyncio.create_task, jobs))
            series.append(asyncio.create_task(asyncio.to_thread(self._series.play, layout, start_at)))
            return start_at

        async def play(role: Callable[..., T], *arguments: object) -> T:
            def from_thread() -> float:
                return asyncio.run_coroutine_threadsafe(agree_start(), loop).result()

            return await asyncio.to_thread(role, layout.cluster_file, workload, *arguments, from_thread)

        if layout.me == layout.observer:
            self._part.observed = await play(observe, self._watching)
        elif layout.me in layout.senders:
            self._part.sent = await play(send, self._share(layout.senders), self._cores, memory_for_frames(None))
        else:
            await agree_start()
        self._part.series = await series[0]
        await self._meeting.meet("streamed")
        for task in background:
            if not task.cancel():
                task.result()  # A fault that could not strike must not pass for one that did.

    async def _check(self) -> None:
        layout, workload = self._layout, self._workload
        if layout.me in layout.workers:
            arguments = layout.cluster_file, workload, self._share(layout.workers), self._cores, True, math.inf
            self._part.verdict = await asyncio.to_thread(verify, *arguments)
        elif layout.me in layout.senders and not self._watching.delete:  # Otherwise the observer has read them all.
            share, every = self._share(layout.senders), self._watching.read_every
            async with AsyncClient.from_file(layout.cluster_file) as client:
                for scan in workload.series:
                    rows = range(0, scan.settings.rows, every)
                    await read_slices(client, scan.name, rows[share.number :: share.count])

    def _share(self, hosts: tuple[str, ...]) -> Share:
        return Share(hosts.index(self._layout.me), len(hosts))

    def _figures(self) -> Figures:
        layout, fault = self._layout, self._fault
        parts = msgspec.convert(self._meeting.handed_in["checked"], dict[str, Part])
        sent = merged(self._workload, [part.sent for part in parts.values() if part.sent])
        verdicts = [part.verdict for part in parts.values() if part.verdict]
        wrong = [name for verdict in verdicts for name in verdict.wrong_slices]
        samples = {host: part.samples for host, part in parts.items()}
        cluster = f"{layout}{fault}"
        every = self._watching.read_every
        compared = "bytes" if every == 1 else f"published digests, and one in {every} by its bytes"
        assert self._part.observed
        figures = Figures(
            str(self._workload),
            "\n  ".join([cluster, *meters.summary(samples)]),
            sent,
            self._part.observed,
            Verdict(sum(verdict.checked_slices for verdict in verdicts), wrong, compared),
            {host + name.removeprefix("worker"): own for host in parts for name, own in parts[host].timings.items()},
            self._series.figures(layout, lambda host: parts[host].series),
        )
        if self._record_to:
            record = {"figures": figures, "timeline": self._timeline, "machines": samples}
            self._record_to.write_bytes(msgspec.json.encode(record))
        return figures


def play_part(description: str | None, layout_type: type[Layout]) -> None:
    """The whole command. An experiment may bring a layout with other programs."""
    parser = parser_for(description, layout_type, Workload, Watching, Fault, Series)
    parser.add_argument("--record", type=Path, help="the observer saves everything here, for benchmarks.timeline")
    run(parser, lambda flags: uvloop.run(_Machine(chosen(layout_type, flags), flags).run()))
