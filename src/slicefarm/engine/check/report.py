"""One report from the rows' answers. It takes under a millisecond, so a coordinator can make it on its event loop."""

import math
import statistics
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from slicefarm.engine.check.agreement import full_turns
from slicefarm.engine.check.mixups import (
    all_flats_show_the_sample,
    flats_in_the_opening,
    flats_with_the_sample,
    perhaps_without_beam,
)
from slicefarm.engine.check.placing import Move, by_height, is_aslant, lean_of, move_of, stand_for_all
from slicefarm.engine.flat_field import least_beam
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Flaws, Origin
from slicefarm.model.report import Code, Estimate, Finding, Report, RowCheck, Runs, Symptom, partner_rows
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.model.selection import numbers_of, runs, runs_of

_OR_NO_BEAM = (
    " But look first: if they show the sample, the darker ones have lost the beam, so leave out those instead."
)
_KNOWN_WITHIN = 1.0
"""In columns. A centre that is less sure is not reported."""
_HARMLESS = 1.0
"""In columns: the error of a centre, or its change from the first row to the last."""
_KNOWN_TILT_DEG = 0.25
_SIGMAS, _SAME_SCALE = 3, 0.1
_MANY_ROWS = 4
"""If just one of so many rows with a sample mirrors, it may do so by chance."""
_LEAN_SIGMAS = 8
"""So many are needed for a lean if no other symptom bears it out."""
_OF_A_LEAN: set[Symptom] = {"mass", "stretch", "shifts", "unmirrored"}

_CHECK_ANGLES = "Check the angles, their units and the order of the projections."
_WORDS: dict[Symptom, tuple[Code, str]] = {
    "inverted": (
        "not_transmission",
        "The frames do not look like transmissions: the sample is brighter than its surroundings. If they hold line "
        "integrals, phases or emission, convert them to counts first. If not, see whether the flats show the sample.",
    ),
    "bright": (
        "not_transmission",
        "The frames do not look like transmissions: projections are up to {:.3g} times as bright as the flats. Check "
        "the flats, the flat value and the exposure times.",
    ),
    "turns": (
        "blended_turns",
        "The scan has about {:.0f} turns, and the sample moved or changed between them, so the slices blend several "
        "time steps. Choose one turn with --turn. For a helical scan, give --helical-rows-per-turn.",
    ),
    "short_arc": (
        "wrong_angles",
        "The angles cannot be right: they cover {:.3g} degrees, but the sample turns much further. Are they radians?",
    ),
    "scale": (
        "wrong_angles",
        "The angles cannot be right: the frames fit angles that are {:.3g} times as large. " + _CHECK_ANGLES,
    ),
    "disorder": (
        "wrong_angles",
        "The angles cannot be right, unless the sample was shifted: projections with neighbouring angles do not look "
        "alike. " + _CHECK_ANGLES,
    ),
    "off_path": (
        "wrong_angles",
        "The angles cannot be right, unless the sample was shifted: it is {:.1f} pixels (RMS) from where they put it. "
        + _CHECK_ANGLES,
    ),
    "mass": (
        "changing_sample",
        "The attenuation in a row changes by {:.0%} during the scan, so the sample moved along the axis, as in a "
        "helical scan, or it changed. The slices blend different states of it.",
    ),
    "stretch": (
        "motion",
        "The frames fit angles that are {:.3g} times as large, unless the sample moved or changed. " + _CHECK_ANGLES,
    ),
    "shifts": (
        "motion",
        "The sample is {:.1f} pixels (RMS) from where the angles put it. It was shifted or it moved, or the angles are "
        "off. Expect blurred or doubled edges.",
    ),
    "jump": (
        "motion",
        "The picture jumps at projection {:.0f}. The sample moved there, or the angles or the order are wrong.",
    ),
    "unmirrored": (
        "unmirrored",
        "Projections from opposite sides are not mirror images, though the picture never jumps. The axis is tilted "
        "or leans along the beam, or the angles are off, or the sample crept or changed, or the flats show it, or "
        "something in view does not turn. To tell which, scan a small sample that stays in view.",
    ),
    "leaves": (
        "leaves_view",
        "The sample leaves the field of view in {:.0%} of the projections. Expect streaks and wrong values.",
    ),
}
"""The gravest first. Each of those before `leaves` explains the ones after it, so only the first is told."""
_BLENDED_STRETCHES = (
    "The sample moved or changed during the scan, so the slices blend several time steps. One turn has too few "
    "projections for a slice, so choose a stretch of time with --pick-projections."
)
_SHADED = (
    "Counting from 0, flats {} look like projections, and the other flats do not. Either they show the sample, or the "
    "beam changed after the others were taken. Values may be wrong. Look at these flats, and leave them out with "
    "--skip-flats only if the sample is in them."
)
_ALL_SHADED = (
    "Every flat seems to show the sample: the first or the last projection equals them, and the others are brighter "
    "in places. Values are then wrong. Look at the flats, and take others with --flats-from if the sample is in them."
)
_OF_SOME_ROWS = (
    "No move is given. The checked rows differ, or few have the sample, and the others have not shown where it is."
)
_NEEDS_VARIATION: set[Symptom] = {"short_arc", "scale", "disorder", "off_path", "jump", "unmirrored"}


