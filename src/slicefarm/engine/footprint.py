"""The most memory that some of a result's slices take while they are summed."""

from typing import NamedTuple

from slicefarm.engine.bad_exposures import MOST_PARTS, PART_COLUMNS
from slicefarm.engine.bad_projections import OPENING
from slicefarm.engine.grid import floats_per_sum, points_for
from slicefarm.engine.rings import PARTS, SPLITS
from slicefarm.engine.running_sum import sum_bytes
from slicefarm.engine.sectors.bounds import PAIRS
from slicefarm.engine.sectors.bundle import INNER_SAMPLES, core_samples
from slicefarm.engine.sectors.wobble import group_size
from slicefarm.engine.steps.closing_flats import SAMPLED
from slicefarm.engine.steps.detector import ROWS_AT_ONCE
from slicefarm.engine.verdicts import READING
from slicefarm.model.helix import NAME as HELICAL
from slicefarm.model.recipe import Origin
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import (
    MOST_PASSES,
    SECTORS_FACTOR,
    as_summed,
    assumed_center,
    has_opposite_views,
    in_sectors,
    is_corrected_late,
    late_flats,
    passes,
)
from slicefarm.model.steps import at_stage

_FIELD_BYTES, _STRIPES_BYTES = 128, 1400
"""For each pixel of a line: its flat field, and the work of finding its stripes."""
_PIXEL_BYTES = 32
"""For the tables of each pixel that a helix passes over."""
_JUDGING_BYTES = 40
"""For each pixel by which darks and flats are compared."""
_FACTORS_BYTES = 16
"""For each pixel of a line. The stripes' factors differ for each centre and each part of the scan."""
_OPEN_BYTES_A_COLUMN = 1400
"""For the tiles along the two edges of a sector."""
_ANGLE_BYTES, _MANY_ANGLES = 140, 10_000
"""For a scan's settings and tables. With fewer angles, those fit in what a worker has to spare."""
_STOREY_BYTES, _STOREY_ANGLE_BYTES, _PLACE_BYTES = 50_000, 300, 24
"""For a storey's objects, for its settings and tables by the angle, and for where each of its lines is by the angle."""
_IN_USE = 0.01
"""Of sums in files."""


