"""How long a worker takes over some work."""

import math

import msgspec

from slicefarm.model.recipe import Sweep
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import BUNDLE, in_sectors, is_corrected_late, late_flats, passes
from slicefarm.model.steps import BLOCK_ROWS, Stage, at_stage

CORE_BYTES_PER_S = 100e6
"""What a worker can fetch or return for each of its cores."""
_LEAST_SLICE_S, _LEAST_TASK_S = 0.001, 0.005
"""However small, a slice takes a worker's time to pack, check and send. So does a task, to begin and to fetch."""
_LEAST_COLUMNS = 64
"""A shorter line takes the engine as long."""
_RINGS, _RING_STRENGTH, _ZINGERS, _CLOSING_FLATS = 0.9, 0.1, 0.5, 0.8
"""What corrections cost, as shares of adding a row in the exact pass. See benchmarks/sectors.py."""
_SECTORS, _LATE, _WATCHING, _A_BUNDLE = 0.75, 0.2, 0.1, 1.6
"""Likewise in sectors: adding and coding, getting ready for late corrections, watching stripes, and each bundle."""
_CORRECTING, _STREAKS, _WOBBLE = 0.35, 0.7, 1.5
"""After the last frame: late corrections, those of few or unordered angles, and at worst those of phase retrieval."""
_RETRIEVING, _RETRIEVING_MARGIN = 0.5, 0.2
"""Phase retrieval's cost for a task's own row and for one of its margins, as a share of that of adding a row."""
_RESAMPLING, _TILTING = 0.1, 0.3
"""Likewise, of taking in a row of the detector to bin or straighten it, and of straightening a slice's line."""
_SEAM, _MOVING, _SORTING = 0.3, 0.4, 1.0
"""Likewise, of a line's way through the corrections, of undoing shifts and a lens, and of ring removal by sorting."""
_STOREY_SAMPLES, _STOREY_ANGLE_SAMPLES = 200_000, 300
"""What a helix's storey costs to begin, and for each of its projections, however narrow it is."""


class Speed(msgspec.Struct, frozen=True, array_like=True):
    samples_per_s: float
    """The engine's cost follows the detector pixels that it takes in."""
    updates_per_s: float = math.inf
    """Under a `gups` cap, which stands for an engine whose cost follows updates."""

    def adding_s(self, settings: ScanSettings, rows: float, angles: float) -> float:
        if not (helix := settings.helix):
            return self._adding_s(settings, rows, angles)
        storeys, seen = max(1, rows / helix.mean_storey_rows), angles * helix.seen_share
        own_samples = _STOREY_SAMPLES * angles / settings.angles + _STOREY_ANGLE_SAMPLES * seen
        return storeys * self._adding_s(settings, rows / storeys, seen, own_samples)

    def _adding_s(self, settings: ScanSettings, rows: float, angles: float, more_samples: float = 0) -> float:
        """To one sum."""
        if (sectored := in_sectors(settings)) or late_flats(settings):
            correcting = settings.remove_rings * _WATCHING
        else:
            correcting = settings.remove_rings * (_RINGS + _RING_STRENGTH * ((settings.ring_strength or 1) - 1))
            correcting += bool(settings.closing_flats) * _CLOSING_FLATS
        correcting += settings.remove_zingers * _ZINGERS
        work = rows * (1 + correcting)
        if sectored:
            bundles = rows // BUNDLE + math.ceil(rows % BUNDLE).bit_count()
            work = rows * (_SECTORS + _LATE * is_corrected_late(settings) + correcting) + bundles * _A_BUNDLE
        if settings.paganin:
            work += rows * _RETRIEVING + 2 * settings.margin_rows * (_RETRIEVING_MARGIN + correcting)
        if settings.bin > 1 or settings.tilt_deg:
            work += settings.band_rows(rows) * settings.bin * _RESAMPLING + rows * _TILTING * bool(settings.tilt_deg)
        work += (rows + 2 * settings.margin_rows) * _SEAM * bool(settings.corrections)
        work += rows * _MOVING * settings.is_mapped
        of_steps = _samples_of(settings, "projection") * (rows + settings.margin_rows) / BLOCK_ROWS
        by_engine_s = (work * self._samples_a_line(settings) + of_steps) * angles / self.samples_per_s
        by_engine_s += more_samples / self.samples_per_s
        return max(by_engine_s, settings.updates(rows, angles) / self.updates_per_s)

    def finishing_s(self, settings: ScanSettings) -> float:
        """For one slice, after the last frame. Making, packing and sending a pixel costs about as much as a sample."""
        side, flats = settings.slice_columns, bool(late_flats(settings))
        late = flats * 1.0
        if in_sectors(settings) and is_corrected_late(settings):
            has_streaks = settings.angles < passes(settings) * side or bool(settings.sharp or settings.measured_angles)
            late = _CORRECTING + (_WOBBLE if flats and settings.paganin else has_streaks * _STREAKS)
        late += settings.holds_sinograms + _SORTING * bool(settings.ring_method)
        of_steps = _samples_of(settings, "sinogram") + _samples_of(settings, "slice")
        late *= settings.helix.seen_share if settings.helix else 1
        return ((side + late * settings.angles) * side + of_steps) / self.samples_per_s

    def whole_scan_s(self, settings: ScanSettings) -> float:
        slices, angles = settings.slices, settings.angles
        uncapped = type(self)(self.samples_per_s)
        by_engine_s = uncapped.adding_s(settings, slices, angles) + slices * self.finishing_s(settings)
        return max(by_engine_s, _LEAST_TASK_S + slices * _LEAST_SLICE_S, self.adding_s(settings, slices, angles))

    def gups(self, columns: int) -> float:
        return min(self.updates_per_s, self.samples_per_s * columns) / 1e9

    def times(self, factor: float) -> "Speed":
        return Speed(self.samples_per_s * factor, self.updates_per_s * factor)

    def on(self, sweep: Sweep | None) -> "Speed":
        return (_RowByRow if sweep.setting else _Sweeping)(self.samples_per_s, self.updates_per_s) if sweep else self

    def _samples_a_line(self, settings: ScanSettings) -> int:
        return settings.slice_columns


def _samples_of(settings: ScanSettings, stage: Stage) -> float:
    """What one call of each of those steps is worth."""
    return sum(step.found.samples for step in at_stage(settings.own_steps, stage)) if settings.steps else 0


class _Sweeping(Speed, frozen=True):
    """A worker's speed follows what other scans take, so it makes up for their short lines. It follows no sweep."""

    def _samples_a_line(self, settings: ScanSettings) -> int:
        return max(settings.slice_columns, _LEAST_COLUMNS)


class _RowByRow(_Sweeping, frozen=True):
    """In a sweep of a setting each slice has a sum of its own, so it shares no margins and no bundle with another."""

    def adding_s(self, settings: ScanSettings, rows: float, angles: float) -> float:
        return rows * super().adding_s(settings, 1, angles)
