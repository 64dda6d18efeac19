"""Which scan is audited next. Scans take turns, and those that may have lost a copy go first.

A reconciliation may queue thousands, so among those a scan with a reason of its own overtakes it. Every fourth turn
goes to a less urgent kind, or repairs that find no room would keep out the deletion that makes some.

Tiny scans can end faster than those few turns get through them. Their audits mostly wait, so they have further turns.
"""

import itertools
from collections import OrderedDict
from dataclasses import dataclass

_KINDS = list(itertools.product((True, False), (False, True)))
"""Whether it is a repair, and whether it is routine. The most urgent comes first."""
_TINY_BYTES = 8e6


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
    """Only a reconciliation asked for it."""
    is_tiny: bool = False

    @property
    def kind(self) -> tuple[bool, bool]:
        return self.repair, self.routine


class Audits:
    def __init__(self) -> None:
        self.reconciliation_due = True
        """Stores came or went, so every scan must be compared with what they hold."""
        self.reconciling = False
        """That is under way."""
        self.awaits_a_store = False
        """Since that reconciliation began, an audit has put off a repair because a silent store has its grace.

        Only the next reconciliation ends that, so no repair goes uncounted between the grace's end and its turn.
        """
        self.kept_in_archive: dict[str, str] = {}
        """Why a deleted scan is not erased there, by its id."""
        self.unknown_scans: dict[str, set[str]] = {}
        """The ids that the ledger lacks, by the place that has their folders."""
        self.handed_over: dict[str, dict[str, str]] = {}
        """By a scan's id, the summaries with which draining stores have nothing more of it to move."""
        self.uncallable: dict[str, str] = {}
        """Why the leader's calls fail, by the store."""
        self.without_archive: dict[str, str] = {}
        """Why a store that answers cannot read the archive at all."""
        self.shut_out: dict[str, str] = {}
        """Why one that can does not list the folder of `archived_id`."""
        self.archived_id = "0"
        """Of the scan that stores are tried on. The folder of the default never exists."""
        self._turns_taken = 0
        self._waiting: dict[str, _Turn] = {}
        self._queues: dict[tuple[bool, bool], OrderedDict[str, _Turn]] = {kind: OrderedDict() for kind in _KINDS}
        self._running: dict[str, _Turn] = {}
        self._tiny: OrderedDict[str, _Turn] = OrderedDict()
        """Some of those that wait."""

    @property
    def pending(self) -> int:
        return len(self._waiting) + len(self._running) + (self.reconciliation_due or self.reconciling)

    @property
    def repairs_pending(self) -> int:
        waiting = len(self._queues[True, False]) + len(self._queues[True, True])
        return (
            waiting
            + sum(turn.repair for turn in self._running.values())
            + (self.reconciliation_due or self.reconciling)
        )

    @property
    def routine_waiting(self) -> int:
        return len(self._queues[True, True]) + len(self._queues[False, True])

    def is_pending(self, scan_id: str) -> bool:
        return scan_id in self._waiting or scan_id in self._running

    def awaits_repair(self, scan_id: str) -> bool:
        return any(turn and turn.repair for turn in (self._waiting.get(scan_id), self._running.get(scan_id)))

    def add(self, scan_id: str, repair: bool = False, not_before_s: float = 0, routine: bool = False) -> None:
        """A scan that is waiting keeps its place, or moves up a kind. One that is being audited gets another turn."""
        turn = self._waiting.setdefault(scan_id, _Turn(repair, not_before_s, routine))
        before = turn.kind
        turn.repair |= repair
        turn.routine &= routine
        if turn.kind != before:
            del self._queues[before][scan_id]
        self._queues[turn.kind][scan_id] = turn

    def begin_next(self, now_s: float) -> str | None:
        favoured = [_KINDS[1 + (self._turns_taken // 4 + 1) % 3]] if self._turns_taken % 4 == 3 else []
        for kind in favoured + _KINDS:
            for scan_id, turn in self._queues[kind].items():
                if turn.not_before_s <= now_s and scan_id not in self._running:
                    self._turns_taken += 1
                    return self._begin(scan_id)
        return None

    def scan_left(self, scan_id: str, size_bytes: float) -> None:
        """It has stalled, ended or been deleted."""
        self.add_by_size(scan_id, size_bytes)

    def add_by_size(self, scan_id: str, size_bytes: float, repair: bool = False) -> None:
        self.add(scan_id, repair)
        if size_bytes <= _TINY_BYTES:
            self._add_tiny(scan_id)

    def begin_tiny(self, now_s: float) -> str | None:
        due = (each for each, turn in self._tiny.items() if turn.not_before_s <= now_s and each not in self._running)
        return self._begin(scan_id) if (scan_id := next(due, None)) else None

    def _add_tiny(self, scan_id: str) -> None:
        self._tiny[scan_id] = turn = self._waiting[scan_id]
        turn.is_tiny = True

    def _begin(self, scan_id: str) -> str:
        self._running[scan_id] = turn = self._waiting.pop(scan_id)
        del self._queues[turn.kind][scan_id]
        self._tiny.pop(scan_id, None)
        return scan_id

    def is_repair(self, scan_id: str) -> bool:
        """Of the turn that is running."""
        return self._running[scan_id].repair

    def found_at_risk(self, scan_id: str) -> None:
        """Whatever the running turn began as, it is a repair now."""
        if turn := self._running.get(scan_id):
            turn.repair = True

    def finished(self, scan_id: str, outcome: Outcome, now_s: float) -> None:
        turn = self._running.pop(scan_id)
        if outcome.again_in_s is not None:
            self.add(scan_id, turn.repair if outcome.at_risk is None else outcome.at_risk, now_s + outcome.again_in_s)
            if turn.is_tiny and not outcome.again_in_s:
                self._add_tiny(scan_id)
