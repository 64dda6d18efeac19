"""Which scan is audited next. Scans take turns, and those that may have lost a copy go first.

A survey may queue thousands, so among those a scan with a reason of its own overtakes it. Every fourth turn
goes to a less urgent kind, or repairs that find no room would keep out the deletion that makes some.
Groups take turns within a survey, so that one's many scans do not keep another's on one copy.

Tiny scans can end faster than those few turns get through them. Their audits mostly wait, so they have further turns.

Work in the archive has a queue of its own, since that may hang. Erasing has every second turn there. Of the rest, what
is under way goes first.
"""

import functools
import itertools
import math
from collections import Counter, OrderedDict
from collections.abc import Collection, Container, Iterable, Iterator, Mapping
from dataclasses import dataclass

from slicefarm.coordinator.core.upkeep.room import Purpose, Space, openings
from slicefarm.model.records import Record

RETRY_S = 1.0
_KINDS = list(itertools.product((True, False), (False, True)))
"""Whether it is a repair, and whether it is routine. The most urgent comes first."""
_TINY_BYTES = 8e6
_OVERDUE_S = 600.0


@dataclass(frozen=True)
class Impasse:
    """A scan lacks only copies that no store has room for. Another audit would find just that, until this changes."""

    layout: str
    holders: Container[frozenset[str]]
    sizes_bytes: Collection[float]
    openings: set[tuple[str, Purpose, float]]


@dataclass(frozen=True)
class Outcome:
    again_in_s: float | None = None
    at_risk: bool | None = False
    """Whether something may still be on only one machine. None if the audit could not tell."""
    impasse: Impasse | None = None


@dataclass
class _Turn:
    repair: bool
    not_before_s: float = 0
    routine: bool = False
    """Only a survey asked for it."""
    group: str = ""
    began_s: float = math.inf
    """Its first round."""
    is_tiny: bool = False
    was_passed: bool = False
    """Its scan was busy when this came up. The archive now waits for it."""

    @property
    def kind(self) -> tuple[bool, bool]:
        return self.repair, self.routine


class _Queue:
    """First in, first out within a group, and round robin among groups."""

    def __init__(self) -> None:
        self._groups: OrderedDict[str, OrderedDict[str, _Turn]] = OrderedDict()

    def __len__(self) -> int:
        return sum(map(len, self._groups.values()))

    def items(self) -> Iterator[tuple[str, _Turn]]:
        return itertools.chain.from_iterable(turns.items() for turns in self._groups.values())

    def add(self, scan_id: str, turn: _Turn) -> None:
        self._groups.setdefault(turn.group, OrderedDict())[scan_id] = turn

    def take(self, scan_id: str, turn: _Turn) -> None:
        del (turns := self._groups.pop(turn.group))[scan_id]
        if turns:
            self._groups[turn.group] = turns


