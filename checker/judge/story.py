"""What a history says about one scan.

Two questions decide nearly every rule. Something *must* be visible to a call if it was confirmed before the call
started. Something *may* be visible if a request for it started before the call ended, whatever became of that
request. Between the two, any answer is right, which is how unknown outcomes are allowed for.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from functools import cached_property

from checker.history import Action, Call, Declared, History, Reference
from slicefarm.model.api import ScanStatus


def first_start(calls: Iterable[Call]) -> float:
    return min((call.start_s for call in calls), default=math.inf)


def first_end(calls: Iterable[Call]) -> float:
    return min((call.end_s for call in calls), default=math.inf)


def cite(call: Call) -> str:
    subject = call.frame or (call.row if call.row >= 0 else "")
    return (
        f"{call.action} {call.scan} {subject} at {call.url} "
        f"[{call.start_s:.3f}, {call.end_s:.3f}] -> {call.status} {call.code}"
    ).strip()


def missing(report: ScanStatus) -> set[str]:
    return {f"{kind}/{index}" for kind, indexes in report.missing_frames.items() for index in indexes}


class Story:
    def __init__(self, declared: Declared, calls: list[Call], reference: list[str] | None) -> None:
        self.declared, self.reference = declared, reference
        self.calls = sorted(calls, key=lambda call: call.start_s)

    def asked(self, *actions: Action) -> list[Call]:
        return [call for call in self.calls if call.action in actions]

    def granted(self, *actions: Action) -> list[Call]:
        return [call for call in self.asked(*actions) if call.ok]

    @cached_property
    def reports(self) -> list[tuple[Call, ScanStatus]]:
        return [(call, call.report) for call in self.calls if call.report]

    @cached_property
    def puts(self) -> dict[str, list[Call]]:
        by_frame: dict[str, list[Call]] = {frame: [] for frame in self.declared.frames}
        for call in self.asked("put"):
            by_frame[call.frame].append(call)
        return by_frame

    @cached_property
    def sent_s(self) -> dict[str, float]:
        return {frame: first_start(puts) for frame, puts in self.puts.items()}

    @cached_property
    def acknowledged_s(self) -> dict[str, float]:
        return {frame: first_end(put for put in puts if put.ok) for frame, puts in self.puts.items()}

    @cached_property
    def accepted_s(self) -> float:
        return first_end(call for call in self.calls if call.ok)

    @cached_property
    def complete_s(self) -> float:
        return first_end(call for call, report in self.reports if report.state == "complete")

    @cached_property
    def finals(self) -> list[Call]:
        """The answers that carried a final slice."""
        return [call for call in self.granted("slice", "preview") if not call.partial]

    @cached_property
    def published_s(self) -> list[float]:
        """For each row, when any reader first knew that it was published."""
        seen = dict.fromkeys(range(self.declared.rows), self.complete_s)
        for call in self.finals + self.granted("publications"):
            for row in [entry.row for entry in call.publications] if call.action == "publications" else [call.row]:
                seen[row] = min(seen.get(row, math.inf), call.end_s)
        return [seen[row] for row in range(self.declared.rows)]


def stories(history: History) -> list[Story]:
    calls = defaultdict(list)
    for call in history.all(Call):
        calls[call.scan].append(call)
    references = {reference.scan: reference.rows for reference in history.all(Reference)}
    return [Story(scan, calls[scan.scan], references.get(scan.scan)) for scan in history.all(Declared)]
