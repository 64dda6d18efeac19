"""Examines one row: which symptoms it has, and where it puts the axis. docs/report.md explains the limits."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from slicefarm.engine.center.extrapolating import without_reach
from slicefarm.engine.center.looks import tamed
from slicefarm.engine.center.matching import BORNE_OUT, PRECISE, ROW_EVIDENCE, Facing
from slicefarm.engine.center.review import Review
from slicefarm.engine.center.rivals import is_near
from slicefarm.engine.check.agreement import NEAR_MIDDLE, Views, starved_jump, starved_views
from slicefarm.engine.check.mixups import ends_like_the_flats, mixups_of
from slicefarm.engine.check.order import Order
from slicefarm.engine.check.placing import is_aslant, least_offset, weight_of
from slicefarm.engine.check.sinogram import Sinogram, binned
from slicefarm.engine.full_turn import is_one_sided, is_stitched
from slicefarm.engine.medians import running_median
from slicefarm.engine.moments import (
    Moments,
    best_scale,
    could_be_a_drift,
    fit_path,
    fit_stretch,
    mass_change,
    moments_of,
    noise_of,
    tolerance,
    without_covered_views,
)
from slicefarm.engine.outliers import without_outliers
from slicefarm.model.report import Estimate, RowCheck, Symptom
from slicefarm.model.selection import runs_of
from slicefarm.model.wedges import arc_deg

Symptoms = dict[Symptom, float]

LEAST_PROJECTIONS, LEAST_COLUMNS = 16, 24
_MOST_RUNS, _MOSTLY_LIT = 100, 0.97
_LEAST_RESIDUAL = 0.35
"""In columns. Good stages stay below it."""
_ORDINARY_DRIFT = 0.07
"""Of the width. A stage or a source may creep by so much, so whatever that explains refuses no file."""
_LEAST_JOLT, _SHOULDER = 2, 0.25
_SLIGHTLY, _PLAINLY = 0.04, 0.15
"""Shares of the variation by which opposite views fail to mirror. The first is for a wide sample."""
_LONG_RUN, _EMPTY, _EMPTY_STEPS = 0.3, 0.02, 9
"""Noise alone spans four to eight of its usual steps from bin to bin."""
_DARKER = 2
"""In p = -ln T, as in native/engine.h."""
_LEAST_STRETCH, _PLAIN_STRETCH = 0.025, 0.08
_DRIFTING = 0.25
"""The standard error that a drifting beam gives, as a share of the most that it can do."""
_CLEAR_OVERLAP = 0.95
"""A few directions of a half acquisition often match by chance, but not with this correlation."""
_LEAST_OVERLAP = 0.3
_ROWS_FOR_GRAIN = 4
"""One row's grain fails to mirror by chance too often."""
_MIRRORED = {"scale", "stretch", "unmirrored"}
_SHORT_ARC_DEG = 7
"""A full turn in radians is less."""


@np.errstate(all="ignore")
def examine(sinogram: Sinogram, row: int, angles_deg: Sequence[float] | None = None) -> RowCheck:
    """Judges the projections so far. Other angles than the scan's own may be tried."""
    check = _by_views(sinogram, row, angles_deg)
    if check.symptoms or check.blocked or check.by_mass or sinogram.absent:
        return check
    planned = np.array(sinogram.settings.angles_deg if angles_deg is None else angles_deg, np.float64)
    symptoms = Symptoms()
    if order := Order.of(planned[: sinogram.projections], sinogram.lines):
        if (jump := order.jump()) is not None:
            symptoms["jump"] = sinogram.numbers[jump]
        elif order.turns_twice_as_far():
            symptoms["stretch"] = 2
    return replace(check, has_sample=True, varies=True, symptoms=symptoms) if symptoms else check


