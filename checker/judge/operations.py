"""Promises about archiving and draining, as far as they show in answers. `copies` judges the disks."""

import math
from collections.abc import Iterator

from checker.history import Call, History
from checker.judge.story import Story, calls_of, cite, first_end, first_start, stories


def archiving_lasts(story: Story) -> Iterator[str]:
    asked_s = first_end(call for call, report in story.reports if report.archive)
    done_s = first_end(call for call, report in story.reports if report.archive == "done")
    for call, report in story.reports:
        if (call.start_s > asked_s and not report.archive) or (call.start_s > done_s and report.archive != "done"):
            yield f"{cite(call)} went back to archive={report.archive}"
        if report.archive and report.state not in ("complete", "cancelled"):
            yield f"{cite(call)} is archived while {report.state}"
    for call in story.asked("archive"):
        if call.code == "not_ended" and call.start_s > story.ended_s:
            yield f"{cite(call)}, but it had ended at {story.ended_s:.3f}"
    if story.granted("archive") and min(done_s, story.gone_s) == math.inf:
        yield f"{story.declared.scan} was never archived"


def draining_lasts(history: History) -> Iterator[str]:
    orders = calls_of(history, "drain", "undrain")
    asked_s = {story.declared.scan: first_start(story.asked("open")) for story in stories(history)}
    for order in orders:
        if order.malformed or order.status not in (None, 200, 404, 409, 503):
            yield f"{cite(order)} {order.malformed}"
    for call in calls_of(history, "cluster"):
        if call.malformed or call.status not in (None, 200, 503):
            yield f"{cite(call)} {call.malformed}"
        for node, draining in call.draining.items():
            standing = _standing([order for order in orders if order.subject == node], call)
            if standing and draining != (standing.action == "drain"):
                yield f"{cite(call)} has {node} with draining={draining}, after {cite(standing)}"
            elif standing and draining:
                for scan in call.leases.get(node, []):
                    if asked_s.get(scan, 0) > standing.end_s:
                        yield f"{cite(call)}: {node} has rows of {scan}, which came after {cite(standing)}"


def _standing(orders: list[Call], call: Call) -> Call | None:
    """The order that must hold throughout this call, unless the opposite one may have landed after it."""
    last = max((order for order in orders if order.ok and order.end_s < call.start_s), key=_end_s, default=None)
    if last is None:
        return None
    opposite = [order for order in orders if order.action != last.action and order.start_s < call.end_s]
    return None if any(order.unknown or (order.ok and order.end_s > last.start_s) for order in opposite) else last


def _end_s(call: Call) -> float:
    return call.end_s
