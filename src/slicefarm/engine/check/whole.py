"""The check of a scan whose frames can all be read here."""

import functools
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from slicefarm.engine.center.search import exposures_of, field_of, spread_over
from slicefarm.engine.check.placing import Move, heft_of, move_by_mass
from slicefarm.engine.check.report import report_of
from slicefarm.engine.check.rows import LEAST_COLUMNS, LEAST_PROJECTIONS, examine
from slicefarm.engine.check.sinogram import Sinogram
from slicefarm.engine.chosen import ReadBand, reading_chosen
from slicefarm.engine.flat_field import least_beam
from slicefarm.engine.steps.moving import reading_unmoved
from slicefarm.model.report import MOVING, Heft, RowCheck, checked_rows
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings

_READ_BYTES = 1 << 25
_UNPACKERS = 8
_CONTRADICTED, _DOUBTED = 2, 1


def check_scan(
    settings: ScanSettings, read_band: ReadBand, rows: range | None = None, packed: bool = False
) -> list[RowCheck]:
    """The answers of the slices that a cluster would check, counted from the first of `rows`. Each has its first row.

    `packed` says that one row of a frame costs as much as all of them, as in a compressed file.
    """
    if settings.helix:
        return []
    return [examine(sinogram, row) for row, sinogram in _read(settings, read_band, rows, packed).items()]


def weigh_all_rows(settings: ScanSettings, read_band: ReadBand, slices: range | None = None) -> Move | None:
    """What centres the sample, by every row of a few projections."""
    heft = weigh(settings, read_band, slices := slices or range(settings.slices))
    return move_by_mass([heft], slices) if heft else None


def weighed_frames(settings: ScanSettings) -> dict[FrameKind, list[int]]:
    """The numbers of the frames that `weigh` reads."""
    if (chosen := settings.chosen).angles < LEAST_PROJECTIONS or chosen.columns < LEAST_COLUMNS or settings.helix:
        return {}
    places = exposures_of(chosen)
    places["projections"] = spread_over(range(chosen.angles), LEAST_PROJECTIONS)
    return {kind: [settings.used(kind)[place] for place in some] for kind, some in places.items()}


@np.errstate(all="ignore")
def weigh(settings: ScanSettings, read_band: ReadBand, slices: range) -> Heft | None:
    if not (frames := weighed_frames(settings)):
        return None
    read_band = reading_unmoved(settings, read_band)
    rows, projections = range(slices.start * settings.bin, slices.stop * settings.bin), frames.pop("projections")
    field = field_of(settings.chosen, {kind: read_band(kind, some, rows) for kind, some in frames.items()}, rows)
    lit = field.beams() >= least_beam(field.beams().tolist())
    lines = [-field.logarithms(read_band("projections", [frame], rows))[0, lit].sum(axis=0) for frame in projections]
    return heft_of(slices, np.take(settings.angles_deg, projections), np.array(lines))


def supported_angles(
    settings: ScanSettings,
    read_band: ReadBand,
    candidates: Sequence[Sequence[float]],
    packed: bool = False,
    ties_matter: bool = True,
) -> list[int]:
    """The indexes of the lists of angles, in degrees, that the frames support best.

    There is one if the frames decide, several if they cannot tell, and none if they contradict every list.
    Unless `ties_matter`, a faultless first list is the only one that is judged.
    """
    sinograms = _read(settings, read_band, None, packed)

    def doubt(angles_deg: Sequence[float]) -> int:
        used = [angles_deg[index] for index in settings.used("projections")]
        checks = [examine(sinogram, row, used) for row, sinogram in sinograms.items()]
        codes = {finding.code for finding in report_of(checks, settings).findings}
        return _CONTRADICTED if "wrong_angles" in codes else _DOUBTED * bool(codes & MOVING)

    first = doubt(candidates[0])
    doubts = [first, *map(doubt, candidates[1:] if first or ties_matter else ())]
    return [index for index, own in enumerate(doubts) if own == min(doubts) < _CONTRADICTED]


def _read(settings: ScanSettings, read_band: ReadBand, rows: range | None, packed: bool) -> dict[int, Sinogram]:
    rows = range(settings.slices) if rows is None else rows
    sinograms = {row: Sinogram(settings) for row in checked_rows(len(rows))}
    chosen, read_chosen = settings.chosen, reading_chosen(settings, reading_unmoved(settings, read_band))
    wanted = [rows[row] * settings.bin for row in sinograms]
    span = range(wanted[0], wanted[-1] + 1)

    def read(kind: FrameKind, frames: range) -> np.ndarray:
        if packed:
            return np.asarray(read_chosen(kind, frames, span)[:, [row - span.start for row in wanted]])
        return np.concatenate([read_chosen(kind, frames, range(row, row + 1)) for row in wanted], axis=1)

    step = max(1, _READ_BYTES // (len(span if packed else wanted) * settings.row_bytes))
    with ThreadPoolExecutor(_UNPACKERS if packed else 1) as readers:
        for kind in FRAME_KINDS:
            pieces = [range(chosen.count(kind))[start : start + step] for start in range(0, chosen.count(kind), step)]
            for frames in readers.map(functools.partial(read, kind), pieces):
                for place, sinogram in enumerate(sinograms.values()):
                    sinogram.add(kind, frames[:, place : place + 1])
    return sinograms
