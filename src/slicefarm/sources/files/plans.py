"""What an unfinished file says about the scan that it will hold, and whether the finished one kept to that."""

from collections.abc import Sequence

import numpy as np

from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.sources.files.angle_steps import TURN_RAD, while_moving
from slicefarm.sources.files.assembly import FRAME_RANGES
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.contents import AngleList, Contents

_SAME_DEG = 1e-4
"""A planned angle changes by less when it is saved as a float32."""
NEARLY_HALF_A_TURN_DEG = 160
NO_MATTER = {"angles_deg", "notes", "metadata", "fps", "deadline_s"}
"""Settings that may differ between like scans. The angles may do so only by rounding."""
_FOUND = {"center", "skip_flats", "skip_projections", "blank_projections"}
"""The cluster finds the centre and frames of zeros for itself."""


def planned_projections(contents: Contents, given: AngleList | None, there: int, choices: Choices) -> int | None:
    """A list may grow with the frames. It is taken for the plan if it covers a scan, and is ahead of those `there`."""
    if any(FRAME_RANGES.fullmatch(text or "") for text in (choices.flats, choices.darks)):
        return None
    if not given and (rotation := contents.rotation()) and rotation.count:
        return rotation.count
    if (angles := given or contents.angles()) is None or not np.isfinite(values := angles.values).all():
        return None
    if (labels := contents.labels()) is not None and not labels.all() and len(labels) == len(values):
        values = values[labels]
    span = float(np.ptp(values)) if len(values) else 0
    is_in_radians = (choices.angle_units or angles.units).lower().startswith("rad")
    covers = span * (360 / TURN_RAD if is_in_radians else 1) > NEARLY_HALF_A_TURN_DEG
    return count if covers and (count := len(while_moving(values))) > there + 1 else None


def have_like_frames(one: ScanSettings, other: ScanSettings, kinds: Sequence[FrameKind]) -> bool:
    """Whether they have equally many of these kinds, of one size and at the same angles."""
    sizes = {(each.rows, each.columns, len(each.angles_deg), *map(each.count, kinds)) for each in (one, other)}
    return len(sizes) == 1 and np.allclose(one.angles_deg, other.angles_deg, rtol=0, atol=_SAME_DEG)


def unlike(planned: ScanSettings, found: ScanSettings) -> list[str]:
    """What differs so that the slices would, in words."""
    words = [
        f"{name} {getattr(found, name)} in place of {getattr(planned, name)}"
        for name in planned.__struct_fields__
        if name not in NO_MATTER | _FOUND and getattr(planned, name) != getattr(found, name)
    ]
    if planned.angles != found.angles:
        return [f"{found.angles} projections in place of {planned.angles}", *words]
    off_deg = np.abs(np.subtract(planned.angles_deg, found.angles_deg)).max(initial=0)
    return [f"angles that differ by up to {off_deg:.3g} degrees"] * bool(off_deg > _SAME_DEG) + words
