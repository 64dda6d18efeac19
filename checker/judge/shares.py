"""Promises about sharing the workers, for a history in which one group has a scan that outlasts all others."""

from collections.abc import Iterator

from checker.history import History
from checker.judge.day import missed_deadlines
from checker.judge.story import calls_of, cite, first_start, stories
from slicefarm.model.scan import group_of

HOG, MODEST = "hog", "modest"


def others_get_in(history: History) -> Iterator[str]:
    modest = [call for call in calls_of(history, "open") if group_of(call.scan) == MODEST]
    yield from (f"{cite(call)} was refused" for call in modest if call.status == 429)
    yield from missed_deadlines(history)
    hogs = [story for story in stories(history) if group_of(story.declared.scan) == HOG]
    busy = [call for story in hogs for call, report in story.reports if report.state == "reconstructing"]
    if not any(call.start_s > first_start(modest[-1:]) for call in busy):
        yield "the long scan was not running when the last small one came, so the run shows nothing"


def long_queue_refused(history: History) -> Iterator[str]:
    asked = [call for call in calls_of(history, "open") if group_of(call.scan) == HOG and not call.unknown]
    for call in asked:
        if call.scan != asked[0].scan and (call.status, call.resource) != (429, "share"):
            yield f"{cite(call)} behind the group's own long scan"


SHARE_RULES = (others_get_in, long_queue_refused)
