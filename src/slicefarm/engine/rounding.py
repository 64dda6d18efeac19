"""Rounding a slice to one uniform step, so that it packs well. See docs/engine.md."""

import functools
import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from slicefarm.engine import _native
from slicefarm.model.processing import USUAL_TOLERANCE

_STEPS = (3.85, 3.4, 1.9)
"""In units of the allowed RMS change. Errors that are spread evenly over the circle allow the first, those spread over
the whole square the second, and any at all the third."""
_MOST_STEPS = 1 << 21
"""Beyond this a step is hardly coarser than float32's own."""
_ROUGH, _FINEST_SHARE = 1e-2, 0.1
"""A slice whose noise is less than the first, as a share of its RMS, uses that much less of its tolerance. So the
usual one is lost in the noise, a hundred times over, or else it is below the engine's own error."""
_OF_THE_NOISE, _LEAST_SHARE = 1 / 40, 0.01
"""The usual tolerance changes a slice by at most this share of a noise that limits it, unless that is next to none."""
OF_FOLLOWED_NOISE, _WITH_LATE_ERRORS = 1 / 30, 0.046
"""Of the noise that a scan without a tolerance follows. A 20th is promised, but the noise is only an estimate."""
_LATE_MARGIN = 1.25
"""On the late corrections' error, where the slice's RMS sets the bound."""
_PIXELS_A_SAMPLE, _MOST_SAMPLES = 8, 1000
_MARGIN = 0.999
"""The bounds hold even for somebody who checks them in single precision."""
_FLOAT_ERROR = 5e-6
"""Of a slice's RMS. Single precision rounds otherwise in sectors than in the exact pass."""
_SPENT_MARGIN, _MOST_SPENT = 1.1, 0.95
"""On the square of an earlier change, which is known only as it is to be expected."""
_SMALLEST_STEP, _LARGEST_STEP = 2.0**-100, 2.0**100
"""No product or change that matters is then denormal or infinite."""


class Rounded(NamedTuple):
    image: NDArray[np.float32]
    step: float
    """Each pixel is the float32 product of this and a whole number. It is 0 if the image was left as it was."""


class Coded(NamedTuple):
    """About an image that was decoded from sectors."""

    squares: float
    spent: float
    """The RMS by which their rounding has changed it."""
    rms: float
    """That of what was coded."""
    again: Callable[[], object]
    """Decodes it once more."""
    late: float = 0
    """The RMS error of its late corrections."""


def rounded(
    image: NDArray[np.float32], tolerance: float, coded: Coded | None = None, noise: float = 0, followed: float = 0
) -> Rounded:
    """With the coarsest step whose measured change keeps both bounds, or else not at all.

    A `coded` image is rounded in place. The RMS of its photon `noise` may ask for a finer step than the tolerance,
    and that of a `followed` noise may allow a coarser one.
    """
    if not tolerance:
        return Rounded(image, 0)
    image = np.ascontiguousarray(image, np.float32)
    if not 0 < (rms := math.sqrt((coded.squares if coded else _native.sum_of_squares(image)) / image.size)) < math.inf:
        return Rounded(image, 0)
    spent, late = (coded.spent, coded.late) if coded else (0, 0)
    allowed = _left_of_tolerance(image, tolerance, rms, coded, earlier := _earlier(spent, rms), noise)
    if followed:
        # Late corrections then count against either bound.
        of_rms = _left(tolerance * rms, earlier + _LATE_MARGIN * _LATE_MARGIN * late * late)
        allowed = max(min(allowed, of_rms), _left_of_noise(followed, earlier, late))
    result = image if coded else np.empty_like(image)
    for factor in _STEPS:
        if not _SMALLEST_STEP < factor * allowed < _LARGEST_STEP:
            break
        step = float(np.float32(factor * allowed))
        squares, most, most_steps = _native.round_to_step(image, step, result)
        if most_steps < _MOST_STEPS and max(math.sqrt(squares / image.size), most / 2) * step <= _MARGIN * allowed:
            return Rounded(result, step)
        if coded:
            coded.again()
        if not most_steps < _MOST_STEPS:
            break
    return Rounded(image, 0)


