"""What tomoscan said at the time when a frame was taken, however late the frame or the word came. Pure.

The two come on connections of their own, from machines with clocks of their own. So each is only known to lie within a
*span* of the bridge's clock, and whatever depends on the order of two spans that overlap is in doubt.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from slicefarm.bridges.pixels import UnusableError
from slicefarm.bridges.pva.plan import (
    ANGLE_VARIABLES,
    SCAN_VARIABLES,
    Plan,
    advice_on_edit,
    is_rounded_step,
    plan_from,
)

_UNDATED = (
    "The bridge started during this scan, and tomoscan's variables have no time stamps. If they were edited for the "
    "next scan before that, the angles are wrong. Compare them with tomoscan's file."
)
_BLIND = "tomoscan started or ended a scan while it was out of reach, so their variables are not known."
_NARROW_S = 0.5
"""tomoscan takes longer than this from its start to its first projection."""
_LATENCY_S = 0.3
"""Even the quickest frame may have taken this long to come."""
_WRITE_BACK_S = 2.0
_IDLE_LINK_S, _SAME_DELAY_S = 0.4, 0.06
_IN_STEP_S = 1.0
_DRIFT = 1e-3
_LONGEST_DELAY_S = 60.0
"""pvAccess gives a connection up before this."""


class Span(NamedTuple):
    since_s: float
    until_s: float

    @property
    def is_narrow(self) -> bool:
        return self.until_s - self.since_s < _NARROW_S


class _CameraClock:
    """It need not agree with the bridge's. The frame that came quickest shows how far it is off."""

    def __init__(self) -> None:
        self._offset_s, self._stamp_s, self._came_s = math.inf, 0.0, -math.inf
        self.is_confirmed = False
        """A frame came after a silence, as quickly as the quickest. Frames that were held up come in a burst."""

    def is_known(self, stamp_s: float, came_s: float) -> bool:
        """False if it may have been set since the last frame."""
        return stamp_s > self._stamp_s and came_s - self._came_s <= _LONGEST_DELAY_S

    def taken(self, stamp_s: float, came_s: float) -> Span:
        if not self.is_known(stamp_s, came_s):
            self._offset_s, self.is_confirmed = math.inf, False
        is_as_quick = abs(came_s - stamp_s - self._offset_s) < _SAME_DELAY_S
        self.is_confirmed |= is_as_quick and came_s - self._came_s > _IDLE_LINK_S
        self._offset_s = min(self._offset_s + _DRIFT * (came_s - self._came_s), came_s - stamp_s)
        self._stamp_s, self._came_s = stamp_s, came_s
        return Span(stamp_s + self._offset_s, came_s)

    def confirm_by(self, later: Iterable[tuple[float, float]]) -> None:
        """Frames that were held up gain on the camera. So it is confirmed too if those after the last do not."""
        for stamp_s, came_s in () if self.is_confirmed else later:
            if (excess_s := came_s - stamp_s - self._offset_s) <= -_SAME_DELAY_S:
                return
            if excess_s < _SAME_DELAY_S and stamp_s - self._stamp_s >= _IN_STEP_S:
                self.is_confirmed = True
                return


@dataclass
class _Run:
    """From a start of tomoscan to its `Done`, or a time without word in which it may have started."""

    number: int
    start: Span
    end: Span | None = None
    edited: str | None = None
    """A variable of the scan that was changed after the start. Nothing shows whether tomoscan had read it by then."""
    as_read: dict[str, object] = field(default_factory=dict)
    """What an earlier start of the bridge knew of its variables."""
    stamp_s: float | None = None
    """That of its start, if it `was_under_way`."""
    was_under_way: bool = False
    """When the bridge first heard of tomoscan."""
    unseen_delay_s: float = 0
    """How much earlier than they seem its frames may have been taken, if they were the first to show the clock."""
    blind_since_s: float = math.inf
    """From then until its end, tomoscan was out of reach. A channel that returns shows only its last value."""

    def is_over_at(self, time_s: float) -> bool:
        return self.end is not None and time_s - self.unseen_delay_s > self.end.until_s + _LATENCY_S


