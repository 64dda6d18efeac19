"""Which readings of a file's angles its frames support."""

import functools
from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from slicefarm.engine.check import check_scan, report_of, supported_angles
from slicefarm.model.report import MOVING, checked_rows
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.sources.files.angle_steps import Degrees
from slicefarm.sources.files.contents import Frame
from slicefarm.sources.files.file_scan import FileScan

_JUDGED, _PAIRS = 600, 100
"""So many projections, and pairs of them, are enough to choose among readings of the angles."""
_CLEARLY = 1.25


def supported(
    candidates: list[Degrees], settings: ScanSettings, frames: Mapping[FrameKind, list[Frame]], is_in_doubt: bool
) -> list[int]:
    """The first list yields only to a faultless one that the sample is seen to follow.

    No finding is no proof: wrong angles can make any motion look like a time series, and a fine detail like outliers.
    """
    some = slice(None, None, len(candidates[0]) // _JUDGED + 1)
    lists = [tuple(degrees[some].tolist()) for degrees in candidates]
    settings = replace(settings, angles_deg=tuple(np.linspace(0, 90, len(candidates[0]))[some].tolist()), center=None)
    scan = FileScan(settings, {**frames, "projections": frames["projections"][some]})
    best = supported_angles(settings, scan.read_band, lists, scan.packed, ties_matter=is_in_doubt)
    if len(best) != 1 or best == [0]:
        return best
    if not _follows(frames["projections"], candidates[best[0]], candidates[0]):
        return []
    checks = check_scan(replace(settings, angles_deg=lists[best[0]]), scan.read_band, packed=scan.packed)
    return [] if any(finding.code in MOVING for finding in report_of(checks, settings).findings) else best


def _follows(projections: list[Frame], degrees: Degrees, rival: Degrees) -> bool:
    """Whether neighbours by these angles are clearly more alike than by chance, and as alike as by the `rival` ones."""

    @functools.cache
    def masses(index: int) -> np.ndarray:
        """Up to each column. Those of two frames differ by how far their matter has moved, however fine it is."""
        return _lines(projections[index]).cumsum(axis=1)

    def motion(angles: Degrees) -> float:
        order = np.argsort(angles % 360, kind="stable")
        pairs = np.c_[order[:-1], order[1:]][:: len(order) // _PAIRS + 1]
        return float(np.median([np.abs(masses(one) - masses(other)).mean() for one, other in pairs]))

    own, by_chance = motion(degrees), motion(np.random.default_rng(0).permutation(degrees))
    return _CLEARLY * own < by_chance and own <= _CLEARLY * motion(rival)


def _lines(frame: Frame) -> np.ndarray:
    """A few of its rows, in a beam of one strength."""
    rows = list(checked_rows(frame.stack.frame_shape[0]))
    lines = frame.read()[rows] if frame.stack.packed else np.vstack([frame.read(range(k, k + 1)) for k in rows])
    counts = np.nan_to_num(lines.astype(float), posinf=0, neginf=0)
    return np.asarray(counts / (counts.sum() or 1))
