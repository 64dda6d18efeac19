"""Sorting a stream of labelled frames, which has no start or end messages, into scans. Pure.

A projection's angle follows from its distance to the scan's first projection, the *origin*, which may itself be lost.
Frames are placed as they come only while the origin is certain: the ids run on from the leading flats and darks, and
nothing has broken the acquisition since. Otherwise they are held as *undecided* until the count proves an origin: they
end exactly one scan's length from it. What is never proved is set aside, and gets no angle.

A scan's `Ending` keeps live view out of its last slots.
"""

from dataclasses import dataclass, field, replace
from typing import NamedTuple

from slicefarm.bridges.assembly import Assembly, Frame, Geometry, References
from slicefarm.bridges.pva.counter import Counter, Tick
from slicefarm.bridges.pva.dummies import DUMMY_FRAMES, begins_with_dummies
from slicefarm.bridges.pva.ending import Ending
from slicefarm.bridges.pva.lead import Lead
from slicefarm.bridges.pva.plan import Plan
from slicefarm.model.scan import FrameKind


class _Arrival(NamedTuple):
    frame: Frame
    kind: FrameKind | None
    time_s: float
    plan: Plan
    when: str
    reconnected: bool


@dataclass
class _Open:
    plan: Plan
    origin: int
    ids_restart: bool
    ending: Ending | None
    """Until its projections are over."""
    reached: int = -1
    """The position of the latest frame placed."""
    trailing: dict[FrameKind, tuple[int, int]] = field(default_factory=dict)
    """Kinds still to follow, each with the position and the slot of its first frame."""
    doubtful: list[tuple[int, Tick]] | None = None
    """Trailing frames, with their slots, that could also be the next scan's leading ones."""

    @property
    def end(self) -> int:
        """The position after the last projection."""
        return self.origin + self.plan.angles

    def is_over(self, now: Plan) -> bool:
        """By tomoscan's word, which can overtake the last frames. So it only decides what is in doubt anyway."""
        return now.run != self.plan.run or (self.plan.running is True and now.running is False)


@dataclass
class _Undecided:
    plan: Plan
    when: str
    expected_origin: int | None
    is_live_view: bool
    """Unless it proves to be a scan."""
    overruns_a_scan: bool
    ticks: list[Tick] = field(default_factory=list)
    acquisition_start: int = 0
    too_long: bool = False
    numbers_let_go: list[int] = field(default_factory=list)