class _Line(NamedTuple):
    """The centre halfway up and its change with each row, each with its error."""

    center: float
    error: float
    slope: float
    slope_error: float


def report_of(
    checks: Collection[RowCheck],
    settings: ScanSettings,
    slices: range | None = None,
    weigh_all_rows: Callable[[], Move | None] = lambda: None,
) -> Report:
    """For the settings that the slices are made with. The checks count from the first of `slices`.

    All rows are weighed only if the checked ones cannot tell where the sample is. Failing that, there is no move."""
    slices, pixel_size_um = slices or range(settings.slices), settings.pixel_size_um
    rows_checked, projections = sorted(c.row for c in checks), min((c.projections for c in checks), default=0)
    lit, partners = _lit(checks), partner_rows(len(slices))
    checks = _with_agreed_scale([check for check in lit if check.row not in partners])
    findings = list(_symptoms(checks))
    if any(finding.code == "unmirrored" for finding in findings) and _is_tilted(checks, settings):
        findings = list(_symptoms(checks := _without(checks, {"unmirrored"})))
    explained = any(finding.code in ("motion", "unmirrored", "changing_sample") for finding in findings)
    if lean_deg := lean_of(lit, _SIGMAS if explained else _LEAN_SIGMAS, settings.bin):
        findings = list(_symptoms(_without(checks, _OF_A_LEAN)))
    if any(finding.code == "blended_turns" for finding in findings) and len(full_turns(settings.chosen.angles_deg)) < 2:
        findings = [Finding(one.code, _BLENDED_STRETCHES) if one.code == "blended_turns" else one for one in findings]
    if all_flats_show_the_sample(lit):  # That explains any other symptom.
        findings = [Finding("not_transmission", _ALL_SHADED)]
    sound = all(finding.code == "leaves_view" for finding in findings)
    center, tilt_deg, of_axis = _axis(checks, settings, slices) if sound else (None, None, [])
    offsets = [check.offset for check in checks if check.offset and check.by_mass and _is_known(check.by_mass)]
    bounds = [check.least_offset for check in checks if check.least_offset]
    move, notes = move_of(offsets, bounds) if sound else None, list(_notes(checks, sound))
    if sound and not stand_for_all(offsets, bounds, len(checks)):
        of_all = None if bounds or any(check.is_wide for check in checks) else weigh_all_rows()
        move, notes = of_all, notes + [_OF_SOME_ROWS] * bool(move and not of_all)
    if lean_deg := lean_deg if sound else None:
        detail = f"The axis leans by about {lean_deg:+.1f} degrees along the beam, so parts of the sample rise and fall"
        of_axis.append(Finding("lean", f"{detail} as it turns, and are blurred. Correct the stage's pitch."))
    votes = Counter(index for check in checks for index in numbers_of(check.blocked))
    if empty := flats_in_the_opening(lit):
        findings.append(_blocked(empty, is_in_doubt=bool(perhaps_without_beam(lit))))
    elif blocked := runs_of(index for index, count in votes.items() if 3 * count >= len(checks)):
        if all(check.is_among_flats for check in checks if check.blocked or check.has_sample):
            blocked = runs_of(set(settings.used("projections")[:projections]).difference(numbers_of(blocked)))
        findings += [_blocked(blocked)] * bool(blocked)
    if shaded := flats_with_the_sample(lit):
        findings.append(_shaded(shaded))
    return Report(
        center=None if center is None else round(center, 2),
        tilt_deg=None if tilt_deg is None else round(tilt_deg, 3),
        lean_deg=None if lean_deg is None else round(lean_deg, 1),
        sample_offset=round(math.hypot(move.x, move.y), 2) if move else None,
        move_x_px=round(move.x, 2) if move else None,
        move_y_px=round(move.y, 2) if move else None,
        move_x_um=round(move.x * pixel_size_um, 3) if move and pixel_size_um else None,
        move_y_um=round(move.y * pixel_size_um, 3) if move and pixel_size_um else None,
        move_is_lower_bound=bool(move and move.is_lower_bound),
        advice=list(move.advice(pixel_size_um)) if move else [],
        findings=findings + of_axis,
        notes=notes,
        rows=rows_checked,
        projections=projections,
    )


