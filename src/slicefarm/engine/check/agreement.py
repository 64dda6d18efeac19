"""The tests that hold for a sample of any width: projections from nearly one direction look alike, and those from
opposite directions are mirror images.

Differences are mean squares. Each is held against the *variation*, the difference between two projections picked at
random. Lines are binned so coarsely that nothing in view moves by a bin from one projection to the next.
"""

import functools
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from slicefarm.engine.angles import between
from slicefarm.engine.center.mirror import misfits_and_powers
from slicefarm.engine.check.sinogram import binned
from slicefarm.engine.medians import running_median
from slicefarm.model.selection import turns as turns_of

_LEAST_BINS, _MOST_BINS = 16, 64
_WIDEST_STEP_DEG = 4.5
_LEAST_PAIRS, _NEAREST, _LEAST_OVER_STEPS = 12, 4, 3
_LEAST_VARIATION, _LEAST_OVER_NOISE = 0.015**2, 10
_LEAST_CONTRAST, _LEAST_OVER_CHANGES = 0.01**2, 1.3
_LEAST_STARVED_VARIATION = 0.07**2
"""Stripes that sway change the light by less, and as smoothly as a sample does that turns."""
_STARVED_BINS, _STARVED_JUMP, _SPOT = 20, 12, 8
"""A stray photon can outshine a dense sample so many times, and makes a jump of its own."""
_DENSE, _PATCHY = 2, 8
"""Beyond this p, noise is measured by its mean. Under one count, pixels are mended and clamped in patches, which makes
their noise so many times what the finest detail shows."""
_LEAST_IN_A_TURN, _MOST_TURNS = 32, 64
_JUMP_WINDOW, _MISSED_OUTLIERS = 7, 0.1
_TOGETHER = 0.15
"""The least correlation between the directions in which the two halves of a shaken picture move."""
_AIR, _LEAST_AIR = 0.1, 5
"""Air never has more than this share of the largest p. It takes so many coarse bins of it to show the beam."""
_MOST_OVER_AIR = 8
"""So few bins may show only one part in so many of the stripes' variation."""
_DETAILS = 24
"""So many of them fit across the view."""
_LASTING, _AS_LASTING = 0.35, 0.85
"""The least correlation of neighbours' grain, and the share of it that opposite views must have."""
NEAR_MIDDLE = 0.15
"""Of the width."""
_BEAM_PATTERNS, _LEAST_MOVE = 2, 0.1
"""So many patterns that stand still are put down to the beam, and a change must match a move by so many bins."""


class Steps(NamedTuple):
    """Between each projection and the next in the order of their angles."""

    earlier: np.ndarray
    later: np.ndarray
    degrees: np.ndarray
    whole: np.ndarray
    shift: np.ndarray
    """In coarse bins."""
    shape: np.ndarray
    """The difference that is left once the shift is taken out."""


