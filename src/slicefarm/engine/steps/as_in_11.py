"""What only `fourier-10` does, to recompute its lost slices. It hands the sum transmissions, with made-up flats."""

from collections.abc import Callable

import numpy as np

from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.paganin import Filter, Retrieval
from slicefarm.engine.steps.detector import Detector, line_integrals, transmissions
from slicefarm.engine.threads import Threads
from slicefarm.model.scan import ScanSettings


def made_up_flats(detector: Detector, rows: np.ndarray, count: int) -> np.ndarray:
    noise = detector.noise(rows)
    flats = np.stack([1 + noise, 1 - noise][:count])
    for row, lit in enumerate(detector.field.part(rows).lit()):
        flats[:, row, : max(0, lit.start - 1)] = flats[:, row, lit.stop + 1 :] = 0
    return flats


def retrieving(
    settings: ScanSettings, detector: Detector, own: slice, threads: Threads
) -> Callable[[int, np.ndarray], np.ndarray]:
    gain = np.ones_like(detector.field.gain) if settings.helix else detector.field.gain
    retrieval = Retrieval(Filter.of(settings), FlatField.of_gain(gain), own, threads)
    return lambda _, lines: line_integrals(retrieval.filtered(transmissions(lines) / gain)[0])