def step_in_advance(side: int, coded_rms: float, spent: float, late: float, followed: float) -> float:
    """For sectors, so that they are rounded as they are decoded, or else 0. Check the pixels with `can_count`.

    Noise of many steps spreads the errors evenly, so they need not be measured.
    """
    allowed = _left_of_noise(followed, _earlier(spent, coded_rms), late)
    step = float(np.float32(min(_STEPS[0] * allowed, _LARGEST_STEP)))
    is_coarser = allowed > USUAL_TOLERANCE * coded_rms and _SMALLEST_STEP < step < _LARGEST_STEP
    return step if is_coarser and can_count(2 * (side * coded_rms) * (side * coded_rms), step) else 0


def can_count(squares: float, step: float) -> bool:
    """Whether no pixel has too many steps, even if one has all of this sum of squares."""
    return math.sqrt(squares) < _MOST_STEPS * step


def _earlier(spent: float, rms: float) -> float:
    """The mean square by which sectors have changed a slice."""
    return _SPENT_MARGIN * (spent * spent + _FLOAT_ERROR * _FLOAT_ERROR * rms * rms) if spent else 0


def _left_of_noise(followed: float, earlier: float, late: float) -> float:
    wanted = max(_left(OF_FOLLOWED_NOISE * followed, earlier), OF_FOLLOWED_NOISE * followed / 2)
    return min(wanted, _left(_WITH_LATE_ERRORS * followed, earlier + late * late))


def _left_of_tolerance(
    image: NDArray[np.float32], tolerance: float, rms: float, coded: Coded | None, earlier: float, noise: float
) -> float:
    """If too little is left, it is taken of the RMS that was coded, of which much has then cancelled in the slice.

    The `noise` never leaves a slice unrounded, since that would cost a row its sectors.
    """
    allowed = allowed_change(tolerance, rms, roughness := noise_of(image))
    if coded and coded.spent:
        if earlier > _MOST_SPENT * allowed * allowed:
            allowed = allowed_change(tolerance, max(rms, min(coded.rms, 1.2 * coded.spent / tolerance)), roughness)
        allowed = _left(allowed, earlier)
    quiet = change_lost_in(noise, tolerance, rms)
    quiet = math.sqrt(max(quiet * quiet - coded.spent * coded.spent, quiet * quiet / 4)) if coded else quiet
    if quiet < allowed:
        finest = max(float(image.max()), -float(image.min())) / (_MARGIN * _STEPS[-1] * _MOST_STEPS)
        allowed = min(allowed, max(quiet, finest))
    return allowed


def _left(change: float, squared: float) -> float:
    """Of an RMS change, after others with this mean square."""
    return math.sqrt(max(0, change * change - squared))


def change_lost_in(noise: float, tolerance: float, rms: float) -> float:
    """A noise of 0 is unknown, and sets no limit."""
    return tolerance * max(_OF_THE_NOISE * noise / USUAL_TOLERANCE, _LEAST_SHARE * rms) if noise > 0 else math.inf


def allowed_change(tolerance: float, rms: float, roughness: float) -> float:
    return tolerance * min(rms, max(_FINEST_SHARE * rms, roughness / _ROUGH))


@functools.lru_cache(16)
def _scattered(count: int, pixels: int) -> np.ndarray:
    """Threes of neighbours. A large prime scatters them."""
    return np.arange(count) * 2_654_435_761 % (pixels - 2) + np.arange(3)[:, None]


def noise_of(image: NDArray[np.float32]) -> float:
    """The deviation of white noise that is as rough, by the median second difference at some pixels in the circle."""
    pixels = image.reshape(-1)
    if not (count := min(_MOST_SAMPLES, pixels.size // _PIXELS_A_SAMPLE)):
        return 0
    left, middle, right = pixels.take(_scattered(count, pixels.size)).astype(float)
    bends = np.sort(np.abs(left - middle - middle + right)[middle != 0])
    return 0.605 * float(bends[len(bends) // 2]) if len(bends) else 0
