"""The sums of some of a result's slices, which are consecutive ones or those of a sweep."""

import functools
import threading
from collections.abc import Callable, Collection, Sequence

import numpy as np
from msgspec.structs import replace

from slicefarm.engine.center.search import find_center
from slicefarm.engine.chosen import ReadBand
from slicefarm.engine.rounding import Rounded
from slicefarm.engine.running_sum import RunningSum
from slicefarm.engine.sectors.sector_sum import Closed, SectorSum
from slicefarm.engine.steps.corrector import Corrector, behind_the_seam, calibration_for, runs_of_rows
from slicefarm.engine.steps.detector import Calibration
from slicefarm.engine.steps.stages import within
from slicefarm.engine.storeys import within_scan
from slicefarm.engine.summing import equal_runs
from slicefarm.engine.sums_memory import KeptSector
from slicefarm.engine.threads import Threads
from slicefarm.model.bands import Bands
from slicefarm.model.engines import AsIn09
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import CHECK_THE_CENTER, CenterSearch, Flaws, Sweep
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.model.sectors import has_linear_flats, in_sectors, is_off_middle, late_flats
from slicefarm.model.selection import runs_of

_KEPT_RUNS = 16


def find_centers(settings: ScanSettings, read_band: ReadBand, sweep: Sweep | None) -> CenterSearch:
    """Each tilt or rise of a sweep gets the centre that a whole reconstruction with it would.

    Wrong values raise doubts, or have no centre at all. The sweep's own centre is the one with the widest slices.
    """
    if not (sweep and sweep.moves_center):
        return find_center(settings, read_band)
    found, refusals = dict[float, CenterSearch](), dict[float, Problem]()
    read_band = _reading_runs_once(read_band)
    for value in dict.fromkeys(sweep.values):
        try:
            search = find_center(one := sweep.at(settings, value), read_band)
            replace(one, center=search.center)  # Checks it.
            found[value] = search
        except Problem as problem:
            refusals[value] = problem
    if not found:
        raise next(iter(refusals.values()))
    centers = tuple(found[min(found, key=lambda other: abs(other - value))].center for value in sweep.values)
    widest = max(found.values(), key=lambda search: settings.view_columns_about(search.center))
    doubt = widest.doubt if all(search.doubt for search in found.values()) else None
    if refusals and not doubt:
        which = ("rises " if settings.helix else "tilts ") + ", ".join(f"{value:g}" for value in refusals)
        doubt = f"No centre was found with the {which}, so they have that of the nearest other. {CHECK_THE_CENTER}"
    return replace(widest, doubt=doubt, by_value=centers)


def _reading_runs_once(read_band: ReadBand) -> ReadBand:
    """A search that meets blocked views reads one block of all projections, in runs. Each tilt needs the same ones."""
    once = functools.lru_cache(_KEPT_RUNS)(lambda frames, rows: read_band("projections", list(frames), rows))

    def read(kind: FrameKind, frames: Sequence[int], rows: range) -> np.ndarray:
        is_run = kind == "projections" and len(runs_of(frames)) == 1
        return once(tuple(frames), rows) if is_run else read_band(kind, frames, rows)

    return read


def _has_shares(settings: ScanSettings, center: float) -> bool:
    """Sectors about such centres and about others have different rays, and so cannot share a sum."""
    return is_off_middle(settings, center) and (
        bool(settings.helix) or in_sectors(settings.changed({"center": center}))
    )