class Timeline:
    def __init__(self, given: dict[str, object], needed: dict[str, str]) -> None:
        """Variables go by tomoscan's names. `needed` has the channel of each that no scan can do without."""
        self._needed, self._given, self._latest = needed, given, dict[str, object]()
        self._settled, self._edits = dict[str, object](), list[tuple[Span, str, object]]()
        """The variables as the last frame had them, and the changes since."""
        self._runs, self._number = list[_Run](), 0
        self._plan: Plan | None = None
        self.unreached = set[str]()
        """Variables whose channels were lost, so that their last values may be stale."""
        self._has_signal, self._clock = False, _CameraClock()
        self._dated: tuple[float, Span] | None = None
        """The stamp and the span of the last change that was heard promptly."""
        self._first_stamps = dict[str, float]()
        """When the variables of a scan were last written before the bridge heard them."""

    @property
    def unheard(self) -> list[str]:
        return [channel for name, channel in self._needed.items() if name not in self._latest or name in self.unreached]

    @property
    def is_in_touch(self) -> bool:
        return "StartScan" in self._latest

    @property
    def is_running(self) -> bool:
        return self._latest.get("StartScan", "Done") != "Done"

    def hear(self, name: str, value: object, span: Span, stamp_s: float | None = None) -> None:
        """An FPGA's scan writes any `RotationStep` back, and does not use it."""
        before, self._latest[name] = self._latest.get(name), value
        if value == before or (before is not None and name == "RotationStep" and "InterlacedMode" in self._latest):
            return
        span = self._narrowed(span, stamp_s if before is not None else None)
        run = self._runs[-1] if self._runs and not self._runs[-1].end else None
        if name == "StartScan":
            is_first, self._has_signal = not self._has_signal, True
            if run:
                run.end = span
                self._number += run.blind_since_s < math.inf and before is None and value == "Done"  # An unseen one.
            if value != "Done":
                self._open(span)
                self._runs[-1].was_under_way, self._runs[-1].stamp_s = is_first, stamp_s if is_first else None
        elif before is None:
            self._settled[name], self._plan = value, None
            self._first_stamps |= {name: stamp_s} if stamp_s and name in SCAN_VARIABLES else {}
        else:
            self._edits.append((span, name, value))

    def lose_touch(self, span: Span) -> None:
        if self._latest.pop("StartScan", None) == "Done":
            self._open(span)
        if self._runs and not (run := self._runs[-1]).end:
            run.blind_since_s = min(run.blind_since_s, span.since_s)

    def resume(self, value: object) -> None:
        """`StartScan` is back, and has not been written since touch was lost. So a scan that ran then still does."""
        if value != "Done" and self._runs and not self._runs[-1].end:
            self._latest["StartScan"], self._runs[-1].blind_since_s = value, math.inf

    def wait_s(self, stamp_s: float, came_s: float, age_s: float) -> float:
        """How long a projection should wait for later frames, which can show whether it came after a write-back."""
        is_unsure = not (self._clock.is_confirmed and self._clock.is_known(stamp_s, came_s)) and abs(age_s) > _LATENCY_S
        edits = (span.until_s <= came_s and self._may_be_rounded(name, value) for span, name, value in self._edits)
        return 1.5 * _IN_STEP_S if is_unsure and any(edits) else 0

    def plan_at(
        self,
        stamp_s: float,
        came_s: float,
        age_s: float,
        has_angle: bool = True,
        later: Iterable[tuple[float, float]] = (),
    ) -> Plan:
        """For frames in their order, each once every change up to its arrival has been heard.

        `age_s` is how old it was on arrival, if the camera's clock is right. Flats and darks have no angle.
        `later` has the stamp and the arrival of each frame that has come since.
        """
        if not self._clock.is_known(stamp_s, came_s) and abs(age_s) > _LATENCY_S:
            for each in self._runs:
                each.unseen_delay_s = max(min(came_s - each.start.since_s, _LONGEST_DELAY_S), each.unseen_delay_s)
        taken = self._clock.taken(stamp_s, came_s)
        self._clock.confirm_by(later)
        self._runs = [run for run in self._runs if not run.is_over_at(taken.since_s)]
        runs = [run for run in self._runs if run.start.since_s <= taken.until_s]
        run = next((run for run in runs[::-1] if run.start.since_s <= taken.since_s), runs[0] if runs else None)
        doubt = self._settle(taken, run, len(runs) > 1, has_angle)
        if run and run is not runs[0] and not run.start.is_narrow and taken.since_s < run.start.until_s:
            doubt = "the bridge was too far behind to tell which of two scans they belong to."
        plan = self._plan or self._settled_plan()
        if run and taken.until_s > run.blind_since_s:
            plan, doubt = replace(plan, is_blind=True), doubt or _BLIND
        if missing := self.unheard or (["StartScan"] if self._has_signal and not self.is_in_touch else []):
            doubt = f"there is no word from {', '.join(missing)}."
        if run and not run.edited:
            run.edited = self._changed_since(run.as_read) if run.as_read else self._written_since(run.stamp_s)
        if run and run.edited and has_angle:
            advice = advice_on_edit(run.edited, self._settled | self._given)
            doubt = doubt or f"{run.edited} was changed between the scan's start and its first projection.{advice}"
        if run and run.was_under_way and not (run.as_read or (run.stamp_s and self._first_stamps)):
            plan = replace(plan, notes=(*plan.notes, _UNDATED))
        return replace(self._state(run, plan), refusal=doubt or plan.refusal)

    def now(self) -> Plan:
        """Only what it says of tomoscan's state is of use."""
        run = self._runs[-1] if self._runs and not self._runs[-1].end else None
        return replace(self._state(run, Plan()), run=self._number)

    def as_read(self) -> dict[str, object]:
        """For `recall`: the variables of the latest run, once it has taken a frame. An edited one is None."""
        run = self._runs[-1]
        plain = {name: it for name in SCAN_VARIABLES if isinstance(it := self._settled.get(name), int | float | str)}
        return plain | run.as_read | ({run.edited: None} if run.edited else {})

    def recall(self, as_read: dict[str, object]) -> None:
        """The run under way began before this start of the bridge, which hears only the variables' present values."""
        self._runs[-1].as_read = as_read

    def _changed_since(self, as_read: dict[str, object]) -> str | None:
        changed = [name for name, value in as_read.items() if self._settled.get(name, value) != value]
        step, then = self._settled.get("RotationStep"), self._given | self._settled | as_read
        is_own_step = "InterlacedMode" in then or is_rounded_step(step, then)
        return next((name for name in changed if not (name == "RotationStep" and is_own_step)), None)

    def _written_since(self, started_s: float | None) -> str | None:
        """The value that tomoscan read is gone, so only a step that is rounded, and at once, passes for its own."""
        for name, stamp_s in self._first_stamps.items() if started_s else ():
            is_prompt = (later_s := stamp_s - (started_s or 0)) < _WRITE_BACK_S
            is_unused = name == "RotationStep" and "InterlacedMode" in self._settled
            if later_s > 0 and not (is_unused or (is_prompt and self._may_be_rounded(name, self._settled[name]))):
                return name
        return None

    def _state(self, run: _Run | None, plan: Plan) -> Plan:
        if not self._has_signal:
            return plan
        if run is None:
            number = self._runs[0].number - 1 if self._runs else self._number
            return replace(plan, has_runs=True, run=number, is_idle=True)
        return replace(plan, has_runs=True, run=run.number)

    def _open(self, start: Span) -> None:
        self._number += 1
        self._runs.append(_Run(self._number, start))

    def _narrowed(self, span: Span, stamp_s: float | None) -> Span:
        """A change that was heard late is dated by its stamp, from an earlier one that was not."""
        if span.is_narrow:
            self._dated = (stamp_s, span) if stamp_s else self._dated
            return span
        if stamp_s and self._dated and (later_s := stamp_s - self._dated[0]) > 0:
            (since_s, until_s), drift_s = self._dated[1], later_s * _DRIFT / 10
            since_s, until_s = since_s + later_s - drift_s, until_s + later_s + drift_s
            if since_s <= span.until_s and span.since_s <= until_s:
                return Span(max(since_s, span.since_s), min(until_s, span.until_s))
        return span

    def _settle(self, taken: Span, run: _Run | None, may_be_later: bool, has_angle: bool) -> str | None:
        """Applies the edits that came before the frame. Returns why the plan is in doubt, if it is."""
        start, delay_s = (run.start, run.unseen_delay_s) if run else (Span(-math.inf, math.inf), 0)
        doubt, applied = None, 0
        for count, (span, name, value) in enumerate(self._edits, 1):
            # tomoscan reads its variables as it starts, and then only writes back the step that it has rounded.
            is_after_start = span.since_s >= start.until_s
            advice = advice_on_edit(name, self._settled | self._given)  # Then an edit and a rounding look alike.
            is_edit = is_after_start and not self._may_be_rounded(name, value)
            is_for_next = is_edit and not advice
            is_written_back = not is_for_next and applied == count - 1 and span.until_s < start.until_s + _WRITE_BACK_S
            if not span.is_narrow or (is_after_start and not is_written_back):
                is_dated = self._clock.is_confirmed and span.is_narrow and not is_for_next
                before_s = max(taken.since_s - (0 if is_dated else delay_s), start.since_s)
            else:
                before_s = max(taken.since_s, start.since_s) + (0 if is_after_start else _NARROW_S)
            if span.until_s <= before_s:
                self._settled |= {name: value for _, name, value in self._edits[applied:count]}
                doubt, applied, self._plan = None, count, None
                if run and is_edit and name in SCAN_VARIABLES:
                    run.edited = name
            elif span.since_s < taken.until_s and (may_be_later or not is_for_next):
                matters = has_angle or name not in ANGLE_VARIABLES
                doubt = f"{name} was changed at about the time of the first projection.{advice}" if matters else doubt
        del self._edits[:applied]
        return doubt

    def _may_be_rounded(self, name: str, value: object) -> bool:
        return name == "RotationStep" and is_rounded_step(value, self._given | self._settled)

    def _settled_plan(self) -> Plan:
        try:
            self._plan = plan_from(self._settled, self._given)
        except UnusableError as error:
            self._plan = Plan(refusal=str(error)[0].lower() + str(error)[1:])
        return self._plan
