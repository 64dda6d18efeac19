"""What a request to reconstruct a scan again amounts to: a scan of its own, whose frames are the original's."""

from collections.abc import Collection

from msgspec.structs import replace

from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.blanks import skipping_blanks
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.processing import given
from slicefarm.model.recipe import MAX_SWEEP_CENTERS, Origin, Rerun, without_center_doubts
from slicefarm.model.scan import MAX_NOTES, FrameKind, ScanSettings


def plan_rerun(source: Scan, asked: Rerun, lost: Collection[str] = ()) -> tuple[ScanSettings, Origin]:
    """`source` is the scan that has the frames. `lost` are frames that were saved, and have no copy left."""
    if source.origin:
        raise invalid(f"{source.name!r} is a re-run, and its frames are those of {source.origin.scan!r}.")
    unpinned = {"slice_width": None} if source.header.predates_rounding else {}
    settings = skipping_blanks(source.settings.changed(unpinned | given(asked)), source.blanks)
    missing = source.missing_frames(lost)
    if missing:
        _require_lost_for_good(source, asked)
        settings = _without(settings, missing)
    if asked.deadline_s is not None:
        settings = replace(settings, deadline_s=asked.deadline_s)
    if asked.sweep:
        settings = _swept(settings, asked)
    elif asked.row_range:
        first, stop = asked.row_range
        if not 0 <= first < stop <= settings.rows:
            raise invalid(f"row_range is {first} to {stop}, but must hold some of the rows 0 to {settings.rows}.")
        settings = replace(settings, rows=stop - first)
    if asked.center is not None or asked.sweep:
        settings = replace(settings, notes=without_center_doubts(settings.notes))
    elif source.search and source.search.doubt:
        settings = _noting(settings, source.search.doubt)
    origin = Origin(scan=source.name, scan_id=source.id, rows=source.settings.rows, asked=asked, missing_frames=missing)
    return settings, origin


def _require_lost_for_good(source: Scan, asked: Rerun) -> None:
    lack = f"{source.name!r} lacks {len(source.unsaved)} of its {source.settings.frames} frames"
    if source.state == "acquiring":
        raise Problem(409, "frames_missing", f"{lack}, and is still acquiring. Wait for them, or cancel it.")
    if not asked.incomplete:
        raise Problem(409, "frames_missing", f"{lack}. Send them, or ask for an incomplete re-run.")


def _without(settings: ScanSettings, missing: dict[FrameKind, list[int]]) -> ScanSettings:
    for kind, indexes in missing.items():
        if kind != "darks" and len(indexes) == settings.count(kind):
            raise Problem(409, "frames_missing", f"None of the scan's {kind} is there, so nothing can be made of it.")
    lack = ", ".join(f"{len(indexes)} of {settings.count(kind)} {kind}" for kind, indexes in missing.items())
    fewer = replace(settings.without(missing), lost_frames=settings.lost_frames + sum(map(len, missing.values())))
    return _noting(fewer, f"INCOMPLETE: this was made without {lack}.")


def _swept(settings: ScanSettings, asked: Rerun) -> ScanSettings:
    sweep = asked.sweep
    assert sweep
    if asked.center is not None or asked.row_range:
        raise invalid("A sweep has its own row and centres. Leave out center and row_range.")
    if not 0 <= sweep.row < settings.rows:
        raise invalid(f"The scan has {settings.rows} rows, counted from 0, so {sweep.row} is out of range.")
    if not 1 <= len(sweep.centers) <= MAX_SWEEP_CENTERS:
        raise invalid(f"A sweep has 1 to {MAX_SWEEP_CENTERS} centres, not {len(sweep.centers)}.")
    if not all(0 <= center <= settings.columns - 1 for center in sweep.centers):
        raise invalid(f"Every centre of a sweep must be from 0 to {settings.columns - 1}.")
    return replace(sweep.about_its_middle(settings), rows=len(sweep.centers))


def _noting(settings: ScanSettings, note: str) -> ScanSettings:
    return replace(settings, notes=(note, *settings.notes)[:MAX_NOTES])
