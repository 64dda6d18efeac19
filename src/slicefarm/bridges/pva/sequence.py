"""Sorting a stream of labelled frames, which has no start or end messages, into scans. Pure.

One rule decides each frame:

- It gets a slot only on proof: of where its acquisition began (`origin`), and that it is no later than where that ended
  (`acquisition`). Its scan has the plan that held when the first projection was taken (`timeline`).
- It is dropped only on proof that tomoscan was running no scan when it was taken.
- Otherwise it is set aside. These last two happen in `_let_go` alone.

Nothing is carried from one of tomoscan's runs into the next.
"""

from dataclasses import dataclass, field
from statistics import median

from slicefarm.bridges.assembly import Assembly, Frame, Geometry, References
from slicefarm.bridges.pva import origin as origins
from slicefarm.bridges.pva.acquisition import Acquisition
from slicefarm.bridges.pva.counter import LONGEST_FRAME_S, Counter, Tick
from slicefarm.bridges.pva.plan import Plan
from slicefarm.bridges.pva.rhythm import SLACK_S
from slicefarm.model.scan import FrameKind


@dataclass
class _Stretch:
    """Frames with one label, from one run, whose origin is not known."""

    first: Tick
    expected: int | None
    """The origin, if the ids are to be believed about first frames that were lost."""
    is_margin: bool
    """As far as is known, it is live view or dummy frames at the edge of a scan that lacks nothing for it."""
    may_begin: bool
    """Its beginning may yet prove an origin."""
    is_live_view: bool
    """So far it has kept the pace of the frames before tomoscan's start."""
    held: list[Tick] = field(default_factory=list)
    lengths: set[int] = field(default_factory=set)
    """That a scan would have which began with one of them. The variables may be edited meanwhile."""
    since_start: int = 0
    """How many came once tomoscan had stopped live view."""
    numbers_aside: list[int] = field(default_factory=list)
    unexplained: int = 0
    """Of those, how many follow a start of the camera that was not tomoscan's return to live view."""


@dataclass
class _Scan:
    plan: Plan
    next_position: int
    """Where its next acquisition begins, if the ids count nothing but its frames."""
    slots: dict[FrameKind, int] | None = None
    """The first slot of each kind that is still due. None until it has a frame, and so is begun."""
    is_whole: bool = False
    """Its last projection came, or its next label."""


