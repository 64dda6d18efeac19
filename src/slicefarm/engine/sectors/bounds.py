"""How far late corrections may take a slice from the exact pass, and estimates of how far they do.

Errors and noise are (2, sum): an RMS over the slice's pixels, and the same once it is binned by 16.
`python -m benchmarks.sectors errors` compares these estimates with the true errors.
"""

import numpy as np

from slicefarm.engine.plan import Plan
from slicefarm.engine.sectors import budget
from slicefarm.engine.sectors.bundle import core_samples
from slicefarm.engine.sectors.noise import binned_power

_RESIDUAL_SHARE, _OTHERS_SHARE = 1 / 90, 1 / 33
"""Of the noise: for the rounding of late lines, and for the errors below. Together they are under a 30th."""
_OTHERS_SHARES_IF_FOLLOWED = np.array([[1 / 28], [1 / 16]])
"""Where rounding follows the noise, the two share one bound. The pixels' rounding then takes what these leave."""
_BIN_GAIN = 12
"""Binning by 16 lessens white errors by more than this."""
_SLIGHT_SHARE = 1 / 50
"""Errors under this leave room for others."""
_SLIGHT_SHARES_IF_FOLLOWED = np.array([[_SLIGHT_SHARE], [1 / 28]])
"""Each is the same part of its bound."""
_DECODER_SHARE = 0.005
"""Of late lines, from interpolating their spectra."""
_RIPPLE, _EDGE_SAMPLES = 0.5, 32
"""A sharp edge leaks about this share of one sample's energy into the circle. That is a mean of so many."""
_WALL = _STREAKS = 1.25
PAIRS = 32
_WRAPPED, _OUTSIDE_CORE = 0.29, 0.05
_OWN, _OF_THE_BULK = 1e-6, 0.1
"""The exact pass has errors of its own. They grow with the root of the angles, and with the slice's detail."""
_OUTER, _OUTER_PER_SHIFT = 1e-4, 0.03
"""Of the shifted cells, since their window is not quite flat."""
_NARROW = 0.0025
"""Of the cells that the narrow kernel spreads."""
_AT_RIM = 0.12
"""Binning leaves this share of that, since the rim cuts it off."""