class Sums:
    """`slices` are numbered as in the whole volume, or as in the sweep. `settings` have all the detector's rows.

    `found` are the centres of a sweep's values, if each has its own. Slices are indexed from 0 here.
    With `exact`, there are only those, and they take the exact pass.
    """

    def __init__(
        self,
        settings: ScanSettings,
        slices: range,
        threads: Threads,
        sweep: Sweep | None = None,
        found: Sequence[float] = (),
        exact: Collection[int] = (),
    ) -> None:
        own = range(sweep.row // settings.bin, sweep.row // settings.bin + 1) if sweep else slices
        self.bands = Bands.of(settings, own, sweep)
        """The rows that `add` takes. A sweep's are those that its widest value needs, whichever values are here."""
        self._places: dict[int, tuple[RunningSum | SectorSum, int]] = {}
        self._correctors: dict[RunningSum | SectorSum, Corrector] = {}
        self._windows: dict[RunningSum | SectorSum, range] = {}
        """A storey's sum is given only these projections."""
        self._projections, self._catching_up = 0, threading.Lock()

        self._helices: list[tuple[Calibration, Callable[[range], None]]] = []
        """Until the first projection. Each can begin again with only some rows lit."""

        def begin(some: range, one: ScanSettings, rows: range, centers: Sequence[float] = ()) -> None:
            kind = SectorSum if not exact and in_sectors(one) else RunningSum

            def place(parts: list[RunningSum | SectorSum]) -> None:
                places = ((part, row) for part in parts for row in range(part.count))
                self._places |= {number - slices.start: place for number, place in zip(some, places, strict=True)}

            def begin_corrected(calibration: Calibration, lit: range | None = None) -> None:
                parts = list[RunningSum | SectorSum]()
                for run, storey in runs_of_rows(one, rows, threads.count, lit):
                    parts.append(part := kind(behind_the_seam(storey), len(run), threads, run.start, centers))
                    self._correctors[part] = Corrector(storey, run, threads, part, one.center, calibration)
                    self._windows |= {part: within_scan(storey)[0]} if one.helix else {}
                place(parts)

            if one.corrections:
                begin_corrected(calibration := calibration_for(one, rows, bool(exact)))
                self._helices += [(calibration, functools.partial(begin_corrected, calibration))] * bool(one.helix)
            else:
                summed = settings if centers and isinstance(one, AsIn09) else one
                place([kind(summed, len(rows), threads, rows.start, centers)])

        for some in [slices[first : last + 1] for first, last in runs_of(sorted(exact))] or [slices]:
            if not sweep:
                begin(some, settings, some)
            elif not sweep.has_separate_sums(settings):
                for alike, _ in equal_runs(_has_shares(settings, sweep.centers[number]) for number in some):
                    centers = [sweep.centers[number] for number in some[alike]]
                    nearest = min(centers, key=lambda center: abs(2 * center + 1 - settings.columns))
                    one = settings.changed({"center": nearest}).as_wide_as(settings)
                    begin(some[alike], one, own, centers)
            else:  # Each value needs a sum of its own, with the margins that suit it.
                for number in some:
                    one = sweep.at(settings, sweep.numbers[number])
                    if found or sweep.centers:
                        one = replace(one, center=(found or sweep.centers)[number])
                    begin(range(number, number + 1), one.as_wide_as(settings), own)  # A sweep's slices have one width.
        self._references: list[tuple[FrameKind, np.ndarray]] | None = None
        """Kept until the first projection shows which rows plainly need the exact pass."""
        can_begin = settings.center is not None and (has_linear_flats(settings) or not late_flats(settings))
        if (
            not (sweep or exact or settings.corrections or settings.measured_angles or threads.memory.spills)
            and in_sectors(settings)
            and can_begin
        ):
            self._references = []
            self._exact_sum = functools.partial(RunningSum, settings, len(slices), threads, slices.start)

    @property
    def band(self) -> range:
        """Of every frame, unless the scan is helical."""
        return self.bands.rows

    @functools.cached_property
    def _parts(self) -> list[RunningSum | SectorSum]:
        return list(dict.fromkeys(part for part, _ in self._places.values()))

    def add(self, kind: FrameKind, frames: np.ndarray) -> None:
        if frames.shape[1] != (height := self.bands.height_of(kind)):
            raise ValueError(f"Expected frames of {height} rows, not {frames.shape[1]}.")
        if self._helices and kind == "projections":
            self._keep_to_the_lit_rows()
        if self._references is not None and kind == "projections":
            self._feed(self._parts[0], kind, frames[:0])
            self._begin_exact_rows(self._parts[0].hopeless_rows(), self._references)
            self._references = None
        for part in self._parts:
            self._feed(part, kind, frames)
        self._projections += len(frames) * (kind == "projections")
        if self._references is not None:
            self._references.append((kind, frames.copy()))

    def _keep_to_the_lit_rows(self) -> None:
        """Only the flats show those."""
        helices, self._helices = self._helices, []
        for calibration, begin_again in helices:
            if len(calibration.lit) < len(calibration.lines):
                begin_again(calibration.lit)
        self._parts = list(dict.fromkeys(part for part, _ in self._places.values()))
        self._correctors = {part: self._correctors[part] for part in self._parts}
        self._windows = {part: self._windows[part] for part in self._parts}

    def _feed(self, part: RunningSum | SectorSum, kind: FrameKind, frames: np.ndarray) -> None:
        if isinstance(part, SectorSum) and part.has_strayed:
            return
        if kind == "projections" and (window := self._windows.get(part)):
            if len(own := frames[max(0, window.start - self._projections) : max(0, window.stop - self._projections)]):
                self._correctors[part].add(kind, own, self.bands.within(window))
        elif corrector := self._correctors.get(part):
            corrector.add(kind, frames, self.bands)
        else:
            part.add(kind, frames[:, within(part.band, self.bands.rows)])

    def _begin_exact_rows(self, rows: list[int], references: list[tuple[FrameKind, np.ndarray]]) -> None:
        """Only if all need it, as for a full turn beside a slit. Otherwise two kinds of sums would need memory."""
        if len(rows) == len(self._places):
            exact = self._exact_sum()
            for kind, frames in references:
                self._feed(exact, kind, frames)
            self._places, self._parts = {row: (exact, row) for row in rows}, [exact]

    def take_angles(self, angles_deg: Sequence[float]) -> None:
        """With `measured_angles`: those that are known so far, from the first on. They come before their frames."""
        for part in self._parts:
            assert isinstance(part, SectorSum), "The exact pass needs all its angles first."
            part.take_angles(np.array(angles_deg))

    @property
    def has_strayed(self) -> bool:
        """The measured angles could not be followed. All slices need new sums, with those angles declared."""
        return any(isinstance(part, SectorSum) and part.has_strayed for part in self._parts)

    @property
    def shown(self) -> int:
        """So many projections are in every preview."""
        return min(self._of_all(it, it.shown if isinstance(it, SectorSum) else it.projections) for it in self._parts)

    def _of_all(self, part: RunningSum | SectorSum, shown: int) -> int:
        """Among the scan's projections. A storey lacks none from outside its window."""
        if not (window := self._windows.get(part)):
            return shown
        return self._projections if shown == len(window) else min(self._projections, window.start + shown)

    def take_center(self, center: float) -> None:
        """For sums in sectors that were begun without one."""
        for part in self._parts:
            if isinstance(part, SectorSum) and part.center is None:
                part.center = center

    def sectors(self, index: int) -> list[KeptSector]:
        """Those that are finished so far."""
        part, row = self._places[index]
        return part.sectors(row) if isinstance(part, SectorSum) else []

    def needs_exact_pass(self, index: int) -> bool:
        part, row = self._places[index]
        return part.needs_exact_pass(row) if isinstance(part, SectorSum) else row in part.hopeless_rows()

    def close(self, index: int, alone: bool = False) -> Closed | None:
        """None if these sums cannot give that slice. It has no chunks unless it was summed in sectors.

        `alone`, it does not wait for the late corrections of other rows, which makes those a little later.
        """
        part, row = self._places.get(index, (None, 0))
        if alone and isinstance(part, SectorSum):
            part.hurry(row)
        if corrector := part and self._correctors.get(part):
            if corrector.has_put_off:
                with self._catching_up:  # Each takes all cores.
                    corrector.catch_up()
            if corrector.finals:
                return Closed(corrector.finals[row], [])
        if isinstance(part, RunningSum):
            return None if row in part.hopeless_rows() else Closed(part.final(row), [])
        return part.close(row) if part else None

    def preview(self, index: int, center: float | None = None) -> tuple[np.ndarray, int]:
        """Sums that were begun without a centre show it about this one."""
        part, row = self._places[index]
        image, shown = part.preview(row, center) if isinstance(part, SectorSum) else part.preview(row)
        return image, self._of_all(part, shown)

    def estimate(self, index: int) -> Rounded:
        part, row = self._places[index]
        assert isinstance(part, RunningSum), "Only whole grids give one."
        return part.estimate(row)

    def flaws(self, index: int) -> Flaws:
        part, row = self._places[index]
        flaws = self._correctors[part].flaws(row) if part in self._correctors else part.flaws(row)
        if not (window := self._windows.get(part)):
            return flaws
        return replace(flaws, left_out=tuple(some.after(window.start) for some in flaws.left_out))