def listing_frames(report: Report, flaws: Flaws, slices: int, origin: Origin | None = None) -> Report:
    """With the frames that the engine left out of this many slices. Those do no harm, and so are not called blocked.

    A re-run's frames are called by their numbers in the original.
    """

    def numbered(frames: list[int], kind: FrameKind = "projections") -> Runs:
        return runs_of(origin.numbers(kind, frames) if origin else frames)

    findings = [finding for finding in report.findings if finding.code != "blocked_views"]
    findings = [_shaded(numbered(numbers_of(one.flats), "flats")) if one.flats else one for one in findings]
    for finding in (finding for finding in report.findings if finding.code == "blocked_views"):
        gone = {index for some in flaws.left_out if some.kind == "projections" for index in some.frames}
        if kept := [index for index in numbers_of(finding.projections) if index not in gone]:
            findings.append(_blocked(numbered(kept), is_in_doubt=finding.detail.endswith(_OR_NO_BEAM)))
    for some in flaws.left_out:
        projections = numbered(some.frames) if some.kind == "projections" else ()
        findings.append(Finding("left_out", some.sentence(slices, origin), projections))
    return replace(report, findings=findings)


def refuse_wrong_angles(report: Report) -> None:
    for finding in report.findings:
        if finding.code == "wrong_angles":
            raise Problem(422, finding.code, f"{finding.detail} To use them all the same, add --trust-angles.")


def refuse_mixed_up_frames(checks: Collection[RowCheck], settings: ScanSettings) -> None:
    """Projections that the engine would use, although they look like flats.

    Flats that look like projections are only a finding, since sound ones can, in a beam that has changed.
    """
    if not settings.keep_bad_frames and (empty := flats_in_the_opening(_lit(checks))):
        told = f"Counting from 0, projections {runs(numbers_of(empty))} show nothing, and the others suddenly do."
        advice = f"If they are flats, add --skip-projections {_flag(empty, settings.skip_projections)}."
        if dark := perhaps_without_beam(_lit(checks)):
            told = f"Counting from 0, projections {runs(numbers_of(empty))} look empty, and others are far darker."
            advice = (
                f"Look at them. {advice} If they show the sample, and the darker ones have lost the beam, "
                f"add --skip-projections {_flag(dark, settings.skip_projections)} instead."
            )
        raise Problem(422, "mixed_up_frames", f"{told} {advice} To use them all the same, add --keep-bad-frames.")


def _flag(some: Runs, skipped: Collection[int]) -> str:
    both = runs_of([*numbers_of(some), *skipped])
    return ",".join(f"{first}-{last}" if last > first else str(first) for first, last in both)


def _lit(checks: Collection[RowCheck]) -> list[RowCheck]:
    least = least_beam(check.beam for check in checks)
    return [check for check in checks if check.beam >= least]


def _shaded(some: Runs) -> Finding:
    return Finding("not_transmission", _SHADED.format(runs(numbers_of(some))), flats=some)


def _notes(checks: Collection[RowCheck], sound: bool) -> Iterator[str]:
    samples = [check for check in checks if check.has_sample]
    if 2 * len(spans := [check.lit for check in checks if check.lit]) > len(checks):
        first, last = map(statistics.median_low, zip(*spans, strict=True))
        yield f"Only about columns {first} to {last} get the beam. The others, as behind a slit, are not used."
    if 2 * sum(check.is_wide for check in samples) > len(samples):
        yield (
            "The sample is wider than the field of view, so grey values are shifted, most of all near the rim. Compare "
            "them only with those nearby."
        )
    if sound and 2 * sum(check.has_still_part for check in samples) > len(samples):
        yield "Something in view does not turn and is not in the flats, such as a stripe or a tube. It draws rings."


def _blocked(some: Runs, is_in_doubt: bool = False) -> Finding:
    detail = (
        f"The view is blocked, the beam is weak or the sample is missing in projections {runs(numbers_of(some))}, "
        "counting from 0. Expect streaks, unless you leave them out with --skip-projections."
    )
    return Finding("blocked_views", detail + _OR_NO_BEAM * is_in_doubt, some)


