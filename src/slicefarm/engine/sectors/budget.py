"""Chooses each sector's step before the slice's RMS is known, and keeps count of what the rounding has changed.

A wrong forecast costs only bytes or time: the closed slice shows whether the tolerance is kept.
Energies are mean squares over all the slice's pixels, with one value for each row of a bundle.
"""

import copy
import math

import numpy as np

from slicefarm.engine.plan import Plan
from slicefarm.engine.rounding import OF_FOLLOWED_NOISE, allowed_change, change_lost_in
from slicefarm.engine.sectors.codec import PATCH_FLOATS, usable
from slicefarm.engine.sectors.course import Course
from slicefarm.engine.sectors.noise import limits_rounding
from slicefarm.model.scan import ScanSettings

CELLS_SHARE = 0.62
"""Of the allowed change. The pixels' rounding takes what is left, so a forecast may be half as large again."""
CHANGE_OF_A_SQUARE = math.pi / 2
"""What a cell's squared change adds to that of the slice. It has a mirror image, and the corners are cleared."""
_IN_THE_CIRCLE = 0.8
"""Of the energy of the cells far from the origin. The rest is in the grid's corners."""
_BULK_SAMPLES = 4
"""They hold most of a sample that fills the view."""
_MOST_PAIRS = 64
_MOST_STEPS = 4e8
"""In a slice's RMS. The largest cell is about that, and a code holds five times as many."""


class Budget:
    def __init__(self, course: Course, rows: int, patches: int, settings: ScanSettings) -> None:
        self._course, self._patches, self._tolerance = course, patches, settings.rms_tolerance
        self._noise_limits = limits_rounding(settings)
        self._outer, self._outer_patches = np.zeros(rows), 0
        self.inner, self.coded, self.spent = np.zeros((3, rows))
        """The energy near the origin, the most in all that a step was chosen for, and the squared change so far."""
        self.late = np.zeros(rows)
        """The squared error of the late corrections, as it is estimated."""

    def part(self, rows: slice) -> "Budget":
        """A copy for some of the rows."""
        part = copy.copy(self)
        vars(part).update((name, a[..., rows].copy()) for name, a in vars(self).items() if isinstance(a, np.ndarray))
        return part

    def forecast(self, spectra: np.ndarray) -> None:
        """From the lowest samples of the rays so far."""
        by_sample = inner_energies(self._course, spectra)
        self.inner, self.bulk = total(by_sample), total(by_sample[:_BULK_SAMPLES])

    @property
    def outer(self) -> np.ndarray:
        """The energy of the other cells, if those to come are like those so far."""
        return self._outer * (self._patches / max(self._outer_patches, 1))

    def count(self, squares: np.ndarray, patches: int) -> None:
        oversampling = self._course.plan.cells / self._course.plan.slice_columns
        self._outer += 2 * _IN_THE_CIRCLE * oversampling * oversampling * squares
        self._outer_patches += patches

    def steps(self, roughness: np.ndarray, noise: np.ndarray, followed: np.ndarray) -> np.ndarray:
        """The first cells are taken to hold nothing but noise. `followed` is that of `Noise.to_follow`."""
        energy = self.inner + (self.outer if self._outer_patches else _IN_THE_CIRCLE * noise)
        self.coded = np.maximum(self.coded, energy)
        changes = [
            (allowed_change(self._tolerance, rms, rough), change_lost_in(own, self._tolerance, rms))
            for rms, rough, own in np.sqrt([energy, roughness, noise * self._noise_limits]).T.tolist()
        ]
        usual, quiet = self.steps_for(CELLS_SHARE * np.array(changes).T)
        by_rms = np.minimum(usual, np.maximum(quiet, usable(np.sqrt(energy) / _MOST_STEPS)))
        return np.asarray(np.maximum(by_rms, self.steps_for(CELLS_SHARE * OF_FOLLOWED_NOISE * np.sqrt(followed))))

    def steps_for(self, change: np.ndarray, patches: int = 0) -> np.ndarray:
        """If all patches had them, or so many, they would change the slices by this RMS."""
        return usable(change * math.sqrt(12 / (CHANGE_OF_A_SQUARE * PATCH_FLOATS * (patches or self._patches))))


def inner_energies(course: Course, spectra: np.ndarray) -> np.ndarray:
    """Those of these lowest samples, if all rays are like the first ones. The cells there are finished last."""
    plan, weights = course.plan, course.weights
    every, order = math.ceil(len(spectra) / _MOST_PAIRS), plan.neighbours[plan.neighbours < len(spectra)]
    first, second = order[:-1:every], order[1::every]
    # One side of a line, doubled, has twice the whole line's energy. Its even part has just that.
    parts = np.array([[1], [not plan.one_sided]], np.float32)
    return energies(plan, spectra[first] * parts, spectra[second], math.fsum(weights[first] * weights[second]))


def energies(plan: Plan, first: np.ndarray, second: np.ndarray, weight: float) -> np.ndarray:
    """(sample, row): a slice's energy by Parseval's theorem, from pairs of neighbouring rays.

    Their noise cancels in the products, as it does in the slice. `weight` is the sum of their weights' products.
    """
    products = first * second
    while half := len(products) // 2:  # numpy chooses its own order for a sum.
        products[:half] += products[-half:]
        products = products[:-half]
    total = products[0].astype(float)
    total[0] = total[1, 1] = 0  # A slope across the view, whose energy is mostly outside the circle.
    spacing = plan.step_cells * plan.slice_columns / plan.cells
    numbers = np.maximum(np.arange(len(total)), 1)[:, None]
    return np.asarray((total[:, 0] + total[:, 1]) / numbers * (2 * math.pi / spacing / spacing / weight))


def total(by_sample: np.ndarray) -> np.ndarray:
    return np.asarray(np.maximum(np.cumsum(by_sample, axis=0)[-1], 0))
