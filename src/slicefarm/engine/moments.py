"""The test for a sample that stays in view.

A row's line integrals have the same sum, the sample's *mass*, at every angle, and their centre of mass follows
c + a cos(angle) + b sin(angle). Whatever disturbs the measurement (noise, a drifting beam, beam hardening) disturbs the
mass as well as its centre, while wrong angles and shifts leave the mass alone. So its scatter sets the tolerance.
"""

import math
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

_FAINT_SHARE, _NOISE_SIGMAS = 0.03, 5
"""A bin belongs to the sample if it exceeds the air by this share of the peak, and by so much of the noise."""
_SMOOTHING = 3
_NOISIEST = 0.3
"""Of the peak. Above it, the sample's outline cannot be told."""
_STEEPEST_AIR = 0.3
_LEVER = 1.5
"""In the sample's widths: how far from its centre an error of mass is taken to act."""
_MASS_CHANGE = 0.07
_MOST_FITTED = 256
_GRID = 1 << 20
"""Float64 lines that are rounded to such steps have exact sums, which the search for the centre relies on."""


@dataclass(frozen=True)
class Moments:
    """One value for each projection. Lengths are in bins."""

    contained: np.ndarray
    """There is air on both sides of the sample."""
    edges: np.ndarray
    """(side, projection): the line integrals at the detector's edges."""
    level: np.ndarray
    """The mean line integral, above the lower edge."""
    mass: np.ndarray
    position: np.ndarray
    spread: np.ndarray
    """The second moment about the centre of mass."""
    width: float
    """A quarter of the shadow's, which for a rod is its RMS width."""
    peak: float
    unseen: float
    """The share of the peak below which the sample is taken for air."""
    shadows: np.ndarray
    """(end, projection): the first and the last bin that are not air."""


def noise_of(lines: np.ndarray) -> float:
    """Of one bin. It shows in the finest detail."""
    fine = np.diff(lines[:: math.ceil(len(lines) / 64)], 3)
    return math.sqrt(float(np.median(fine * fine)) / 0.455 / 20)


