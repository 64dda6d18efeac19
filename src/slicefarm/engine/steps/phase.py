"""Phase retrieval on line integrals. The same rows and pixels take part as in a sum of counts."""

import functools

import numpy as np

from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.paganin import Filter, Retrieval
from slicefarm.engine.steps.detector import Detector
from slicefarm.engine.summing import equal_runs
from slicefarm.engine.threads import Threads


class Retriever:
    """Gives the lines `own`. In a helix each projection has them on other rows of the detector, lit or not."""

    def __init__(self, kernel: Filter, detector: Detector, readings: np.ndarray, own: slice, threads: Threads) -> None:
        self._kernel, self._detector, self._readings, self._own = kernel, detector, readings, own
        self._threads, self._retrieval = threads, functools.lru_cache(2)(self._retrieval_for)

    def __call__(self, first: int, lines: np.ndarray) -> np.ndarray:
        places, blank = self._detector.rows_of(first, self._readings[first:][: len(lines)])
        out = np.empty_like(lines[:, self._own], order="C")
        for some, key in equal_runs(zip(map(bytes, places.astype(np.int32)), map(bytes, blank), strict=True)):
            retrieval = self._retrieval(*key)
            np.negative(retrieval.field.logarithms(retrieval.filtered(lines[some])[0]), out=out[some])
        return np.where(blank[:, self._own, None], lines[:, self._own], out) if blank.any() else out

    def _retrieval_for(self, places: bytes, blank: bytes) -> Retrieval:
        gain, beams = self._detector.light(np.frombuffer(places, np.int32))
        field = FlatField.of_lines(np.where(np.frombuffer(blank, bool)[:, None], np.float32(np.nan), gain * 0 + 1))
        return Retrieval(self._kernel, field, self._own, self._threads, beams)
