"""Sorting a stream of labelled frames, which has no start or end messages, into scans. Pure.

A projection's angle follows from its distance to the scan's first projection, the *origin*, which may itself be lost.
Frames are placed as they come only while the origin is certain: the ids run on from the leading flats and darks, and
nothing has broken the acquisition since. Otherwise they are held as *undecided* until the count proves an origin: they
end exactly one scan's length from it. What is never proved is set aside, and gets no angle.

Where a scan ends is tomoscan's word, or else judged by its `Cadence`.
"""

from dataclasses import dataclass, field, replace

from slicefarm.bridges.assembly import Assembly, Frame, Geometry, References
from slicefarm.bridges.pva.cadence import Cadence
from slicefarm.bridges.pva.counter import Counter, Tick
from slicefarm.bridges.pva.lead import Lead
from slicefarm.bridges.pva.plan import Plan
from slicefarm.model.scan import FrameKind

_SLACK_OF_A_PAUSE = 0.05


@dataclass
class _Open:
    plan: Plan
    origin: int
    ids_restart: bool
    cadence: Cadence | None
    """Until its projections are over, if tomoscan does not say so."""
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
        self.counter, self._lead, self._slack_s = Counter(pause_s), Lead(assembly), pause_s * _SLACK_OF_A_PAUSE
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
        before, tick = self.counter.last, self.counter.tick(frame, kind, time_s, kind not in (None, plan.first_kind))
        if plan.running and plan.run == self._spent_run and not self._open:
            plan = replace(plan, running=False)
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
        if kind == "projections":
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

    def heard_nothing_for(self, silent_s: float) -> None:
        scan = self._open
        if scan and scan.cadence and scan.reached == scan.end - 1 and silent_s > scan.cadence.patience_s:
            self._judge_ending(None)

    def fell_silent(self) -> None:
        """No more frames of this scan are to be expected."""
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

    def _judge_ending(self, following: Tick | None) -> None:
        """Places the projections that have waited, or sets them aside, now that no more of them can come."""
        if (scan := self._open) is None or (cadence := scan.cadence) is None:
            return
        scan.cadence, ticks, seam = None, cadence.ticks, cadence.seam()
        overruns = following is not None and cadence.goes_on_with(following)
        next_kind_at = following.position if following and following.relabelled and not following.restarted else None
        count_fits = scan.end in (scan.reached + 1, next_kind_at) and not overruns
        kept = len(ticks) if seam is None or count_fits else max(seam, cadence.released)
        if seam is not None and seam < kept:
            index = ticks[seam].position - scan.origin
            self._assembly.doubt(
                f"The rhythm or the ids of the frames break at projection {index}. If the scan was aborted there, "
                "the later ones may be live view, and then the slices are wrong."
            )
        elif seam is None and overruns:
            self._assembly.doubt(
                "Frames went on in step after the last projection. If the scan was aborted, "
                "its later projections may be live view, and then the slices are wrong."
            )
        self._send(scan, ticks[cadence.released : kept])
        why = "they follow a break in the rhythm, and do not end where the scan should"
        self._assembly.set_aside(f"{self._when}/projections", [tick.frame for tick in ticks[kept:]], why)
        scan.reached = ticks[kept - 1].position
        if following and following.position >= scan.end and (kept < len(ticks) or not overruns):
            self._last_placed = None  # What follows is another acquisition, and no sign of too few --angles.
        self._complete_if_whole(scan, ticks[kept - 1])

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
                return self._place(self._open, [tick])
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
            held.numbers_let_go = [*held.numbers_let_go[:1], *(frame.number for frame in frames[:1] + frames[-1:])]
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
        geometry = Geometry(angles_deg=angles, fps=1 / self.counter.interval_s if self.counter.interval_s else None)
        origin_id = first.frame.number - (first.position - origin)
        source = f"From {self._source}, with the first projection at uniqueId {origin_id} near time {first.time_s:.3f}."
        lead = {kind: References(count) for kind, count in plan.before.items()} | self._lead.take()
        self._assembly.begin(f"{when}-{origin_id}", source, first.frame.shape, geometry, lead)
        cadence = None if plan.running else Cadence(origin + plan.angles - 1, self._slack_s)
        self._open = scan = _Open(plan, origin, first.restarted, cadence)
        self._wary, self._spent_run, start = False, plan.run, scan.end
        for kind, count in plan.after.items():
            scan.trailing[kind] = start, self._assembly.expect(kind, count)
            start += count
        return scan

    def _place(self, scan: _Open, ticks: list[Tick]) -> None:
        for tick in ticks:
            self._send(scan, scan.cadence.add(tick) if scan.cadence else [tick])
        self._last_placed = scan.reached = ticks[-1].position
        self._complete_if_whole(scan, ticks[-1])

    def _send(self, scan: _Open, ticks: list[Tick]) -> None:
        for tick in ticks:
            self._assembly.place("projections", tick.position - scan.origin, tick.frame)

    def _complete_if_whole(self, scan: _Open, last: Tick) -> None:
        if scan.reached == scan.end - 1 and not scan.trailing and not scan.cadence:
            self._complete(last)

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
