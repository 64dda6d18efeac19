"""One verifier of a benchmark: checks its share of every scan's rows against the single-machine reference.

It may start at any time, before the scans or after them. It reads its slices as they are published, and keeps the
128-bit digest of each one's bytes. Only after the last scan does it recompute them from the seed, so that it takes no
CPU from the run. If the observer deletes scans, start it beforehand and with --digests-only.
"""

import argparse
import asyncio
import functools
import math
import os
from pathlib import Path
from typing import NamedTuple

import msgspec
import uvloop

from benchmarks.flags import add_role_flags, chosen, parser_for, run
from benchmarks.readers import read_slices
from benchmarks.workload import Scan, Workload
from slicefarm import engine
from slicefarm.client import AsyncClient, Problem
from slicefarm.client.asynchronous import slice_digest
from slicefarm.detector.children import run_in_children
from slicefarm.detector.schedule import Share
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import with_found_center
from slicefarm.sources.synthetic import SyntheticScan

_ROWS_WORTH_A_PROCESS = 16
_POLL_S = 0.5
_CENTER_TOLERANCE = 0.5


class Verdict(msgspec.Struct, frozen=True):
    checked_slices: int
    wrong_slices: list[str]
    compared: str

    def __str__(self) -> str:
        if self.wrong_slices:
            return f"{len(self.wrong_slices)} of {self.checked_slices} slices are WRONG: {self.wrong_slices[:10]}"
        return f"All {self.checked_slices} slices match the single-machine reference, by their {self.compared}"


class _Served(NamedTuple):
    """A scan's own slices, or those of its re-run."""

    name: str
    scan: Scan
    center: float
    digests: dict[int, str]
    was_found: bool


def verify(
    cluster: Path, workload: Workload, share: Share, cores: int, digests_only: bool, timeout_s: float
) -> Verdict:
    reference, checked, wrong = functools.cache(_reference_digests), 0, list[str]()
    for served in uvloop.run(_collect(cluster, workload, share, digests_only, timeout_s)):
        rows = _part(range(served.scan.settings.slices), share)
        right = reference(served.scan.settings, served.center, rows, cores, served.scan.seed, served.was_found)
        expected = zip(rows, right, strict=True)
        wrong += [f"{served.name}/slices/{row}" for row, digest in expected if served.digests.get(row) != digest]
        checked += len(rows)
    return Verdict(checked, wrong, "published digests" if digests_only else "bytes")


def _part(rows: range, share: Share) -> range:
    return rows[len(rows) * share.number // share.count : len(rows) * (share.number + 1) // share.count]


async def _collect(
    cluster: Path, workload: Workload, share: Share, digests_only: bool, timeout_s: float
) -> list[_Served]:
    polling = asyncio.Lock()

    async def digests_of(client: AsyncClient, scan: str, rows: range) -> dict[int, str]:
        async with polling:  # One scan at a time, or 64 verifiers of a series would swamp the coordinator.
            await _until_accepted(client, scan)
        if not digests_only:
            return await read_slices(client, scan, _part(rows, share))
        await client.wait(scan)
        feed = await client.publications(scan)
        if sorted(publication.row for publication in feed) != list(rows):
            raise Problem(500, "wrong_slice", f"The rows of {scan} were not each published once.")
        return {publication.row: publication.digest for publication in feed}

    async def served(client: AsyncClient, scan: Scan, name: str, center: float | None) -> _Served:
        digests = await digests_of(client, name, range(scan.settings.slices))
        was_found = center is None and scan.declared.center is None
        if center is None:
            center = (await client.recipe(name)).settings.known_center
            if abs(center - scan.settings.known_center) > _CENTER_TOLERANCE:
                raise Problem(500, "wrong_center", f"{name} has the centre {scan.settings.center}, not {center}.")
        return _Served(name, scan, center, digests, was_found)

    wanted = [(scan, scan.name, scan.declared.center) for scan in workload.series]
    wanted += [(scan, scan.rerun_name, scan.rerun_center) for scan in workload.series if workload.rerun]
    async with AsyncClient.from_file(cluster) as client:
        try:
            async with asyncio.timeout(timeout_s):
                return await asyncio.gather(*(served(client, *one) for one in wanted))
        except TimeoutError:
            raise Problem(504, "timeout", f"The scans were not all there after {timeout_s:g} s.") from None


async def _until_accepted(client: AsyncClient, scan: str) -> None:
    while True:
        try:
            await client.status(scan)
            return
        except Problem as problem:
            if problem.status != 404:
                raise
        await asyncio.sleep(_POLL_S)


def _reference_digests(
    settings: ScanSettings, center: float, rows: range, cores: int, seed: int, was_found: bool
) -> list[str]:
    """In processes rather than the engine's threads, since making the frames is a good part of the work."""
    count = min(cores, math.ceil(len(rows) / _ROWS_WORTH_A_PROCESS))
    jobs = [
        functools.partial(
            slice_digests, settings, center, _part(rows, Share(number, count)), seed, cores // count, was_found
        )
        for number in range(count)
    ]
    return [digest for digests in run_in_children(jobs, in_background=True) for digest in digests]


def slice_digests(
    settings: ScanSettings, center: float, rows: range, seed: int, cores: int, was_found: bool = False
) -> list[str]:
    recipe = msgspec.structs.replace(settings, center=None if was_found else center)
    with engine.Threads(cores) as threads:
        slices = engine.reconstruct(
            with_found_center(recipe, center), SyntheticScan(settings, seed).read_band, threads, rows
        )
        return list(map(slice_digest, slices))


def _measure(flags: argparse.Namespace) -> Verdict:
    share, cores = Share(flags.index, flags.of), flags.cores or len(os.sched_getaffinity(0))
    return verify(flags.cluster, chosen(Workload, flags), share, cores, flags.digests_only, flags.timeout_s)


if __name__ == "__main__":
    parser = parser_for(__doc__, Workload)
    add_role_flags(parser, starts=False, shares=True)
    parser.add_argument("--digests-only", action="store_true", help="compare with the publications, and read no slice")
    parser.add_argument("--timeout-s", type=float, default=3600, help="give up if the scans take longer to appear")
    run(parser, _measure)
