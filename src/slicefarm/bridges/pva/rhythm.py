"""Finding where a scan's frames may give way to another acquisition. Pure.

A camera that is stopped and started leaves a *break*: a gap, ids that restart, or another rate.
"""

import math
from itertools import pairwise

import numpy as np

from slicefarm.bridges.pva.counter import JITTER, Tick

GAP_FACTOR = 2
SLACK_S = 0.03
"""No camera is stopped and started within this time."""
_HABITUAL_GAPS = 4
"""So many gaps of one length are how this scan moves."""
_CATCH_UP_FACTOR = 8
_STEPS_OF_A_RATE = 3
_FEW_STEPS_FACTOR = 3


def first_break(ticks: list[Tick], slack_s: float) -> int | None:
    """The position of the first frame that may be of another acquisition. No camera restarts within `slack_s`."""
    if len(ticks) < 2:
        return None
    steps_s = np.array([tick.step_s for tick in ticks[1:]])
    places = [*_restarts(ticks), *_gaps(ticks, steps_s, slack_s), *_changes_of_rate(steps_s, slack_s)]
    return ticks[min(places)].position if places else None


def _restarts(ticks: list[Tick]) -> list[int]:
    """A 16-bit id may skip 0, and a camera that is started for every step may restart with it."""
    pairs = enumerate(pairwise(ticks), 1)
    places = [place for place, (before, tick) in pairs if tick.restarted and before.frame.number != 2**16 - 1]
    return places if len(places) < len(ticks) - 1 else []


def _gaps(ticks: list[Tick], steps_s: np.ndarray, slack_s: float) -> list[int]:
    ranked_s = np.sort(steps_s)
    usual_s = ranked_s[max((len(ranked_s) - 1) * 3 // 4, len(ranked_s) - _HABITUAL_GAPS)]
    median_s = max(float(np.median(steps_s)), 1e-6)

    def is_gap(place: int) -> bool:
        """An IOC that was held up stamps a frame late, but the following ones are on time again."""
        before, tick = ticks[place - 1 : place + 1]
        late_s = abs(tick.time_s - before.time_s) - tick.gap * usual_s
        if late_s <= GAP_FACTOR * usual_s + slack_s:
            return False
        later = ticks[min(len(ticks) - 1, place + _CATCH_UP_FACTOR * math.ceil(late_s / median_s))]
        due_s = before.time_s + (later.position - before.position) * median_s
        return tick.paused or abs(later.time_s - due_s) > slack_s / 2

    return [place for place in (np.flatnonzero(steps_s > usual_s) + 1).tolist() if is_gap(place)]


def _changes_of_rate(steps_s: np.ndarray, slack_s: float) -> list[int]:
    """Where every later step is clearly longer than every earlier one, or shorter. Few steps must differ by more."""
    places = np.arange(1, len(steps_s))
    are_few = np.minimum(places, places[::-1]) < _STEPS_OF_A_RATE
    factor, margin_s = np.where(are_few, _FEW_STEPS_FACTOR, JITTER), are_few * slack_s
    (least_before, least_after), (most_before, most_after) = (
        (extreme.accumulate(steps_s)[:-1], extreme.accumulate(steps_s[::-1])[::-1][1:])
        for extreme in (np.minimum, np.maximum)
    )
    slower = places[least_after > most_before * factor + margin_s]
    quicker = places[least_before > most_after * factor + margin_s]
    return [*(slower + 1).tolist(), *quicker.tolist()]  # A quick step already begins at a frame of the new acquisition.
