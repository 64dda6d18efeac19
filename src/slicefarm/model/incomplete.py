"""The settings of a scan, a series or a volume that does without some of its frames."""

from msgspec.structs import replace

from slicefarm.model.errors import Problem
from slicefarm.model.recipe import INCOMPLETE, Origin
from slicefarm.model.scan import MAX_NOTES, FrameKind, ScanSettings
from slicefarm.model.series import counted_within

_OF_REFERENCES = ("flats", "darks", "skip_flats", "skip_darks", "flat_value", "notes")


def doing_without(settings: ScanSettings, missing: dict[FrameKind, list[int]]) -> ScanSettings:
    for kind, indexes in missing.items():
        if kind != "darks" and len(indexes) == settings.count(kind):
            raise Problem(409, "frames_missing", f"None of the scan's {kind} is there, so nothing can be made of it.")
    lack = ", ".join(f"{len(indexes)} of {settings.count(kind)} {kind}" for kind, indexes in missing.items())
    fewer = replace(settings.without(missing), lost_frames=settings.lost_frames + sum(map(len, missing.values())))
    return noting(fewer, f"{INCOMPLETE}: this was made without {lack}.")


def noting(settings: ScanSettings, note: str) -> ScanSettings:
    return replace(settings, notes=(note, *settings.notes)[:MAX_NOTES])


def with_references_as(series: ScanSettings, volume: ScanSettings) -> ScanSettings:
    return replace(series, **{name: getattr(volume, name) for name in _OF_REFERENCES})


def series_without(series: ScanSettings, missing: dict[FrameKind, list[int]]) -> ScanSettings:
    """Its projections keep their numbers, and each volume leaves out those that it lacks."""
    references: dict[FrameKind, list[int]] = {kind: some for kind, some in missing.items() if kind != "projections"}
    fewer = with_references_as(series, doing_without(series.first_volume, references)) if references else series
    if projections := missing.get("projections"):
        fewer = noting(fewer, _lack_of_series(len(projections)))
    return replace(fewer, lost_frames=series.lost_frames + sum(map(len, missing.values())))


def _lack_of_series(projections: int) -> str:
    return f"{INCOMPLETE}: the series was made without {projections:,} of its projections."


def origin_of_volume(origin: Origin, window: range) -> Origin:
    """That of its series, but with only its own missing projections, counted from its first."""
    if not (every := origin.missing_frames.get("projections")):
        return origin
    missing = origin.missing_frames.copy()
    missing["projections"] = list(counted_within(every, window))
    return replace(origin, missing_frames={kind: some for kind, some in missing.items() if some})


def volume_without(series: ScanSettings, origin: Origin | None, number: int) -> ScanSettings:
    """Raises if too few of its projections are left."""
    whole = series.volume(number)
    if not origin or not (every := origin.missing_frames.get("projections")):
        return whole
    notes = tuple(note for note in whole.notes if note != _lack_of_series(len(every)))
    whole = replace(whole, lost_frames=whole.lost_frames - len(every), notes=notes)
    own = origin_of_volume(origin, series.windowing.projections_of(number)).missing_frames.get("projections")
    return doing_without(whole, {"projections": own}).as_wide_as(whole) if own else whole
