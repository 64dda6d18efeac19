"""Flats and projections of nothing but zeros. They are places that were never filled, in a file or in a stream.

A file's reader, the coordinator and the workers all skip them by this one rule, so every route gives the same bytes.
Skipping a projection changes the weights of those before it, so a live scan's sums must begin again. A lone one is not
worth that: the engine leaves it out as a bad frame, and its neighbours take its weight.
Darks of zeros are normal for a counting detector.
"""

import contextlib
import functools
from collections.abc import Collection

from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.model.errors import Problem
from slicefarm.model.records import digest_of
from slicefarm.model.scan import MAX_NOTES, FrameKind, ScanSettings
from slicefarm.model.selection import runs

SKIPPED_KINDS: tuple[FrameKind, ...] = ("flats", "projections")
JUDGED_COLUMNS, _MANY_ANGLES = 16, 64
"""The engine judges no narrower frames. With fewer angles, beginning again costs next to nothing."""
_NOTE = "Counting from 0, these {} hold nothing but zeros, and are skipped: "


@functools.lru_cache(maxsize=256)
def blank_digest(rows: int, row_bytes: int) -> str:
    """A saved frame is known to be blank by its record."""
    return digest_of(*[bytes(row_bytes)] * rows)


def skipping_blanks(settings: ScanSettings, positions: Collection[int], lone_too: bool = False) -> ScanSettings:
    """The frames at these positions are blank. If a kind cannot do without them, the engine warns of no beam."""
    for kind in () if settings.keep_blanks else SKIPPED_KINDS:
        first, field = settings.position(kind, 0), f"skip_{kind}"
        blank = {position - first for position in positions if 0 <= position - first < settings.count(kind)}
        is_judged = (
            settings.columns >= JUDGED_COLUMNS and settings.angles >= _MANY_ANGLES and not settings.keep_bad_frames
        )
        if kind == "projections" and is_judged and not lone_too:
            blank = {index for index in blank if index - 1 in blank or index + 1 in blank}
        if not blank <= set(skipped := getattr(settings, field)):
            notes = tuple(dict.fromkeys([*settings.notes, f"{_NOTE.format(kind)}{runs(blank)}."]))[:MAX_NOTES]
            changes = {field: tuple(sorted({*skipped, *blank}))}
            if kind == "projections":
                changes["blank_projections"] = (*(settings.blank_projections or ()), *blank.difference(skipped))
            with contextlib.suppress(Problem):
                settings = replace(settings, notes=notes, **changes)
    return settings


def as_chosen(settings: ScanSettings, positions: Collection[int]) -> ScanSettings:
    """Undoes that for the projections, since a file's reader declares them with their blanks skipped already."""
    if settings.keep_blanks:
        return settings
    first = settings.position("projections", 0)
    added = {index for index in settings.blank_projections or () if first + index in positions}
    notes = [note for note in settings.notes if not (added and note.startswith(_NOTE.format("projections")))]
    chosen = tuple(index for index in settings.skip_projections if index not in added)
    others = tuple(index for index in settings.blank_projections or () if index not in added)  # As from 0.7.0.
    return replace(settings, skip_projections=chosen, blank_projections=others or UNSET, notes=tuple(notes))


def without_notes_on_blanks(notes: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(note for note in notes if not note.startswith(tuple(map(_NOTE.format, SKIPPED_KINDS))))