class Sequencer:
    def __init__(self, assembly: Assembly, source: str, pause_s: float) -> None:
        self._assembly, self._source, self._pause_s = assembly, source, pause_s
        self.counter, self._run = Counter(pause_s), 0
        # Frames go to one of these two.
        self._stretch: _Stretch | None = None
        self._acquisition: Acquisition | None = None
        self._lead: dict[FrameKind, list[Tick]] = {}
        self._lead_end: int | None = None
        self._scan: _Scan | None = None
        self._last_scan: _Scan | None = None
        """Of this run."""
        self._first_id: int | None = None
        """What the id restarts at, once a whole acquisition has shown it."""
        self._ids_restart: bool | None = None
        """Whether they did within a scan. At its start, someone may only have reset the counter."""
        self._live_view: tuple[int, int] | None = None

    def take(
        self, frame: Frame, kind: FrameKind | None, time_s: float, plan: Plan, when: str, reconnected: bool = False
    ) -> None:
        before, tick = self.counter.last, self.counter.tick(frame, kind, time_s, plan, when, reconnected)
        if before and tick.gap >= plan.angles > 1:  # Ids also jump while the channel's plugin is switched off.
            text = f"The frames between {before.frame.number} and {frame.number} never came: enough for a whole scan."
            self._assembly.remark(text, is_loss=reconnected)
        self._sort(tick)

    def held(self) -> list[Frame]:
        ticks = [tick for ticks in self._lead.values() for tick in ticks]
        ticks += self._stretch.held if self._stretch else []
        ticks += self._acquisition.waiting + self._acquisition.surplus if self._acquisition else []
        return [tick.frame for tick in ticks]

    def heard_nothing_for(self, silent_s: float, now: Plan) -> None:
        """`now` is what tomoscan says at present. Its next run stops the camera, so that silence proves nothing."""
        if now.run != self._run:
            return
        if (stretch := self._stretch) and stretch.held:
            last = stretch.held[-1]
            if silent_s > self._pause_s + 2 * min(last.step_s, LONGEST_FRAME_S):
                self._count(stretch, stretch.held, None)
        if acquisition := self._acquisition:
            acquisition.silent_s = silent_s
            if now.running:
                acquisition.went_on_for(silent_s)
                self._place_proved(acquisition)
            if acquisition.is_over(silent_s) and not self._may_lead_instead(acquisition.first):
                self._finish(None, is_silent=True)

    def gave_up_waiting(self, is_silent: bool = True) -> None:
        """No more frames of this scan are to be expected. Without tomoscan, leading flats and darks wait on."""
        while self._acquisition or self._stretch:
            if self._acquisition:
                self._finish(None, is_silent)
            elif (last := self.counter.last) and last.plan.running is None and last.kind in last.plan.before:
                break
            else:
                self._close(None)
        self._end_scan()
        self._report_live_view()

    def stop(self) -> None:
        self.gave_up_waiting(is_silent=False)
        if self._stretch:
            self._close(None)
        self._set_lead_aside("the bridge stopped before any projections followed", is_loss=False)

    def _sort(self, tick: Tick) -> None:
        plan = tick.plan
        while True:
            if acquisition := self._acquisition:
                if not tick.relabelled and (plan.run == self._run or not tick.may_start):
                    return self._add(acquisition, tick)
                self._finish(tick)
            elif self._stretch and (tick.relabelled or plan.run != self._run or plan.is_idle):
                self._close(tick)
            else:
                break
        if plan.run != self._run or plan.is_idle:
            self._end_scan()
            self._set_lead_aside("no projections followed")
            self._run, self._last_scan = plan.run, self._last_scan if plan.run == self._run else None
        if plan.is_idle:
            return self._let_go([tick], tick)
        self._report_live_view()
        if tick.relabelled and (acquisition := self._closing(tick)):
            self._acquisition = acquisition
            return self._add(acquisition, tick)
        if tick.relabelled or plan.running is None:
            self._end_scan()
        return self._hold(self._stretch or self._open_stretch(tick), tick)

    def _open_stretch(self, first: Tick) -> _Stretch:
        plan, earlier = first.plan, self._scan or self._last_scan
        is_cut_short = bool(earlier and not earlier.is_whole and len(self._lead) < 2)  # This may be its rest.
        if first.relabelled:
            may_begin = not is_cut_short and not (earlier and plan.running is not None and not self._lead)
        elif plan.running is None:
            is_after_a_scan = earlier.is_whole if earlier else first.paused
            may_begin = not plan.before and is_after_a_scan
        else:
            may_begin = not plan.before and first.opens_run
        expected = self._by_id(first, self._lead_end) if first.relabelled or first.restarted else None
        expected = None if first.replanned else expected  # The first projection may have had the earlier angles.
        is_margin = plan.running is not None and not first.relabelled and bool(earlier and earlier.is_whole)
        self._stretch = _Stretch(first, expected, is_margin, may_begin and first.kind == "projections", first.opens_run)
        return self._stretch

    def _by_id(self, first: Tick, running_on: int | None) -> int | None:
        """The position at which the acquisition of `first` should have begun."""
        first_id = self._first_id if first.restarted or self._ids_restart else None
        if first_id is not None and 0 <= (lost := first.frame.number - first_id) < first.plan.angles:
            return first.position - lost
        return None if first.restarted else running_on

    def _hold(self, stretch: _Stretch, tick: Tick) -> None:
        plan, held = tick.plan, stretch.held
        stops = tick.restarted or tick.step_s > (tick.pace_s or 0) + SLACK_S
        quickens = tick.step_s < (tick.pace_s or 0) / 2 - SLACK_S  # Live view began with the frame before this one.
        if (stops and self._count(stretch, held, tick)) or (quickens and self._count(stretch, held[:-1], None)):
            return self._sort(tick)
        held.append(tick)
        stretch.is_live_view &= origins.keeps_pace(tick)
        stretch.since_start += not (plan.is_early or stretch.is_live_view)
        stretch.lengths |= set() if plan.refusal else {plan.angles}
        if stretch.may_begin and self._begin_by_beginning(stretch):
            return None
        if tick.kind is None or (plan.refusal and held[0].plan.refusal):
            room = 0
        elif tick.kind == "projections":
            room = max(stretch.lengths, default=0) + origins.FRAMES_TO_TELL
        else:
            room = plan.before.get(tick.kind, 0)
        if len(held) > room:
            if not stretch.numbers_aside and not room and not stretch.is_margin and (plan.refusal or not tick.kind):
                self._assembly.remark(f"Frames from {held[0].frame.number} on are refused, since {self._why(stretch)}.")
            stretch.may_begin &= room > 0
            self._spare(stretch, len(held) - room)
        return None

    def _begin_by_beginning(self, stretch: _Stretch) -> bool:
        held, first = stretch.held, stretch.first
        ids_ran_on = self._ids_restart is False or any(not (t[0].restarted or t[0].gap) for t in self._lead.values())
        if self._lead and self._ids_restart is None and not ids_ran_on and origins.may_run_on(first, held[-1]):
            # Lost frames may hide a restart, until an id comes that is too high for that.
            ids_ran_on = held[-1].frame.number > first.plan.angles
            if not ids_ran_on and first.frame.number <= next(reversed(first.plan.before.values()), 0) + 1:
                return False
        start = 0 if first.relabelled or first.plan.running is None else origins.end_of_live_view(held)
        if start is None:
            return False
        head, ticks = held[start], held[start:]
        if first.relabelled:
            ids_before = 0 if ids_ran_on else next(reversed(head.plan.before.values()), head.plan.angles)
            dummies = origins.dummy_frames(ticks, self._first_id)
        else:
            ids_before, are_few = head.plan.angles, len(ticks) < min(origins.FRAMES_TO_TELL, head.plan.angles)
            is_even = head.plan.running is None or (not are_few and origins.begins_evenly(ticks))
            dummies = 0 if is_even and head.may_start and not head.plan.is_early else None
        if dummies is None or not origins.is_first(head, self._first_id, ids_before) or ticks[dummies].plan.refusal:
            stretch.may_begin = len(ticks) < origins.FRAMES_TO_TELL
            return False
        self._begin(stretch, ticks[dummies].position)
        return True

    def _count(self, stretch: _Stretch, held: list[Tick], following: Tick | None) -> bool:
        """The camera may have stopped after these frames. Says whether that proves an origin."""
        if not held or held[-1].kind != "projections" or (plan := held[-1].plan).is_aborted:
            return False
        is_spent = (self._scan or self._last_scan) and plan.running is not None and not self._lead
        if is_spent or (plan.running is False and not (held[0].plan.running or stretch.first.relabelled)):
            return False
        proved = {origins.by_count(held, angles, following, stretch.expected) for angles in stretch.lengths} - {None}
        if len(proved) != 1 or (origin := proved.pop()) is None:
            return False
        # tomoscan takes one scan at a time. What comes before it is the last of live view, and dummy frames.
        later = sum(tick.position >= origin for tick in stretch.held if not tick.plan.is_early)
        if plan.running is not None and stretch.since_start - later > origins.DUMMY_FRAMES + 1:
            return False
        self._begin(stretch, origin)
        return True

    def _begin(self, stretch: _Stretch, origin: int) -> None:
        ticks = [tick for tick in stretch.held if tick.position >= origin]
        stretch.held = stretch.held[: len(stretch.held) - len(ticks)]
        stretch.is_margin = stretch.first.plan.running is not None and not self._last_scan
        self._spare_all(stretch)
        if len(stretch.numbers_aside) > origins.DUMMY_FRAMES * (stretch.first.plan.running is not None):
            self._set_lead_aside("their projections are not")
        self._end_scan()
        plan = ticks[0].plan
        self._scan = _Scan(plan, origin)
        self._acquisition = acquisition = Acquisition(origin, plan.angles, ticks[0], self._pause_s)
        for tick in ticks:
            acquisition.add(tick)
        self._place_proved(acquisition)

    def _close(self, following: Tick | None) -> None:
        """The stretch is over. Flats or darks lead a scan if its next label follows them."""
        stretch = self._stretch
        assert stretch
        held, first = stretch.held, stretch.first
        if self._count(stretch, held, following):
            return
        plan = held[-1].plan if held else first.plan
        order = list[FrameKind]([*plan.before, "projections"])
        goes_on = following is not None and following.plan.run == self._run and not following.plan.is_idle
        if first.kind in order and (not held or first.kind == "projections" or not plan.refusal):
            self._set_lead_aside("their projections are not", order[order.index(first.kind) :])
        if following and goes_on and held and first.kind in plan.before and not plan.refusal:
            if following.kind in order[order.index(first.kind) + 1 :]:
                self._take_lead(stretch, following, plan.before[first.kind])
        elif first.kind is None or (first.kind == "projections" and (first.relabelled or self._lead)):
            # They were a scan's projections, so what follows may be its rest, or live view.
            self._set_lead_aside("their projections are not")
            self._last_scan = _Scan(plan, 0)
        is_ahead = first.opens_run and not first.relabelled and plan.running is not None
        stretch.is_margin |= bool(is_ahead and goes_on and following and following.kind == order[0])
        self._spare_all(stretch, is_loss=following is not None or first.kind not in plan.before)

    def _take_lead(self, stretch: _Stretch, following: Tick, count: int) -> None:
        """They are counted back from what follows, which leaves out any frame that came before their acquisition."""
        ticks, first = stretch.held, stretch.first
        assert first.kind
        is_one = not any(tick.restarted or tick.paused for tick in ticks[1:])
        if not (first.relabelled and ticks[0] is first and is_one and ticks[-1].position - first.position < count):
            start = (ticks[-1].position + 1 if following.restarted else following.position) - count
            start = max([start, *(tick.position for tick in ticks if tick.restarted)])
            if not (ticks := [tick for tick in ticks if tick.position >= start]):
                return
            head = ticks[0]
            is_started = head.relabelled or head.restarted or head.gap or origins.follows_a_stop(ticks)
            is_counted = not following.restarted or (head.restarted and (len(ticks) == count or not head.plan.running))
            if not is_started or not is_counted or any(tick.paused for tick in ticks[1:]):
                return
        stretch.held = stretch.held[: len(stretch.held) - len(ticks)]
        stretch.is_margin = first.plan.running is not None and not first.relabelled
        self._lead[first.kind], is_whole = ticks, ticks[-1].position - ticks[0].position == count - 1
        is_first = ticks[0].relabelled and not ticks[0].gap and not ticks[0].restarted
        self._lead_end = ticks[0].position + count if is_whole or is_first else None
        if is_whole:
            self._learn(ticks[0], is_within_scan=len(self._lead) > 1)

    def _learn(self, origin: Tick, is_within_scan: bool) -> None:
        """This frame has proved to be the first of its acquisition."""
        number = 0 if self._first_id == 0 and origin.frame.number == 1 else origin.frame.number
        self._first_id = number if origin.restarted and 0 <= number <= 1 else None
        if is_within_scan:
            self._ids_restart = origin.restarted

    def _closing(self, tick: Tick) -> Acquisition | None:
        """For the first of the flats or darks that end the open scan."""
        if not (scan := self._scan) or not scan.slots or tick.kind not in scan.slots:
            return None
        kinds, count = list(scan.slots), scan.plan.after[tick.kind]
        skipped = sum(scan.plan.after[kind] for kind in kinds[: kinds.index(tick.kind)])
        origin = self._by_id(tick, scan.next_position + skipped)
        is_due = origin is not None and 0 <= tick.position - origin < count
        may_lead = tick.plan.running is None and tick.kind in scan.plan.before
        if may_lead and not (scan.is_whole if tick.restarted or self._first_id is not None else is_due):
            return None
        scan.slots = {kind: scan.slots[kind] for kind in kinds[kinds.index(tick.kind) :]}
        return Acquisition(origin if is_due and origin is not None else tick.position, count, tick, self._pause_s)

    def _add(self, acquisition: Acquisition, tick: Tick) -> None:
        acquisition.add(tick)
        self._place_proved(acquisition)
        if acquisition.is_over():
            self._finish(None)

    def _place_proved(self, acquisition: Acquisition) -> None:
        """Closing flats and darks wait for their end, since live view can last for long while the sample is moved."""
        if acquisition.first.kind == "projections":
            self._place(acquisition, acquisition.proved())

    def _finish(self, following: Tick | None, is_silent: bool = False) -> None:
        acquisition, scan, self._acquisition = self._acquisition, self._scan, None
        assert acquisition and scan and acquisition.first.kind
        kind = acquisition.first.kind
        has_tomoscan, later = scan.plan.running is not None, list[FrameKind](["projections", *scan.plan.after])
        later = later[later.index(kind) + 1 :]
        went_on = bool(following and following.plan.run == self._run and following.kind in later)
        leads = list[FrameKind]([*scan.plan.before, "projections"])
        is_led_on = following and kind in leads and following.kind in leads[leads.index(kind) + 1 :]
        if is_led_on and self._may_lead_instead(acquisition.first):
            why = "they could end one scan or begin the next"
        else:
            self._place(acquisition, acquisition.finish(following, went_on, is_silent))
            why = acquisition.doubt()
        doubtful, surplus = acquisition.waiting, acquisition.surplus
        if not doubtful and acquisition.is_full and acquisition.first.position == acquisition.origin:
            self._learn(acquisition.first, is_within_scan=kind != "projections" or bool(scan.plan.before))
        if kind == "projections":
            scan.is_whole = not doubtful and (acquisition.is_full or (has_tomoscan and went_on))
        scan.next_position = acquisition.end
        if not has_tomoscan and surplus and (kind != "projections" or not scan.plan.before) and scan.slots:
            doubtful, surplus = [], doubtful + surplus  # The next scan may begin with them.
        self._let_go(doubtful, acquisition.first, why)
        if scan.slots is None:
            self._set_lead_aside("their projections are not")
        if not scan.slots or not later or (doubtful and not went_on):
            self._end_scan()
        else:
            scan.slots = {each: scan.slots[each] for each in later}
        for tick in surplus:
            self._sort(tick)

    def _may_lead_instead(self, first: Tick) -> bool:
        """Where ids restart, only what follows tells closing frames from the next scan's leading ones."""
        return first.plan.running is None and first.kind in first.plan.before and self._first_id is not None

    def _place(self, acquisition: Acquisition, ticks: list[Tick]) -> None:
        if ticks and (scan := self._scan) and (kind := acquisition.first.kind):
            scan.slots = scan.slots or self._declare(acquisition, ticks + acquisition.waiting)
            for tick in ticks:
                self._assembly.place(kind, scan.slots[kind] + tick.position - acquisition.origin, tick.frame)

    def _declare(self, acquisition: Acquisition, ticks: list[Tick]) -> dict[FrameKind, int]:
        first, plan = acquisition.first, acquisition.first.plan
        angles = tuple(plan.start_deg + index * plan.step_deg for index in range(plan.angles))
        step_s = median(tick.step_s for tick in ticks[1:]) if ticks[1:] else first.pace_s
        fps = 1 / step_s if step_s else None
        geometry = Geometry(angles_deg=angles, fps=fps, dark_value=plan.dark_value, flat_value=plan.flat_value)
        origin_id = first.frame.number - (first.position - acquisition.origin)
        source = (
            f"From {self._source}, with the first projection at uniqueId {origin_id} near time {first.stamp_s:.3f}."
        )
        firsts = [first, *(ticks[0] for ticks in self._lead.values())]
        lead = {kind: self._references(kind, acquisition) for kind in plan.before}
        if "flats" in lead and any(_may_follow_lost_flats(tick, plan) for tick in firsts):
            lead["flats"].were_taken = True
        self._set_lead_aside("their scan takes none")
        self._assembly.begin(f"{first.when}-{origin_id}", source, first.frame.shape, geometry, lead)
        return {"projections": 0, **{kind: self._assembly.expect(kind, n) for kind, n in plan.after.items()}}

    def _references(self, kind: FrameKind, projections: Acquisition) -> References:
        """Without tomoscan, those after a scan that was cut short may be its closing ones. Running ids tell."""
        plan, ticks, earlier = projections.first.plan, self._lead.pop(kind, []), self._last_scan
        may_be_earlier = earlier is not None and not earlier.is_whole and kind in plan.after
        if may_be_earlier and self._first_id is None:
            start = projections.origin - sum(list(plan.before.values())[list(plan.before).index(kind) :])
            if others := [tick for tick in ticks if tick.position < start]:
                self._let_go(others, others[0], "they may end the scan before")
            ticks, may_be_earlier = ticks[len(others) :], False
        frames = {tick.position - ticks[0].position: tick.frame for tick in ticks}
        return References(plan.before[kind], frames, may_be_earlier, were_taken=plan.running is not None)

    def _end_scan(self) -> None:
        if scan := self._scan:
            self._scan, self._last_scan = None, scan
            self._assembly.end()

    def _set_lead_aside(self, why: str, kinds: list[FrameKind] | None = None, is_loss: bool = True) -> None:
        for kind in [kind for kind in self._lead if kinds is None or kind in kinds]:
            ticks = self._lead.pop(kind)
            self._let_go(ticks, ticks[0], why, is_loss)
        self._lead_end = self._lead_end if self._lead else None

    def _spare(self, stretch: _Stretch, count: int) -> None:
        stretch.numbers_aside += [tick.frame.number for tick in stretch.held[:count]]
        for tick in stretch.held[:count]:
            starts = tick.may_start and (tick.opens_run if tick is stretch.first else tick.plan.running)
            starts = starts and (tick.restarted or tick is stretch.first or tick.pace_s is not None)
            stretch.unexplained += bool(starts or stretch.unexplained)
        stretch.expected = None if count else stretch.expected
        self._let_go(stretch.held[:count], stretch.first)
        del stretch.held[:count]

    def _spare_all(self, stretch: _Stretch, is_loss: bool = True) -> None:
        self._spare(stretch, len(stretch.held))
        if stretch.numbers_aside:
            stretch.is_margin &= stretch.unexplained <= origins.DUMMY_FRAMES
            is_loss &= not stretch.is_margin
            self._assembly.report_aside(_folder(stretch.first), stretch.numbers_aside, self._why(stretch), is_loss)
        self._stretch = None

    def _why(self, stretch: _Stretch) -> str:
        first = stretch.first
        if stretch.is_margin:
            return "they lie just outside one, and seem to be live view or tomoscan's dummy frames"
        if first.plan.refusal or first.kind is None:
            return (first.plan.refusal or "their label is not that of darks, flats or projections").removesuffix(".")
        return f"nothing proves that they are a scan's {first.kind}, or which ones"

    def _let_go(self, ticks: list[Tick], first: Tick, why: str | None = None, is_loss: bool = True) -> None:
        """The fate of every frame that gets no slot. Without `why`, the caller reports those that are set aside."""
        if live := [tick.frame for tick in ticks if tick.plan.is_idle]:
            self._assembly.drop(live)
            self._live_view = self._live_view[0] if self._live_view else live[0].number, live[-1].number
        self._assembly.set_aside(_folder(first), [tick.frame for tick in ticks if not tick.plan.is_idle], why, is_loss)

    def _report_live_view(self) -> None:
        if numbers := self._live_view:
            self._assembly.remark(f"Ignored frames {numbers[0]} to {numbers[1]} as live view between scans.")
        self._live_view = None


def _may_follow_lost_flats(tick: Tick, plan: Plan) -> bool:
    """Far more ids are skipped by live view while the channel's plugin is off."""
    has_room = plan.before["flats"] <= tick.gap <= sum(plan.before.values()) + sum(plan.after.values())
    return has_room or (tick.reconnected and (tick.restarted or tick.gap >= plan.before["flats"]))


def _folder(first: Tick) -> str:
    return f"{first.when}/{first.kind or 'other'}"
