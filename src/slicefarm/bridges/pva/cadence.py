"""Telling from their rhythm whether a scan's projections are one acquisition. Pure.

Without tomoscan's word nothing says that a scan was aborted, and live view follows with its label and the next id. But
a camera that is stopped and started leaves a *seam*: a gap, ids that restart, or another rate. And live view does not
stop at the scan's last projection. So frames wait from what may be a seam, and the last one waits for what follows it.
"""

import math
from itertools import pairwise

import numpy as np

from slicefarm.bridges.pva.counter import JITTER, Tick

_GAP_FACTOR = 2
_HABITUAL_GAPS = 4
"""So many gaps of one length are how this scan moves."""
_CATCH_UP_FACTOR = 8
_STEPS_OF_A_RATE = 3
_FEW_STEPS_FACTOR = 3
_RECENT_STEPS = 16
_DELIVERY_S = 0.25


class Cadence:
    def __init__(self, last_position: int, slack_s: float) -> None:
        """No camera is stopped and started within `slack_s`."""
        self._last_position, self._slack_s = last_position, slack_s
        self.ticks: list[Tick] = []
        self.released = 0

    def add(self, tick: Tick) -> list[Tick]:
        """Returns the frames that need not wait any longer."""
        is_odd = tick.restarted or not self._is_within(tick, _GAP_FACTOR, self._slack_s)
        self.ticks.append(tick)
        waiting, sure = len(self.ticks) - self.released, self.released
        if waiting == 1 and (not is_odd or self.released == 0):
            sure += 1
        elif waiting > _STEPS_OF_A_RATE and waiting.bit_count() == 1:  # Seldom, since this looks at every frame.
            sure = max(sure, self.seam() or len(self.ticks))
        sure = min(sure, len(self.ticks) - (tick.position == self._last_position))
        ready, self.released = self.ticks[self.released : sure], sure
        return ready

    def goes_on_with(self, following: Tick) -> bool:
        """Whether that frame is of the same acquisition as the last one here."""
        if following.relabelled or following.restarted or len(self.ticks) < 2:
            return False
        is_too_soon = _step_s(self.ticks[-1], following) < min(2 * self._slack_s, *self._recent_steps_s())
        return is_too_soon or self._is_within(following, JITTER, self._slack_s / 2)

    @property
    def patience_s(self) -> float:
        """After this much silence, the acquisition is over."""
        return JITTER * max(self._recent_steps_s(), default=0) + _DELIVERY_S

    def seam(self) -> int | None:
        """The place in `ticks` of the first frame that may be of another acquisition."""
        if len(self.ticks) < 2:
            return None
        steps_s = np.array([_step_s(*pair) for pair in pairwise(self.ticks)])
        breaks = [*self._restarts(), *self._gaps(steps_s)]
        return min([*breaks, *_changes_of_rate(steps_s, self._slack_s)], default=None)

    def _restarts(self) -> list[int]:
        """A 16-bit id may skip 0, and a camera that is started for every step may restart with it."""
        pairs = enumerate(pairwise(self.ticks), 1)
        places = [place for place, (before, tick) in pairs if tick.restarted and before.frame.number != 2**16 - 1]
        return places if len(places) < len(self.ticks) - 1 else []

    def _gaps(self, steps_s: np.ndarray) -> list[int]:
        ranked_s = np.sort(steps_s)
        usual_s = ranked_s[max((len(ranked_s) - 1) * 3 // 4, len(ranked_s) - _HABITUAL_GAPS)]
        median_s = max(float(np.median(steps_s)), 1e-6)

        def is_gap(place: int) -> bool:
            """An IOC that was held up stamps a frame late, but the following ones are on time again."""
            before, tick = self.ticks[place - 1 : place + 1]
            late_s = abs(tick.time_s - before.time_s) - tick.gap * usual_s
            if late_s <= _GAP_FACTOR * usual_s + self._slack_s:
                return False
            later = self.ticks[min(len(self.ticks) - 1, place + _CATCH_UP_FACTOR * math.ceil(late_s / median_s))]
            due_s = before.time_s + (later.position - before.position) * median_s
            return tick.paused or abs(later.time_s - due_s) > self._slack_s / 2

        return [place for place in (np.flatnonzero(steps_s > usual_s) + 1).tolist() if is_gap(place)]

    def _is_within(self, following: Tick, factor: float, slack_s: float) -> bool:
        if not (recent_s := self._recent_steps_s()):
            return True
        step_s, slack_s = _step_s(self.ticks[-1], following), slack_s / (following.gap + 1)
        return min(recent_s) / factor - slack_s <= step_s <= max(recent_s) * factor + slack_s

    def _recent_steps_s(self) -> list[float]:
        return [_step_s(*pair) for pair in pairwise(self.ticks[-_RECENT_STEPS - 1 :])]


def _step_s(before: Tick, after: Tick) -> float:
    return abs(after.time_s - before.time_s) / (after.position - before.position)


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
