"""Promises about centres that are searched for, and about re-runs. The rules for slices apply to both as well."""

import math
from collections.abc import Iterator

from checker.judge.frames import STATUS_LAG_S
from checker.judge.story import Story, cite, first_end, first_start


def one_center(story: Story) -> Iterator[str]:
    if story.declared.asked and story.declared.asked.sweep:
        return
    told = [(call, report.center) for call, report in story.reports]
    told += [(call, call.center) for call in story.granted("recipe")]
    centers = {center for _, center in told} | {story.reference.center if story.reference else None}
    if len(centers := centers - {None}) > 1:
        yield f"{story.declared.scan} and its reference had the centres {centers}"
    known_s = min(first_end(call for call, center in told if center is not None), *story.published_s)
    for call, center in told:
        if centers and center is None and call.start_s > known_s:
            yield f"{cite(call)} has no centre, but had one at {known_s:.3f}"


def reruns_marked(story: Story) -> Iterator[str]:
    declared = story.declared
    sweep = bool(declared.asked and declared.asked.sweep)
    marks = declared.source or None, sweep, bool(declared.lacks), declared.rows
    for call, report in story.reports:
        if (report.rerun_of, report.is_sweep, report.incomplete, report.rows) != marks:
            yield f"{cite(call)} should have the source, sweep, incomplete and rows {marks}: {report}"
    for call in story.granted("recipe"):
        if set(call.lacks) != set(declared.lacks):
            yield f"{cite(call)} does without {call.lacks}, but {declared.lacks} were never sent"


def reruns_admitted(story: Story) -> Iterator[str]:
    source, incomplete = story.source, bool(story.declared.asked and story.declared.asked.incomplete)
    refused = [call for call in story.asked("open") if call.status == 409]
    if source is None:
        yield from (f"{cite(call)} although the name was free" for call in refused)
        return
    usable_s = max(source.acknowledged_s.values()) + STATUS_LAG_S
    usable_s = min(usable_s, source.ended_s if incomplete else source.complete_s)
    for call in refused:
        if call.start_s > usable_s:
            yield f"{cite(call)}, but its source had all that it needed at {usable_s:.3f}"
    for call in story.asked("open"):
        if call.status == 404 and call.start_s > source.accepted_s:
            yield f"{cite(call)}, but its source was known at {source.accepted_s:.3f}"
    if story.declared.lacks and not incomplete and story.accepted_s < math.inf:
        yield f"{story.declared.scan} was accepted without {story.declared.lacks}, which nobody allowed"
    for call in story.too_late:
        if call.end_s < first_start(source.asked("delete") + story.asked("delete")):
            yield f"{cite(call)} although nobody had deleted it or its source"


def source_in_use(story: Story) -> Iterator[str]:
    for call in story.asked("delete"):
        in_use = (first_start(r.asked("open")) < call.end_s and r.ended_s > call.start_s for r in story.reruns)
        if call.status == 409 and not any(in_use):
            yield f"{cite(call)} although no re-run of it can have been running"
    for rerun in story.reruns:
        for call, report in rerun.reports:
            if call.start_s > story.gone_s and report.state not in ("complete", "cancelled"):
                yield f"{cite(call)} is {report.state}, but its source was deleted at {story.gone_s:.3f}"
