"""Whether a scan's frames were flipped back as they were read from a file. Only its notes say so."""

from slicefarm.model.errors import invalid
from slicefarm.model.scan import ScanSettings

FLIPPED_BACK = "so the frames are flipped back"
SIDES = UPSIDE_DOWN, LEFT_TO_RIGHT = "upside down", "left to right"


def require_same_flips(lender: str, theirs: ScanSettings, own: ScanSettings, sides: tuple[str, ...] = SIDES) -> None:
    """A stream is never flipped back, so the same camera's frames can be mirror images in two scans."""
    for side in sides:
        is_theirs, is_own = (any(FLIPPED_BACK in note and side in note for note in one.notes) for one in (theirs, own))
        if is_theirs != is_own:
            flipped, other = (lender, "this scan") if is_theirs else ("this scan", lender)
            raise invalid(
                f"The frames of {flipped} were flipped {side}, and those of {other} were not, so what {lender} lends "
                "may be mirrored. If the camera gave both the same way round, submit the flipped one with --as-stored."
            )
