"""The checked rows of a scan with shifts or a lens, as they are once those are undone."""

from collections.abc import Mapping, Sequence

import numpy as np

from slicefarm.blobs.bands import unpack_bands
from slicefarm.engine.chosen import ReadBand
from slicefarm.engine.steps.detector import few_exposures
from slicefarm.engine.steps.moving import reading_unmoved
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings
from slicefarm.worker.fetching import Pixels


def reading_bands(settings: ScanSettings, band: range, bands: Mapping[int, Pixels]) -> ReadBand:
    """They have the detector's rows `band`, and are by position."""

    def read_band(kind: FrameKind, numbers: Sequence[int], rows: range) -> np.ndarray:
        own = range(rows.start - band.start, rows.stop - band.start)
        return unpack_bands([bands[settings.position(kind, number)] for number in numbers], own, settings)

    return read_band


class Unmoving:
    """Frames wait here until the darks and flats have come that their lines need."""

    def __init__(self, settings: ScanSettings, band: range, rows: Sequence[int]) -> None:
        self._settings, self._rows, self._bands, self._waiting = settings, rows, dict[int, Pixels](), set[int]()
        self._needed = {settings.position(kind, k) for kind, some in few_exposures(settings).items() for k in some}
        self._read = reading_unmoved(settings, reading_bands(settings, band, self._bands))

    def lines(self, bands: Mapping[int, Pixels]) -> dict[int, np.ndarray]:
        """Those that can be made now, (row, column), by position."""
        self._bands |= bands
        self._waiting |= bands.keys()
        if not self._needed <= self._bands.keys():
            return {}
        lines = dict[int, np.ndarray]()
        for kind in FRAME_KINDS:
            first = self._settings.position(kind, 0)
            if numbers := sorted(at - first for at in self._waiting if 0 <= at - first < self._settings.count(kind)):
                made = np.concatenate([self._read(kind, numbers, range(row, row + 1)) for row in self._rows], axis=1)
                lines |= {first + number: line for number, line in zip(numbers, made, strict=True)}
        for position in self._waiting - self._needed:
            del self._bands[position]
        self._waiting.clear()
        return lines