def _by_views(sinogram: Sinogram, row: int, angles_deg: Sequence[float] | None) -> RowCheck:
    settings, lines = sinogram.settings, sinogram.lines
    lit = (sinogram.lit[0], sinogram.lit[-1]) if len(sinogram.lit) < _MOSTLY_LIT * settings.columns else None
    count, has_come = len(lines) - len(sinogram.absent), np.isin(range(len(lines)), sinogram.absent, invert=True)
    plain = RowCheck(row=row, projections=count, skipped=sinogram.skipped, beam=sinogram.beam, lit=lit)
    if count < LEAST_PROJECTIONS or len(sinogram.lit) < LEAST_COLUMNS:
        return plain
    if symptoms := _unlike_transmissions(lines):
        return replace(plain, has_sample=True, symptoms=symptoms)
    planned = np.array(settings.angles_deg if angles_deg is None else angles_deg, np.float64)
    raw, lines = lines, without_outliers(planned[: len(lines)], lines)
    outliers = lines[:0] if lines is raw else (raw - lines)[(raw != lines).any(axis=1)]
    odd = _odd_projections(lines)
    plain = replace(plain, mixups=mixups_of(sinogram, ~odd), ends_like_flats=ends_like_the_flats(raw))
    least, out = _least_offset(sinogram, planned, lines, settings.center) if odd.any() else (None, 0)
    if least and 2 * math.hypot(*least) > len(sinogram.lit):  # It only passes through the view.
        return replace(plain, has_sample=True, least_offset=least, symptoms={"leaves": out})
    odd &= ~_turning_into_view(planned[: len(lines)], lines.mean(axis=1), odd)
    odd &= ~_edge_on(lines) if odd.any() else odd
    plain = replace(plain, is_among_flats=_are_among_flats(lines, odd))
    runs = runs_of(sinogram.numbers[index] for index in np.flatnonzero(odd & has_come).tolist())[:_MOST_RUNS]
    used = np.flatnonzero(~odd & has_come)
    if len(used) < LEAST_PROJECTIONS:
        return replace(plain, blocked=runs)
    angles, lines = planned[used], lines[used] if len(used) < len(lines) else lines
    views = Views(angles, lines, sinogram.flat_lines, outliers, sinogram.beam)
    if not views.varies and (starved := starved_views(angles, raw[used])):  # Wrong angles make false outliers.
        of_order = _judge_views(sinogram, starved, used, arc_deg(planned.tolist()), is_wide=False, has_air=False)
        if of_order.keys() & {"short_arc", "disorder"}:
            return replace(plain, has_sample=True, varies=True, symptoms=of_order, blocked=runs)
    jump = starved_jump(angles, raw[used])
    if jump is not None and not views.varies:
        return replace(
            plain, has_sample=True, varies=True, symptoms={"jump": sinogram.numbers[used[jump]]}, blocked=runs
        )
    if not views.has_sample:
        return replace(plain, blocked=runs)
    moments = moments_of(lines, noise_of(lines), sinogram.dimness)
    moments = moments and without_covered_views(moments, lines.shape[1])
    by_mass = offset = by_mirror = by_turning = None
    still = False
    contained = moments and moments.contained.mean() > 0.9 and moments.contained.sum() >= LEAST_PROJECTIONS
    if moments and contained:
        symptoms, by_mass, offset = _judge_moments(sinogram, views, moments)
    opposites = {frame for choice in sinogram.opposites for frame in choice.frames}
    if angles_deg is None and opposites and opposites.issubset(used.tolist()):
        by_mass, by_mirror, by_turning, still = _mirror_centers(sinogram, by_mass)
        if (own := by_turning or by_mirror or by_mass) and _is_contradicted(sinogram, own, bool(by_turning)):
            by_mass, by_mirror, by_turning = None, replace(own, noise=settings.columns / 4), None
    axis = by_turning or by_mirror
    center, far_side = axis.center if axis and settings.center is None else settings.center, None
    if center is not None and is_one_sided(settings, center, sinogram.lit):
        far_side = int(2 * center < sinogram.lit[0] + sinogram.lit[-1])
    if moments and not contained:
        symptoms = _judge_edges(moments, far_side)
    is_wide, least = not contained and _is_wide(lines, far_side), None
    if views.varies and (is_wide or not views.only_sways):
        of_views = _judge_views(sinogram, views, used, arc_deg(planned.tolist()), is_wide, has_air=not is_wide)
        if "scale" in symptoms:  # With the wrong scale, one turn looks like several that differ.
            of_views.pop("turns", None)
        if "stretch" in of_views and moments and contained:  # A plate's edge or a pin's tip mirrors badly.
            width = fit_stretch(2 * np.radians(angles[moments.contained]), moments.spread[moments.contained])
            if not abs(1 + width.share - of_views["stretch"]) / 5 < width.error < _PLAIN_STRETCH:
                del of_views["stretch"]
        still = still or ((opposite := views.opposite) is not None and views.has_still_part(opposite))
        symptoms = {
            symptom: size for symptom, size in of_views.items() if not (still and symptom in _MIRRORED)
        } | symptoms
    if jump is not None and not symptoms:
        symptoms["jump"] = sinogram.numbers[used[jump]]
    # A tilt makes opposite views cut other pores, which may be too faint for the tests above.
    is_plain = is_wide and far_side is None and not (still or is_aslant(settings.tilt_deg, settings.columns))
    is_mirrored = views.has_mirrored_details(_LEAST_OVERLAP) if is_plain else None
    is_centred = not settings.is_full_turn if center is None else abs(center / settings.columns - 0.5) < NEAR_MIDDLE
    if is_plain and is_centred and is_mirrored is not False and settings.slices >= _ROWS_FOR_GRAIN:
        if is_mirrored and _edge_on(lines).any():
            symptoms.pop("unmirrored", None)  # A long plate changes more in one step than the other tests allow.
        elif (by_grain := views.has_mirrored_grain()) is not None:
            is_mirrored = by_grain
    if is_mirrored is False and not (symptoms or by_mirror or by_turning):
        symptoms["unmirrored"] = 1
    if center is None and settings.is_full_turn and sinogram.projections < settings.angles:
        symptoms.pop("unmirrored", None)  # Further directions may yet show an overlap near an edge.
    if still:  # It is weighed and mirrored with the sample, but cannot bend the path of the centre of mass.
        symptoms.pop("stretch", None)
        by_mass, offset, by_mirror = None, None, by_mirror if by_turning else None
    is_halved = center is not None and far_side is not None and is_stitched(settings, center)
    if moments and not contained and not still and not is_halved and ("leaves" in symptoms or not is_wide):
        least, _ = _least_offset(sinogram, angles, lines, center)
    return replace(
        plain,
        has_sample=True,
        varies=views.varies or is_mirrored is not None,
        by_mass=by_mass,
        by_mirror=by_mirror,
        by_turning=by_turning,
        has_still_part=still,
        is_wide=is_wide,
        offset=offset,
        least_offset=least,
        weight=weight_of(angles, moments, sinogram.bin) if moments and contained else None,
        symptoms={symptom: float(size) for symptom, size in symptoms.items()},
        blocked=runs,
    )