def moments_of(lines: np.ndarray, noise: float, dimness: np.ndarray | None = None) -> Moments | None:
    """None if no sample stands out from the air. `noise` is that of a usual bin.

    Where the beam is weak, the variance is `dimness` times as large."""
    bins = lines.shape[1]
    edge, u = max(1, bins // 64), np.arange(bins, dtype=lines.dtype)
    edges = np.stack([lines[:, :edge].mean(axis=1), lines[:, -edge:].mean(axis=1)])
    air = edges.min(axis=0)
    peak = float(np.median(lines.max(axis=1) - air)) - 2 * noise
    least = max(_FAINT_SHARE * peak, _NOISE_SIGMAS * noise * math.sqrt(1 / _SMOOTHING + 1 / edge))
    limits: np.ndarray | float = least
    if dimness is not None:
        of_edges = np.linspace(dimness[:edge].mean(), dimness[-edge:].mean(), bins) / edge
        limits = np.maximum(least, _NOISE_SIGMAS * noise * np.sqrt(dimness / _SMOOTHING + of_edges))[1:-1]
        least = float(np.max(limits))
    if least >= _NOISIEST * peak or np.quantile(np.abs(air), 0.05) > peak:
        return None
    ends = np.rint(np.stack([edges[0], (edges[1] - edges[0]) / (bins - 1)], axis=1) * _GRID) / _GRID
    above = lines - ends @ np.stack([np.ones_like(u), u])
    shadow, margin = np.abs(above[:, :-2] + above[:, 1:-1] + above[:, 2:]) > limits * _SMOOTHING, 1 + bins // 64
    first, last = shadow.argmax(axis=1) + 1 - margin, bins - 2 - shadow[:, ::-1].argmax(axis=1) + margin
    contained = (first >= edge) & (last < bins - edge) & (np.ptp(edges, axis=0) < _STEEPEST_AIR * peak)
    inside = ((u >= first[:, None]) & (u <= last[:, None])).astype(np.float32)

    # The air's level is the line through its means on the two sides, which takes out most of a beam's drift.
    powers = np.stack([np.ones_like(u), u, u * u, u * u * u], axis=1)
    left = (u < first[:, None]).astype(np.float32)
    sides = []
    for side in (left, 1 - inside - left):
        count, place = (side @ powers[:, :2]).T
        sides.append(np.stack([place, np.einsum("ij,ij->i", side, above)]) / np.maximum(count, 1))
    slope = contained * (sides[1][1] - sides[0][1]) / np.maximum(sides[1][0] - sides[0][0], 1)
    level = contained * (sides[0][1] - slope * sides[0][0])
    spans = (inside @ powers).astype(np.float64)
    mass, *sums = ((above * inside) @ powers[:, :3]).T - level * spans[:, :3].T - slope * spans[:, 1:].T
    contained &= mass > 0
    position, square = sums / np.where(contained, mass, 1)
    width = float(np.quantile(last - first, 0.9)) / 4
    return Moments(
        contained,
        edges,
        lines.mean(axis=1) - air,
        mass,
        position,
        square - position * position,
        width,
        peak,
        least / peak,
        np.stack([first, last]),
    )


def without_covered_views(moments: Moments, bins: int) -> Moments:
    """A long plate that covers both edges passes for a weaker beam. But that would leave the mass as it was."""
    air, whole = moments.edges.min(axis=0), np.quantile(moments.mass, 0.95)
    is_covered = (2 * moments.mass < whole) & (4 * bins * (air - np.quantile(air, 0.05)) > whole)
    return replace(moments, contained=moments.contained & ~is_covered)


def mass_change(angles_deg: np.ndarray, mass: np.ndarray) -> float:
    """As a share, or 0 if noise explains it. Beam hardening repeats every half turn, and does not count."""
    radians = np.radians(2 * angles_deg)
    terms = np.stack([np.ones_like(radians), np.cos(radians), np.sin(radians)], axis=1)
    left = mass - terms @ np.linalg.lstsq(terms, mass)[0]
    whole, unexplained = ([part.mean() for part in np.array_split(values, 8)] for values in (mass, left))
    noise = np.diff(left).std() / math.sqrt(len(mass) / 8)
    return float(np.ptp(whole) / max(whole) * (np.ptp(unexplained) > _MASS_CHANGE * mass.mean() + 5 * noise))


class Path(NamedTuple):
    """The sinusoid that fits the centres of mass best."""

    center: float
    x: float
    y: float
    residual: float
    """RMS."""
    jitter: float
    """The part of the residual that differs from one projection to the next."""
    leverage: float
    """How much an error of all positions can change the centre. It is 1 for a full turn, and huge for a short arc."""


def fit_path(angles_deg: np.ndarray, position: np.ndarray) -> Path:
    radians = np.radians(angles_deg)
    terms = np.stack([np.ones_like(radians), np.cos(radians), np.sin(radians)])
    inverse = np.linalg.inv(terms @ terms.T / len(radians) + 1e-12 * np.eye(3))
    fitted = inverse @ (terms @ position) / len(radians)
    left = position - fitted @ terms
    residual = math.sqrt(left @ left / (len(left) - 3))
    jitter = min(residual, float(np.diff(left).std()) / math.sqrt(2))
    center, x, y = fitted.tolist()
    return Path(center, x, y, residual, jitter, math.sqrt(abs(inverse[0, 0])))


def could_be_a_drift(angles_deg: np.ndarray, position: np.ndarray, within: float, size: float) -> bool:
    """Whether the path fits `within` so much (RMS), once the picture may creep aside by about `size` during the scan.

    Over half a turn, a large enough creep fits nearly any path. So its size counts against it, as the residual does.
    """
    radians, time = np.radians(angles_deg), np.linspace(-1, 1, len(position))
    creeps = np.polynomial.legendre.legvander(time, 3)[:, 1:] * size / [2, 4, 8]
    terms = np.c_[np.ones_like(radians), np.cos(radians), np.sin(radians), creeps]
    scale = within * math.sqrt(len(position))
    terms, wanted = np.r_[terms / scale, np.eye(6)[3:]], np.r_[position / scale, 0, 0, 0]
    left = wanted - terms @ np.linalg.lstsq(terms, wanted)[0]
    return bool(left @ left < 2)


def tolerance(mass: np.ndarray, width: float) -> float:
    """The residual that the measurement's own errors explain."""
    return float(_LEVER * width * mass.std() / mass.mean())


class Stretch(NamedTuple):
    """How much larger the angles would have to be, as a share, for a sinusoid to fit best."""

    share: float
    error: float
    """What the residual could account for."""


def fit_stretch(radians: np.ndarray, values: np.ndarray, drift: float = 0) -> Stretch:
    """By the Gauss-Newton method. The values may have drifted by so much from the first to the last."""
    radians, share = radians - radians.mean(), 0.0
    for _ in range(6):
        terms = np.stack([np.ones_like(radians), np.cos(radians * (1 + share)), np.sin(radians * (1 + share))])
        solve = np.linalg.inv(terms @ terms.T + 1e-9 * np.eye(3)) @ terms
        fitted = solve @ values
        change = radians * (fitted[2] * terms[1] - fitted[1] * terms[2])
        left, change = values - fitted @ terms, change - solve @ change @ terms
        weight = change @ change + 1e-30
        step = np.clip(left @ change / weight, -0.3, 0.3)
        share, left = share + step, left - step * change
        if abs(step) < 0.015:
            break
    slow, noise = max(left[1:] @ left[:-1], 0), left @ left / len(left)
    drifted = drift * (np.linspace(0, 1, len(change)) @ change) / weight
    return Stretch(float(share), math.sqrt((slow / 4 + noise) / weight + drifted * drifted))


def best_scale(angles_deg: np.ndarray, position: np.ndarray) -> tuple[float, float]:
    """The factor for the angles with which the positions fit best, and its residual."""
    step = math.ceil(len(position) / _MOST_FITTED)
    angles_deg, position, span = angles_deg[::step], position[::step], max(float(np.ptp(angles_deg)), 1e-9)
    factors = [math.degrees(1), math.radians(1), *(np.geomspace(90, 1500, 60) / span).tolist()]
    for _ in range(2):
        residual, best = min((fit_path(angles_deg * factor, position).residual, factor) for factor in factors)
        factors = (best * np.linspace(0.975, 1.025, 21)).tolist()
    return best, residual
