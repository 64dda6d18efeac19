"""Watching a folder for scans, by polling. This process only looks at names, sizes and times.

Each *attempt* to read and send a scan is a process of its own, so a file that crashes its reader stops no other.
A scan that is changing is tried at once, in case it can be followed. It is tried again when it rests, and once more
when it has been quiet for so long that its writer must have ended.
"""

import functools
import math
import multiprocessing
import re
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from multiprocessing.connection import wait
from pathlib import Path, PurePath
from typing import Literal

from slicefarm.detector.children import Child
from slicefarm.model.errors import Problem
from slicefarm.sources.files.names import says_only
from slicefarm.sources.files.settling import Stamp, stamp_of, stamps_in

Phase = Literal["changing", "resting", "quiet"]
Attempt = Callable[[Path, Phase], str | None]
"""Says what became of the scan, or None if it is too early. It raises a `Problem` if it fails."""

_TIFF = (".tif", ".tiff")
_FILES = (".h5", ".hdf5", ".hdf", ".nx", ".nxs", *_TIFF)
_DECTRIS_DATA = re.compile(r".*_data_[0-9]{6}")
_POLL_S = 0.25
_REST_S = 2
"""A scan rests after this long, or after three times the longest pause that its writer has made."""
_RETRY_S = (5, 600)
_FORK = multiprocessing.get_context("fork")  # This process has no threads, and a child needs no imports.


@dataclass
class _Entry:
    path: Path
    stamp: int | None = None
    changed_s: float = math.nan
    pause_s: float = 0
    seen_s: float = -math.inf
    tried: tuple[int | None, Phase] | None = None
    retry_at_s: float = math.inf
    backoff_s: float = _RETRY_S[0]
    outcome: str | Problem | None = None
    told: str = ""
    child: Child | None = None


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
        known = self._entries
        self._entries = {path: entry for path, entry in known.items() if entry.child}
        self._entries |= {path: known.get(path) or _Entry(path) for path in self._listed(known)}
        until_s = time.monotonic() + _POLL_S / 25
        for entry in sorted(self._entries.values(), key=lambda entry: (not entry.outcome, entry.seen_s)):
            if entry.child and entry.child.receiver.poll():
                self._collect(entry, entry.child)
                self._look_at(entry)
            elif not entry.child and (not entry.outcome or time.monotonic() < until_s):  # Old scans take turns.
                self._look_at(entry)
        running = [entry.tried[1] == "changing" for entry in self._entries.values() if entry.child and entry.tried]
        for entry in sorted(self._scans, key=lambda entry: -entry.changed_s):  # Someone may be waiting for the newest.
            phase = self._phase(entry)
            is_due = time.monotonic() > entry.retry_at_s if entry.outcome else entry.tried != (entry.stamp, phase)
            if is_due and not entry.child and running.count(phase == "changing") < self.jobs:
                running.append(phase == "changing")
                entry.tried = entry.stamp, phase
                entry.child = Child(functools.partial(self.attempt, entry.path, phase), _FORK)
        return any(entry.child or not entry.outcome for entry in self._scans)

    @property
    def _scans(self) -> list[_Entry]:
        return [entry for entry in self._entries.values() if entry.stamp is not None]

    def _listed(self, known: dict[Path, _Entry]) -> Iterator[Path]:
        try:
            yield from (path for path in self.folder.glob(self.match) if path in known or self._may_be_a_scan(path))
        except OSError:  # A network's disk may be away for a while.
            yield from known

    def _may_be_a_scan(self, path: Path) -> bool:
        is_hidden = any(part.startswith(".") for part in path.relative_to(self.folder).parts)
        is_reference = any(says_only(kind, PurePath(path.stem), PurePath()) for kind in ("flats", "darks"))
        return not (is_hidden or is_reference or _DECTRIS_DATA.fullmatch(path.stem) or self.is_other(path))

    def _look_at(self, entry: _Entry) -> None:
        """Its stamp is None for as long as it is no scan."""
        path, still_s, entry.seen_s = entry.path, entry.seen_s - entry.changed_s, time.monotonic()
        if not (stamps := stamps_of(path)):
            entry.stamp = None
            return
        if (stamp := hash(frozenset(stamps.items()))) == entry.stamp:
            return
        if entry.stamp is None:
            entry.changed_s = entry.seen_s - min(map(_age_s, stamps))
        else:
            entry.pause_s = 0 if entry.outcome else max(entry.pause_s, still_s)
            entry.changed_s = entry.seen_s
        entry.stamp, entry.outcome, entry.backoff_s = stamp, None, _RETRY_S[0]

    def _phase(self, entry: _Entry) -> Phase:
        if (still_s := entry.seen_s - entry.changed_s) > self.quiet_s:
            return "quiet"
        return "resting" if still_s > max(_REST_S, 3 * entry.pause_s) else "changing"

    def _collect(self, entry: _Entry, child: Child) -> None:
        """Any failure is tried again, since its cause may be the cluster, a full disk or a file that is yet to come."""
        try:
            entry.outcome, entry.retry_at_s = child.result(), math.inf
        except Problem as problem:
            entry.outcome, entry.retry_at_s = problem, time.monotonic() + entry.backoff_s
            entry.backoff_s = min(2 * entry.backoff_s, _RETRY_S[1])
        child.close()
        entry.child = None
        if entry.outcome and str(entry.outcome) != entry.told:
            entry.told = str(entry.outcome)
            self.tell(entry.path, entry.outcome)


def stamps_of(path: Path) -> Mapping[str, Stamp | None]:
    """Of all files of a scan. It is empty for what is no scan."""
    if path.suffix.lower() not in _FILES:
        stamps = stamps_in(path)
        return stamps if any(name.lower().endswith(_TIFF) for name in stamps) else {}
    beside = stamps_in(path.parent, 0) if path.stem.endswith("_master") else {}
    data = str(path.with_name(f"{path.stem.removesuffix('master')}data_"))
    return {str(path): stamp_of(path)} | {name: stamp for name, stamp in beside.items() if name.startswith(data)}


def _age_s(name: str) -> float:
    """Since it was last written or moved. A copy may keep the original's other times."""
    try:
        return max(0, time.time() - Path(name).stat().st_ctime)
    except OSError:
        return 0