def _symptoms(checks: Collection[RowCheck]) -> Iterator[Finding]:
    """A symptom counts if half of the rows that could show it have it, or a graver one."""
    suspects: set[int] = set()
    told = False
    for symptom, (code, words) in _WORDS.items():
        able = sum(c.has_sample and (c.varies or symptom not in _NEEDS_VARIATION) for c in checks)
        sizes = {check.row: check.symptoms[symptom] for check in checks if symptom in check.symptoms}
        suspects.update(sizes)
        if symptom == "leaves":
            counts = 4 * len(sizes) >= able
        else:  # A flickering beam can pass for disorder in one row.
            counts = not told and 2 * len(suspects) >= max(able, 4 if symptom == "disorder" and len(checks) > 2 else 0)
        if sizes and counts:
            told = True
            yield Finding(code, words.format(statistics.median_low(sizes.values())))


def _without(checks: Collection[RowCheck], explained: set[Symptom]) -> list[RowCheck]:
    return [replace(c, symptoms={s: size for s, size in c.symptoms.items() if s not in explained}) for c in checks]


def _with_agreed_scale(checks: list[RowCheck]) -> list[RowCheck]:
    """All rows have the same angles. If each fits another scale, those are chance matches of unmirrored views."""
    scales = [check.symptoms["scale"] for check in checks if "scale" in check.symptoms]
    agreeing = max((sum(abs(other / one - 1) < _SAME_SCALE for other in scales) for one in scales), default=0)
    able = sum(check.varies for check in checks)
    if any(check.weight for check in checks) or (2 * agreeing > len(scales) and agreeing >= min(2, able)):
        return checks
    return [
        replace(c, symptoms={"unmirrored" if s == "scale" else s: size for s, size in c.symptoms.items()})
        for c in checks
    ]


def _is_tilted(checks: Collection[RowCheck], settings: ScanSettings) -> bool:
    """By the centres of mass, which need no mirror image."""
    by_row = by_height({check.row * settings.bin: check for check in checks})
    by_mass = {row: check.by_mass for row, check in by_row.items() if check.by_mass and _is_known(check.by_mass)}
    if 2 * len(by_mass) <= sum(check.has_sample for check in checks):
        return False
    _, _, slope, error = _line(by_mass, settings.rows)
    return abs(slope) > _SIGMAS * error and is_aslant(math.degrees(math.atan(slope)), settings.columns)


def _is_known(estimate: Estimate) -> bool:
    return math.hypot(estimate.noise, estimate.bias) <= _KNOWN_WITHIN


def _axis(
    checks: Collection[RowCheck], settings: ScanSettings, slices: range
) -> tuple[float | None, float | None, list[Finding]]:
    """Centres of mass are the more precise, and are known sooner. Mirror images are the less biased."""
    rows, by_row = len(slices) * settings.bin, by_height({check.row * settings.bin: check for check in checks})
    by_mass = {row: check.by_mass for row, check in by_row.items() if check.by_mass and _is_known(check.by_mass)}
    by_mirror = {row: one.by_mirror for row, one in by_row.items() if one.by_mirror and _is_known(one.by_mirror)}
    disputed = [check for check in checks if check.by_mirror and check.by_mirror.noise >= settings.columns / 4]
    by_mirror = by_mirror if len(by_mirror) > len(disputed) else {}  # Rows in which several centres fit.
    turning = {row: check.by_turning for row, check in by_row.items() if check.by_turning}
    samples = sum(check.has_sample for check in checks)
    by_mirror, turning = (some if len(some) > 1 or samples < _MANY_ROWS else {} for some in (by_mirror, turning))
    if len(turning) > 1 or any(map(_is_known, turning.values())):
        by_mass, by_mirror = (_uncontradicted(some, _line(turning, rows), rows) for some in (by_mass, by_mirror))
        by_mirror = by_mirror if by_mass or by_mirror else turning
    elif not settings.is_full_turn and (disputed or any(check.has_still_part for check in checks)):
        # What has drawn one row aside stands in the others too. It also bends the path of their centres of mass.
        by_mass, by_mirror = {row: one for row, one in by_mass.items() if one.bias < _HARMLESS / 2}, {}
    lines = [_line(some, rows) for some in (by_mass, by_mirror) if 3 * len(some) > len(by_mass) + len(by_mirror)]
    if not lines:
        return None, None, []
    if lines[1:] and abs(lines[0].center - lines[1].center) > _HARMLESS + _SIGMAS * (lines[0].error + lines[1].error):
        detail = (
            f"The centre of mass puts the axis at column {lines[0].center:.2f}, but opposite views put it at "
            f"{lines[1].center:.2f}. The angles are off, or the sample moved."
        )
        return None, None, [Finding("motion", detail)]
    center, error, _, _ = min(lines, key=lambda line: line.error)
    _, _, slope, slope_error = min(lines, key=lambda line: line.slope_error)
    heights = sorted((by_row[height].row * settings.bin, height) for height in by_mass | by_mirror)
    if heights[-1][1] - heights[0][1] < (heights[-1][0] - heights[0][0]) / 2:  # The sample is too much like a ball.
        slope, slope_error = math.tan(math.radians(settings.tilt_deg)), math.inf
    tilt_deg, findings = math.degrees(math.atan(slope)), []
    # A tilt that is corrected has its centre halfway up the detector, and so this many rows above the report's.
    above, corrected = (
        slices.start * settings.bin + (rows - settings.rows) / 2,
        math.tan(math.radians(settings.tilt_deg)),
    )
    given = None if settings.center is None else settings.center + above * corrected
    if given is not None and all(abs(one.center - given) > max(_HARMLESS, 0.7 + _SIGMAS * one.error) for one in lines):
        detail = f"The frames put the axis at column {center:.2f}, but the slices are made with {round(given, 2):g}."
        advice = f"Re-run with the centre {center - above * corrected:.2f}."
        if not turning and not any(check.varies for check in checks):
            advice = "But nothing is seen to turn, so that may be the middle of a tube or a stripe. Try a sweep."
        findings.append(Finding("wrong_center", f"{detail} {advice}"))
    swing, swing_error = abs(slope - corrected) * rows, _SIGMAS * slope_error * rows
    if swing > _HARMLESS and swing - swing_error > _HARMLESS / 2:
        detail = (
            f"The axis is tilted by {tilt_deg:.2f} degrees, so slices far from the middle row are blurred, by up to "
            f"{abs(slope - corrected) * rows / 2:.1f} columns. Align the stage, or re-run with the tilt {tilt_deg:.3f} "
            f"and the centre {center - above * slope:.2f}."
        )
        findings.append(Finding("tilt", detail))
    # Rows err by more than they show if their opposite views cut other grains, and a few cannot show it at all.
    margin = (
        _SIGMAS
        if len(by_mass) < 3 and len(by_mirror) <= _MANY_ROWS
        else 2
        if is_aslant(tilt_deg, settings.columns)
        else 1
    )
    known = margin * slope_error < math.radians(_KNOWN_TILT_DEG)
    return center if error <= _KNOWN_WITHIN else None, tilt_deg if known else None, findings


