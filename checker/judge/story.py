"""What a history says about one scan.

Two questions decide nearly every rule. Something *must* be visible to a call if it was confirmed before the call
started. Something *may* be visible if a request for it started before the call ended, whatever became of that
request. Between the two, any answer is right, which is how unknown outcomes are allowed for.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from functools import cached_property
from typing import get_args

from checker.history import Action, Call, Declared, History, Reference, ScanAction
from slicefarm.model.api import ScanStatus


def first_start(calls: Iterable[Call]) -> float:
    return min((call.start_s for call in calls), default=math.inf)


def first_end(calls: Iterable[Call]) -> float:
    return min((call.end_s for call in calls), default=math.inf)


def cite(call: Call) -> str:
    subject = call.frame or (call.row if call.row >= 0 else call.subject)
    return (
        f"{call.action} {call.scan} {subject} by {call.token or 'the operator'} at {call.url} "
        f"[{call.start_s:.3f}, {call.end_s:.3f}] -> {call.status} {call.code} {call.resource}"
    ).strip()


def calls_of(history: History, *actions: Action) -> list[Call]:
    return [call for call in history.all(Call) if call.action in actions]


def missing(report: ScanStatus) -> set[str]:
    return {f"{kind}/{index}" for kind, indexes in report.missing_frames.items() for index in indexes}


class Story:
    def __init__(self, declared: Declared, calls: list[Call], reference: Reference | None) -> None:
        self.declared, self.reference = declared, reference
        self.calls = sorted(calls, key=lambda call: call.start_s)
        self.source: Story | None = None
        self.reruns: list[Story] = []
        self.too_late: list[Call] = []
        """Requests for this re-run that were told that its source is deleted. They say nothing about the re-run."""
        self.links_followed: list[Call] = []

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
    def ended_s(self) -> float:
        """When it was first known to need no more work."""
        ended = [call for call, report in self.reports if report.state in ("complete", "cancelled")]
        return min(first_end(ended + self.granted("cancel")), self.gone_s)

    @cached_property
    def gone_s(self) -> float:
        return first_end(self.granted("delete") + [call for call in self.calls if call.status == 410])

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
    """They leave out what a group's token was turned away from, which the rules on access judge."""
    calls, too_late = defaultdict(list), defaultdict(list)
    reruns = {scan.scan for scan in history.all(Declared) if scan.source}
    for call in calls_of(history, *get_args(ScanAction)):
        if call.scan in reruns and call.action in ("open", "reopen") and call.status == 410:
            too_late[call.scan].append(call)
        elif not (call.token and call.status == 401):
            calls[call.scan].append(call)
    references = {reference.scan: reference for reference in history.all(Reference)}
    by_name = {scan.scan: Story(scan, calls[scan.scan], references.get(scan.scan)) for scan in history.all(Declared)}
    for name, story in by_name.items():
        story.source, story.too_late = by_name.get(story.declared.source), too_late[name]
        if story.source:
            story.source.reruns.append(story)
    for call in calls_of(history, "follow"):
        if call.scan in by_name and call.status != 401:
            by_name[call.scan].links_followed.append(call)
    return list(by_name.values())
