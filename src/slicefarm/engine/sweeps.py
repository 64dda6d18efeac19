"""The sums of some of a result's slices, which are consecutive ones or those of a sweep."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from slicefarm.engine.center.search import find_center
from slicefarm.engine.chosen import ReadBand
from slicefarm.engine.running_sum import RunningSum
from slicefarm.engine.threads import Threads
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import CHECK_THE_CENTER, CenterSearch, Sweep
from slicefarm.model.scan import FrameKind, ScanSettings


def find_centers(settings: ScanSettings, read_band: ReadBand, sweep: Sweep | None) -> CenterSearch:
    """Each tilt of a sweep gets the centre that a whole reconstruction with it would.

    Wrong tilts raise doubts, or have no centre at all. The sweep's own centre is the one with the widest slices.
    """
    if not (sweep and sweep.moves_center):
        return find_center(settings, read_band)
    found, refusals = dict[float, CenterSearch](), dict[float, Problem]()
    for tilt in dict.fromkeys(sweep.values):
        try:
            search = find_center(tilted := replace(settings, tilt_deg=tilt), read_band)
            replace(tilted, center=search.center)  # Checks it.
            found[tilt] = search
        except Problem as problem:
            refusals[tilt] = problem
    if not found:
        raise next(iter(refusals.values()))
    centers = tuple(found[min(found, key=lambda other: abs(other - tilt))].center for tilt in sweep.values)
    widest = max(found.values(), key=lambda search: settings.view_columns_about(search.center))
    doubt = widest.doubt if all(search.doubt for search in found.values()) else None
    if refusals and not doubt:
        tilts = ", ".join(f"{tilt:g}" for tilt in refusals)
        doubt = (
            f"No centre was found with the tilts {tilts}, so they have that of the nearest other. {CHECK_THE_CENTER}"
        )
    return replace(widest, doubt=doubt, by_value=centers)


class Sums:
    """`slices` are numbered as in the whole volume, or as in the sweep. `settings` have all the detector's rows.

    `found` are the centres of a sweep's values, if each has its own.
    """

    def __init__(
        self,
        settings: ScanSettings,
        slices: range,
        threads: Threads,
        sweep: Sweep | None = None,
        found: Sequence[float] = (),
    ) -> None:
        own = range(sweep.row // settings.bin, sweep.row // settings.bin + 1) if sweep else slices
        self.band = settings.with_margins(own)
        """The rows that `add` takes. A sweep's are those that its widest value needs, whichever values are here."""
        if not sweep:
            self._parts = [RunningSum(settings, len(slices), threads, slices.start)]
        elif not sweep.setting:
            centers = sweep.centers[slices.start : slices.stop]
            self._parts = [RunningSum(settings, 1, threads, own.start, centers)]
        else:  # Each value needs a sum of its own, with the margins that suit it.
            each = [settings.changed({sweep.setting: sweep.values[index]}) for index in slices]
            if found:  # The slices of a sweep have one width.
                each = [replace(one, center=found[index]) for index, one in zip(slices, each, strict=True)]
                each = [one.as_wide_as(settings) for one in each]
            self._parts = [RunningSum(one, 1, threads, own.start) for one in each]

    def add(self, kind: FrameKind, frames: np.ndarray) -> None:
        if frames.shape[1] != len(self.band):
            raise ValueError(f"Expected frames of {len(self.band)} rows, not {frames.shape[1]}.")
        for part in self._parts:
            part.add(kind, frames[:, part.band.start - self.band.start :][:, : len(part.band)])

    def at(self, index: int) -> tuple[RunningSum, int]:
        """The sum that has this one of its slices, and the slice's place there."""
        return (self._parts[index], 0) if self._parts[1:] else (self._parts[0], index)