class Audits:
    def __init__(self) -> None:
        self.survey_due = True
        """Stores came or went, so every scan must be compared with what they hold."""
        self.surveying = False
        """That is under way."""
        self.awaits_a_store = False
        """Since that survey began, an audit has put off a repair because a silent store has its grace.

        Only the next survey ends that, so no repair goes uncounted between the grace's end and its turn.
        """
        self.impasses: dict[str, Impasse] = {}
        self._turns_taken = 0
        self._waiting: dict[str, _Turn] = {}
        self._queues = {kind: _Queue() for kind in _KINDS}
        self._running: dict[str, _Turn] = {}
        self._tiny: OrderedDict[str, _Turn] = OrderedDict()
        """Some of those that wait."""
        self._for_archive = self._to_erase, self._to_go_on, self._to_begin = [dict[str, float]() for _ in range(3)]
        """From when each may have its turn."""
        self._in_archive: set[str] = set()
        self._erased_last = False
        self._times_listed = Counter[str]()

    @property
    def pending(self) -> int:
        turns = self._waiting, self._running, self._in_archive, *self._for_archive
        return sum(len(some) for some in turns) + (self.survey_due or self.surveying)

    @property
    def repairs_pending(self) -> int:
        waiting = len(self._queues[True, False]) + len(self._queues[True, True])
        return waiting + sum(turn.repair for turn in self._running.values()) + (self.survey_due or self.surveying)

    @property
    def is_up_to_date(self) -> bool:
        """With what the stores hold. The archive may still have work."""
        return not (self._waiting or self._running or self.survey_due or self.surveying)

    @property
    def has_repairs_waiting(self) -> bool:
        return bool(self._queues[True, False] or self._queues[True, True])

    def is_pending(self, scan_id: str) -> bool:
        return scan_id in self._waiting or scan_id in self._running

    def room_seen(self, spaces: Mapping[str, Space]) -> None:
        now = functools.cache(lambda size_bytes: openings(spaces, [size_bytes]))
        for scan_id, it in list(self.impasses.items()):
            if not all(now(size_bytes) <= it.openings for size_bytes in it.sizes_bytes):
                del self.impasses[scan_id]

    def unexplained(self, scan_id: str, records: Iterable[Record]) -> Iterable[Record]:
        """Without those whose holders an impasse accounts for."""
        impasse = self.impasses.get(scan_id)
        return [it for it in records if frozenset(it.holders) not in impasse.holders] if impasse else records

    def waits_for_archive(self, scan_id: str) -> bool:
        return scan_id in self._in_archive or any(scan_id in queue for queue in self._for_archive)

    def awaits_repair(self, scan_id: str) -> bool:
        return any(turn and turn.repair for turn in (self._waiting.get(scan_id), self._running.get(scan_id)))

    def add(
        self, scan_id: str, repair: bool = False, not_before_s: float = 0, routine: bool = False, group: str = ""
    ) -> None:
        """A scan that is waiting keeps its place, or moves up a kind. One that is being audited gets another turn."""
        turn = self._waiting.setdefault(scan_id, _Turn(repair, not_before_s, routine, group))
        before = turn.kind
        turn.repair |= repair
        turn.routine &= routine
        if turn.kind != before:
            self._queues[before].take(scan_id, turn)
        self._queues[turn.kind].add(scan_id, turn)

    def add_in_archive(self, scan_id: str, erasing: bool = False) -> None:
        if erasing or not self.waits_for_archive(scan_id):
            self._queue_for_archive(scan_id, self._to_erase if erasing else self._to_begin)

    def erase_from_archive(self, listed: Collection[str], held_up: Container[str]) -> None:
        """A bucket that keeps versions lists an erased scan for ever, so each is looked at ever more rarely."""
        self._times_listed = Counter({each: self._times_listed[each] + 1 for each in listed if each not in held_up})
        for scan_id in listed:
            if self._times_listed[scan_id].bit_count() <= 1:
                self.add_in_archive(scan_id, erasing=True)

    def _queue_for_archive(self, scan_id: str, queue: dict[str, float], not_before_s: float = 0) -> None:
        if scan_id not in self._to_erase:
            for other in self._for_archive:
                other.pop(scan_id, None)
            queue[scan_id] = not_before_s

    def begin_in_archive(self, now_s: float) -> str | None:
        for queue in (self._to_go_on, self._to_begin, self._to_erase) if self._erased_last else self._for_archive:
            for scan_id, not_before_s in queue.items():
                audit = self._waiting.get(scan_id)
                if not_before_s <= now_s and not self._is_busy(scan_id) and not (audit and audit.was_passed):
                    del queue[scan_id]
                    self._in_archive.add(scan_id)
                    self._erased_last = queue is self._to_erase
                    return scan_id
        return None

    def _is_busy(self, scan_id: str) -> bool:
        return scan_id in self._running or scan_id in self._in_archive

    def _may_begin(self, scan_id: str, turn: _Turn, now_s: float) -> bool:
        turn.was_passed |= turn.not_before_s <= now_s and scan_id in self._in_archive
        return turn.not_before_s <= now_s and not self._is_busy(scan_id)

    def begin_next(self, now_s: float) -> str | None:
        favoured = [_KINDS[1 + (self._turns_taken // 4 + 1) % 3]] if self._turns_taken % 4 == 3 else []
        for kind in favoured + _KINDS:
            for scan_id, turn in self._queues[kind].items():
                if self._may_begin(scan_id, turn, now_s):
                    self._turns_taken += 1
                    return self._begin(scan_id, now_s)
        return None

    def scan_left(self, scan_id: str, size_bytes: float) -> None:
        """It has stalled, ended or been deleted."""
        self.add_by_size(scan_id, size_bytes)

    def add_by_size(self, scan_id: str, size_bytes: float, repair: bool = False) -> None:
        self.add(scan_id, repair)
        if size_bytes <= _TINY_BYTES:
            self._add_tiny(scan_id)

    def begin_tiny(self, now_s: float) -> str | None:
        due = (each for each, turn in self._tiny.items() if self._may_begin(each, turn, now_s))
        return self._begin(scan_id, now_s) if (scan_id := next(due, None)) else None

    def _add_tiny(self, scan_id: str) -> None:
        self._tiny[scan_id] = turn = self._waiting[scan_id]
        turn.is_tiny = True

    def _begin(self, scan_id: str, now_s: float) -> str:
        self._running[scan_id] = turn = self._waiting.pop(scan_id)
        turn.began_s = min(turn.began_s, now_s)
        self._queues[turn.kind].take(scan_id, turn)
        self._tiny.pop(scan_id, None)
        return scan_id

    def is_repair(self, scan_id: str) -> bool:
        """Of the turn that is running."""
        return self._running[scan_id].repair

    def is_overdue(self, scan_id: str, now_s: float) -> bool:
        """Whether the running turn's rounds have gone on for so long that it must stop giving way."""
        return (turn := self._running.get(scan_id)) is not None and now_s - turn.began_s > _OVERDUE_S

    def found_at_risk(self, scan_id: str) -> None:
        """Whatever the running turn began as, it is a repair now."""
        if turn := self._running.get(scan_id):
            turn.repair = True

    def finished(self, scan_id: str, outcome: Outcome, now_s: float) -> None:
        if scan_id in self._in_archive:
            self._in_archive.remove(scan_id)
            if (again_in_s := outcome.again_in_s) is not None:
                self._queue_for_archive(scan_id, self._to_begin if again_in_s else self._to_go_on, now_s + again_in_s)
            return
        turn = self._running.pop(scan_id)
        self.impasses.pop(scan_id, None)
        self.impasses |= {scan_id: outcome.impasse} if outcome.impasse else {}
        if outcome.again_in_s is not None:
            self.add(scan_id, turn.repair if outcome.at_risk is None else outcome.at_risk, now_s + outcome.again_in_s)
            self._waiting[scan_id].began_s = turn.began_s
            if turn.is_tiny and not outcome.again_in_s:
                self._add_tiny(scan_id)
