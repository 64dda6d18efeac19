"""The darks and flats that lead a scan, and what their ids say about where its projections begin. Pure."""

from slicefarm.bridges.assembly import Assembly, References
from slicefarm.bridges.pva.counter import Tick
from slicefarm.bridges.pva.plan import Plan
from slicefarm.model.scan import FrameKind


class Lead:
    def __init__(self, assembly: Assembly) -> None:
        self._assembly = assembly
        self.references: dict[FrameKind, References] = {}
        self.scan_start: int | None = None
        """The position of the scan's very first frame, if that is certain and ids count nothing but its frames."""
        self.first_id: int | None = None
        """What the id restarts at, once a whole acquisition has shown it."""
        self._owed: list[FrameKind] = []
        self._owed_run = 0
        self._run: list[Tick] = []

    def owe(self, plan: Plan) -> None:
        """A scan has ended before its trailing frames. If they still come, no id tells them from leading ones."""
        self._owed, self._owed_run = [kind for kind in plan.after if kind in plan.before], plan.run

    def add(self, tick: Tick, kind: FrameKind, plan: Plan) -> None:
        if plan.run != self._owed_run:
            self._owed = []
        self._run.append(tick)
        if len(self._run) > plan.before.get(kind, 0) + 1:  # Live view, under the label that the last scan left behind.
            self._assembly.drop([self._run.pop(0).frame])

    def take(self) -> dict[FrameKind, References]:
        references, self.references, self.scan_start, self._owed = self.references, {}, None, []
        return references

    def expected(self, tick: Tick, plan: Plan) -> int | None:
        """The position at which the acquisition of `tick`, its first frame to come, should have begun."""
        if tick.restarted:
            is_known = self.first_id is not None and tick.frame.number >= self.first_id
            return tick.position - tick.frame.number + (self.first_id or 0) if is_known else None
        return None if self.scan_start is None or not tick.kind else self.scan_start + plan.offset(tick.kind)

    def learn(self, origin: Tick) -> None:
        """This frame has proved to be the first of its acquisition."""
        if origin.restarted and 0 <= origin.frame.number <= 1:
            self.first_id = origin.frame.number

    def close_run(self, following: Tick | None, plan: Plan) -> None:
        """An acquisition is over. Its frames replace any earlier ones of their kind."""
        run, self._run = self._run, []
        if not run or (kind := run[0].kind) not in plan.before:
            return self._assembly.drop(tick.frame for tick in run)
        runs_on = following and following.kind == plan.following(kind) and not (following.gap or following.restarted)
        is_owed = kind in self._owed and not runs_on
        self._owed = self._owed[self._owed.index(kind) + 1 :] if is_owed else []
        first, last, count = run[0], run[-1], plan.before[kind]
        expected, fits = self.expected(first, plan), range(last.position - count + 1, first.position + 1)
        is_certain = True
        if len(fits) == 1:
            start = first.position
            self.learn(first)
        elif fits and first.breaks and not first.gap and not first.restarted:
            start = first.position
        elif expected is not None and expected in fits:
            start = expected
        else:  # Counted back from what follows, which leaves out any frame that could be live view.
            start, is_certain = (following.position if following else last.position + 1) - count, False
            start = min(start, first.position) if fits else start
        order = list(plan.before)
        for outdated in order[order.index(kind) :]:
            self._assembly.drop(self.references.pop(outdated, References(0)).frames.values())
        frames = {tick.position - start: tick.frame for tick in run if 0 <= tick.position - start < count}
        self._assembly.drop(tick.frame for tick in run if tick.position - start not in frames)
        self.references[kind] = References(count, frames, may_be_earlier=is_owed)
        self.scan_start = start - plan.offset(kind) if is_certain and following and following.relabelled else None
        return None
