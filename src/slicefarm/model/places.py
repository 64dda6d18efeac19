"""Giving even angles to a scan that may have lost frames. Its present angles show where those were."""

import itertools
import statistics
from collections.abc import Sequence

from slicefarm.model.errors import invalid

_SLACK = 0.25
"""Of a step: how far an encoder's reading may be from its place."""


def even_angles(angles_deg: Sequence[float], lost_frames: int, first: float, last: float) -> tuple[float, ...]:
    """From `first` to `last`, in place of these. Lost frames keep their steps."""
    places = _places(angles_deg, lost_frames)
    return tuple(first + (last - first) * place / max(1, places[-1]) for place in places)


def _places(angles_deg: Sequence[float], lost: int) -> Sequence[int]:
    if not lost and not _has_gaps(angles_deg):
        return range(len(angles_deg))
    if lost and (usual := _usual_step(angles_deg)):
        # The others were lost before the first angle or after the last, or were flats or darks.
        amid = sum(round((after - before) / usual) - 1 for before, after in itertools.pairwise(angles_deg))
        for gaps in (lost, min(max(0, amid), lost)):
            if places := _on_grid(angles_deg, len(angles_deg) + gaps - 1):
                return places
    trouble = f"lacks {lost:,} frames, and its angles do not show where" if lost else "has gaps in its angles"
    raise invalid(f"The scan {trouble}, so --angle-range cannot be spread over it. List the angles with --angles.")


def _on_grid(angles_deg: Sequence[float], steps: int) -> list[int] | None:
    if not (step := (angles_deg[-1] - angles_deg[0]) / steps):
        return None
    exact = [(angle - angles_deg[0]) / step for angle in angles_deg]
    places = [round(place) for place in exact]
    is_near = all(abs(place - round(place)) < _SLACK for place in exact)
    return places if is_near and min(after - before for before, after in itertools.pairwise(places)) == 1 else None


def _usual_step(angles_deg: Sequence[float]) -> float:
    return statistics.median_low([after - before for before, after in itertools.pairwise(angles_deg)] or [0])


def _has_gaps(angles_deg: Sequence[float]) -> bool:
    """Most steps are even, none goes back, and some are longer."""
    if not (usual := _usual_step(angles_deg)):
        return False
    shares = [(after - before) / usual for before, after in itertools.pairwise(angles_deg)]
    return min(shares) > 1 - 2 * _SLACK and max(shares) > 1 + 2 * _SLACK
