"""From a band's counts to its line integrals, with all that belongs to the detector's pixels."""

import math

import numpy as np

from slicefarm.engine.beam_change import halfway
from slicefarm.engine.flat_field import FlatField, flat_field
from slicefarm.engine.medians import middle
from slicefarm.engine.saturation import clipped_pixels
from slicefarm.engine.steps import _native
from slicefarm.engine.verdicts import GOOD, listed
from slicefarm.engine.zingers import Zingers
from slicefarm.model.recipe import Flaws
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings

_FEW = 10


def transmissions(lines: np.ndarray, out: np.ndarray | None = None) -> np.ndarray:
    out = np.empty(lines.shape, np.float32) if out is None else out
    _native.transmit(np.ascontiguousarray(lines), out)
    return out


def line_integrals(transmitted: np.ndarray) -> np.ndarray:
    lines = FlatField.of_gain(np.ones(transmitted.shape[1:], np.float32)).logarithms(transmitted)
    return np.asarray(np.negative(lines, out=lines))


def few_exposures(settings: ScanSettings) -> dict[FrameKind, list[int]]:
    """The numbers of enough darks and flats for a field that no slice is made with."""
    used = {kind: settings.used(kind) for kind in FRAME_KINDS[:2]}
    return {kind: list(some[:: math.ceil(len(some) / _FEW)]) for kind, some in used.items() if some}


class Detector:
    """The frames are binned already, and are only those that the settings use."""

    def __init__(self, settings: ScanSettings, darks: np.ndarray, flats: np.ndarray) -> None:
        self._settings = settings
        field, self._verdicts, self._saturated = flat_field(settings.chosen, darks, flats)
        good = self._verdicts["flats"] == GOOD
        self.field, self._change = halfway(settings, field, flats, good)
        self._zingers = Zingers(self.field) if settings.remove_zingers else None
        self._noise = np.zeros_like(field.gain)
        if len(flats) > 1:
            last = flats[np.argsort(good, axis=0, kind="stable")[-2:], np.arange(flats.shape[1])]
            change = np.subtract(*self.field.logarithms(last))
            self._noise = (change - middle(change)).clip(-1, 1) * np.float32(0.5) * (good.sum(axis=0) > 1)[:, None]

    def cleaned(self, first: int, frames: np.ndarray) -> np.ndarray:
        """Takes the projections in order."""
        self._saturated = np.maximum(self._saturated, clipped_pixels(first, frames, self.field.ceiling).max(axis=0))
        return self._zingers.removed(frames) if self._zingers else frames

    def lines(self, first: int, frames: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """With the readings by which they are judged. Any thread may call this."""
        lines, readings = self.field.corrected(frames)
        if change := self._change:
            lines += change.shares[first : first + len(frames), None, None] * change.logarithms
        return np.negative(lines, out=lines), readings

    def flats(self, rows: np.ndarray, count: int) -> np.ndarray:
        """One or two for a sum of transmissions. Their mean is 1, but they show the real ones' noise and slits."""
        flats = np.stack([1 + self._noise[rows], 1 - self._noise[rows]][:count])
        for row, lit in enumerate(
            FlatField(*(table[rows] for table in self.field)).lit()
        ):  # The sum takes one more column for half shadow.
            flats[:, row, : max(0, lit.start - 1)] = flats[:, row, lit.stop + 1 :] = 0
        return flats

    def flaws(self, row: int) -> Flaws:
        """But for those of single projections."""
        of_kinds = (
            listed(kind, some[:, row], np.array(self._settings.used(kind))) for kind, some in self._verdicts.items()
        )
        left_out = tuple(some for of_kind in of_kinds for some in of_kind)
        return Flaws(int(np.isnan(self.field.gain[row]).sum()), 0, int(self._saturated[row]), left_out)
