"""Where the sample is and how the axis leans, which tell what to move. docs/report.md has the conventions."""

import math
import statistics
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import NamedTuple

import numpy as np

from slicefarm.engine.moments import Moments, fit_path, moments_of, noise_of
from slicefarm.model.report import PARTNER_ROWS, Heft, RowCheck, Weight

_LEAST_SEEN, _LEAST_SHARE = 8, 0.1
_FAINT, _CUT = 0.02, 0.1
"""Of the peak. Less than the first is air, and the sample crosses an edge that is darker than air by the second."""
_LEAST_MOVE = 1.0
"""In pixels."""
_ENOUGH_ROWS = 3
_ROUGH = 0.05
"""Of its length: how well a move that is only a lower bound is known anyway."""
_LEAN_DEG = 0.5, 15
_ASLANT_ROWS = 2
_LEAST_SWAY = 0.002
"""Of a row's mass."""


def weight_of(angles_deg: np.ndarray, moments: Moments, size: int) -> Weight | None:
    """Of a sample that stays in view, once it has turned far enough. `size` is the columns to a bin."""
    angles_deg, mass = angles_deg[moments.contained], moments.mass[moments.contained] * size
    position, spread = moments.position[moments.contained] * size, moments.spread[moments.contained] * size**2
    path, sway, mean = fit_path(angles_deg, position), fit_path(angles_deg, mass), float(mass.mean())
    inertia = fit_path(angles_deg, mass * (spread + (position - path.center) ** 2)).center
    return Weight(mean, mean * path.x, mean * path.y, sway.x, sway.y, inertia) if path.leverage < 3 else None


def by_height(checks: Mapping[int, RowCheck]) -> dict[float, RowCheck]:
    """Each by the height at which a tilted axis has the column that this row gives, instead of by its row.

    A row cuts a tilted sample aslant, and so has more of it on the side where that widens. A ball shows no tilt at all.
    """
    weights = {row: check.weight for row, check in sorted(checks.items()) if check.weight}
    shifts = dict[int, float]()
    if len(weights) > 2:
        widening = np.gradient([weight.inertia for weight in weights.values()], list(weights), edge_order=2).tolist()
        shifts = {row: more / weight.mass for (row, weight), more in zip(weights.items(), widening, strict=True)}
    return {row + shifts.get(row, 0): check for row, check in checks.items()}


def is_aslant(tilt_deg: float, columns: int) -> bool:
    """Whether a row cuts the sample at plainly other heights from opposite sides, so that its views need not mirror."""
    return abs(math.tan(math.radians(tilt_deg))) * columns > _ASLANT_ROWS