class Views:
    def __init__(
        self, angles_deg: np.ndarray, lines: np.ndarray, flat_lines: np.ndarray, outliers: np.ndarray, beam: float
    ) -> None:
        """`outliers` is what was taken out of some lines. Others that are like them may have been missed."""
        self.angles_deg = angles_deg
        gaps = np.diff(np.unique(np.mod(angles_deg, 360).round(3)))
        self.step_deg = float(np.quantile(gaps, 0.75)) if len(gaps) else 360.0
        self.missed_deg = np.abs(np.mod(np.abs(angles_deg - angles_deg[0]), 360) - 180)
        """How far each projection is from being opposite the first."""
        near = self.missed_deg.min() <= min(_WIDEST_STEP_DEG, 2 * self.step_deg)
        self.opposite = int(self.missed_deg.argmin()) if near else None
        bins = np.clip(1 / math.radians(self.step_deg), _LEAST_BINS, _MOST_BINS)
        self.bin = max(1, round(lines.shape[1] / bins))
        """The sinogram's bins to a coarse one."""
        coarse = binned(lines, self.bin)
        self.lines, self._fine = _smoothed(coarse), lines
        self.variation = _variation(self.lines)
        # Photon noise shows in the finest detail, and a flickering beam in the flats.
        self.noise = _fine_noise(lines[:: math.ceil(len(lines) / 64)], beam) / self.bin * 3 / 8
        self._moved_stripes = self.drift = self.trend = 0.0
        """How far the flats differ over a good part of the row, in p: from each other, and the later from the rest."""
        if len(flat_lines) > 1:
            parts = levelled(binned(flat_lines, flat_lines.shape[1] // 8))
            self.drift = float(np.ptp(parts, axis=0).max())
            self.trend = float(np.ptp([half.mean(axis=0) for half in np.array_split(parts, 2)], axis=0).max())
            flats = levelled(_smoothed(binned(flat_lines, self.bin)))
            self._moved_stripes = float(np.subtract(*(half.mean(axis=0) for half in np.array_split(flats, 2))).var())
            flicker = np.diff(flats, axis=0).var(axis=1)
            self.noise = max(self.noise, float(np.quantile(flicker, 0.75)))
        taken = _smoothed(binned(outliers, self.bin)).var(axis=1) if len(outliers) else np.zeros(1)
        self.noise += _MISSED_OUTLIERS * float(taken.sum()) / len(lines)
        self._outlier = float(np.quantile(taken, 0.9))
        self.varies = self.variation > max(_LEAST_VARIATION, _LEAST_OVER_NOISE * self.noise)
        contrast = float(levelled(self.lines.mean(axis=0)[None]).var())
        self.has_sample = self.varies or contrast > max(_LEAST_CONTRAST, self.noise, 2 * self.variation)
        slopes = np.gradient(self.lines, axis=1)
        self.sharpness, self.turning_sharpness = float(slopes.var(axis=1).mean()), float(slopes.var(axis=0).mean())
        """The difference that a shift by one coarse bin makes, of the whole picture or of what turns in it."""
        self.usual_sharpness = float(np.median(slopes.var(axis=1)))
        """A laminate's is far less than the mean, which its few views edge on make."""

    @functools.cached_property
    def turns(self) -> list[np.ndarray]:
        """Stretches of time in each of which the sample is seen from all sides, if there are several."""
        steps = np.abs(np.mod(np.diff(self.angles_deg) + 180, 360) - 180)
        low, high = np.quantile(steps, [0.25, 0.75])
        if high > 1.5 * low or steps.sum() < 300:  # A stage turns steadily, and a shuffled list does not.
            return []
        turns = list(map(np.array, full_turns(self.angles_deg.tolist())))
        if len(turns) < 2:  # As with golden steps, of which three make a turn.
            count = min(round(steps.sum() / 360 + 0.01), len(self.lines) // _LEAST_IN_A_TURN, _MOST_TURNS)
            turns = np.array_split(np.arange(len(self.lines)), count) if count > 1 else []
        turning = turns and np.median([_variation(self.lines[turn]) for turn in turns]) > self.variation / 5
        return turns if turning else []

    def difference(self, one: int, other: int) -> float:
        return float(levelled(self.lines[[one]] - self.lines[other]).var())

    @functools.cached_property
    def _gliding(self) -> np.ndarray:
        """Blurred before they are binned. In the plain ones, a thin detail rests in a bin and then hops to the next."""
        sums = np.pad(self._fine, [(0, 0), (self.bin // 2 + 1, (self.bin - 1) // 2)], "edge").cumsum(
            axis=1, dtype=float
        )
        return _smoothed(binned((sums[:, self.bin :] - sums[:, : -self.bin]) / self.bin, self.bin))

    def steps(self, chosen: np.ndarray | None = None) -> Steps | None:
        """None if too few of the chosen projections have a close neighbour."""
        chosen = np.arange(len(self.lines)) if chosen is None else chosen
        around = np.mod(self.angles_deg[chosen], 360).round(3)
        order = np.argsort(around, kind="stable")
        degrees = np.mod(np.roll(around[order], -1) - around[order], 360)
        close = degrees <= min(_WIDEST_STEP_DEG, 2 * self.step_deg)
        if close.sum() < _LEAST_PAIRS:
            return None
        earlier, later = chosen[order][close], chosen[np.roll(order, -1)][close]
        change = levelled(self._gliding[later] - self._gliding[earlier])
        slope = levelled(np.gradient(self._gliding[later] + self._gliding[earlier], axis=1) / 2)
        whole, along, steep = (_mean_products(*pair) for pair in ((change, change), (change, slope), (slope, slope)))
        shift = np.clip(-along / np.maximum(steep, 1e-12), -2, 2)
        return Steps(earlier, later, degrees[close], whole, shift, whole + 2 * shift * along + shift * shift * steep)

    def change_in_air(self, steps: Steps) -> float:
        """How much neighbours differ where the sample never comes, which is the beam's doing. 0 if there is no air."""
        return self._in_air(self.lines[steps.later] - self.lines[steps.earlier])

    @property
    def only_sways(self) -> bool:
        """Whether the air goes to and fro about as much as the rest varies, so that no sample need have turned."""
        return self.variation < min(_LEAST_STARVED_VARIATION, _MOST_OVER_AIR * 2 * self._in_air(_brisk(self.lines)))

    def _in_air(self, changes: np.ndarray) -> float:
        darkest = self.lines.max(axis=0)
        air = np.flatnonzero(darkest < _AIR * darkest.max())
        if len(air) < _LEAST_AIR:
            return 0
        return float(np.linalg.lstsq(np.vander(air, 2), changes[:, air].T)[1].mean()) / (len(air) - 2)

    @property
    def details(self) -> "Views":
        """Without anything as broad as the beam's stripes."""
        lines, reach = self._fine, max(1, self._fine.shape[1] // _DETAILS)
        bends = lines[:, reach:-reach] - (lines[:, 2 * reach :] + lines[:, : -2 * reach]) / 2
        return Views(self.angles_deg, bends, bends[:0], bends[:0], math.inf)

    def turns_differ(self, steps: Steps) -> bool:
        """Whether neighbours from different turns differ more than their distance explains, going by a single turn."""
        if not (within := [own for turn in self.turns if (own := self.steps(turn))]):
            return False
        usual, step_deg = np.median([(own.whole.mean(), own.degrees.mean()) for own in within], axis=0)
        near = steps.degrees <= np.median(steps.degrees)
        explained = 3 * (usual * min(1, steps.degrees[near].mean() / max(step_deg, 1e-3)) + self.noise)
        orderly = usual < self.variation / 5 + 3 * self.noise
        plainly = steps.whole[near].mean() > explained + max(self.variation / 500, _LEAST_CONTRAST / 2)
        others = {len(self.turns) // 2, len(self.turns) - 1}
        return bool(orderly and (plainly or any(self._details_moved(self.turns[k], usual) for k in others)))

    def _details_moved(self, turn: np.ndarray, usual_step: float) -> bool:
        """Since the first turn. Unlike noise, such a difference lasts from one angle to the next, and unlike the
        beam's stripes, it travels across the detector. A shift of the whole picture is judged elsewhere."""
        first = self.turns[0]
        sides = between(self.angles_deg[first], self.angles_deg[turn], 360)
        if (close := np.minimum(sides.behind, sides.ahead) <= _WIDEST_STEP_DEG / 2).sum() < _LEAST_IN_A_TURN:
            return False
        forwards = sides.forwards[close, None]
        before, after = (self.lines[first[side[close]]] for side in (sides.before, sides.after))
        then = before + forwards * (after - before)
        change, slope = levelled(self.lines[turn[close]] - then), levelled(np.gradient(then, axis=1))
        others = np.linalg.eigh(change.T @ change)[1][:, :-_BEAM_PATTERNS]
        change, slope = change @ others, slope @ others
        change -= slope * (_mean_products(change, slope) / (_mean_products(slope, slope) + 1e-12))[:, None]
        lasting, chance = (change[1:] * change[:-1]).mean(), change.var() / math.sqrt(change.size / 3)
        blurred = usual_step * float((forwards * (1 - forwards)).mean())
        return bool(lasting > 6 * chance + blurred + self.sharpness * (_LEAST_MOVE / self.bin) ** 2)

    def jumps(self, steps: Steps) -> np.ndarray:
        """The projections that differ from their neighbour far more than those around them do."""
        rim = self.sharpness * (self.lines.shape[1] / 2 * math.radians(self.step_deg)) ** 2
        usual = np.maximum(running_median(steps.whole, _JUMP_WINDOW // 2), max(self.noise, rim / 10))
        return np.asarray(
            steps.later[steps.whole > np.maximum(25 * usual, max(0.03 * self.variation, 3 * self._outlier))]
        )

    def jolts(self, steps: Steps) -> np.ndarray:
        """How much further each step shifts the picture than those around it do, or 0 if that is nothing unusual."""
        beyond = np.abs(steps.shift - running_median(steps.shift, _JUMP_WINDOW // 2))
        usual = max(float(np.quantile(beyond, 0.9)), math.sqrt(self.noise / self.sharpness / self.lines.shape[1]))
        return np.asarray(beyond * (beyond > 10 * usual) * (steps.shape < steps.whole / 2))

    def has_still_part(self, opposite: int) -> bool:
        """Whether this projection is no mirror image of the first, although what differs between them mirrors."""
        difference = self.lines[opposite] - self.lines[0]
        whole = self.mirror_misfits([opposite], 0.5)[0]
        turning = self._misfits(self._fine[0] - self._fine[opposite], difference[None], 0.5)[0]
        turns = self.difference(0, opposite) > self.variation / 10
        return bool(turns and whole > 3 * self.noise + 5 * turning + self.variation / 20)

    def has_mirrored_details(self, least_overlap: float) -> bool | None:
        """Whether the opposite view is about as like the first as their neighbours are like them.

        None if that cannot show, because little turns or the beam's stripes have moved."""
        if self.opposite is None or not (steps := self.steps()) or self.missed_deg.min() > 1.01 * self.step_deg:
            return None
        ends = self.angles_deg[[0, self.opposite], None]
        apart = np.abs(np.mod(self.angles_deg[steps.later] - ends + 180, 360) - 180)
        usual = float(steps.whole[np.argsort(apart)[:, :_NEAREST]].mean(axis=1).max())
        other_stripes = max(2 * self._moved_stripes, self.of_dimming(self.opposite))
        if self.variation < _LEAST_OVER_STEPS * usual or other_stripes > usual:
            return None
        return bool(self.mirror_misfits([self.opposite], least_overlap)[0] < 1.5 * usual + self.variation / 20)

    def has_mirrored_grain(self) -> bool | None:
        """The same for the finest details that last from one view to the next, about an axis near the middle.

        The beam's stripes are broader. None if those details are lost in the noise."""
        bins = self._fine.shape[1]
        size = max(2, round(bins * math.radians(self.step_deg) * 0.8))
        if self.opposite is None or self.missed_deg.min() > 1.01 * self.step_deg or 40 * size > bins:
            return None
        apart = np.abs(np.mod(self.angles_deg - self.angles_deg[[0, self.opposite], None] + 180, 360) - 180)
        ends = self._fine[np.argsort(apart, kind="stable")[:, :_NEAREST]]
        further = self._fine[np.argsort(apart, kind="stable")[:, len(self._fine) // 8 :][:, :_NEAREST]]
        both = (some - self._fine.mean(axis=0) for some in (ends, further))
        one, other = (_blurred(some - _blurred(some, 5 * size), size) for some in both)
        if 2 * (one * other).sum() > _LASTING / 2 * (one * one + other * other).sum():
            return None  # It stays in its columns, as the rim of a round sample or a stripe does.
        shares = []
        for lines in (ends - self._fine.mean(axis=0), ends):  # What stands still may be the sample's, or not.
            grain = lines - _blurred(lines, 5 * size)
            grain = grain.clip(*np.quantile(grain, [0.03, 0.97]))  # A white spot would outweigh it all.
            one, other = (_blurred(some, size) for some in (grain[:, 1:], grain[:, :-1]))
            if not (usual := 2 * (one * other).sum() / (one * one + other * other).sum()) > _LASTING:
                return None
            pairings = np.arange(round(bins * (1 - 2 * NEAR_MIDDLE)), round(bins * (1 + 2 * NEAR_MIDDLE)))
            misfit, power = misfits_and_powers(grain[:, :1], size, pairings)
            shares.append((1 - (misfit / power).min()) / usual)
        return bool(max(shares) > _AS_LASTING)

    def halves_shift_together(self, steps: Steps) -> bool:
        """A stage that shakes moves the whole picture. Noise and layers seen aslant give each half its own shifts."""
        change = self.lines[steps.later] - self.lines[steps.earlier]
        slope = np.gradient(self.lines[steps.later] + self.lines[steps.earlier], axis=1)
        halves = np.array_split(levelled(change) * levelled(slope), 2, axis=1)
        left, right = (np.sign(np.diff(half.sum(axis=1))) for half in halves)
        return bool((left * right).mean() > _TOGETHER)

    def of_dimming(self, other: int) -> float:
        """The difference from the first view that other stripes may make, if the beam's strength has changed too."""
        return float((self.lines[other].mean() - self.lines[0].mean()) / 8) ** 2

    def mirror_misfits(self, others: Sequence[int], least_overlap: float) -> np.ndarray:
        """How much each of these projections differs from the first's mirror image, about the axis that suits best."""
        return self._misfits(self._fine[0], self.lines[list(others)], least_overlap)

    def _misfits(self, fine: np.ndarray, others: np.ndarray, least_overlap: float) -> np.ndarray:
        """The fine line is binned anew for each axis. Interpolating between coarse bins would alias a regular array."""
        bins, lines = others.shape[1], others.astype(np.float64)
        line = np.convolve(fine, np.repeat([1, 2, 1], self.bin) / (4 * self.bin), "valid")
        u, reach = np.arange(bins), min(bins * (1 - least_overlap), bins - 5)
        places = bins - 1 - u + np.arange(-reach, reach, 0.25)[:, None]  # (axis, bin)
        overlap = (places >= 0) & (places <= bins - 1)
        mirrored = np.interp(places * self.bin, np.arange(len(line)), line) * overlap
        count = overlap.sum(axis=1, keepdims=True)
        squares = (lines * lines) @ overlap.T - 2 * lines @ mirrored.T + (mirrored * mirrored).sum(axis=1)
        ramp = (u - overlap @ u[:, None] / count) * overlap
        for drift in (overlap / np.sqrt(count), ramp / np.linalg.norm(ramp, axis=1, keepdims=True)):
            squares -= (lines @ drift.T - (mirrored * drift).sum(axis=1)) ** 2
        return _least_between(squares / count.T)


def starved_views(angles_deg: np.ndarray, lines: np.ndarray) -> Views | None:
    """Of a dense sample, if it is seen to turn. They can tell on the order and the unit of the angles, but no more.

    The logarithm of a few counts is mostly noise, so each line's mean light is added first. That noise is known only
    roughly, but it cannot exceed the change from one frame to the next, whatever the angles are said to be.
    """
    if not np.quantile(lines, 0.9) > _DENSE:
        return None
    views = _tamed(angles_deg, np.exp(-lines))
    views.noise = float(levelled(np.diff(views.lines, axis=0)).var())
    turning = levelled(_brisk(views.lines))  # A drifting beam also changes by small steps.
    turns = 2 * turning.var() > _LEAST_OVER_CHANGES * np.diff(turning, axis=0).var()
    return views if turns and views.variation > _LEAST_STARVED_VARIATION else None


def starved_jump(angles_deg: np.ndarray, lines: np.ndarray) -> int | None:
    """The first projection of a dense sample that is unlike its neighbour. Most steps are sound, and show the noise."""
    if not np.quantile(lines, 0.9) > _DENSE:
        return None
    light = np.exp(-lines)
    bright = np.quantile(light, 0.9, axis=1, keepdims=True)
    has_spot, light = (light > _SPOT * bright).any(axis=1), np.minimum(light, 2 * bright)
    views = _tamed(angles_deg, binned(light, max(1, lines.shape[1] // _STARVED_BINS)))
    if views.variation < _LEAST_STARVED_VARIATION or not (steps := views.steps()):
        return None
    usual = np.maximum(running_median(steps.whole, _JUMP_WINDOW // 2), np.median(steps.whole))
    is_large = steps.whole > np.maximum(_STARVED_JUMP * usual, 0.3 * views.variation)
    around = np.median([np.roll(steps.whole, k) for k in (-3, -2, 2, 3)], axis=0)
    is_large &= around < 2 * np.median(steps.whole)  # Gaps that flash as they are seen edge on open by degrees.
    jumps = steps.later[is_large & ~has_spot[steps.earlier] & ~has_spot[steps.later]]
    return int(jumps[0]) if len(jumps) else None


def _tamed(angles_deg: np.ndarray, light: np.ndarray) -> Views:
    return Views(angles_deg, -np.log1p(light / light.mean(axis=1, keepdims=True)), light[:0], light[:0], math.inf)


def full_turns(angles_deg: Sequence[float]) -> list[range]:
    """Those with enough projections for a slice."""
    return [turn for turn in turns_of(angles_deg) if len(turn) >= _LEAST_IN_A_TURN]


def _fine_noise(lines: np.ndarray, beam: float) -> float:
    """The variance of a bin's change from one line to the next. In a dense sample it is far above its median."""
    fine, depth = np.diff(np.diff(lines, axis=0), 3) ** 2 / 20, lines[1:, 1:-2]
    weights = (depth > _DENSE) * np.where(depth > math.log(max(beam, 1)), _PATCHY, 1)
    return float(max(np.median(fine) / 0.455, (fine * weights).mean()))


def _least_between(misfits: np.ndarray) -> np.ndarray:
    """The floor of the parabola through each row's least value. A sharp view misfits even between two axes tried."""
    least, at = misfits.min(axis=1), misfits.argmin(axis=1)
    beside = np.pad(misfits, ((0, 0), (1, 1)), "reflect")
    before, after = (beside[np.arange(len(at)), at + step] for step in (0, 2))
    return np.asarray(np.maximum(0, least - (before - after) ** 2 / (8 * (before + after - 2 * least) + 1e-30)))


def _brisk(lines: np.ndarray) -> np.ndarray:
    """Without what changes only slowly through the scan."""
    slow = np.linalg.qr(np.vander(np.linspace(-1, 1, len(lines)), 4))[0]
    return np.asarray(lines - slow @ (slow.T @ lines))


def _variation(lines: np.ndarray) -> float:
    return 2 * float(levelled(lines - lines.mean(axis=0)).var())


def _blurred(lines: np.ndarray, size: int) -> np.ndarray:
    """By a running mean, twice. A slope runs on beyond the ends."""
    lines = np.pad(lines, [(0, 0), (0, 0), (size + 1, size - 1)], "reflect", reflect_type="odd")
    for _ in range(2):
        sums = lines.cumsum(axis=2, dtype=float)
        lines = (sums[..., size:] - sums[..., :-size]) / size
    return lines


def _smoothed(lines: np.ndarray) -> np.ndarray:
    return np.asarray((lines[:, :-2] + 2 * lines[:, 1:-1] + lines[:, 2:]) / 4)


def levelled(lines: np.ndarray) -> np.ndarray:
    """Without their mean and their slope, which a drifting beam changes."""
    ramp = np.linspace(-1, 1, lines.shape[1], dtype=np.float32)
    basis = np.stack([np.full_like(ramp, 1 / math.sqrt(len(ramp))), ramp / np.linalg.norm(ramp)])
    return np.asarray(lines - (lines @ basis.T) @ basis)


def _mean_products(one: np.ndarray, other: np.ndarray) -> np.ndarray:
    return np.asarray(np.einsum("ij,ij->i", one, other) / one.shape[1])
