"""Watching a folder for scans, by polling. This process only looks at names, sizes and times.

Each *attempt* to read and send a scan is a process of its own, so a file that crashes its reader stops no other.
A scan that is changing is tried at once, in case it can be followed. It is tried again when it rests, and once more
when it has been quiet for so long that its writer must have ended.
"""

import functools
import math
import multiprocessing
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from multiprocessing.connection import wait
from pathlib import Path, PurePath
from typing import Literal, NamedTuple

from slicefarm.detector.candidates import matching, stamps_of, unreadable
from slicefarm.detector.children import Child
from slicefarm.model.errors import Problem
from slicefarm.sources.files.settling import rest_after_s
from slicefarm.sources.files.stamps import Stamps, stamp_of

Phase = Literal["changing", "resting", "quiet"]


class Needs(NamedTuple):
    """What only reading a scan shows about how to wait for it."""

    linked: frozenset[str] = frozenset()
    """The other files that it leads to."""
    rest_s: float = 0


Attempt = Callable[[Path, Phase, Needs], str | Needs]
"""Says what became of the scan, or what it needs if it is too early. It raises a `Problem` if it fails."""

_POLL_S = 0.25
_RETRY_S = (5, 600)
_GONE = "It was moved or removed before it had been sent."
_FORK = multiprocessing.get_context("fork")  # This process has no threads, and a child needs no imports.


@dataclass
class _Entry:
    path: Path
    was_there: bool
    """From the start. Only then are its own times believed, since the disk's clock may be behind."""
    stamp: int | None = None
    needs: Needs = field(default_factory=Needs)
    changed_s: float = math.nan
    pause_s: float = 0
    seen_s: float = -math.inf
    tried: tuple[int | None, Phase, Needs] | None = None
    retry_at_s: float = math.inf
    backoff_s: float = _RETRY_S[0]
    outcome: str | Problem | None = None
    """None while it is under way, and empty if there is nothing to say."""
    told: str = ""
    child: Child | None = None
    error: OSError | None = None
    """Of a folder on the way to the scans."""

    @property
    def is_unmentioned(self) -> bool:
        return self.stamp is not None and self.outcome is None and not self.told


@dataclass
class Watcher:
    folder: Path
    match: str
    attempt: Attempt
    tell: Callable[[Path, str | Problem], object]
    is_other: Callable[[Path], bool]
    """For what is no part of any scan, such as the exports."""
    quiet_s: float
    jobs: int
    """So many changing scans are tried at once, and as many finished ones beside them."""
    _entries: dict[Path, _Entry] = field(default_factory=dict)
    _has_begun: bool = False

    def run(self, once: bool = False) -> int:
        """With `once`, it returns the number of failures when every scan has had its turn."""
        try:
            while self._poll() or not once:
                wait([entry.child.receiver for entry in self._entries.values() if entry.child], _POLL_S)
        finally:
            for entry in self._entries.values():
                if entry.child:
                    entry.child.close()
        return sum(isinstance(entry.outcome, Problem) for entry in self._entries.values())

    def _poll(self) -> bool:
        """Whether any scan is still under way."""
        self._list()
        until_s = time.monotonic() + _POLL_S / 25
        for entry in sorted(self._entries.values(), key=lambda entry: (entry.outcome is None, entry.seen_s)):
            if entry.child and entry.child.receiver.poll():
                self._collect(entry, entry.child)
                self._look_at(entry)
            elif not entry.child and (entry.outcome is None or time.monotonic() < until_s):  # The others take turns.
                self._look_at(entry)
        running = [entry.tried[1] == "changing" for entry in self._entries.values() if entry.child and entry.tried]
        for entry in sorted(self._scans, key=lambda entry: -entry.changed_s):  # Someone may be waiting for the newest.
            turn = entry.stamp, (phase := self._phase(entry)), entry.needs
            is_due = entry.tried != turn if entry.outcome is None else time.monotonic() > entry.retry_at_s
            if is_due and not entry.child and running.count(phase == "changing") < self.jobs:
                running.append(phase == "changing")
                entry.tried = turn
                entry.child = Child(functools.partial(self.attempt, entry.path, phase, entry.needs), _FORK)
        return any(entry.child or entry.outcome is None for entry in self._scans)

    @property
    def _scans(self) -> list[_Entry]:
        return [entry for entry in self._entries.values() if entry.stamp is not None]

    def _list(self) -> None:
        """What is in a folder that cannot be listed stays known, since a network's disk may be away for a while."""
        known, found = self._entries, dict(matching(self.folder, PurePath(self.match).parts))
        away = [path for path, error in found.items() if error]
        for path in known.keys() - found.keys():
            if not known[path].child and not any(map(path.is_relative_to, away)) and known.pop(path).is_unmentioned:
                self.tell(path, _GONE)
        for path, error in found.items():
            if path not in known and (error or not self.is_other(path)):
                known[path] = _Entry(path, not self._has_begun)
            if path in known:
                known[path].error = error
        self._has_begun = True

    def _look_at(self, entry: _Entry) -> None:
        """Its stamp is None for as long as it is no scan."""
        still_s, entry.seen_s = entry.seen_s - entry.changed_s, time.monotonic()
        if not isinstance(stamps := self._stamps(entry), dict):
            is_gone = stamps == "" and entry.is_unmentioned and not stamp_of(entry.path)
            entry.stamp = None
            self._settle(entry, _GONE if is_gone else stamps)
            return
        if (stamp := hash(frozenset(stamps.items()))) == entry.stamp:
            return
        if entry.was_there:
            entry.changed_s = entry.seen_s - min((stamp.age_s for stamp in stamps.values() if stamp), default=0)
        else:
            is_under_way = entry.stamp is not None and entry.outcome is None
            entry.changed_s, entry.pause_s = entry.seen_s, max(entry.pause_s, still_s) if is_under_way else 0
        entry.stamp, entry.outcome, entry.backoff_s, entry.was_there = stamp, None, _RETRY_S[0], False

    def _stamps(self, entry: _Entry) -> Stamps | str | Problem:
        if entry.error:
            return unreadable(entry.error)
        try:
            return stamps_of(entry.path, entry.path.relative_to(self.folder), entry.needs.linked)
        except Problem as problem:
            return problem

    def _phase(self, entry: _Entry) -> Phase:
        if (still_s := entry.seen_s - entry.changed_s) > self.quiet_s:
            return "quiet"
        return "resting" if still_s > max(entry.needs.rest_s, rest_after_s(entry.pause_s)) else "changing"

    def _collect(self, entry: _Entry, child: Child) -> None:
        """Any failure is tried again, since its cause may be the cluster, a full disk or a file that is yet to come."""
        try:
            outcome, entry.retry_at_s = child.result(), math.inf
        except Problem as problem:
            outcome, entry.retry_at_s = problem, time.monotonic() + entry.backoff_s
            entry.backoff_s = min(2 * entry.backoff_s, _RETRY_S[1])
        child.close()
        entry.child = None
        if not isinstance(outcome, Needs):
            self._settle(entry, outcome)
            return
        if outcome.linked != entry.needs.linked:  # Those files have not been watched so far.
            entry.was_there = self._phase(entry) == "quiet"
        entry.outcome, entry.needs = None, outcome

    def _settle(self, entry: _Entry, outcome: str | Problem) -> None:
        entry.outcome = outcome
        if outcome and str(outcome) != entry.told:
            entry.told = str(outcome)
            self.tell(entry.path, outcome)
