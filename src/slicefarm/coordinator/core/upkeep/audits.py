"""Which scan is audited next. Scans take turns, and those that may have lost a copy go first.

A sweep of a long history takes minutes, so among those a scan with a reason of its own overtakes it.
"""

import itertools
from dataclasses import dataclass


@dataclass(frozen=True)
class Outcome:
    again_in_s: float | None = None
    at_risk: bool | None = False
    """Whether something may still be on only one machine. None if the audit could not tell."""


@dataclass
class _Turn:
    repair: bool
    not_before_s: float = 0
    routine: bool = False
    """Only a sweep asked for it."""


class Audits:
    def __init__(self) -> None:
        self.sweep_due = True
        """Stores came or went, so every scan needs a turn."""
        self.sweeping = False
        """Some scans are still to be queued."""
        self._waiting: dict[str, _Turn] = {}
        self._running: dict[str, _Turn] = {}

    @property
    def pending(self) -> int:
        return len(self._waiting) + len(self._running) + (self.sweep_due or self.sweeping)

    @property
    def repairs_pending(self) -> int:
        turns = [*self._waiting.values(), *self._running.values()]
        return sum(turn.repair for turn in turns) + (self.sweep_due or self.sweeping)

    def add(self, scan_id: str, repair: bool = False, not_before_s: float = 0, routine: bool = False) -> None:
        """A scan that is waiting keeps its place. One that is being audited gets another turn."""
        turn = self._waiting.setdefault(scan_id, _Turn(repair, not_before_s, routine))
        turn.repair |= repair
        turn.routine &= routine

    def begin_next(self, now_s: float) -> str | None:
        for repair, routine in itertools.product((True, False), (False, True)):
            for scan_id, turn in self._waiting.items():
                due = turn.repair == repair and turn.routine == routine and turn.not_before_s <= now_s
                if due and scan_id not in self._running:
                    self._running[scan_id] = self._waiting.pop(scan_id)
                    return scan_id
        return None

    def is_repair(self, scan_id: str) -> bool:
        """Of the turn that is running."""
        return self._running[scan_id].repair

    def finished(self, scan_id: str, outcome: Outcome, now_s: float) -> None:
        turn = self._running.pop(scan_id)
        if outcome.again_in_s is not None:
            self.add(scan_id, turn.repair if outcome.at_risk is None else outcome.at_risk, now_s + outcome.again_in_s)
