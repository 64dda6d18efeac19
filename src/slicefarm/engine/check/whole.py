"""The check of a scan whose frames can all be read here."""

from collections.abc import Callable, Sequence

import numpy as np

from slicefarm.engine.check.report import report_of
from slicefarm.engine.check.rows import examine
from slicefarm.engine.check.sinogram import Sinogram
from slicefarm.model.report import RowCheck, checked_rows
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings

ReadBand = Callable[[FrameKind, range, range], np.ndarray]

_READ_BYTES = 1 << 26
_CONTRADICTED, _DOUBTED = 2, 1


def check_scan(
    settings: ScanSettings, read_band: ReadBand, rows: range | None = None, packed: bool = False
) -> list[RowCheck]:
    """The answers of the rows that a cluster would check, counted from the first of `rows`.

    `packed` says that one row of a frame costs as much as all of them, as in a compressed file.
    """
    return [examine(sinogram, row) for row, sinogram in _read(settings, read_band, rows, packed).items()]


def supported_angles(
    settings: ScanSettings, read_band: ReadBand, candidates: Sequence[Sequence[float]], packed: bool = False
) -> list[int]:
    """The indexes of the lists of angles, in degrees, that the frames support best.

    There is one if the frames decide, several if they cannot tell, and none if they contradict every list.
    """
    sinograms = _read(settings, read_band, None, packed)

    def doubt(angles_deg: Sequence[float]) -> int:
        checks = [examine(sinogram, row, angles_deg) for row, sinogram in sinograms.items()]
        codes = {finding.code for finding in report_of(checks, settings.rows, None).findings}
        return _CONTRADICTED if "wrong_angles" in codes else _DOUBTED * bool(codes & {"motion", "blended_turns"})

    doubts = list(map(doubt, candidates))
    return [index for index, own in enumerate(doubts) if own == min(doubts) < _CONTRADICTED]


def _read(settings: ScanSettings, read_band: ReadBand, rows: range | None, packed: bool) -> dict[int, Sinogram]:
    rows = range(settings.rows) if rows is None else rows
    sinograms = {row: Sinogram(settings) for row in checked_rows(len(rows))}
    bands = [rows[min(sinograms) : max(sinograms) + 1]] if packed else [rows[row : row + 1] for row in sinograms]
    for band in bands:
        step = max(1, _READ_BYTES // (len(band) * settings.row_bytes))
        for kind in FRAME_KINDS:
            for start in range(0, settings.count(kind), step):
                frames = read_band(kind, range(settings.count(kind))[start : start + step], band)
                for row, sinogram in sinograms.items():
                    if rows[row] in band:
                        sinogram.add(kind, frames[:, rows[row] - band.start][:, None])
    return sinograms