class Sequencer:
    def __init__(self, assembly: Assembly, source: str, pause_s: float) -> None:
        self._assembly, self._source = assembly, source
        self.counter, self._lead, self._pause_s = Counter(pause_s), Lead(assembly), pause_s
        self._opening: list[_Arrival] = []
        """The first frames under the projections' label, until it is clear whether they are dummy frames."""
        self._refused_run: int | None = None
        self._refused_when, self._refused_left = "", 0
        """Since `Done` can overtake the last frames, a refused scan's are counted."""
        self._plan: Plan | None = None
        self._when = ""
        self._open: _Open | None = None
        self._undecided: _Undecided | None = None
        self._last_placed: int | None = None
        self._spent_run: int | None = None
        """tomoscan's count of the last scan that began. It starts live view before it says that a scan is done."""
        self._wary = False
        """The last scan was cut short, so what looks like a new one may be its rest."""
        self._ids_are_tight: bool | None = None
        """Whether the ids have been seen to run on from one kind of frame to the next, and never to jump there."""

    def take(
        self, frame: Frame, kind: FrameKind | None, time_s: float, plan: Plan, when: str, reconnected: bool = False
    ) -> None:
        self._opening.append(_Arrival(frame, kind, time_s, plan, when, reconnected))
        while opening := self._opening:
            if self._may_open(opening[0]) and all(later.kind == "projections" for later in opening):
                # The class for an MCS takes them before the leading frames, in one acquisition, under the last label.
                has_dummies = begins_with_dummies([later.time_s for later in opening], bool(plan.before))
                if has_dummies is None:
                    return
                if has_dummies:
                    self._skip([opening.pop(0) for _ in range(DUMMY_FRAMES)])
            self._sort(*opening.pop(0))

    def _may_open(self, first: _Arrival) -> bool:
        plan, last = first.plan, self.counter.last
        is_next_run = self._open is not None and plan.run != self._open.plan.run
        if plan.running is None or plan.may_step or plan.angles <= 2 * DUMMY_FRAMES or (self._open and not is_next_run):
            return False
        if plan.refusal or (not plan.running and not (plan.before and last and last.kind in plan.before)):
            return False
        return last is None or last.kind != first.kind or (not plan.before and self.counter.is_late(first.time_s))

    def _skip(self, dummies: list[_Arrival]) -> None:
        frames = [dummy.frame for dummy in dummies]
        self.counter.skip(frames)
        self._assembly.drop(frames)
        self._assembly.remark(f"Ignored frames {frames[0].number} to {frames[-1].number} as tomoscan's dummy frames.")

    def _sort(
        self, frame: Frame, kind: FrameKind | None, time_s: float, plan: Plan, when: str, reconnected: bool
    ) -> None:
        before, tick = self.counter.last, self.counter.tick(frame, kind, time_s, kind not in (None, plan.first_kind))
        if self._open and self._open.ending and self._open.ending.holds_surplus(tick):
            return
        self._plan, self._when = plan, when
        if before and tick.gap >= plan.angles:  # Ids also jump while the channel's plugin is switched off.
            text = f"The frames between {before.frame.number} and {frame.number} never came: enough for a whole scan."
            self._assembly.remark(text, is_loss=reconnected)
        if tick.breaks:
            if before and before.kind in plan.before and tick.relabelled and not tick.gap:
                self._ids_are_tight = self._ids_are_tight is not False
            self._settle_trailing(tick)
            self._lead.close_run(tick, plan)
            self._decide(tick)
        if self._open and (tick.relabelled or (tick.position >= self._open.end and not self._undecided)):
            self._judge_ending(tick)
        if tick.breaks:
            self._end_if_broken(tick, reconnected)
        if plan.running and plan.run == self._spent_run and not self._open:
            plan = replace(plan, running=False)
        if plan.refusal and (not self._open or self._open.plan.run != plan.run):
            self._refuse(tick, plan)
        elif kind == "projections":
            self._projection(tick, plan, reconnected)
        elif kind is None:
            self._assembly.drop([frame])
        elif not self._trails(tick, kind):
            self._settle_trailing(None)
            self._end_scan()
            if kind not in plan.before and tick.breaks:
                self._assembly.remark(f"Ignoring {kind} from frame {frame.number} on: none are due before a scan.")
            self._lead.add(tick, kind, plan)

    def paused(self) -> None:
        """No frame has come for longer than an acquisition would leave."""
        self._decide(None)

    def heard_nothing_for(self, silent_s: float, is_done: bool = False) -> None:
        if (scan := self._open) and scan.ending and silent_s > scan.ending.timeout_s:
            if scan.reached == scan.end - 1:
                self._judge_ending(None)
            elif is_done and scan.plan.running:
                scan.ending.is_cut_off = True

    def fell_silent(self) -> None:
        """No more frames of this scan are to be expected."""
        while self._opening:
            self._sort(*self._opening.pop(0))
        self._settle_trailing(None)
        self._decide(None)
        self._give_up()
        self._end_scan()
        self._wary &= not (self._plan and self._plan.before)

    def stop(self) -> None:
        self.fell_silent()
        if self._plan:
            self._lead.close_run(None, self._plan)
        self._set_lead_aside(self._when, "the bridge stopped before any projections followed")

    def _refuse(self, tick: Tick, plan: Plan) -> None:
        """Sets aside the frames of a scan in a mode that cannot be reconstructed, and says so once."""
        self._give_up()
        self._end_scan()
        is_new = self._refused_run != plan.run
        if plan.running is False and (is_new or self._refused_left <= 0):
            return self._assembly.drop([tick.frame])
        if is_new:
            self._refused_run, self._refused_when, self._refused_left = plan.run, self._when, plan.frames
            text = f"This scan is refused, since {plan.refusal} Its frames go to aside/{self._when} in the spool."
            self._assembly.remark(text, is_loss=True)
        self._refused_left -= 1
        return self._assembly.set_aside(f"{self._refused_when}/{tick.kind or 'other'}", [tick.frame], None)

    def _judge_ending(self, following: Tick | None) -> None:
        """Places the projections that have waited, or sets them aside, now that no more of them can come."""
        if (scan := self._open) is None or (ending := scan.ending) is None:
            return
        scan.ending, (limit, why) = None, ending.judge(following)
        self._send(scan, [tick for tick in ending.waiting if tick.position < limit])
        others = [tick for tick in ending.waiting if tick.position >= limit]
        if why and others:
            self._assembly.set_aside(f"{self._when}/projections", [tick.frame for tick in others], why)
            scan.reached = others[0].position - others[0].gap - 1
        else:
            self._assembly.drop(tick.frame for tick in others)
        if not (why and limit == scan.end - 1):  # Or else what follows may be the rest of its projections.
            self._last_placed = None
        if ending.waiting and scan.reached == scan.end - 1 and not scan.trailing:
            self._complete(ending.waiting[-1])
        elif why and others and not scan.trailing:
            self._end_scan()

    def _end_if_broken(self, tick: Tick, reconnected: bool) -> None:
        # Where ids restart, lost frames may hide that they did.
        may_hide_restart = self._open and self._open.ids_restart and (tick.gap or reconnected)
        is_elsewhere = tick.paused and (tick.restarted or may_hide_restart)
        if tick.relabelled or is_elsewhere or (self._undecided and self._undecided.too_long):
            self._give_up()
        if tick.kind == "projections" and (tick.relabelled or is_elsewhere):
            self._end_scan()

    def _trails(self, tick: Tick, kind: FrameKind) -> bool:
        """Places a flat or a dark if it belongs at the end of the open scan."""
        if (scan := self._open) is None or kind not in scan.trailing or (tick.breaks and not tick.relabelled):
            return False
        (start, slot), count = scan.trailing[kind], scan.plan.after[kind]
        if tick.relabelled and tick.restarted:  # The ids say nothing, so go by what the scan has had.
            if kind in scan.plan.before and scan.reached < scan.end - 1:
                return False
            expected = self._lead.expected(tick, scan.plan)
            start = tick.position if expected is None else expected
            is_vouched_for = scan.plan.running is not None and self._plan and self._plan.run == scan.plan.run
            scan.doubtful = [] if kind in scan.plan.before and not is_vouched_for else None
        elif tick.relabelled and scan.reached == start - 1 and count <= tick.gap < scan.plan.angles:
            start = start if kind in scan.plan.before else tick.position  # The ids count other frames too.
        if not 0 <= (index := tick.position - start) < count:
            return False
        if scan.doubtful is None:
            self._assembly.place(kind, slot + index, tick.frame)
        else:
            scan.doubtful.append((slot + index, tick))
        scan.reached, kinds = tick.position, list(scan.trailing)
        later = {other: (start + count, scan.trailing[other][1]) for other in kinds[kinds.index(kind) + 1 :]}
        scan.trailing = {kind: (start, slot), **later} if index < count - 1 else later
        if not scan.trailing and not scan.doubtful:
            self._complete(tick)
        return True

    def _settle_trailing(self, following: Tick | None) -> None:
        """They end the scan, unless the next one goes on from them as if they were its own beginning."""
        if (scan := self._open) is None or not scan.doubtful:
            return
        held, scan.doubtful, order = scan.doubtful, None, list[FrameKind]([*scan.plan.before, "projections"])
        kind = next(kind for kind in order if kind == held[0][1].kind)
        if following and following.kind in order[order.index(kind) + 1 :]:
            why = "they could end one scan or begin the next"
            self._assembly.set_aside(f"{self._when}/{kind}", [tick.frame for _, tick in held], why)
            scan.trailing = {}
        else:
            for slot, tick in held:
                self._assembly.place(kind, slot, tick.frame)
        if not scan.trailing:
            self._end_scan()

    def _projection(self, tick: Tick, plan: Plan, reconnected: bool) -> None:
        if self._undecided is None:
            if self._open and tick.position >= self._open.end:
                self._end_scan()
            if self._open and not tick.breaks:
                return self._place(self._open, [tick], self._open.is_over(plan) or plan.running is False)
            expected = None if self._open else self._lead.expected(tick, plan)
            if not self._open and self._is_origin(tick, expected, plan):
                return self._place(self._begin(tick.position, tick, plan, self._when), [tick])
            # Between scans, the camera's frames keep the last label. No flats or darks lead them, and none were lost.
            hides_losses = tick.gap or tick.restarted or reconnected
            is_alone = bool(plan.before) and tick.paused and not tick.relabelled and not hides_losses
            is_live_view = not self._lead.references and not self._open and (plan.running is False or is_alone)
            overruns = not tick.breaks and self._last_placed == tick.position - tick.gap - 1
            self._undecided = _Undecided(plan, self._when, expected, is_live_view, overruns)
        if self._open and self._open.is_over(plan):
            self._end_scan()
        held = self._undecided
        if tick.breaks or not (held.ticks or held.too_long):
            held.acquisition_start = tick.position
        held.ticks.append(tick)
        held.is_live_view &= held.too_long or not tick.gap or plan.running is False
        is_idle = held.is_live_view and plan.running is False and plan.before  # No need to hold it for proof.
        if is_idle or held.too_long or tick.position - held.acquisition_start >= held.plan.angles:
            held.too_long = True
            held.is_live_view |= bool(plan.before) and not self._lead.references and not held.overruns_a_scan
            self._let_go(held, len(held.ticks))
        return None

    def _is_origin(self, tick: Tick, expected: int | None, plan: Plan) -> bool:
        runs_on = tick.position == expected or (tick.breaks and not tick.gap and not tick.restarted)
        if not plan.before:
            return runs_on and plan.running is not False and not self._wary
        return runs_on and tick.relabelled and len(self._lead.references) > self._wary

    def _decide(self, following: Tick | None) -> None:
        """Places the undecided frames if their acquisition, which has ended, proves an origin."""
        if (held := self._undecided) is None or held.too_long:
            return
        scan, origin = self._open, held.ticks[-1].position - held.plan.angles + 1
        known = scan.origin if scan else held.expected_origin
        ids_ran_on = following and not any(tick.restarted for tick in (*held.ticks, following))
        if following and ids_ran_on and following.relabelled and following.position - held.plan.angles == known:
            origin = known
        starts = {tick.position: place for place, tick in enumerate(held.ticks) if tick.breaks or place == 0}
        if scan and origin == known:
            self._undecided = None
            self._place(scan, held.ticks)
        elif origin == known or origin in starts:
            self._ids_are_tight = False if not scan and known not in (None, origin) else self._ids_are_tight
            first = held.ticks[skipped := starts.get(origin, 0)]
            if skipped and (first.gap or first.restarted):  # Its own flats and darks may be among what was lost.
                self._set_lead_aside(held.when, "their projections are not")
            self._let_go(held, skipped)
            self._report(held)
            self._begin_with(held, origin)

    def _give_up(self) -> None:
        if (held := self._undecided) is None:
            return None
        origin, ticks = held.expected_origin, held.ticks
        # With both ends lost, only the ids of the flats and darks are left to go by.
        is_led = self._ids_are_tight and self._lead.references and not self._wary and not held.too_long
        if origin is not None and is_led and not any(tick.breaks for tick in ticks[1:]):
            slots = range(origin, origin + held.plan.angles)
            if ticks[0].position in slots and ticks[-1].position in slots:
                return self._begin_with(held, origin)
        self._undecided = None
        self._let_go(held, len(ticks))
        self._report(held)
        if not held.is_live_view:
            self._set_lead_aside(held.when, "their projections are not")
            self._lead.owe(held.plan)
        else:
            self._lead.take()
        return None

    def _let_go(self, held: _Undecided, count: int) -> None:
        frames, held.ticks = [tick.frame for tick in held.ticks[:count]], held.ticks[count:]
        if held.is_live_view:
            self._assembly.drop(frames)
            numbers = [*held.numbers_let_go, *(frame.number for frame in frames)]
            held.numbers_let_go = numbers[:1] + numbers[-1:]
        else:
            self._assembly.set_aside(f"{held.when}/projections", frames, None)
            held.numbers_let_go += [frame.number for frame in frames]

    def _report(self, held: _Undecided) -> None:
        if (numbers := held.numbers_let_go) and held.is_live_view:
            self._assembly.remark(f"Ignored frames {numbers[0]} to {numbers[-1]} as live view between scans.")
        elif numbers:
            why = f"their angles are not certain: they are not the {held.plan.angles} projections of a scan"
            self._assembly.report_aside(f"{held.when}/projections", numbers, why)

    def _set_lead_aside(self, when: str, why: str) -> None:
        for kind, references in self._lead.take().items():
            self._assembly.set_aside(f"{when}/{kind}", list(references.frames.values()), why, is_loss=False)

    def _begin_with(self, held: _Undecided, origin: int) -> None:
        self._undecided = None
        self._end_scan()
        self._place(self._begin(origin, held.ticks[0], held.plan, held.when), held.ticks)

    def _begin(self, origin: int, first: Tick, plan: Plan, when: str) -> _Open:
        if first.position == origin:
            self._lead.learn(first)
            self.counter.restarts_with_kind &= first.frame.number in (0, 1)
        angles = tuple(plan.start_deg + index * plan.step_deg for index in range(plan.angles))
        fps = 1 / self.counter.interval_s if self.counter.interval_s else None
        geometry = Geometry(angles_deg=angles, fps=fps, dark_value=plan.dark_value, flat_value=plan.flat_value)
        origin_id = first.frame.number - (first.position - origin)
        source = f"From {self._source}, with the first projection at uniqueId {origin_id} near time {first.time_s:.3f}."
        lead = {kind: References(count) for kind, count in plan.before.items()} | self._lead.take()
        self._assembly.begin(f"{when}-{origin_id}", source, first.frame.shape, geometry, lead)
        ending = Ending(origin + plan.angles, self._pause_s, has_tomoscan=plan.running is not None)
        self._open = scan = _Open(plan, origin, first.restarted, ending)
        self._wary, self._spent_run, start = False, plan.run, scan.end
        for kind, count in plan.after.items():
            scan.trailing[kind] = start, self._assembly.expect(kind, count)
            start += count
        return scan

    def _place(self, scan: _Open, ticks: list[Tick], is_done: bool = False) -> None:
        for tick in ticks:
            self._send(scan, scan.ending.add(tick, is_done) if scan.ending else [tick])
        self._last_placed = scan.reached = ticks[-1].position

    def _send(self, scan: _Open, ticks: list[Tick]) -> None:
        for tick in ticks:
            self._assembly.place("projections", tick.position - scan.origin, tick.frame)

    def _complete(self, last: Tick) -> None:
        self._end_scan()
        self._lead.scan_start = last.position + 1

    def _end_scan(self) -> None:
        self._judge_ending(None)
        if (scan := self._open) and self.counter.last:
            self._wary = scan.reached < scan.end - 1 and self.counter.last.position < scan.end
            if scan.ids_restart and scan.reached < scan.end - 1:
                self._lead.owe(scan.plan)
        self._open = None
        self._assembly.end()
