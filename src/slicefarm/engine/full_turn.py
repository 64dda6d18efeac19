"""Scans of more than half a turn whose axis is off the middle, so that some rays are seen twice and others once."""

import math

import numpy as np

from slicefarm.engine.angles import SAME_DIRECTION_DEG, angle_weights, without_jitter
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.phase import check_optics
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import CENTRED_WITHIN, HARMLESS_GAP_DEG, OVERLAP_FROM_ARC_DEG
from slicefarm.model.wedges import arc_deg

View = tuple[float, range | None]
"""A sum's centre, and its lit columns if opposite projections have different shares of them."""
LEAST_MARGIN = 2
"""In columns, from the axis to the nearer edge. The two halves of a turn are blended over twice that."""
HARMLESS_GAP_STEPS = 4


def check_geometry(settings: ScanSettings) -> None:
    """Refuses a scan that could only be reconstructed wrongly."""
    check_optics(settings, settings.columns)
    settings.require_plain_turn()
    settings.geometry.require_unfolded()
    if settings.helical_slices:
        raise invalid("Only a re-run has helical_slices. Leave it out.")
    if helix := settings.helix:
        helix.require_volume(settings.bin)
        settings.geometry.require_within_reach(settings.bin)
        helix.require_two_angles(settings.usable)
    if settings.center is not None:
        check_axis(settings, settings.center)


def check_axis(settings: ScanSettings, center: float) -> None:
    swing = settings.rows / 2 * math.tan(math.radians(abs(settings.tilt_deg)))
    room = min(center, settings.columns - 1 - center) + 0.5 - swing
    if room < min((LEAST_MARGIN + 0.5) * settings.bin, settings.columns / 4):
        sign = f"the axis is at column {center:g} of {settings.columns}"
        refuse_if_full_turn(
            settings, sign + (", and its tilt takes it to the edge" if swing else ", at the very edge"), center
        )


def refuse_if_full_turn(settings: ScanSettings, sign: str, center: float | None = None) -> None:
    if settings.is_full_turn:
        raise Problem(
            422,
            "offset_axis",
            f"This half acquisition cannot be stitched, because its two halves show no overlap: {sign}. Give a centre "
            f"that is {LEAST_MARGIN} or more columns from the edge, or scan again with the axis farther in.",
            {"center": center},
        )


def is_stitched(settings: ScanSettings, center: float) -> bool:
    """Whether the scan is a half acquisition if this is its centre."""
    return settings.view_columns_about(center) > settings.columns


def is_one_sided(settings: ScanSettings, center: float, lit: range) -> bool:
    """Whether opposite projections have different shares, so that neither can stand in for the other."""
    off_centre = abs((lit[0] + lit[-1]) / 2 - center) > CENTRED_WITHIN * settings.columns
    return off_centre and arc_deg(settings.angles_deg) >= OVERLAP_FROM_ARC_DEG


def redundancy_weights(degrees: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Each projection's weight, and from 0 to 1 how far its columns count equally instead of by `column_shares`.

    A projection stands for the arc of the circle that is nearest to it. Where the opposite arc is in a gap of the turn,
    its rays are seen only once, so each of them counts in full.
    """
    steady = without_jitter(degrees, 360)
    around = steady - 360 * np.floor(steady / 360)
    _, first, direction, repeats = np.unique(np.rint(around / SAME_DIRECTION_DEG), True, True, True)
    starts = around[first]
    gaps = np.diff(starts, append=starts[0] + 360)
    usual = np.sort(gaps)[len(gaps) * 3 // 4]
    is_gap = gaps > max(HARMLESS_GAP_DEG, HARMLESS_GAP_STEPS * usual)
    if not is_gap.any():
        return angle_weights(degrees / 2), np.zeros(len(degrees))  # Halved, opposite angles no longer coincide.
    after = np.where(is_gap, usual, gaps) / 2
    before, alone = np.roll(after, 1), np.zeros(len(starts))
    for start, width in zip(starts[is_gap] + usual / 2 + 180, gaps[is_gap] - usual, strict=True):
        offsets = np.mod(starts - start - width / 2 + 180, 360) - 180
        alone += np.maximum(np.minimum(offsets + after, width / 2) - np.maximum(offsets - before, -width / 2), 0)
    arcs = before + after + alone
    return (arcs / repeats)[direction] * (math.pi / math.fsum(arcs)), (2 * alone / arcs)[direction]


def column_shares(columns: int, center: float, lit: range | None) -> np.ndarray:
    """Factors with which a ray and its opposite always add up to 2.

    They fall smoothly to 0 at the end of `lit` that is nearer to the axis, and are 2 where the opposite ray is unlit.
    """
    if not lit:
        return np.ones(columns, np.float32)
    offset, margin = (lit[0] + lit[-1]) / 2 - center, max(min(center - lit[0], lit[-1] - center), 1)
    beyond = (np.arange(columns) - center) * np.sign(offset)
    rise = np.clip((np.abs(beyond) - margin) / min(margin, 2 * abs(offset)) + 1, 0, 1)
    return np.asarray(1 + np.sign(beyond) * rise * rise * (3 - 2 * rise), np.float32)
