"""When the work of a series' volumes can be done. It comes with their windows, which may overlap or leave gaps."""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from slicefarm.coordinator.core.leases.standing import MOST_GROWING
from slicefarm.coordinator.core.series.series import Series

Values = NDArray[np.float64]

_ROUNDING = 1e-6


@dataclass(frozen=True, kw_only=True)
class Timetable:
    """Of the volumes that are not final. Times count from now, for frames that are saved as soon as they are taken."""

    due: int
    """So many have their projections."""
    coming: int
    next_end_s: float
    """When the first of the others will."""
    window_s: float
    stride_s: float
    acquiring_s: float
    held_s: float = 0
    """No volume can begin before its flats and darks have come."""

    @classmethod
    def of(cls, series: Series, acquiring_s: float = 0) -> "Timetable":
        """At the declared rate, unless `acquiring_s` is given. Frames that have stopped are not counted on."""
        owner, windowing = series.source or series, series.declared.windowing
        saved, due = owner.saved_projections, min(series.volumes_due, series.volumes_left)
        frames = len(owner.unsaved) if series.awaits_frames and not series.has_stopped else 0
        frame_s = acquiring_s / frames if acquiring_s and frames else 1 / series.declared.fps
        if series.source and not series.is_cold:  # A re-run is over with its last volume.
            frames = min(frames, max(0, windowing.projections_of(windowing.count - 1).stop - saved))
        references = 0 if series.is_cold else max(0, frames - (owner.course.projections.limit - saved))
        return cls(
            due=due,
            coming=series.volumes_left - due if frames else 0,
            next_end_s=frame_s * (references + windowing.projections_of(windowing.within(saved).count).stop - saved),
            window_s=frame_s * windowing.window,
            stride_s=frame_s * windowing.stride,
            acquiring_s=frame_s * frames,
            held_s=frame_s * frames * series.is_cold,
        )

    @property
    def count(self) -> int:
        return self.due + self.coming

    @property
    def growing(self) -> int:
        """How many are summed at once."""
        return max(1, min(self.coming, MOST_GROWING, math.ceil(self.window_s / self.stride_s - _ROUNDING)))

    @property
    def last_end_s(self) -> float:
        return float(self.ends_s(np.array(self.count - 1.0)))

    def ends_s(self, volumes: Values) -> Values:
        """When the one that follows so many whole volumes has its last frame."""
        later = np.floor(volumes + _ROUNDING) - self.due
        return np.maximum(self.held_s, np.where(later < 0, 0, self.next_end_s + later * self.stride_s))

    def whole(self, times_s: Values) -> Values:
        """How many have all their frames."""
        ended = self.due + self._passed(times_s - self.next_end_s, self.coming)
        return np.where(times_s < self.held_s, 0, ended)

    def addable(self, times_s: Values) -> Values:
        """How many volumes' worth can have been added. Beyond the first few, each begins when an earlier one ends."""
        first, open_s = min(self.coming, MOST_GROWING), min(self.window_s, MOST_GROWING * self.stride_s)
        since_s = times_s - self.next_end_s
        grown = self._grown(since_s, first, self.window_s)
        grown += self._grown(since_s - first * self.stride_s, self.coming - first, open_s)
        return np.where(times_s < self.held_s, 0, self.due + grown)

    def _grown(self, since_s: Values, count: int, open_s: float) -> Values:
        """The sum of so many volumes' shares, by the time since the first one's end, if each grows for `open_s`."""
        ended, begun = self._passed(since_s, count), self._passed(since_s + open_s, count)
        mean_age_s = since_s + open_s - self.stride_s * (ended + begun - 1) / 2
        return ended + (begun - ended) * np.clip(mean_age_s / open_s, 0, 1)

    def _passed(self, since_s: Values, count: int) -> Values:
        """Of so many moments that are a stride apart, by the time since the first."""
        passed: Values = np.clip(np.floor(since_s / self.stride_s + _ROUNDING) + 1, 0, count)
        return passed
