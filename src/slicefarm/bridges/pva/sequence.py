"""Sorting a stream of labelled frames, which has no start or end messages, into scans. Pure.

One rule decides each frame:

- It gets a slot only if it is marked as a scan's (`marks`), and its place in its acquisition is proved
  (`acquisition`). Its scan has the plan that held when the first projection was taken (`timeline`).
- It is dropped only as live view: by the user's own mark for that, or since tomoscan was running no scan.
- Otherwise it is set aside.

Nothing is carried from one of tomoscan's runs into the next.
"""

from dataclasses import dataclass, replace

from slicefarm.bridges.assembly import UNHEARD, Assembly, Frame, Geometry, References
from slicefarm.bridges.pva.acquisition import Acquisition
from slicefarm.bridges.pva.leftovers import Leftovers
from slicefarm.bridges.pva.numbering import Numbering, Shot, Tick
from slicefarm.bridges.pva.order import Arrival
from slicefarm.bridges.pva.plan import Plan
from slicefarm.model.scan import MAX_ANGLES, FrameKind

_ADD_COUNTER = "Add NumImagesCounter to the camera's attributes file"
_TOO_LATE = "they came long after later frames. Set SortMode to Sorted in the camera's plugins"
_MAY_LAG = (
    "The time stamps may be whole periods late from about projection {} on. If the camera ignored a trigger of a fly "
    "scan, those projections have wrong angles. Then re-run it with --angles."
)
_LAGGING = "their time stamps show that the camera ignored a trigger, so their angles are not certain"
_MAY_BE_TURNED = (
    "The uniqueId skips {} before the first projection, and NumImagesCounter does not. If the driver discarded "
    "projections there, the slices are turned by as many steps."
)


@dataclass
class _Scan:
    name: str
    plan: Plan
    slots: dict[FrameKind, int]
    """The first slot of each kind that is still due, in the order taken."""
    next_position: int
    """Where its next acquisition begins, if the ids count nothing but its frames."""
    was_cut_off: bool = False
    """The connection broke since its latest frame."""
    may_lag: bool = False
    """The log has said that the camera may have ignored a trigger."""


