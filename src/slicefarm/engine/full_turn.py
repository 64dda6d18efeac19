"""Scans of 360 degrees whose axis is off the middle, so that some rays are seen twice and others once."""

from collections.abc import Sequence

import numpy as np

from slicefarm.model.errors import Problem
from slicefarm.model.scan import ScanSettings

HALF_ACQUISITION_WITHIN = 0.25
"""Of the width, from either edge."""
HALF_ACQUISITION_ARC_DEG = 270
CENTRED_WITHIN = 0.02
"""Of the width, from the middle. What is seen only once is then the slice's outermost rim."""
FULL_TURN_ARC_DEG = 345


def arc_deg(angles_deg: Sequence[float]) -> float:
    """The circle without its widest gap."""
    around = np.sort(np.mod(angles_deg, 360))
    return float(360 - np.diff(around, append=around[0] + 360).max())


def check_geometry(settings: ScanSettings) -> None:
    """Refuses a scan that could only be reconstructed wrongly."""
    if settings.center is not None:
        check_center(settings, settings.center)


def check_center(settings: ScanSettings, center: float) -> None:
    margin = min(center, settings.columns - 1 - center) + 0.5
    if margin < HALF_ACQUISITION_WITHIN * settings.columns and arc_deg(settings.angles_deg) > HALF_ACQUISITION_ARC_DEG:
        raise Problem(
            422,
            "offset_axis",
            f"This is a half acquisition: a 360-degree scan with the axis at column {center:g} of {settings.columns}, "
            "near an edge, to double the view. Stitching such scans is not supported. Stitch the projections into a "
            "180-degree scan first, or scan with the axis in the middle half of the detector.",
            {"center": center},
        )


def column_shares(settings: ScanSettings, centers: Sequence[float]) -> np.ndarray:
    """Factors, (centre, column), with which a ray and its opposite always add up to 2.

    They fall smoothly to 0 at the edge nearer to the axis, and are 2 where the opposite ray misses the detector.
    """
    columns = settings.columns
    shares = np.ones((len(centers), columns), np.float32)
    if arc_deg(settings.angles_deg) < FULL_TURN_ARC_DEG:
        return shares
    for share, center in zip(shares, centers, strict=True):
        offset = (columns - 1) / 2 - center
        if abs(offset) > CENTRED_WITHIN * columns:
            margin = max(min(center, columns - 1 - center), 1)
            beyond = (np.arange(columns) - center) * np.sign(offset)
            ramp = min(margin, 2 * abs(offset))
            rise = np.clip((np.abs(beyond) - margin) / ramp + 1, 0, 1)
            share[:] = 1 + np.sign(beyond) * rise * rise * (3 - 2 * rise)
    return shares