def _least_offset(
    sinogram: Sinogram, angles_deg: np.ndarray, lines: np.ndarray, center: float | None
) -> tuple[tuple[float, float] | None, float]:
    """In columns. Without a centre, the axis is taken to be in the middle of the view."""
    middle = (lines.shape[1] - 1) / 2 if center is None else (center - sinogram.column(0)) / sinogram.bin
    place, out = least_offset(angles_deg[: len(lines)], lines, middle) or (0j, 0)
    return (place.real * sinogram.bin, place.imag * sinogram.bin) if place else None, out


def _unlike_transmissions(lines: np.ndarray) -> Symptoms:
    """A sample dims the beam. It is never much brighter than the flats, than air or than an opaque surround."""
    some = lines[:: math.ceil(len(lines) / 32)]
    usual = np.median(some, axis=0)
    edge = max(1, len(usual) // 32)
    sides, brightest = min(usual[:edge].mean(), usual[-edge:].mean()), float(np.quantile(usual, 0.1))
    outshines = (sides > -0.1 and brightest < -0.25) or (sides > 0.5 and np.quantile(usual, 0.04) < -0.25)
    if outshines or (sides > 3 and sides - brightest > 2):
        return {"inverted": 1}
    always = np.quantile(np.quantile(some, 0.25, axis=1), 0.95) < -math.log(1.7)  # A refill brightens only the rest.
    return {"bright": math.exp(-brightest)} if always else {}


def _odd_projections(lines: np.ndarray) -> np.ndarray:
    """Marks those that hold far more than the sample, or far less. A beam that is only weaker or stronger shifts a
    whole line, which does a slice no harm until it is nearly gone."""
    if (odd := _odd_levels(lines)).any():
        air = binned(lines, max(1, lines.shape[1] // 32)).min(axis=1)
        odd &= _odd_levels(lines - air[:, None]) | (air > np.quantile(air, 0.4) + _DARKER)
    return odd


def _are_among_flats(lines: np.ndarray, odd: np.ndarray) -> bool:
    """Whether the odd ones are a long run, and the others show nothing. Those may be flats, or the row may be empty."""
    if not _LONG_RUN <= odd.mean() < 1 or len(runs_of(np.flatnonzero(odd).tolist())) > 1:
        return False
    levels, others = lines.mean(axis=1), binned(lines[~odd], max(1, lines.shape[1] // 32))
    profile = others[: len(others) // 8 + 1].mean(axis=0)
    is_empty = np.ptp(profile) <= min(_EMPTY, _EMPTY_STEPS * float(np.median(np.abs(np.diff(profile)))))
    return bool(is_empty and np.abs(levels[~odd]).max() < levels[odd].min() / 4)


def _turning_into_view(angles_deg: np.ndarray, level: np.ndarray, odd: np.ndarray) -> np.ndarray:
    """Marks the odd projections that a long sample makes, when more of it is in view because it is seen end on.

    That builds up over many degrees. A pillar comes out of nowhere, so the views beside its run are like any others.
    """
    order, found = np.argsort(angles_deg, kind="stable"), np.zeros_like(odd)
    excess = (level - np.quantile(level, 0.4))[order]
    for first, last in runs_of(np.flatnonzero(odd[order] & (excess > 0)).tolist()):
        reach, inside = max(3, (last - first) // 2), excess[first : last + 1]
        sides = (excess[:first][::-1], inside[0]), (excess[last + 1 :], inside[-1])
        shoulders = [np.median(side[:reach]) / foot for side, foot in sides if len(side) >= reach]
        found[order[first : last + 1]] = bool(shoulders) and min(shoulders) > _SHOULDER
    return found


def _edge_on(lines: np.ndarray) -> np.ndarray:
    """Marks the views whose shadow is far darker and narrower than usual. Whatever blocks a view can only widen it."""
    parts = binned(lines, max(1, lines.shape[1] // 32))
    parts = parts - np.quantile(parts.min(axis=1), 0.02)
    depths = parts.max(axis=1)
    widths = (parts > np.median(depths) / 2).sum(axis=1)
    return np.asarray((depths > 2 * np.median(depths)) & (2 * widths < np.median(widths)))


def _odd_levels(lines: np.ndarray) -> np.ndarray:
    level = lines.mean(axis=1)
    usual = float(np.quantile(level, 0.4))
    scatter = float(np.quantile(np.abs(level - usual), 0.4))
    darkest, lightest = lines.max(axis=1), lines.min(axis=1)
    contrast = usual - float(np.median(lightest))
    least = max(0.02, 0.2 * contrast, 0.1 * usual, 10 * scatter)
    deeper = darkest > np.quantile(darkest, 0.4) + 0.3
    # A narrow pillar may hide only air, and be no darker than the sample.
    blocked = (level - usual > least) & (deeper | (level - usual > max(0.1, 2 * least)))
    return np.asarray(blocked | (usual - level > max(least, 0.6 * contrast)))


def _settles(estimate: Estimate | None, given: float | None) -> bool:
    """Whether it is so sure, and so near the given centre, that a second opinion would be wasted."""
    if not estimate:
        return False
    return math.hypot(estimate.noise, estimate.bias) < 0.25 and (given is None or abs(estimate.center - given) < 1)


def _mirror_centers(
    sinogram: Sinogram, by_mass: Estimate | None
) -> tuple[Estimate | None, Estimate | None, Estimate | None, bool]:
    """By mass if the views allow it, by the views unless that settles it, by what turns, and if something is still."""
    settings, columns = sinogram.settings, sinogram.settings.columns
    frames = sorted({frame for choice in sinogram.opposites for frame in choice.frames})
    lines = running_median(np.stack([sinogram.full_lines[frame] for frame in frames]), min(2, columns // 32))
    facing = Facing.of(sinogram.opposites, settings.angles_deg, frames, lines, sinogram.lit)
    bias = 0.1 + columns / 2 * math.radians(sinogram.opposites[0].reach_deg) / 25
    match = None if _settles(by_mass, settings.center) else facing.best_match(ROW_EVIDENCE)
    if match and is_stitched(settings, match.center):
        match = facing.clearest_match(ROW_EVIDENCE)
        if match and match.correlation < _CLEAR_OVERLAP:  # It shows only on which side the axis is.
            match = match._replace(error=columns / 4)
    turning = facing.turning_match(settings.center, *(match.centers if match else ()))
    if (
        turning
        and settings.is_full_turn
        and turning.correlation < BORNE_OUT
        and not facing.are_alike(turning.center, True)
    ):
        turning = None  # A tube's wall is roughly its own mirror image.
    is_vague = bool(match and (match.rivals or not facing.are_alike(match.center, settings.is_full_turn)))
    if turning and (turning.rivals or (is_stitched(settings, turning.center) and turning.correlation < _CLEAR_OVERLAP)):
        is_vague |= bool(match and not is_near(turning, match.center))  # It cannot overrule the views, only doubt them.
        turning = None
    if not turning and (some := match or by_mass) and facing.is_still_and_uneven(some.center):
        is_vague, by_mass = True, None
    match = match._replace(error=columns / 4) if match and is_vague else match
    if (drawn := turning or match) and (true := without_reach(facing, drawn.center)) is not None:
        bias += abs(true - drawn.center)
    by_mirror, by_turning = (Estimate(some.center, some.error, bias) if some else None for some in (match, turning))
    closely = not _settles(by_mass, settings.center)
    if by_mass and settings.is_full_turn and not facing.are_alike(by_mass.center, closely):
        by_mass = None  # The hollow of a tube that is wider than the view can pass for air.
    return by_mass, by_mirror, by_turning, bool(turning and facing.has_still_part(turning))


def _is_contradicted(sinogram: Sinogram, estimate: Estimate, turns: bool) -> bool:
    """By the search's review, which is worth its time only if the estimate may become advice."""
    settings = sinogram.settings
    if sinogram.projections < settings.angles or sinogram.absent:
        return False
    if settings.center is not None and abs(estimate.center - settings.center) < 1:
        return False
    if turns and not settings.is_full_turn and estimate.noise < PRECISE:
        return False
    review = Review(settings.angles_deg, settings.is_full_turn)
    lines = -sinogram.lines[review.frames]
    center = (estimate.center - sinogram.column(0)) / sinogram.bin
    return bool(review.of(tamed(lines) if settings.is_full_turn else lines, center))


def _judge_moments(
    sinogram: Sinogram, views: Views, moments: Moments
) -> tuple[Symptoms, Estimate | None, tuple[float, float] | None]:
    seen = moments.contained
    angles, mass, position = views.angles_deg[seen], moments.mass[seen], moments.position[seen]
    size, bins, symptoms = sinogram.bin, sinogram.lines.shape[1], Symptoms()
    doubt = views.drift * 4 * moments.width / mass.mean()  # The share of the mass that the beam's pattern may fake.
    if (change := mass_change(angles, mass)) > 2 * doubt:
        symptoms["mass"] = change
    path = fit_path(angles, position)
    allowed = max(_LEAST_RESIDUAL / size, bins / 2000, 2 * tolerance(mass, moments.width), doubt * moments.width)
    if path.residual > allowed:
        turns = [turn[seen[turn]] for turn in views.turns if seen[turn].sum() > 3]
        within = [fit_path(views.angles_deg[turn], moments.position[turn]).residual for turn in turns]
        factor, residual = best_scale(angles, position)
        is_scaled = not symptoms and residual < min(path.residual / 3, 1.5 * allowed) and abs(factor - 1) > 0.03
        if within and np.median(within) < path.residual / 3 and not is_scaled:
            return symptoms | {"turns": len(turns)}, None, None
        if symptoms:  # The centre of a changing mass says nothing about the angles.
            return symptoms, None, None
        glides = np.diff(position).std() < path.residual / 3 and np.median(np.abs(np.diff(angles))) > 15
        if could_be_a_drift(angles, position, min(allowed, path.residual / 2, residual), _ORDINARY_DRIFT * bins):
            symptoms["shifts"] = path.residual * size
        elif is_scaled:
            symptoms["scale"] = factor
        elif path.residual > max(0.04 * bins * (not glides), 0.4 * position.std()):
            symptoms["off_path"] = path.residual * size
        else:
            symptoms["shifts"] = path.residual * size
    if symptoms.keys() <= {"shifts"}:
        faked = views.trend * 4 * moments.width / mass.mean()
        symptoms |= _judge_stretch(np.radians(angles), position, moments.spread[seen], faked, moments.width)
    if symptoms.keys() - {"shifts"} or not 0 < path.center < bins:
        return symptoms, None, None
    slow = math.sqrt(path.residual**2 - path.jitter**2)
    noise, bias = path.leverage * path.jitter / math.sqrt(len(mass)), path.leverage * (slow + 0.01)
    bias += moments.unseen**2 * moments.width
    estimate = Estimate(sinogram.column(path.center), noise * size, bias * size)
    return symptoms, estimate, (path.x * size, path.y * size)


def _judge_stretch(
    radians: np.ndarray, position: np.ndarray, spread: np.ndarray, doubt: float, size: float
) -> Symptoms:
    """Over half a turn the path absorbs a slightly wrong scale, by moving the centre. The shadow's width cannot, as it
    repeats every half turn. But a sample may also swell, so the angles are only refused if the path agrees.

    A drifting beam may fake the share `doubt` of the mass, of a sample whose RMS width is `size`.
    """
    if np.ptp(radians) < 1.5:
        return {}
    width = fit_stretch(2 * radians, spread, _DRIFTING * doubt * size * size)
    path = fit_stretch(radians, position, _DRIFTING * doubt * size)
    if width.error > _PLAIN_STRETCH:  # The sample is round.
        return {"stretch": 1 + path.share} if 0.5 > abs(path.share) > max(_PLAIN_STRETCH, 7 * path.error) else {}
    if abs(width.share) < max(_LEAST_STRETCH, 4 * width.error) or width.share < -0.5:
        return {}
    if abs(path.share - width.share) > 2 * math.hypot(path.error, width.error) + abs(width.share) / 5:
        return {}
    if abs(path.share) > 3.5 * path.error:
        return {"scale": 1 + min(path, width, key=lambda fit: fit.error).share}
    return {"stretch": 1 + width.share} if abs(width.share) > 10 * width.error else {}


def _judge_edges(moments: Moments, only_side: int | None) -> Symptoms:
    """A sample that is always wider than the view is ordinary. One that swings out of it loses much of its mass."""
    air, level = moments.edges.min(axis=0), moments.level
    edges = moments.edges.max(axis=0) if only_side is None else moments.edges[only_side]
    out = edges - air > max(0.05, 0.25 * moments.peak)
    if out.mean() < 0.05 or np.median(air[out]) > min(0.3, 0.25 * moments.peak):
        return {}
    whole = level[moments.contained if only_side is None else ~out]
    if len(whole) > 0.03 * len(level):
        return {"leaves": out.mean()} if np.quantile(level[out], 0.2) < 0.97 * np.median(whole) else {}
    low, high = np.quantile(level + air - np.quantile(air, 0.05), [0.03, 0.97])
    return {"leaves": out.mean()} if low < 0.6 * high else {}


def _is_wide(lines: np.ndarray, only_side: int | None) -> bool:
    """Whether the detector's edges are mostly in the sample's shadow, as far as a weak beam can be told from one.

    Air is level and the same at every angle. A sample that crosses an edge slopes there, or changes as it turns.
    """
    parts = binned(lines[:: math.ceil(len(lines) / 64)], max(1, lines.shape[1] // 24))
    ends = np.stack([parts[:, :3], parts[:, :-4:-1]])[np.s_[:] if only_side is None else [only_side]]
    depth, uneven = np.median(ends[..., 0], axis=1), np.median(np.abs(ends[..., 2] - ends[..., 0]), axis=1)
    first_step = np.median(np.abs(ends[..., 1] - ends[..., 0]), axis=1)
    return bool(((depth > max(0.02, 0.2 * np.median(parts.max(axis=1)))) & (first_step > uneven / 4)).any())


def _judge_views(
    sinogram: Sinogram, views: Views, used: np.ndarray, arc: float, is_wide: bool, has_air: bool
) -> Symptoms:
    bins = views.lines.shape[1]
    if arc < _SHORT_ARC_DEG and views.variation > views.sharpness * (bins / 2 * math.radians(arc)) ** 2 / 6:
        return {"short_arc": arc}
    symptoms = Symptoms()
    if steps := views.steps():
        if views.turns_differ(steps):
            return {"turns": len(views.turns)}
        jumps = views.jumps(steps)
        noise = max(views.noise, views.change_in_air(steps) if has_air else 0)
        if steps.shape.mean() > 0.35 * views.variation + noise or len(jumps) > 5:
            return {"disorder": 1}
        size = views.bin * sinogram.bin
        if len(jumps := np.r_[jumps, steps.later[views.jolts(steps) * size > _LEAST_JOLT]]):
            symptoms["jump"] = sinogram.numbers[used[jumps[0]]]
        changes = np.diff(steps.shift)  # Those of a laminate are large only while it is seen edge on.
        jitter = float(min(changes.std(), np.quantile(np.abs(changes), 0.75))) / math.sqrt(6)
        turning = bins / 2 * math.radians(views.step_deg)
        if jitter > max(0.7 / size, turning / 4, 4 * math.sqrt(views.noise / views.usual_sharpness / bins)):
            symptoms |= {"shifts": jitter * size} if not is_wide or views.halves_shift_together(steps) else {}
    aslant = is_aslant(sinogram.settings.tilt_deg, sinogram.settings.columns)
    return symptoms | _judge_opposites(views, arc, "jump" in symptoms, aslant, is_wide)


def _judge_opposites(views: Views, arc: float, jumps: bool, aslant: bool, is_wide: bool) -> Symptoms:
    """If the projection that should mirror the first does not, the one that does tells the angles' scale."""
    apart = np.abs(views.angles_deg - views.angles_deg[0])
    missed = views.missed_deg
    if views.opposite is None:
        return {}
    overlap = 0.1 if arc > 270 and not jumps else 0.5  # A full turn may have its axis near an edge.
    misfit = views.mirror_misfits([views.opposite], overlap)[0]
    rim = views.turning_sharpness * (views.lines.shape[1] / 2 * math.radians(missed.min())) ** 2
    if views.difference(0, int(missed.argmin())) < min(misfit / 3 - views.noise, 0.05 * views.variation + 2 * rim):
        return {"scale": 2} if misfit > 0.03 * views.variation + 2 * rim + views.sharpness / 100 else {}
    if aslant:
        return {}
    if (unexplained := (misfit - 3 * views.noise - 2 * rim - views.drift**2) / views.variation) < 0.01:
        return {}
    others = np.arange(len(apart))[:: math.ceil(len(apart) / 720)][::-1]
    misfits = views.mirror_misfits(others.tolist(), 0.5)
    best = others[misfits.argmin()]
    is_better = misfits.min() < min(misfit / 5, 0.1 * views.variation) and missed[best] > 5 and apart[best] > 20
    if unexplained > _PLAINLY and is_better:
        return {"scale": 180 / apart[best]}
    if unexplained > _PLAINLY:  # A beam that falls may change its stripes, but it leaves the sample's details.
        is_the_beams = misfit < views.of_dimming(views.opposite) and views.details.has_mirrored_details(overlap)
        return {} if is_the_beams else {"unmirrored": 1}
    if is_better and abs(apart[best] - 180) < 40:
        return {"stretch": 180 / apart[best]}
    is_slight = unexplained > _SLIGHTLY + views.of_dimming(views.opposite) / views.variation
    return {"unmirrored": 1} if is_wide and is_slight else {}
