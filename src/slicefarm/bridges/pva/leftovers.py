"""The frames that get no slot, and what the log says of them: a line for each stretch, not for each frame. Pure."""

from dataclasses import dataclass, field

from slicefarm.bridges.assembly import Assembly
from slicefarm.bridges.pva.numbering import Tick


@dataclass
class _Stretch:
    first: Tick
    why: str
    is_loss: bool
    numbers: list[int] = field(default_factory=list)


class Leftovers:
    def __init__(self, assembly: Assembly) -> None:
        self._assembly = assembly
        self._aside: _Stretch | None = None
        self._dropped: tuple[int, int] | None = None

    def drop(self, tick: Tick) -> None:
        """Only for a frame that is proved to be live view."""
        self._report_aside()
        self._assembly.drop([tick.frame])
        self._dropped = self._dropped[0] if self._dropped else tick.frame.number, tick.frame.number

    def set_aside(self, ticks: list[Tick], why: str, is_loss: bool = True) -> None:
        why = why.removesuffix(".")
        for tick in ticks:
            if not self._aside or (self._aside.first.marks.kind, self._aside.why) != (tick.marks.kind, why):
                self.report()
                self._aside = _Stretch(tick, why, is_loss)
                if is_loss:  # It may go on for a whole scan, and someone may be able to mend it.
                    self._assembly.remark(f"Frames from {tick.frame.number} on are refused, since {why}.")
            self._aside.numbers.append(tick.frame.number)
            folder = _folder(self._aside.first)
            self._assembly.set_aside(folder, [tick.frame], None, may_be_live_view=tick.marks.role == "other")
            if is_loss:
                self._assembly.lose_track()

    def report(self) -> None:
        """Ends the present stretch."""
        self._report_aside()
        if numbers := self._dropped:
            self._assembly.remark(f"Ignored frames {numbers[0]} to {numbers[1]} as live view.")
        self._dropped = None

    def _report_aside(self) -> None:
        if stretch := self._aside:
            self._assembly.report_aside(_folder(stretch.first), stretch.numbers, stretch.why, stretch.is_loss)
        self._aside = None


def _folder(first: Tick) -> str:
    return f"{first.when}/{first.marks.kind if first.marks.kind and first.marks.role != 'other' else 'other'}"