class Sequencer:
    def __init__(self, assembly: Assembly, source: str, pause_s: float | None = None) -> None:
        """By `pause_s` the user says that a longer pause ends an acquisition."""
        self._assembly, self._source, self._pause_s = assembly, source, pause_s
        self.numbering, self._leftovers, self._run = Numbering(pause_s), Leftovers(assembly), 0
        self._acquisition: Acquisition | None = None
        self._refusal: str | None = None
        """Why the rest of the present acquisition is set aside."""
        self._lead: dict[FrameKind, list[Tick]] = {}
        self._lead_end: int | None = None
        self._taken_up: Tick | None = None
        """The latest frame of a lead from an earlier start. Its plan has no angles."""
        self._scan: _Scan | None = None
        self._was_cut_short = False
        """The last projections of this run did not reach their end."""
        self._unused: str | None = None
        self._has_scan = False
        """Of this run: why the first frames were spared, and whether any projection got a slot."""
        self._break: Tick | None = None
        """The frame after the last stretch, before the present projections, in which a scan may have been missed."""
        self._unseen_runs = set[int]()
        """Those of tomoscan's runs in which the connection was down, until they give a scan or are reported."""

    def take(self, shot: Shot) -> None:
        if self.numbering.is_repeat(shot):
            self._leftovers.set_aside([Tick(**vars(shot))], "they were published twice", is_loss=False)
        elif late := self.numbering.late(shot):
            self._take_late(late)
        else:
            self._take_next(self.numbering.last, self.numbering.tick(shot))

    def _take_late(self, tick: Tick) -> None:
        if _is_live_view(tick):
            self._leftovers.drop(tick)
        elif not ((acquisition := self._acquisition) and acquisition.fill(tick)):
            self._set_aside([tick], self._refusal or _TOO_LATE)
        elif acquisition.kind == "projections":
            self._place(acquisition, acquisition.proved())

    def _take_next(self, before: Tick | None, tick: Tick) -> None:
        if before and before is self._taken_up and tick.plan.run == before.plan.run:
            tick = replace(tick, replanned=False)
        self._note_break(before, tick)
        if tick.starts or tick.opens_run:
            self._finish(tick)
            self._refusal = None
        elif (acquisition := self._acquisition) and (doubt := self._doubt(acquisition, tick)):
            self._finish(tick)
            self._refusal = doubt
        elif acquisition and tick.position >= acquisition.end:
            self._run_past(acquisition, tick)
        is_amid_projections = self._acquisition and self._acquisition.kind == "projections"
        if (tick.reconnected or tick.gap >= tick.plan.angles > 1) and not is_amid_projections:
            self._break = tick
        if not self._acquisition:
            self._begin(tick)
        if acquisition := self._acquisition:
            acquisition.add(tick)
            if self._scan:
                self._scan.was_cut_off = False
            if acquisition.kind == "projections":
                self._place(acquisition, acquisition.proved())
                self._report_lag(acquisition)
            self.heard_nothing_for(0)

    def sure_place(self, new: Arrival, steps: int) -> tuple[int, int] | None:
        """The scan's number and the index of a later projection, if they hold whatever tomoscan may yet say."""
        acquisition, scan = self._acquisition, self._assembly.open
        if not (scan and self._scan and acquisition and acquisition.kind == "projections"):
            return None
        return None if (index := acquisition.sure_index(new, steps)) is None else (scan.number, index)

    def held(self) -> list[Frame]:
        waiting = self._acquisition.waiting if self._acquisition else []
        return [tick.frame for ticks in (*self._lead.values(), waiting) for tick in ticks]

    def heard_nothing_for(self, silent_s: float) -> None:
        acquisition = self._acquisition
        if acquisition and acquisition.is_over(silent_s) and not self._awaits_what_follows(acquisition):
            self._finish(None)

    def gave_up_waiting(self, is_cut_off: bool = False) -> None:
        """No more frames of this scan are to be expected. Leading flats and darks wait on."""
        if self._acquisition and not self._leads(self._acquisition):
            self._finish(None, may_go_on=is_cut_off)
        self._end_scan()
        self._leftovers.report()

    def stop(self, now: Plan | None = None, is_cut_off: bool = False) -> dict[FrameKind, list[Frame]]:
        """`now` has tomoscan's state. If the bridge `is_cut_off`, frames may have been taken since the last one.

        Returns the flats and darks of that run whose projections have yet to come. They are set aside.
        """
        now = now or Plan()
        self._finish(None, may_go_on=is_cut_off or not now.is_idle)
        if is_cut_off and now.has_runs:
            self._miss_runs(self.numbering.last, now)
        elif is_cut_off:
            self._assembly.remark(UNHEARD, is_loss=True)
        lead = {kind: [it.frame for it in ticks if it.plan.run == now.run] for kind, ticks in self._lead.items()}
        self._set_lead_aside("the bridge stopped before any projections followed", is_loss=False)
        self._end_run()
        self._report_unseen_runs(now.run)
        self._leftovers.report()
        return lead

    @property
    def is_lead_over(self) -> bool:
        """The latest frame is proved to end the leading flats or darks that it is of."""
        return bool(self.numbering.last and self._lead_end == self.numbering.last.position + 1)

    def take_up(self, lead: dict[FrameKind, list[Frame]], latest: Tick, is_over: bool) -> None:
        """What `stop` gave an earlier bridge, whose `latest` frame was the same. The timeline recalls any edit."""
        if lead:
            self._taken_up, self._lead_end = latest, latest.position + 1 if is_over else None
        for kind, frames in lead.items():
            marks, first = replace(latest.marks, kind=kind), latest.position - len(frames)
            self._lead[kind] = [
                replace(latest, frame=it, marks=marks, position=i) for i, it in enumerate(frames, first)
            ]
            self._run = latest.plan.run

    def was_out_of_reach(self, since: Plan, now: Plan) -> None:
        """For a camera of which no frame has come yet. The plans have tomoscan's state."""
        self._unseen_runs.update(range(max(since.run + since.is_idle, 1), now.run + 1))

    def _note_break(self, before: Tick | None, tick: Tick) -> None:
        """Lists what may have been taken unseen between two frames."""
        if before and tick.gap >= tick.plan.angles > 1:  # Ids also jump while the channel's plugin is switched off.
            text = f"The frames between {before.frame.number} and {tick.frame.number} never came"
            self._assembly.remark(f"{text}: enough for a whole scan.", is_loss=tick.reconnected)
        if not tick.reconnected:
            return
        self._assembly.lose_track()
        if self._scan:
            self._scan.was_cut_off = True
        if tick.plan.has_runs:
            self._miss_runs(before, tick.plan)
        elif tick.restarted or (tick.gap and not self.numbering.ids_run_on):
            text = f"The ids do not show what was taken while the connection was lost, before frame {tick.frame.number}"
            self._assembly.remark(f"{text}. Any scans of that time are lost.", is_loss=True)

    def _miss_runs(self, before: Tick | None, now: Plan) -> None:
        first = before.plan.run + (before.plan.is_idle or self._has_scan) if before else 1
        self._unseen_runs.update(range(max(first, 1), now.run + 1))

    def _report_unseen_runs(self, last_ended: int) -> None:
        if missed := {run for run in self._unseen_runs if run <= last_ended}:
            self._unseen_runs -= missed
            text = f"Up to {len(missed)} scans never came, which tomoscan ran while the camera was out of reach."
            self._assembly.remark(text, is_loss=True)

    def _begin(self, tick: Tick) -> None:
        """For a frame that continues no acquisition."""
        plan, marks = tick.plan, tick.marks
        if plan.run != self._run or plan.is_idle:
            self._end_run()
            self._report_unseen_runs(plan.run - (not plan.is_idle))
            if plan.run > self._run + 1 or (plan.run != self._run and not self._has_scan):
                self._assembly.lose_track()
            self._run, self._has_scan = plan.run, self._has_scan and plan.run == self._run
        if _is_live_view(tick):
            return self._leftovers.drop(tick)
        if marks.role == "other" or plan.is_idle:
            return self._set_aside([tick], marks.fault or "tomoscan was running no scan")
        fault = f"{plan.refusal} Also, {marks.fault}" if plan.refusal and marks.fault else marks.fault
        begun = self._refusal or fault or self._closing(tick) or self._opening(tick)
        if isinstance(begun, Acquisition) and not (misfit := self._misfit(begun)):
            self._acquisition = begun
            return self._leftovers.report()
        self._refusal = begun if isinstance(begun, str) else misfit
        if marks.kind not in ("darks", "flats"):
            self._set_lead_aside("their projections are not")
        return self._set_aside([tick], str(self._refusal))

    def _opening(self, tick: Tick) -> Acquisition | str:
        """Of a scan's projections, or of the flats or darks that lead them. Or why it is neither."""
        plan, marks, kind = tick.plan, tick.marks, tick.marks.kind
        assert kind
        self._end_scan()
        if plan.refusal:
            return plan.refusal
        if kind != "projections":
            if kind not in plan.before:
                return f"no {kind} are due. See --{kind} and --{kind[:-1]}-mode"
            order = list(plan.before)
            self._set_lead_aside("their projections are not", order[order.index(kind) :])
            return Acquisition(kind, tick, plan.before[kind], self.numbering)
        if plan.angles > MAX_ANGLES and not self._is_series(plan):
            return f"a scan has {MAX_ANGLES} projections at most. For a series, give --window"
        acquisition = Acquisition(kind, tick, plan.angles, self.numbering)
        if not (tick.starts or tick.opens_run):
            return self._misfit(acquisition) or "the bridge did not see their scan begin, or had given it up"
        is_described = marks.count is not None and marks.length is not None
        is_due = not self._was_cut_short and bool(self._lead or not (plan.before or plan.takes_extra_frames))
        acquisition.must_be_whole = not (tick.starts and (is_described or is_due))
        if marks.role == "vouched" and is_due and self._lead and not (tick.restarted or tick.replanned):
            acquisition.due = self._lead_end
        if tick.replanned and self.numbering.lost_before(tick, plan.angles).start:
            return "the angles were changed at about the time of the first projection, which was lost"
        return acquisition

    def _closing(self, tick: Tick) -> Acquisition | None:
        """Of the flats or darks that end the open scan."""
        scan, kind = self._scan, tick.marks.kind
        if not scan or kind is None or kind not in scan.slots:
            return None
        kinds, length = list(scan.slots), scan.plan.after[kind]
        due = scan.next_position + sum(scan.plan.after[each] for each in kinds[: kinds.index(kind)])
        is_due = self.numbering.ids_run_on and 0 <= tick.position - due < length
        may_be_due = not (self.numbering.ids_run_on or scan.was_cut_off or tick.reconnected)
        may_lead = kind in scan.plan.before and self._was_cut_short
        may_be_due &= not (tick.plan.is_blind and kind in scan.plan.before)  # All its own may have been skipped.
        if not ((scan.plan.has_runs and not tick.plan.is_blind) or is_due or (may_be_due and not may_lead)):
            return None
        scan.slots = {each: scan.slots[each] for each in kinds[kinds.index(kind) :]}
        acquisition = Acquisition(kind, tick, length, self.numbering)
        acquisition.origin = due if is_due and tick.position - due <= tick.gap else tick.position
        return acquisition

    def _misfit(self, acquisition: Acquisition) -> str | None:
        """Why an acquisition cannot be taken for the one that is due."""
        marks, plan, length = acquisition.first.marks, acquisition.first.plan, acquisition.length
        if marks.length not in (None, length):
            return f"the camera was to take {marks.length} {acquisition.kind}, and the scan has {length}"
        if marks.count is not None:
            return _surplus(acquisition) if marks.count > length else None
        is_one = not plan.takes_extra_frames if plan.has_runs else marks.role == "vouched" and plan.before
        if is_one or self._pause_s:
            return None
        return f"nothing shows where one acquisition ends and the next begins. {_ADD_COUNTER}, or give --pause-s"

    def _doubt(self, acquisition: Acquisition, tick: Tick) -> str | None:
        """Without tomoscan, lost frames can hide the end of one scan and the beginning of the next."""
        is_heard = tick.plan.has_runs and not tick.plan.is_blind
        if is_heard or (self._pause_s and not tick.plan.is_blind) or self._leads(acquisition):
            return None
        if acquisition.kind != "projections" and not tick.reconnected:
            return None
        count, earlier = tick.marks.count, acquisition.last.marks.count
        if count is not None and earlier is not None:
            is_same = count - earlier == tick.gap + 1
        else:
            is_same = tick.gap < sum(tick.plan.before.values()) and not tick.restarted
        if not (tick.gap or tick.reconnected) or (is_same and self.numbering.ids_run_on):
            return None
        advice = ", and tomoscan was out of reach" if tick.plan.is_blind else ". Give --tomoscan or --pause-s"
        return f"another scan may have begun while frames were lost{advice}"

    def _run_past(self, acquisition: Acquisition, tick: Tick) -> None:
        """The camera goes on after the acquisition's last frame."""
        if self._may_lead_too(acquisition):  # The next scan begins as this one ends.
            return self._finish(tick)
        self._finish(tick, _surplus(acquisition))
        self._refusal = _surplus(acquisition)
        return None

    def _finish(self, following: Tick | None, doubt: str | None = None, may_go_on: bool = False) -> None:
        """Ends the present acquisition, if there is one. With a `doubt`, the frames that still wait get no slot.

        If it `may_go_on` unseen, or frames are missing before the `following` one, a series is not known to be whole.
        """
        if not (acquisition := self._acquisition):
            return
        self._acquisition, kind, plan = None, acquisition.kind, acquisition.first.plan
        if self._leads(acquisition) and not doubt:
            self._lead[kind] = acquisition.finish() or acquisition.waiting  # Their order does not matter.
            self._lead_end = None if acquisition.origin is None else acquisition.end
            return
        if following and self._may_lead_too(acquisition) and not self.numbering.ids_run_on:
            order = [*plan.before, "projections"]
            if following.marks.kind in order[order.index(kind) + 1 :]:
                doubt = "they could end one scan or begin the next. Give --tomoscan"
        self._place(acquisition, [] if doubt else acquisition.finish())
        self._report_lag(acquisition)
        advice = f". {_ADD_COUNTER}" if acquisition.first.marks.count is None else ""
        self._set_aside(acquisition.waiting, doubt or f"nothing proves which {kind} they are{advice}")
        if kind == "projections":
            self._was_cut_short = bool(acquisition.waiting) or not acquisition.is_full
            self._set_lead_aside("their projections are not")
            if not acquisition.is_full and (may_go_on or (following and (following.reconnected or following.gap))):
                self._assembly.lose_track()
        if scan := self._scan:
            scan.next_position = acquisition.end
            del scan.slots[kind]
            if not scan.slots:
                self._end_scan()

    def _report_lag(self, projections: Acquisition) -> None:
        self._leftovers.set_aside(projections.lagging(), _LAGGING)
        scan, position = self._scan, projections.beat.doubted
        if scan and not scan.may_lag and position is not None and projections.origin is not None:
            scan.may_lag = True
            self._assembly.remark(f"{scan.name}: {_MAY_LAG.format(position - projections.origin)}", is_loss=True)

    def _leads(self, acquisition: Acquisition) -> bool:
        return acquisition.kind != "projections" and not self._scan

    def _may_lead_too(self, acquisition: Acquisition) -> bool:
        """Whether it closes a scan with a kind that also leads the next, and no run of tomoscan parts the two."""
        plan = acquisition.first.plan
        return bool(self._scan) and not plan.has_runs and acquisition.kind in plan.before

    def _awaits_what_follows(self, acquisition: Acquisition) -> bool:
        """Where ids restart, closing frames that were all lost leave no trace, and leading ones could pass for them."""
        return self._leads(acquisition) or (self._may_lead_too(acquisition) and not self.numbering.ids_run_on)

    def _place(self, acquisition: Acquisition, ticks: list[Tick]) -> None:
        if ticks and (origin := acquisition.origin) is not None:
            self._scan = scan = self._scan or self._declare(acquisition, origin)
            for tick in ticks:
                index = scan.slots[acquisition.kind] + tick.position - origin
                self._assembly.place(acquisition.kind, index, tick.frame)

    def _declare(self, projections: Acquisition, origin: int) -> _Scan:
        first, plan = projections.first, projections.first.plan
        geometry = Geometry(
            angles_deg=() if self._is_series(plan) else plan.angles_deg,
            turning=plan.rotation[:3] if self._is_series(plan) else None,
            helical_rows_per_turn=plan.helical_rows_per_turn,
            fps=projections.fps,
            dark_value=plan.dark_value,
            flat_value=plan.flat_value,
        )
        number = first.frame.number - (first.position - origin)
        source = f"From {self._source}, with the first projection at uniqueId {number} near time {first.stamp_s:.3f}."
        lead = {kind: self._references(kind, plan, origin) for kind in plan.before}
        self._set_lead_aside("their scan takes none")
        if not plan.has_runs:  # Nothing shows what was taken unseen.
            self._assembly.lose_track()
        self._assembly.begin(f"{first.when}-{number}", source, first.frame.shape, geometry, lead)
        self._assembly.scans[-1].notes += plan.notes
        if first.uncounted:
            self._assembly.scans[-1].notes.append(note := _MAY_BE_TURNED.format(first.uncounted))
            self._assembly.remark(f"{self._assembly.scans[-1].name}: {note}")
        self._has_scan = True
        self._unseen_runs.discard(plan.run)
        closing = {kind: self._assembly.expect(kind, count) for kind, count in plan.after.items()}
        return _Scan(self._assembly.scans[-1].name, plan, {"projections": 0, **closing}, projections.end)

    def _is_series(self, plan: Plan) -> bool:
        """Interlaced turns make one volume, and so does a helix."""
        is_one_volume = plan.turns > 1 or plan.helical_rows_per_turn
        return not is_one_volume and self._assembly.owner.takes_as_series(plan.angles)

    def _references(self, kind: FrameKind, plan: Plan, origin: int) -> References:
        """Without tomoscan, those after a scan that was cut short may be its closing ones. Running ids tell."""
        ticks = self._lead.pop(kind, [])
        start = origin - sum(list(plan.before.values())[list(plan.before).index(kind) :])
        if not plan.has_runs and (cut := self._break):
            sure_from = min(start, cut.position) if self.numbering.ids_run_on and not cut.restarted else cut.position
            others = [tick for tick in ticks if tick.position < sure_from]
            self._leftovers.set_aside(others, "they may be those of a scan that the bridge missed")
            ticks = ticks[len(others) :]
        may_be_earlier = self._was_cut_short and kind in plan.after
        if may_be_earlier and self.numbering.ids_run_on:
            others = [tick for tick in ticks if tick.position < start]
            self._leftovers.set_aside(others, "they may end the scan before")
            ticks, may_be_earlier = ticks[len(others) :], False
        frames = {tick.position - ticks[0].position: tick.frame for tick in ticks}
        return References(plan.before[kind], frames, may_be_earlier, were_taken=True)

    def _end_scan(self) -> None:
        if self._scan:
            self._scan = None
            self._assembly.end()

    def _end_run(self) -> None:
        self._end_scan()
        self._set_lead_aside("no projections followed")
        if self._unused and not self._has_scan:
            self._assembly.remark(self._unused, is_loss=True)
        self._was_cut_short, self._unused = False, None

    def _set_aside(self, ticks: list[Tick], why: str) -> None:
        """Frames that are expected beside a scan are a loss only if their run turns out to have none."""
        if ticks:
            first, plan = ticks[0], ticks[0].plan
            began_earlier = first.opens_run and not first.starts
            may_be_extra = plan.takes_extra_frames and not plan.refusal
            is_expected = first.marks.role == "other" or plan.is_idle or may_be_extra or began_earlier
            if is_expected and not plan.is_idle and not self._unused:
                self._unused = f"The frames from {first.frame.number} on gave no scan: {plan.refusal or why}"
            self._leftovers.set_aside(ticks, why, is_loss=not is_expected)

    def _set_lead_aside(self, why: str, kinds: list[FrameKind] | None = None, is_loss: bool = True) -> None:
        for kind in [kind for kind in self._lead if kinds is None or kind in kinds]:
            self._leftovers.set_aside(self._lead.pop(kind), why, is_loss)


def _is_live_view(tick: Tick) -> bool:
    return tick.marks.role == "live view" or (tick.plan.is_idle and tick.marks.role != "scan")


def _surplus(acquisition: Acquisition) -> str:
    why = f"the camera took more {acquisition.kind} than the scan's {acquisition.length}"
    is_vouched = acquisition.first.marks.role == "vouched"
    return why + ". If that is live view, attach ImageMode to the frames in place of --no-live-view" * is_vouched
