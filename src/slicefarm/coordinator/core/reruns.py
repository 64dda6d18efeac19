"""What a request to reconstruct a scan again amounts to: a scan of its own, whose frames are the original's."""

import itertools
import statistics
from collections.abc import Collection, Sequence

from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.series.series import Series
from slicefarm.model.blanks import as_chosen, skipping_blanks
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.exposures import with_lent_flats
from slicefarm.model.flips import require_same_flips
from slicefarm.model.incomplete import doing_without, noting, series_without
from slicefarm.model.measured import as_measured
from slicefarm.model.metadata import joined
from slicefarm.model.old_formats import (
    MAY_BE_MIXED,
    undone_in_reruns,
)
from slicefarm.model.processing import QUANTITIES, given
from slicefarm.model.recipe import (
    CHECK_THE_CENTER,
    KeptCenter,
    Origin,
    Rerun,
    lent_note,
    without_center_doubts,
)
from slicefarm.model.scan import MAX_NOTES, FrameKind, ScanSettings, slot
from slicefarm.model.sectors import assumed_center
from slicefarm.model.selection import turns
from slicefarm.model.wedges import arc_deg

_MOST_MISSING = 100_000
_NO_DARKS = "There are no darks, so"
_SEARCHED_ARC_DEG = 175
_FEW_OTHERS = 0.1
"""Changing this share of the projections leaves a centre as it was."""


def plan_rerun(
    source: Queued,
    asked: Rerun,
    lost: Collection[str] = (),
    lender: Queued | None = None,
    centered: Queued | None = None,
) -> tuple[ScanSettings, Origin]:
    """`source` has the frames, but for any flats and darks of `lender`. `lost` are those that have no copy left.

    `centered` is the earlier re-run that this one starts from, if it `keeps_center` of that.
    """
    if source.origin:
        raise invalid(f"{source.name!r} is a re-run, and its frames are those of {source.origin.scan!r}.")
    settings = as_chosen(source.acquired, source.blanks)
    # A centre that was found with other projections, angles or flats, or another geometry, is searched for again.
    kept = _center_of(centered) if centered else None
    if kept and not (asked.sweep and asked.sweep.moves_center):
        settings = replace(settings, center=kept.center, center_guess=kept.guess)
    elif asked.searches_anew:
        settings = replace(settings, center=None)
    elif not _moves_center(asked, source, lender is not None):
        settings = replace(
            settings, center=source.volume_settings.center, center_guess=source.volume_settings.center_guess
        )
    changes = undone_in_reruns(source.header) | given(asked)
    changes["metadata"] = joined(settings.metadata, asked.metadata)
    missing, blanks, sweep = source.missing_frames(lost), source.blanks, asked.sweep
    if isinstance(source, Series):
        changes, missing = changes | _other_windows(source, asked), {}
    elif asked.windows:
        raise invalid(f"{source.name!r} is no series, so it has no windows. Use pick_projections or turn.")
    if asked.angles_deg is not None:
        if len(asked.angles_deg) != settings.angles:
            raise invalid(f"There are {len(asked.angles_deg):,} angles for the {settings.angles:,} projections.")
        changes |= {"angles_deg": asked.angles_deg, "measured_angles": UNSET}
    if lender:
        settings, blanks = _with_references_of(lender, source, settings)
        missing = {kind: some for kind, some in missing.items() if kind == "projections"}
    if sweep and sweep.setting in QUANTITIES and sweep.values:  # The other settings may need it.
        changes[sweep.name] = sweep.values[0]
    settings = skipping_blanks(requested := settings.changed(changes), () if settings.is_series else blanks)
    if isinstance(source, Series) and (end := source.length) is not None and not settings.windowing.within(end).count:
        raise invalid(f"{source.name!r} has {end:,} projections, which is too few for one such window.")
    if isinstance(source, Series) and asked.incomplete:
        begun = settings.windowing.within(source.course.projections.stop + settings.windowing.window - 1).count
        if 0 < begun < settings.windowing.within(source.reach).count:
            _require_lost_for_good(source, asked)
            settings = replace(settings, volumes=begun)
        if missing := _missing_in_windows(source, settings, lost, has_lender=bool(lender)):
            _require_lost_for_good(source, asked)
            settings = series_without(settings, missing)
        elif source.length is None and (source.state == "stalled" or asked.at_once):
            settings = replace(settings, volumes=settings.windowing.within(source.reach).count)
    elif missing:
        _require_lost_for_good(source, asked)
        if more := _blanks_brought_together(settings, missing, blanks):
            skipped = {settings.position("projections", k) for k in (*settings.skip_projections, *more)}
            flats = {position for position in blanks if position < settings.position("projections", 0)}
            settings = skipping_blanks(requested, flats | (skipped & blanks), lone_too=True)
        settings = doing_without(settings, missing)
    if settings.measured_angles and not settings.is_series:  # Its source lacks some of them.
        left = sorted(set(range(source.declared.angles)).difference(missing.get("projections", ())))
        settings = as_measured(settings, (source.records[slot("projections", index)] for index in left))
    if asked.deadline_s is not None:
        settings = replace(settings, deadline_s=asked.deadline_s)
    if sweep:
        settings = sweep.applied_to(settings).with_slices(len(sweep.numbers))
    elif asked.row_range:
        settings = settings.with_slices(len(settings.slices_of(*asked.row_range)))
    if asked.center is not None or (sweep and sweep.centers):
        settings = replace(settings, notes=without_center_doubts(settings.notes))
    elif settings.center is not None:
        for doubt in kept.doubts if kept else _center_doubts(source):
            settings = settings if doubt in settings.notes else noting(settings, doubt)
    if source.header.is_mixed:
        settings = settings if MAY_BE_MIXED in settings.notes else noting(settings, MAY_BE_MIXED)
    origin = Origin(
        scan=source.name,
        scan_id=source.id,
        rows=source.declared.rows,
        asked=asked,
        missing_frames=missing,
        lender_id=lender.id if lender else "",
        had_center=source.declared.center is not None,
        before_sweep=kept if kept and _tries_centers(asked) else UNSET,
    )
    return settings, origin


