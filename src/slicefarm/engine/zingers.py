"""Takes out zingers: small bright spots from stray photons, which show in one projection only and draw straight lines.

The sample has bright details too, but they were there in the projection before. So only that one is kept, and no
projection waits for the next. Lines are compared as square roots, in which photon noise is the same everywhere.
"""

import numpy as np

from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.medians import middle, scatter

REACH = 3
"""A pixel is compared with the two that are so far to its sides, which finds spots of up to that width."""
SIGMAS, LEAST = 5, 0.03
"""A zinger stands out by so many times the noise and this much more, which in air is 6% of the beam."""
NOISE_COLUMNS = 128
PASS_PIXELS = 1 << 17


class Zingers:
    def __init__(self, field: FlatField) -> None:
        self._field = field
        self._before = np.zeros((1, len(field.gain), field.gain.shape[1] + 2 * REACH), np.float32)
        """The last projection's roots, padded."""

    def removed(self, frames: np.ndarray, field: FlatField | None = None) -> np.ndarray:
        """A copy of the next projections, (frame, row, column), with each zinger replaced by the median around it.

        Give their `field` if their lines have moved to other rows.
        """
        self._field = field or self._field
        frames, step = frames.copy(), max(1, PASS_PIXELS // self._before.size)
        for start in range(0, len(frames) if frames.shape[2] > 2 * REACH else 0, step):
            self._mend(frames[start : start + step])
        return frames

    @np.errstate(all="ignore")
    def _mend(self, frames: np.ndarray) -> None:
        dark, gain, _ = self._field
        roots = np.sqrt(np.maximum((frames.astype(np.float32) - dark) * gain, 0))
        sides = np.pad(roots, [(0, 0), (0, 0), (REACH, REACH)], "reflect")
        excess = roots - np.fmax(sides[..., : -2 * REACH], sides[..., 2 * REACH :])
        before, self._before = np.concatenate([self._before, sides[:-1]]), sides[-1:]
        every = max(1, roots.shape[2] // NOISE_COLUMNS)
        noise = scatter(roots[..., :-REACH:every] - roots[..., REACH::every]) / np.float32(1.4)
        frame, row, column = spots = np.unravel_index(np.flatnonzero(excess > SIGMAS * noise + LEAST), roots.shape)
        around = frame[:, None], row[:, None], column[:, None] + np.arange(2 * REACH + 1)
        counts = np.square(middle(sides[around])[:, 0]) / gain[row, column] + dark[row, column]
        new = (roots[spots] - np.fmax.reduce(before[around], axis=1) > excess[spots] / 2) & (counts < frames[spots])
        counts = counts if frames.dtype.kind == "f" else np.rint(counts)
        frames[frame[new], row[new], column[new]] = counts[new]