class Footprint(NamedTuple):
    margins_bytes: int
    """However many rows there are."""
    row_bytes: int
    resident_bytes: int = 0
    """What a row takes if its sums are in files. Without margins, bundles then take turns with the scratch space."""

    def spilled(self, stretch: float) -> "Footprint":
        """For so many times the rows, or as near to that as their other needs allow."""
        return self._replace(row_bytes=int(max(self.row_bytes / stretch, self.resident_bytes)))

    @classmethod
    def of(cls, settings: ScanSettings, origin: Origin | None = None) -> "Footprint":
        """Each line that is read, in a margin or not, holds its darks and flats, and needs scratch space at times.

        A slice's own line also holds the first projections, until they are judged,
        and those near the ends of a measured turn.
        """
        columns, references = settings.columns // settings.bin, settings.darks + settings.flats
        sweep, angles = origin and origin.asked.sweep, _most_angles(settings, origin)
        exposure_bytes = 4 * columns if settings.bin > 1 or settings.tilt_deg else settings.row_bytes
        is_corrected = bool(settings.corrections)
        parts = PARTS * SPLITS * settings.remove_rings
        held_bytes = references * exposure_bytes + (_FIELD_BYTES + 8 * parts) * columns
        held_bytes += 2 * PAIRS * exposure_bytes * (in_sectors(settings) and is_corrected_late(settings))
        if settings.paganin and late_flats(settings):
            held_bytes += settings.angles // group_size(settings) * max(exposure_bytes, 2 * columns)
        whole_lines = angles * (settings.holds_sinograms or settings.steadies_stripes / 2)
        whole_lines += SAMPLED * bool(late_flats(settings))
        correcting_bytes = int(4 * columns * whole_lines + angles * READING.itemsize) * is_corrected
        held_bytes += correcting_bytes
        judging_bytes = references * (exposure_bytes + _JUDGING_BYTES * min(columns, MOST_PARTS * PART_COLUMNS))
        scratch_bytes = max(judging_bytes, _STRIPES_BYTES * columns * bool(parts))
        held_angles = 2 * min(OPENING, settings.angles) + bool(settings.measured_angles) * settings.angles // 8
        opening_bytes = held_angles * (4 * columns if settings.paganin or is_corrected else exposure_bytes)
        line_bytes, one_sum_bytes = (
            held_bytes + scratch_bytes,
            max(sum_bytes(some, 1) + _more_for_sectors(some, angles) for some in (settings, as_summed(settings))),
        )
        one_sum_bytes += settings.slice_bytes * bool(at_stage(settings.own_steps, "slice"))
        margins = min(2 * settings.margin_rows, (origin or settings).rows // settings.bin - 1)
        tables_bytes = _ANGLE_BYTES * settings.angles * (settings.angles > _MANY_ANGLES)
        storeys_bytes = 0
        if helix := settings.helix:  # Its lines pass over all the detector's rows, whose flats are held packed too.
            pixel_bytes = references * (exposure_bytes + settings.bin * settings.row_bytes) + _PIXEL_BYTES * columns
            passed_bytes = helix.rows * pixel_bytes + min(ROWS_AT_ONCE, helix.rows) * judging_bytes
            margins = 2 * settings.margin_rows  # They may be beyond the detector.
            own_line_bytes = angles * _PLACE_BYTES + (_FIELD_BYTES + 8 * parts) * columns
            storey_bytes = _STOREY_BYTES + angles * _STOREY_ANGLE_BYTES + margins * (own_line_bytes + correcting_bytes)
            is_for_each = sweep and sweep.has_separate_sums(settings)
            tables_bytes += passed_bytes + 2 * storey_bytes
            storeys_bytes = passed_bytes + storey_bytes if is_for_each else int(storey_bytes / helix.low_storey_rows)
            storeys_bytes += own_line_bytes
        if not sweep:
            resident_bytes = max(line_bytes if margins else held_bytes, opening_bytes) + int(_IN_USE * one_sum_bytes)
            row_bytes = one_sum_bytes + max(line_bytes, opening_bytes)
            return cls(tables_bytes + margins * line_bytes, storeys_bytes + row_bytes, storeys_bytes + resident_bytes)
        lines = 1 + margins
        if sweep.has_separate_sums(settings):  # And so margins. They take turns with the scratch space.
            row_bytes = storeys_bytes + one_sum_bytes + opening_bytes + lines * held_bytes
            return cls(tables_bytes + lines * scratch_bytes, row_bytes)
        factors_bytes = lines * columns * _FACTORS_BYTES * (parts if settings.ring_strength else bool(parts))
        return cls(tables_bytes + lines * line_bytes + opening_bytes, one_sum_bytes + factors_bytes)


def _most_angles(settings: ScanSettings, origin: Origin | None) -> int:
    """In any one sum. The slowest rise of a sweep keeps a height in view the longest."""
    if not (helix := settings.helix):
        return settings.angles
    rises = sweep.values if origin and (sweep := origin.asked.sweep) and sweep.setting == HELICAL else ()
    return (helix.with_rise(min(rises, key=abs) / settings.bin) if rises else helix).longest_window


def _more_for_sectors(settings: ScanSettings, angles: int) -> int:
    """Than a whole grid takes. Any row may still need one for the exact pass, so this is never negative."""
    if not (in_sectors(settings) and settings.knows_slice_columns):
        return 0
    side, grid_bytes = settings.slice_columns, 4 * floats_per_sum(settings.slice_columns)
    open_bytes = min(grid_bytes, grid_bytes / 6 + _OPEN_BYTES_A_COLUMN * side) if passes(settings) < 1.1 else grid_bytes
    kept = INNER_SAMPLES if assumed_center(settings) is None else core_samples(points_for(side))
    sheets = 2 if has_opposite_views(settings) and assumed_center(settings) is not None else 1
    if sheets == 2 and passes(settings) < 2.1:
        open_bytes = min(grid_bytes, grid_bytes / 3 + _OPEN_BYTES_A_COLUMN * side)
    cut_bytes = grid_bytes / 10 if passes(settings) <= MOST_PASSES else grid_bytes
    sheet_bytes = open_bytes + cut_bytes + SECTORS_FACTOR * settings.packed_slice_bytes
    return max(0, int(sheets * sheet_bytes + 8 * kept * angles) - grid_bytes)
