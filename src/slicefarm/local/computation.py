"""A file's slices on this machine, with the bytes that a cluster gives."""

import contextlib
import itertools
import logging
import math
import tempfile
import uuid
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from slicefarm import engine
from slicefarm.engine.check import (
    check_scan,
    listing_frames,
    refuse_mixed_up_frames,
    refuse_wrong_angles,
    report_of,
    weigh_all_rows,
)
from slicefarm.engine.steps.trial import with_tried_steps
from slicefarm.local.limits import raise_open_file_limit
from slicefarm.model.errors import invalid
from slicefarm.model.flaws import total_flaws
from slicefarm.model.recipe import (
    SOFTWARE,
    CenterSearch,
    Flaws,
    Origin,
    Recipe,
    Rerun,
    Sweep,
    by_volume,
    incomplete_first,
    warnings_about,
)
from slicefarm.model.report import Report
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import with_found_center
from slicefarm.model.steps import engine_with
from slicefarm.net.cpus import usable_cores
from slicefarm.net.memory_limit import free_bytes
from slicefarm.sources.files import FileScan
from slicefarm.sources.files.choices import choices_of
from slicefarm.sources.files.comparison import Guard
from slicefarm.sources.files.unpacked import Unpacked, unpacked_once

log = logging.getLogger(__name__)

Take = Callable[[Iterable[np.ndarray], tuple[int, ...]], None]
"""Gets the slices as they are made, and the shape of them all."""


def reconstruct(
    path: Path | str, *, rows: slice = slice(None), threads: int | None = None, **settings: Any
) -> np.ndarray:
    """The volume that the command of this name writes, (row, y, x), or (volume, row, y, x) for a series.

    Its flags are keywords here, with underscores. `rows` are the detector's. Warnings are logged.
    """
    volumes = list[np.ndarray]()

    def keep(slices: Iterable[np.ndarray], shape: tuple[int, ...]) -> None:
        volumes.append(np.fromiter(slices, np.dtype((np.float32, shape[-2:])), math.prod(shape[:-2])).reshape(shape))

    raise_open_file_limit()
    with (
        Guard(Path(path), choices := choices_of(settings), by_bands=True) as guard,
        engine.Threads(usable_cores() if threads is None else threads) as pool,
    ):
        first = guard.source.volume(0).settings
        if not isinstance(rows, slice) or (chosen := range(first.volume_rows)[rows]).step != 1 or not chosen:
            raise invalid(
                f"rows is {rows}. Give a slice with some of the {first.volume_rows} rows, such as slice(60, 80)."
            )
        here = Computation(str(path), guard.source, pool, Path(tempfile.gettempdir()))
        made = here.rows(first.slices_of(chosen.start, chosen.stop), choices.trust_angles, keep)
        guard.confirm()
    for warning in made.warnings:
        log.warning("%s", warning)
    return volumes[0]


def shape_of(settings: ScanSettings, slices: int) -> tuple[int, ...]:
    return *[settings.windowing.count] * settings.is_series, slices, settings.slice_columns, settings.slice_columns


@dataclass(frozen=True)
class Computation:
    name: str
    scan: FileScan
    threads: engine.Threads
    scratch: Path
    """A folder for compressed frames, which are unpacked once."""

    def __post_init__(self) -> None:
        self.scan.settings = with_tried_steps(self.scan.settings, self.threads.hosts)

    def rows(self, rows: range, trust_angles: bool, take: Take, spare_bytes: int = 0) -> Recipe:
        """The frames are checked first, so that wrong angles are refused before any time is spent on them."""
        scan, flaws, count = self.scan.volume(0), list[Flaws](), self.scan.settings.windowing.count
        with self.by_bands(scan, band := scan.settings.with_margins(rows), spare_bytes) as source:
            checks = check_scan(scan.settings, source.read_band, rows, scan.packed)
            refuse_mixed_up_frames(checks, scan.settings)
            if not trust_angles:
                refuse_wrong_angles(report_of(checks, scan.settings, rows))
            self.scan.settings, search = self.with_center(source if len(band) == scan.settings.rows else None)
            settings = self.scan.volume(0).settings
            slices = engine.reconstruct(settings, source.read_band, self.threads, rows, flaws.append, free_bytes() / 4)
            of_later = dict[int, list[str]]()
            later = (image for number in range(1, count) for image in self._volume(number, rows, band, of_later))
            take(itertools.chain(slices, later), shape_of(self.scan.settings, len(rows)))
            report = report_of(checks, settings, rows, lambda: weigh_all_rows(settings, source.read_band, rows))
            total = total_flaws(flaws)
            report = listing_frames(report, total, len(rows))
            return self.recipe(self.scan.settings, rows, search, total, report, by_volume(of_later))

    def _volume(self, number: int, rows: range, band: range, warnings: dict[int, list[str]]) -> Iterator[np.ndarray]:
        """A later one of a series. It adds its own `warnings`."""
        scan, flaws = self.scan.volume(number), list[Flaws]()
        with self.by_bands(scan, band) as source:
            yield from engine.reconstruct(scan.settings, source.read_band, self.threads, rows, flaws.append)
        whole = scan.settings.changed({"skip_projections": ()})
        whole = msgspec.structs.replace(whole, notes=self.scan.settings.notes)
        shared = warnings_about(whole, None, total_flaws([]), len(rows))
        own = warnings_about(scan.settings, None, total_flaws(flaws), len(rows))
        warnings[number] = [warning for warning in own if warning not in shared]

    def with_center(
        self, opened: FileScan | Unpacked | None = None, sweep: Sweep | None = None
    ) -> tuple[ScanSettings, CenterSearch | None]:
        """Searches for the centre, unless it is known. `opened` is a source of all the rows, if there is one."""
        if (settings := self.scan.settings).center is not None:
            return settings, None
        if sweep and sweep.moves_center:
            settings = sweep.applied_to(settings)
        first = self.scan.volume(0)
        with contextlib.nullcontext(opened) if opened else self.by_bands(first, range(settings.rows)) as source:
            search = engine.find_centers(first.settings if settings.is_series else settings, source.read_band, sweep)
        if settings.is_series:
            return msgspec.structs.replace(settings, center=search.center), search
        return with_found_center(settings, search.center), search

    def by_bands(
        self, scan: FileScan, rows: range, spare_bytes: int = 0
    ) -> contextlib.AbstractContextManager[FileScan | Unpacked]:
        if not scan.packed:
            return contextlib.nullcontext(scan)
        return unpacked_once(scan, rows, self.scratch, scan.readers, spare_bytes)

    def recipe(
        self,
        settings: ScanSettings,
        part: range | Sweep,
        search: CenterSearch | None,
        flaws: Flaws,
        report: Report,
        of_volumes: Iterable[str] = (),
    ) -> Recipe:
        """In the form that a cluster gives for a re-run of that part."""
        size, count = settings.bin, len(part.numbers if isinstance(part, Sweep) else part)
        asked = Rerun(sweep=part) if isinstance(part, Sweep) else Rerun(row_range=(part.start * size, part.stop * size))
        found = warnings_about(settings.volume(0), search, flaws, 1 if asked.sweep else count)
        return Recipe(
            id=uuid.uuid4().hex,
            settings=settings.with_slices(count),
            engine=engine_with(engine.fingerprint(), settings.own_steps),
            software=SOFTWARE,
            search=search,
            origin=Origin(scan=self.name, scan_id="", rows=settings.rows, asked=asked),
            flaws=flaws.of_pixels,
            left_out=flaws.left_out,
            report=report,
            warnings=incomplete_first(settings, [*report.warnings, *found, *of_volumes]),
        )
