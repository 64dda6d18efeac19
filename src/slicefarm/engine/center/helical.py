"""A helical scan is searched as an ordinary one: some of its projections, cut to the heights that all of those show."""

from collections.abc import Iterator, Sequence

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.engine.chosen import ReadBand
from slicefarm.engine.steps.detector import Calibration, few_exposures
from slicefarm.engine.steps.moving import Mover, as_counts
from slicefarm.engine.summing import equal_runs
from slicefarm.model.scan import FrameKind, ScanSettings

_PLACES = 1 / 2, 1 / 4, 3 / 4, 0, 1
"""Along the scan. The sample may be out of view at some."""


def level_views(settings: ScanSettings, read_band: ReadBand) -> Iterator[tuple[ScanSettings, ReadBand]]:
    """From a few places, the most promising first."""
    few, every_row = few_exposures(settings), range(settings.rows)
    pixels = replace(settings, bin=1)
    helix = pixels.helix
    assert helix
    counts = {kind: len(few.get(kind, ())) for kind in ("darks", "flats")}
    calibration = Calibration(
        replace(pixels, **counts, skip_darks=(), skip_flats=(), closing_flats=None), every_row, every_row
    )
    for kind, numbers in few.items():
        for place, number in enumerate(numbers):
            calibration.add(kind, place, read_band(kind, range(number, number + 1), every_row))
    lit = calibration.lit
    for window, slices in dict.fromkeys(helix.level_view(place, settings.is_full_turn, lit) for place in _PLACES):
        used = tuple(settings.used_within(window))
        if len({settings.angles_deg[number] for number in used}) > 1:
            still = dict.fromkeys(("helical_rows_per_turn", "shifts_px", "distortion"), UNSET)
            view = replace(pixels, **still, rows=len(slices), pick_projections=used)
            yield view, _reading(pixels, read_band, calibration, slices, used[len(used) // 2])


def _reading(
    settings: ScanSettings, read_band: ReadBand, calibration: Calibration, slices: range, middle: int
) -> ReadBand:
    """Each row has the darks and the flats of the detector's row that it is on in the `middle` projection."""
    field = calibration.field

    def read_rows(kind: FrameKind, frames: Sequence[int], rows: np.ndarray) -> np.ndarray:
        return np.asarray(read_band(kind, frames, range(rows[0], rows[-1] + 1))[:, rows - rows[0]])

    def read(kind: FrameKind, frames: Sequence[int], rows: range) -> np.ndarray:
        lines = slices[rows.start : rows.stop]
        mover = Mover(settings, lines, settings.geometry.rows_for(lines))
        homes = mover.places([middle])[0, mover.homes([middle])[0]]
        if kind != "projections":
            return read_rows(kind, frames, homes)
        places, runs = mover.places(numbers := list(frames)), list[tuple[np.ndarray, np.ndarray]]()
        for some, _ in equal_runs(places.tolist()):
            runs.append(field.part(own := places[some.start]).corrected(read_rows(kind, frames[some], own)))
        logarithms, readings = map(np.concatenate, zip(*runs, strict=True))
        return as_counts(settings, mover, numbers, logarithms, readings, field.part(homes))

    return read
