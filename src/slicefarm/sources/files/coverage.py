"""Whether a list of angles covers every frame, or only the projections.

Its length cannot tell, since a scan may have stopped early by any number of frames. So the list must show it, by a
stage that waits while the flats and darks are taken, or else the user must say it.
"""

import numpy as np
from numpy.typing import NDArray

from slicefarm.model.errors import Problem, invalid
from slicefarm.sources.files.angle_steps import Degrees, moves
from slicefarm.sources.files.contents import AngleList


def covers_all_frames(angles: AngleList, is_projection: NDArray[np.bool_], taken: int, is_exact: bool) -> bool:
    """The first so many projections were `taken`. The list `is_exact` if it has just one angle for each of those."""
    count = len(angles.values)
    if is_projection[:taken].all():  # Either way, each projection has the same angle.
        return count == len(is_projection)
    if (waits := _waits_for_the_others(angles.values, is_projection)) == is_exact:
        raise open_coverage(angles, taken)
    return waits


def of_projections(values: Degrees, is_projection: NDArray[np.bool_]) -> Degrees:
    """From a list for all frames. Any beyond the file's end are taken for projections that were planned."""
    return np.delete(values, np.flatnonzero(~is_projection[: len(values)]))


def open_coverage(angles: AngleList, taken: int) -> Problem:
    return invalid(
        f"{angles.name} has {len(angles.values)} angles for {taken} projections, and it is not known whether it has "
        "angles for the flats and darks too. If it has, give --angles-of frames. If it lists only projections, give "
        "--angles-of projections."
    )


def _waits_for_the_others(values: Degrees, is_projection: NDArray[np.bool_]) -> bool:
    """Whether the stage stands still for the first run of flats or darks, and moves between most projections."""
    start = int(is_projection.argmin())
    stop = start + int(is_projection[start:].argmax())
    if len(values) <= stop:
        return False
    moved = np.r_[True, moves(values), True]
    passing = moved[:-1] & moved[1:] & np.isfinite(values)
    between = moves(of_projections(values, is_projection))
    return bool(not passing[start:stop].any() and 3 * between.sum() > 2 * between.size)
