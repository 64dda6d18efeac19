"""The streaks that late lines leave if the angles are few: those that the decoder draws, and how much it misses.

Around a circle of the grid, even rays are their density times 1 + 2 cos(a) + 2 cos(2a) + ..., where `a` goes round
once from each ray to the next. The 1 gives the rings. A term that goes round m times in a whole turn takes what a line
has at the frequency f and the column s, and puts it sqrt(s^2 + (m / 2 pi f)^2) from the axis. So the first cosine is
mostly all that reaches the slice. It is faded out beyond the rim, or it would wrap round the grid.
"""

import math
from typing import NamedTuple

import numpy as np

from slicefarm.engine.fourier import fft_size, spectrum
from slicefarm.engine.plan import Plan
from slicefarm.engine.sectors.codec import KNOT_CELLS, Streaks
from slicefarm.engine.sectors.rings import gains_of, stretches_of
from slicefarm.engine.tables import shared
from slicefarm.model.processing import FilterName
from slicefarm.model.sectors import half_turns

_BANDS, _FADING = 4, (1.05, 1.65)
"""Lines are faded in bands of columns. Both go by the square of the distance from the axis, which is 1 at the rim."""
_MISSED = 0.02
"""Of the streaks that are drawn, if every ray is just in its place."""
_BINS_A_TERM = 4


class Comb(NamedTuple):
    streaks: Streaks | None
    missed: np.ndarray
    """(line, sample): the energy of the streaks that are not drawn, over that of the same line's rings if steady."""


@shared
def comb_of(plan: Plan, name: FilterName) -> Comb:
    """For angles that have `seams_of`."""
    stretches = sorted(stretches_of(plan), key=len)
    rays = 180 * (len(stretches[-1]) - 1) / float(np.ptp(stretches[-1]))
    strays = (np.abs(np.abs(some - some[0]) * (rays / 180) - np.arange(len(some))).max() for some in stretches)
    missed = _MISSED + 2 * math.pi * max(strays)
    streaks = _streaks(plan, name, rays) if missed < 1 and half_turns(tuple(plan.degrees.tolist())) else None
    reaching = np.arange(plan.samples) * (math.pi * plan.slice_columns * plan.step_cells / plan.cells)
    terms = np.arange(int(reaching[-1]) + 1)
    shares = np.where(terms < rays, 0, np.where(terms < 3 * rays, missed * missed if streaks else 1, 1))
    energies = _terms(plan, len(terms))
    of_rings = math.fsum(energies[0, : int(rays)]) - energies[0, 0] / 2
    return Comb(streaks, np.cumsum(energies * shares, axis=1)[:, reaching.astype(int)] / of_rings)


def _streaks(plan: Plan, name: FilterName, rays: float) -> Streaks | None:
    gains, radius = np.frombuffer(gains_of(plan, name, False), "<f4"), plan.slice_columns / 2
    nearest = rays * plan.cells / (math.pi * radius * np.maximum(np.arange(len(gains)) * KNOT_CELLS, 1))
    squares = np.add.outer(np.arange(_BANDS + 1) / _BANDS, nearest * nearest)
    kept = ((_FADING[1] - squares) / (_FADING[1] - _FADING[0])).clip(0, 1)
    faded = (-2 * gains * kept * kept * (3 - 2 * kept)).astype("<f4")  # An arc begins half a step before its first ray.
    bands = [band.tobytes() for band in faded if band.any()]
    return Streaks(rays, radius * radius / _BANDS, bands) if nearest[-1] < 1 else None


def _terms(plan: Plan, count: int) -> np.ndarray:
    """(line, term): their energies, for the amounts of the steady line and of the changing one."""
    size, angles, energies = fft_size(_BINS_A_TERM * count), len(plan.degrees), []
    nearer, place = np.modf(plan.degrees % 360 * (size / 360))
    places = np.r_[place, place + 1].astype(int) % size
    for amounts in (plan.weights, plan.weights * ((np.arange(angles) + 0.5) / angles - 0.5)):
        re, im = spectrum(np.bincount(places, np.r_[amounts * (1 - nearer), amounts * nearer], size))
        energies.append(re * re + im * im)
    return np.stack(energies)[:, :count]
