"""Which projections each row does without, and which of their neighbours take their weight.

native/judge.c compares each line with the good ones before it. The first few have none before them, so they are summed
on trust and kept. Once that *opening* is whole it is judged in hindsight, and summed again if anything was bad.

Lines beside a bad one are kept too. After the last projection they are added once more, with the weight that was lost.
"""

import math
from collections.abc import Sequence

import numpy as np

from slicefarm.engine import _native
from slicefarm.engine.angles import between
from slicefarm.engine.opening import judge_opening, longest_run
from slicefarm.engine.plan import Plan
from slicefarm.engine.verdicts import FIRST_LIGHT, GOOD, HISTORY, LINE_PARTS
from slicefarm.model.scan import ScanSettings
from slicefarm.model.wedges import WIDEST_FILLED_DEG

OPENING = 64
FEWEST_ANGLES = 3
MOST_STAND_INS = 256
WIDEST_GAP_STEPS = 3
"""The weight of a gap that is wider than this and than `WIDEST_FILLED_DEG` is shared among all projections."""
_MOST_UNSORTED, _MOST_UNSORTED_BYTES = 256, 1 << 22
"""Finding the neighbours goes through every angle of every row. So small chunks are kept whole for a while."""


def opening_of(angles: int) -> int:
    """It ends before rings are removed."""
    return min(OPENING, angles - angles // 8)


class Screen:
    """Follows one sum for each of `plans`. Its arrays are (projection, sum)."""

    def __init__(self, settings: ScanSettings, plans: Sequence[Plan]) -> None:
        self._plans, self._seen, shape = plans, 0, (settings.angles, len(plans))
        judging = settings.angles >= FEWEST_ANGLES and not settings.keep_bad_frames
        self._opening_angles = judging * opening_of(settings.angles)
        self._longest_run = longest_run(settings)
        self._opening: list[tuple[np.ndarray, np.ndarray]] = []
        self.histories = np.empty(0, HISTORY)
        """Empty for as long as lines are taken on trust."""
        self.verdicts, self._blank = np.zeros(shape, np.uint8), np.zeros(shape, np.uint8)
        self._mended = np.zeros(shape, np.uint16)
        self._any_bad = False
        self._kept: dict[int, np.ndarray] = {}
        self._sorted_at = 0
        """Of the frames before this one, only those that may be needed are kept."""
        self._unplaced: dict[int, float] = {}
        self._extra: dict[int, np.ndarray] = {}

    @property
    def opening_lacks(self) -> int:
        return max(0, self._opening_angles - self._seen)

    @property
    def good(self) -> np.ndarray:
        return np.asarray(self.verdicts[: self._seen] == GOOD)

    @property
    def bad_angles(self) -> np.ndarray:
        return np.flatnonzero(self.verdicts[: self._seen * self._any_bad].any(axis=1))

    def counted(self) -> np.ndarray:
        """How many times each projection is in each sum, once the stand-ins are."""
        counted = self.good.astype(np.float32)
        for angle, factors in self._extra.items():
            counted[angle] += factors
        return counted

    def mended(self, row: int) -> int:
        return int(self._mended[:, row].sum(where=self.verdicts[:, row] == GOOD))

    def lost_weight(self, row: int) -> float:
        """Of the bad projections so far, unless it has gone to their neighbours."""
        return self._unplaced.get(row, math.fsum(self._plans[row].weights[self.verdicts[:, row] != GOOD]))

    def note(self, frames: np.ndarray, readings: np.ndarray) -> None:
        """Takes the next frames, once they are summed."""
        first, opening = self._seen, self.opening_lacks
        self._seen += len(frames)
        self._mended[first : self._seen], self._blank[first : self._seen] = readings["mended"], readings["blank"]
        if opening:
            self._opening.append((frames.copy(), readings))
        else:
            self._take_verdicts(first, frames, readings["verdict"])

    def judge_opening(self) -> np.ndarray:
        """Returns its frames."""
        frames, readings = (
            np.concatenate(pieces) if pieces[1:] else pieces[0] for pieces in zip(*self._opening, strict=True)
        )
        self._opening, self.histories = [], judge_opening(readings, self._longest_run)
        self._take_verdicts(0, frames, readings["verdict"])
        return frames

    def _take_verdicts(self, first: int, frames: np.ndarray, verdicts: np.ndarray) -> None:
        wanted = {0, self._seen - 1}  # The next frame may be bad, and the scan's last are the neighbours of its first.
        if verdicts.any():
            self._any_bad, self.verdicts[first : self._seen] = True, verdicts
            for angle, row in np.argwhere(verdicts == FIRST_LIGHT):
                self.verdicts[: first + angle, row] = self._blank[: first + angle, row]
                self.verdicts[first + angle, row] = GOOD
        if self._any_bad:
            unsorted = self._seen - self._sorted_at
            if unsorted < _MOST_UNSORTED and unsorted * frames[0].nbytes < _MOST_UNSORTED_BYTES:
                self._kept.update((first + k, frame.copy()) for k, frame in enumerate(frames))
                return
            for rows in self._alike():
                wanted.update(np.flatnonzero(self._neighbours(rows[0])[: self._seen]).tolist())
        self._sorted_at = self._seen
        self._kept = {k: self._kept[k] if k < first else frames[k - first].copy() for k in wanted}

    def _alike(self) -> list[list[int]]:
        """The sums that have bad projections, grouped. Mostly all have the same ones."""
        groups: dict[tuple[Plan, bytes], list[int]] = {}
        for row, bad in enumerate(np.ascontiguousarray(self.verdicts.T != GOOD)):
            if bad.any():
                groups.setdefault((self._plans[row], bad.tobytes()), []).append(row)
        return list(groups.values())

    def _neighbours(self, row: int) -> np.ndarray:
        """Marks the first good projection, and those next to a bad one: in time, or in angle if it came earlier."""
        bad, order = self.verdicts[:, row] != GOOD, self._plans[row].by_direction
        beside = np.r_[True, bad[:-1]] | np.r_[bad[1:], False]
        for others in (np.roll(order, 1), np.roll(order, -1)):
            beside[order] |= bad[others] & (others < order)
        beside &= ~bad
        return np.asarray(beside & (np.cumsum(beside) <= MOST_STAND_INS))

    def stand_ins(self, plan: Plan | None = None) -> tuple[dict[int, np.ndarray], dict[int, np.ndarray]]:
        """After the last projection: a factor for each sum at the angles to add again, and the frames that it kept.

        With the `plan` of measured angles, some of those may be missing.
        """
        self._plans = [plan] * len(self._plans) if plan else self._plans
        factors = self._extra
        for rows in self._alike() if self._any_bad else ():
            plan, bad = self._plans[rows[0]], np.flatnonzero(self.verdicts[:, rows[0]])
            extra, unplaced = _handed_over(plan, bad, np.flatnonzero(self._neighbours(rows[0])))
            self._unplaced |= dict.fromkeys(rows, unplaced)
            for angle in np.flatnonzero(extra).tolist():
                factors.setdefault(angle, np.zeros(len(self._plans)))[rows] = extra[angle] / plan.weights[angle]
        kept, self._kept = self._kept, {}
        return dict(sorted(factors.items())), kept


def verdicts_after(readings: np.ndarray, lines: np.ndarray, longest_run: int) -> np.ndarray:
    """Those of all projections, had each row's line of p been added to them."""
    _native.shift_readings(readings := _copy_of(readings), part_means(lines))
    return _judged(readings, longest_run)


def part_means(lines: np.ndarray) -> np.ndarray:
    """As in a reading, along the last axis."""
    width, spare = divmod(lines.shape[-1], LINE_PARTS)
    parts = lines[..., spare // 2 :][..., : width * LINE_PARTS].reshape(*lines.shape[:-1], LINE_PARTS, width)
    return np.asarray(np.cumsum(parts, axis=-1)[..., -1] / width)


def verdicts_on(readings: np.ndarray, longest_run: int) -> np.ndarray:
    """Those that a sum gives all its projections."""
    return _judged(_copy_of(readings), longest_run)


def _copy_of(readings: np.ndarray) -> np.ndarray:
    """numpy would copy them field by field, which takes eight times as long."""
    return readings.view(f"V{readings.itemsize}").copy().view(readings.dtype)


def _judged(readings: np.ndarray, longest_run: int) -> np.ndarray:
    opening, others = np.split(readings, [opening_of(len(readings))])
    histories = judge_opening(opening, longest_run)
    histories["anchor"] = 0
    if len(others):
        _native.judge_opening(others, histories)
    return readings["verdict"]


def _handed_over(plan: Plan, bad: np.ndarray, takers: np.ndarray) -> tuple[np.ndarray, float]:
    """What each projection gains when the bad ones' weight goes to the takers on both sides, and what finds none."""
    sides = between(plan.directions_deg[takers], plan.directions_deg[bad], plan.period_deg)
    step = plan.period_deg / len(plan.weights)
    near = sides.behind + sides.ahead <= max(WIDEST_FILLED_DEG, WIDEST_GAP_STEPS * step)
    near |= np.minimum(sides.behind, sides.ahead) <= step / 2
    weights = plan.weights[bad] * near
    shares = np.r_[weights * sides.forwards, weights * (1 - sides.forwards)]
    extra = np.bincount(takers[np.r_[sides.after, sides.before]], shares, len(plan.weights))
    return extra, math.fsum(plan.weights[bad][~near])