def _other_windows(source: Series, asked: Rerun) -> dict[str, int]:
    """A sweep is of one volume, unless it says otherwise."""
    if asked.angles_deg is not None:
        raise invalid(f"{source.name!r} is a series, so its re-runs take no angles_deg.")
    return ({"volumes": 1} if asked.sweep else {}) | asked.windows


def _missing_in_windows(
    source: Series, settings: ScanSettings, lost: Collection[str], has_lender: bool
) -> dict[FrameKind, list[int]]:
    """Up to the last window that the series has reached. The shell has loaded the segments that have gaps."""
    windows = settings.windowing.within(source.reach)
    if not windows.count:
        raise invalid(f"{source.name!r} has {source.reach:,} projections, which is too few for one such window.")
    span = range(windows.first, windows.projections_of(windows.count - 1).stop)
    gaps = list(source.course.projections.gaps(span))
    if (count := sum(map(len, gaps))) > _MOST_MISSING:
        advice = "Choose fewer volumes, with first_projection and volumes."
        raise invalid(f"{count:,} projections are missing, and a re-run can do without {_MOST_MISSING:,}. {advice}")
    gone = [int(place.partition("/")[2]) for place in lost if place.startswith("projections/")]
    missing = {} if has_lender else source.missing_frames(lost)
    missing["projections"] = sorted(filter(windows.volumes_with, itertools.chain(gone, *gaps)))
    return {kind: some for kind, some in missing.items() if some}


def keeps_center(earlier: Queued, later: Rerun) -> bool:
    """Whether a re-run of the re-run `earlier` has that one's centre. If that was searched for, no request holds it."""
    has_other_flats = later.flats_from not in (None, earlier.header.flats_from)
    return bool(_center_of(earlier)) and not _moves_center(replace(later, sweep=None), earlier, has_other_flats)


def _center_of(rerun: Queued) -> KeptCenter | None:
    if rerun.origin and _tries_centers(rerun.origin.asked):
        return rerun.origin.before_sweep or None
    center = rerun.volume_settings.center
    return (
        None
        if center is None
        else KeptCenter(center, tuple(_center_doubts(rerun)), assumed_center(rerun.volume_settings))
    )


def _tries_centers(asked: Rerun) -> bool:
    return bool(asked.sweep and (asked.sweep.centers or asked.sweep.moves_center))


def _moves_center(asked: Rerun, scan: Queued, has_other_flats: bool) -> bool:
    tilts = "tilt_deg" in given(asked) or (asked.sweep and asked.sweep.moves_center)
    maps = [(getattr(asked, name), getattr(scan.declared, name) or ()) for name in ("shifts_px", "distortion")]
    maps += [(asked.helical_rows_per_turn, scan.declared.helical_rows_per_turn or 0)]
    moves = tilts or asked.searches_anew or any(new not in (None, old) for new, old in maps)
    return bool(has_other_flats or asked.angles_deg or moves or _takes_other_projections(asked, scan))