def least_offset(angles_deg: np.ndarray, lines: np.ndarray, center: float) -> tuple[complex, float] | None:
    """x + iy in bins, for a sample that crosses one edge at a time, and the share of views in which it is not whole.

    Whatever is missing of its mass is put at that edge, although it lies beyond, so the true offset is larger.
    """
    ends = max(1, lines.shape[1] // 64)
    edges = np.stack([lines[:, :ends].mean(axis=1), lines[:, -ends:].mean(axis=1)])
    left, right = edges - (air := edges.min(axis=0))
    above = lines - air[:, None]
    peak = np.quantile(above.max(axis=1), 0.9)
    above *= above > max(_FAINT * peak, 4 * noise_of(lines))
    mass, u = above.sum(axis=1), np.arange(lines.shape[1]) - center
    seen = (air - np.quantile(air, 0.05) < _CUT * peak) & (mass > _LEAST_SHARE * mass.max())
    if seen.sum() < _LEAST_SEEN:
        return None
    edge, cut = np.where(right > left, u[-1], u[0]), left + right > _CUT * peak
    missing = cut * np.maximum(np.quantile(mass[seen], 0.95) - mass, 0)
    position = ((above @ u + missing * edge) / (mass + missing))[seen]
    radians = np.radians(angles_deg[seen])
    (x, y), _, _, sizes = np.linalg.lstsq(np.stack([np.cos(radians), np.sin(radians)], axis=1), position)
    return (complex(x, y), float((cut | ~seen).mean())) if sizes[1] > sizes[0] / 10 else None


class Move(NamedTuple):
    """In pixels: what brings the sample's centre of mass onto the axis."""

    x: float
    y: float
    is_lower_bound: bool = False

    def advice(self, pixel_size_um: float | None) -> Iterator[str]:
        def told(pixels: float) -> str:
            return f"{pixels * pixel_size_um:+z.1f} um ({pixels:+z.1f} px)" if pixel_size_um else f"{pixels:+z.1f} px"

        if math.hypot(self.x, self.y) >= _LEAST_MOVE:
            further = " It leaves the view, so go at least that far, and scan again." * self.is_lower_bound
            yield (
                f"To centre the sample, move x by {told(self.x)} and y by {told(self.y)}.{further} +x moves it towards "
                "higher columns at 0 degrees, and +y does so at 90 degrees."
            )


def move_of(exact: list[tuple[float, float]], least: list[tuple[float, float]]) -> Move | None:
    """From the offsets of the rows in which the sample stays in view, and of those in which it does not."""
    if not (offsets := exact + least):
        return None
    x, y = map(statistics.fmean, zip(*offsets, strict=True))
    return Move(-x, -y, bool(least))


def stand_for_all(exact: list[tuple[float, float]], least: list[tuple[float, float]], rows: int) -> bool:
    """Whether these of so many checked rows tell where the whole sample is. Among loose grains, each has its own."""
    if len(offsets := exact + least) < max(1, min(_ENOUGH_ROWS, rows)):
        return False
    within = max(_LEAST_MOVE * 2 / 3, _ROUGH * math.hypot(*np.mean(offsets, axis=0)) * bool(least))
    return len(offsets) < 2 or math.sqrt(np.var(offsets, axis=0, ddof=1).sum() / len(offsets)) < within


def heft_of(slices: range, angles_deg: np.ndarray, lines: np.ndarray) -> Heft | None:
    """From the sums of their rows, (projection, column). None if the sample does not stay in view."""
    if not (moments := moments_of(lines, noise_of(lines))):
        return Heft(slices.start, slices.stop)
    if moments.contained.mean() < 0.9:
        return None
    path = fit_path(angles_deg[moments.contained], moments.position[moments.contained])
    mass = float(moments.mass[moments.contained].mean())
    return Heft(slices.start, slices.stop, mass, path.x, path.y, path.leverage * path.residual)


def move_by_mass(hefts: Iterable[Heft], slices: range) -> Move | None:
    """If some of these have each of the slices just once, and the sample in them follows the angles."""
    up_to = {slices.start: list[Heft]()}
    for heft in sorted(hefts, key=lambda heft: (heft.start, heft.stop)):
        if heft.start in up_to:
            up_to.setdefault(heft.stop, [*up_to[heft.start], heft])
    if not any(masses := [heft.mass for heft in up_to.get(slices.stop, ())]):
        return None
    x, y, error = np.average([(one.x, one.y, one.error) for one in up_to[slices.stop]], 0, masses).tolist()
    return Move(-x, -y) if error < 2 * _LEAST_MOVE else None


def lean_of(checks: Collection[RowCheck], sigmas: float, size: int) -> float | None:
    """In degrees, if the rows show one beyond so many standard errors. `size` is the rows to a slice.

    About an axis that leans by an angle a, a part at the depth s along the beam is seen a * s rows higher. So a row's
    mass changes by -a times the change from row to row of its first moment in s, which a pair of rows gives.
    """
    weights = {check.row: check.weight for check in checks if check.weight}
    pairs = [(one, other) for row, one in weights.items() if (other := weights.get(row + PARTNER_ROWS))]
    if len(pairs) < 2:
        return None
    seen = np.ravel([(one.cos + other.cos, one.sin + other.sin) for one, other in pairs]) / 2
    due = np.ravel([(one.y - other.y, other.x - one.x) for one, other in pairs]) / (PARTNER_ROWS * size)
    if not due.any() or np.abs(seen).max() < _LEAST_SWAY * statistics.fmean(one.mass for one, _ in pairs):
        return None
    slope = float(seen @ due / (due @ due))
    error = math.sqrt(np.square(seen - slope * due).sum() / (len(due) - 1) / (due @ due))
    lean_deg = math.degrees(math.atan(slope))
    return lean_deg if abs(slope) > sigmas * error and _LEAN_DEG[0] < abs(lean_deg) < _LEAN_DEG[1] else None