def _uncontradicted(estimates: dict[float, Estimate], turning: _Line, rows: int) -> dict[float, Estimate]:
    """Something that stands still draws an estimate towards itself. If it has drawn many, none is trusted."""
    agreeing = {}
    for row, own in estimates.items():
        up = row - (rows - 1) / 2
        error = math.hypot(turning.error, own.noise, min(turning.slope_error, 0.02) * up)
        if abs(own.center - turning.center - turning.slope * up) <= _HARMLESS / 4 + _SIGMAS * error:
            agreeing[row] = own
    return agreeing if 4 * len(agreeing) > 3 * len(estimates) else {}


def _line(estimates: dict[float, Estimate], rows: int) -> _Line:
    """A weighted fit, without stray rows."""
    points = [(row - (rows - 1) / 2, e.center, math.hypot(e.noise, e.bias / 2, 0.01)) for row, e in estimates.items()]
    if len(points) > 3:
        slope = statistics.median((b[1] - a[1]) / (b[0] - a[0]) for a in points for b in points if a[0] < b[0])
        middle = statistics.median(y - slope * x for x, y, _ in points)
        usual = statistics.median(abs(y - slope * x - middle) for x, y, _ in points)
        points = [(x, y, e) for x, y, e in points if abs(y - slope * x - middle) <= max(5 * usual, 3 * e)]
    total = math.fsum(e**-2 for _, _, e in points)
    at, mean = (math.fsum(point[k] / point[2] ** 2 for point in points) / total for k in (0, 1))
    bias = statistics.median(estimate.bias for estimate in estimates.values())
    spread = math.fsum(((x - at) / e) ** 2 for x, _, e in points)
    if len(points) < 3 or not spread:
        apart = max(abs(y - mean) for _, y, _ in points)
        return _Line(mean, math.hypot(total**-0.5, bias, apart), 0, math.inf)
    slope = math.fsum((x - at) * (y - mean) / e**2 for x, y, e in points) / spread
    misfit = math.fsum(((y - mean - slope * (x - at)) / e) ** 2 for x, y, e in points) / (len(points) - 2)
    error, slope_error = (math.sqrt(max(1, misfit) / weight) for weight in (total, spread))
    if abs(slope) < 2 * slope_error:
        return _Line(mean, math.hypot(error, bias), slope, slope_error)
    return _Line(mean - slope * at, math.hypot(error, bias, slope_error * at), slope, slope_error)