def _takes_other_projections(asked: Rerun, scan: Queued) -> bool:
    """More than a few, and with the half turn that a search needs. A request gives their numbers in the original."""
    settings, chosen = scan.acquired, given(asked).keys() & {"turn", "pick_projections", "skip_projections"}
    if settings.is_series or not chosen:
        return False

    def numbers(indexes: Sequence[int]) -> set[int]:
        return set(scan.origin.numbers("projections", indexes) if scan.origin else indexes)

    before, skipped = numbers(settings.used("projections")), numbers(settings.skip_projections)
    if asked.turn is not None:
        picked = numbers(dict(enumerate(turns(settings.angles_deg))).get(asked.turn, ()))
    elif "pick_projections" in chosen:
        picked = set(asked.pick_projections or numbers(range(settings.angles)))
    else:
        picked = before | skipped
    after = picked.difference(skipped if asked.skip_projections is None else asked.skip_projections)
    every = zip(sorted(numbers(range(settings.angles))), settings.angles_deg, strict=True)
    angles = [angle for number, angle in every if number in after]
    can_be_searched = len(angles) > 1 and arc_deg(angles) * len(angles) / (len(angles) - 1) >= _SEARCHED_ARC_DEG
    dropped = len(before - after) if _center_doubts(scan) else _dropped_in_stretches(before, after)
    return len(after - before) + dropped > _FEW_OTHERS * len(before) and can_be_searched


def _dropped_in_stretches(before: set[int], after: set[int]) -> int:
    """Mere thinning does not count. What it leaves turned about the same axis, and shows that less well."""
    places = [-1, *(place for place, number in enumerate(sorted(before)) if number in after), len(before)]
    steps = [later - earlier for earlier, later in itertools.pairwise(places)]
    usual = statistics.median_low(steps[1:-1] or [1])
    return sum(step - 1 for step in steps if step > 2 * usual)


def _center_doubts(scan: Queued) -> list[str]:
    own = [scan.search.doubt] if scan.search and scan.search.doubt else []
    return own + [note for note in scan.declared.notes if note.endswith(CHECK_THE_CENTER)]


def _blanks_brought_together(settings: ScanSettings, missing: dict[FrameKind, list[int]], blanks: set[int]) -> set[int]:
    """The lone blank projections that the workers will skip, since they see the scan without the `missing` frames."""
    fewer, first = doing_without(settings, missing), settings.position("projections", 0)
    left = sorted(set(range(settings.angles)).difference(missing.get("projections", ())))
    moved = [fewer.position("projections", new) for new, old in enumerate(left) if first + old in blanks]
    return {left[new] for new in skipping_blanks(fewer, moved).skip_projections} - set(settings.skip_projections)


def _with_references_of(lender: Queued, source: Queued, own: ScanSettings) -> tuple[ScanSettings, set[int]]:
    """The source's settings with the lender's flats and darks, and the positions of the blank frames then."""
    theirs = lender.declared
    if lender.origin:
        raise invalid(f"{lender.name!r} is a re-run. Take the flats of {lender.origin.lender or lender.origin.scan!r}.")
    if not theirs.flats:
        raise invalid(f"{lender.name!r} has no flats.")
    if (theirs.rows, theirs.columns, theirs.dtype) != (own.rows, own.columns, own.dtype):
        raise invalid(
            f"The flats of {lender.name!r} are {theirs.dtype} {theirs.rows} x {theirs.columns}, "
            f"and the frames of {source.name!r} are {own.dtype} {own.rows} x {own.columns}."
        )
    require_same_flips(lender.name, theirs, own)
    if lender.missing_frames().keys() - {"projections"}:
        raise Problem(409, "frames_missing", f"{lender.name!r} lacks some of its flats or darks.")
    darks = set(own.used("darks")).difference(source.missing_frames().get("darks", ()))
    if not theirs.darks and any(own.position("darks", index) not in source.blanks for index in darks):
        raise invalid(
            f"{lender.name!r} has no darks, and a re-run cannot keep those of {source.name!r} with another scan's "
            "flats. Name a scan that has both, or submit the frames again with --flats-from."
        )
    fields = theirs.lending("flats") | theirs.lending("darks")
    replaced = lent_note("flats"), lent_note("darks"), *[_NO_DARKS] * bool(theirs.darks)
    kept = [note for note in own.notes if not note.startswith(replaced)]
    fields["notes"] = with_lent_flats(kept, theirs.notes)[:MAX_NOTES]
    settings = noting(replace(own, **fields), f"This re-run takes its flats and darks from {lender.name}.")
    if own.darks and not theirs.darks:
        settings = noting(settings, f"{_NO_DARKS} the dark level is taken as zero.")
    before, now = own.position("projections", 0), theirs.position("projections", 0)
    blanks = {position - before + now for position in source.blanks if position >= before}
    return settings, blanks | {position for position in lender.blanks if position < now}


def _require_lost_for_good(source: Queued, asked: Rerun) -> None:
    lack = f"{source.name!r} lacks {len(source.unsaved)} of its {source.frames} frames"
    if source.state == "acquiring" and not asked.at_once:
        raise Problem(409, "frames_missing", f"{lack}, and is still acquiring. Wait for them, or cancel it.")
    if not asked.incomplete:
        raise Problem(409, "frames_missing", f"{lack}. Send them, or ask for an incomplete re-run.")
