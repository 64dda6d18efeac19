"""Whether a scan's frames were flipped back as they were read from a file. Only its notes say so.

Settings count in the upright frames. Files of shifts and of lenses count in the stored ones, in which other programs
measure them. So what is read from such a file has a type of its own, until it meets its scan.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import Any

from slicefarm.model.errors import invalid
from slicefarm.model.lens import Lens
from slicefarm.model.scan import ScanSettings

FLIPPED_BACK = "so the frames are flipped back"
STORED_UPRIGHT = "These frames were exported after they had been flipped back, so they are stored upright."
SIDES = UPSIDE_DOWN, LEFT_TO_RIGHT = "upside down", "left to right"


class StoredShifts(tuple[tuple[float, float], ...]):
    pass


class StoredLens(Lens, frozen=True):
    pass


def upright(recipe: Mapping[str, Any], sides: Collection[str], rows: int, columns: int) -> dict[str, Any]:
    """The recipe for frames of this size that are flipped back on these sides."""
    across, down, changed = LEFT_TO_RIGHT in sides, UPSIDE_DOWN in sides, dict(recipe)
    if isinstance(shifts := recipe.get("shifts_px"), StoredShifts):
        changed["shifts_px"] = tuple((0 - x if across else x, 0 - y if down else y) for x, y in shifts)
    if isinstance(lens := recipe.get("distortion"), StoredLens):
        x, y = lens.xcenter, lens.ycenter
        changed["distortion"] = Lens(columns - 1 - x if across else x, rows - 1 - y if down else y, lens.factors)
    return changed


def upright_for(recipe: Mapping[str, Any], scan: ScanSettings) -> dict[str, Any]:
    """For a re-run of a scan that has all its rows."""
    sides = () if STORED_UPRIGHT in scan.notes else flipped_sides(scan.notes)
    return upright(recipe, sides, scan.rows, scan.columns)


def flipped_sides(notes: Iterable[str]) -> set[str]:
    return {side for note in notes if FLIPPED_BACK in note for side in SIDES if side in note}


def require_same_flips(lender: str, theirs: ScanSettings, own: ScanSettings, sides: tuple[str, ...] = SIDES) -> None:
    """A stream is never flipped back, so the same camera's frames can be mirror images in two scans."""
    for side in sides:
        is_theirs, is_own = (side in flipped_sides(one.notes) for one in (theirs, own))
        if is_theirs != is_own:
            flipped, other = (lender, "this scan") if is_theirs else ("this scan", lender)
            raise invalid(
                f"The frames of {flipped} were flipped {side}, and those of {other} were not, so what {lender} lends "
                "may be mirrored. If the camera gave both the same way round, submit the flipped one with --as-stored."
            )