def watched_pairs(plan: Plan) -> np.ndarray:
    """The projections that the estimates go by. Each has a neighbour, whose noise is not its own."""
    return np.asarray(
        plan.neighbours[np.add.outer(np.arange(PAIRS) * (len(plan.sides) - 2) // (PAIRS - 1), [0, 1]).ravel()]
    )


def residual_changes(errors: np.ndarray, noise: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """For rounding late lines: near the origin, where binning leaves errors as they are, and farther out.

    There they get whatever room the other errors leave, since they cross the link in the tail.
    """
    least, left = _RESIDUAL_SHARE * noise, np.square(_SLIGHT_SHARE * noise[0]) - np.square(errors[0])
    return np.minimum(least[0], _BIN_GAIN * least[1]), np.sqrt(np.fmax(left, np.square(least[0])))


def are_slight(errors: np.ndarray, noise: np.ndarray, is_followed: bool) -> np.ndarray:
    return np.asarray((errors <= (_SLIGHT_SHARES_IF_FOLLOWED if is_followed else _SLIGHT_SHARE) * noise).all(axis=0))


def are_faint(plan: Plan, spectra: np.ndarray, noise: np.ndarray, radius: float) -> np.ndarray:
    """Whether two late lines are so weak that the decoder's own errors in them cannot matter, and nor can the ripple
    from leaving out their streaks within this radius."""
    energies = budget.energies(plan, spectra, spectra * np.array([1, 1 / 12])[:, None, None, None], 1)
    outside_core, edge = budget.total(energies[core_samples(plan.samples) - 1 :]), int(radius / plan.step_cells)
    ripple = _RIPPLE * sum(energies[edge:][:_EDGE_SAMPLES]) / _EDGE_SAMPLES
    return np.asarray(np.sqrt(_DECODER_SHARE**2 * outside_core + ripple) <= _RESIDUAL_SHARE * noise[0])


def of_streaks(plan: Plan, spectra: np.ndarray, missed: np.ndarray) -> np.ndarray:
    """If the decoder misses so much of two late lines, as in `Comb`. Their lowest frequencies are coded."""
    steady, changing = (budget.energies(plan, line, line, 1) for line in spectra[:, None])
    energies = steady * missed[0, :, None] + changing * missed[1, :, None]
    energies[: core_samples(plan.samples)] = 0
    binned = binned_power(np.arange(plan.samples) * (plan.step_cells / plan.cells))[:, None]
    return _STREAKS * np.sqrt([budget.total(energies), budget.total(energies * binned)])


def can_go_uncoded(streaks: np.ndarray, errors: np.ndarray, noise: np.ndarray) -> np.ndarray:
    """Whether these change a slice by no more than rounding them would."""
    return np.asarray((streaks[0] <= residual_changes(errors, noise)[1]) & (streaks[1] <= _RESIDUAL_SHARE * noise[1]))


def are_within(errors: np.ndarray, noise: np.ndarray, is_followed: bool) -> np.ndarray:
    return np.asarray((errors <= (_OTHERS_SHARES_IF_FOLLOWED if is_followed else _OTHERS_SHARE) * noise).all(axis=0))


def squared_in_all(errors: np.ndarray, noise: np.ndarray, has_lines: bool) -> np.ndarray:
    """With the rounding of any late lines, and what `are_faint` lets pass."""
    of_lines = np.square(residual_changes(errors, noise)[1]) + np.square(_RESIDUAL_SHARE * noise[0])
    return np.asarray(np.square(errors[0]) + has_lines * of_lines)


def of_shift(shift: float, angles: int, lines: np.ndarray, spent: budget.Budget, is_moved: bool) -> np.ndarray:
    """`lines` are the watched ones, (projection, sum, column).

    The ramp filter is exact only for the circle about the assumed centre. Beyond it, whatever a line does in its
    outermost columns wraps round into the opposite rim. The core is free of that if it `is_moved`.
    The smaller terms were fitted to made-up samples.
    """
    columns = lines.shape[2]
    edge = (lines if shift > 0 else lines[..., ::-1])[..., : int(abs(shift)) + 2].astype(float)
    rises, share = edge[..., 1:] - edge[..., :1], abs(shift) / columns
    products = (rises[::2] * rises[1::2]).swapaxes(1, 2).reshape(-1, lines.shape[1])
    wrapped = _WRAPPED * share / columns * np.sqrt(budget.total(products) / len(products))
    detail = np.maximum(spent.inner - (1 - _OF_THE_BULK) * spent.bulk, 0) + spent.outer
    own, outer = _OWN * np.sqrt(angles * detail), (_OUTER + _OUTER_PER_SHIFT * share) * np.sqrt(spent.outer)
    return np.stack([own + wrapped + outer, own + wrapped * (_OUTSIDE_CORE if is_moved else 1) + _AT_RIM * outer])


def of_narrow_kernel(spent: budget.Budget, noise: np.ndarray) -> np.ndarray:
    """What it lets wrap into the slice is streaks and noise, so binning takes as much of it as of the noise."""
    return np.asarray(
        _NARROW * np.sqrt(spent.outer) * np.divide(noise, noise[0], np.ones_like(noise), where=noise[0] > 0)
    )


def of_wall(plan: Plan, shift: float, lines: np.ndarray, centers: list[float]) -> np.ndarray:
    """A wall along the slice's rim, as of a tube, is shifted from where the window is no longer flat."""
    mean, side = np.asarray(sum(lines) / len(lines), float), plan.slice_columns
    outwards, squares = np.arange(-4 * (width := side // 64), 2 * width), np.zeros(len(centers))
    for sign in (-1, 1):
        places = (np.array(centers)[:, None] + sign * (side / 2 + outwards)).astype(int).clip(0, mean.shape[1] - 1)
        levels = np.take_along_axis(mean, places, 1).reshape(len(mean), -1, width).cumsum(axis=2)[..., -1] / width
        squares += budget.total(np.square(np.diff(levels, 2)).T)
    samples = core_samples(plan.samples)
    return np.asarray(_WALL * min(1, 100 * abs(shift) / side) * np.sqrt(squares) / (side * samples * samples))


def of_spectra(plan: Plan, spectra: np.ndarray) -> np.ndarray:
    """If the watched lines are off by lines with these spectra, at a weight of 1.

    A pair that stands out counts many times, since a worse view may lie beside it, as for a plate that turns edge on.
    """
    binned = binned_power(np.arange(plan.samples) * (plan.step_cells / plan.cells))[:, None]
    energies = (budget.energies(plan, a, b, 1) for a, b in spectra.reshape(-1, 2, 1, *spectra.shape[1:]))
    pairs = np.sort([[budget.total(each), budget.total(each * binned)] for each in energies], axis=0)
    excess = np.maximum(pairs[-1] - 2 * pairs[len(pairs) // 2], 0)
    return np.asarray(np.sqrt(budget.total(pairs) / len(pairs) + excess / 2))
