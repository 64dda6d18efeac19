"""Promises about slices and their publication."""

import math
from collections import Counter
from collections.abc import Iterator

from checker.judge.story import Story, cite
from slicefarm.model.api import Publication


def right_bytes(story: Story) -> Iterator[str]:
    for call in story.finals:
        if story.reference is None:
            yield f"{cite(call)} has no reference to compare with"
        elif call.pixels != story.reference.rows[call.row]:
            yield f"{cite(call)} differs from the reference"


def published_once(story: Story) -> Iterator[str]:
    feed = _feed(story)
    for row, times in Counter(entry.row for entry in feed).items():
        if times > 1 or not 0 <= row < story.declared.rows:
            yield f"{story.declared.scan} published {[entry for entry in feed if entry.row == row]}"
    digests = {entry.row: entry.digest for entry in feed}
    for call in story.finals:
        if digests.get(call.row, call.file) != call.file:
            yield f"{cite(call)} is not the file that was published"


def lasting_order(story: Story) -> Iterator[str]:
    feed = _feed(story)
    if len({entry.seq for entry in feed}) < len(feed):
        yield f"{story.declared.scan} gave one seq to two publications"
    for call in story.granted("publications"):
        rest = [entry for entry in feed if entry.seq > call.after]
        if call.publications != rest[: len(call.publications)]:
            yield f"{cite(call)} after {call.after} is not a run of the order that others saw"
        elif rest and not call.publications and any(_known_s(story, entry.row) < call.start_s for entry in rest):
            yield f"{cite(call)} has nothing after {call.after}, although later rows were seen before"


def final_only_when_whole(story: Story) -> Iterator[str]:
    if story.declared.source:  # It has no frames of its own.
        return
    whole_s = max(story.sent_s.values())
    if (first_s := min(story.published_s)) < whole_s:
        yield f"{story.declared.scan} had a final slice at {first_s:.3f}, before its last frame left at {whole_s:.3f}"
    for call, report in story.reports:
        sent = sum(at_s < call.end_s for at_s in story.sent_s.values())
        if report.saved_frames > sent or (report.final_slices and call.end_s < whole_s):
            yield f"{cite(call)} claims more than the {sent} frames sent allow: {report}"
    for call in story.granted("preview"):
        sent = sum(at_s < call.end_s for frame, at_s in story.sent_s.items() if frame.startswith("projections"))
        if call.projections > sent:
            yield f"{cite(call)} claims {call.projections} projections of the {sent} sent"


def seen_stays(story: Story) -> Iterator[str]:
    for call in story.asked("slice", "preview"):
        denied = call.status in (404, 409) or call.partial
        if denied and story.published_s[call.row] < call.start_s:
            yield f"{cite(call)} partial={call.partial}, but it was seen final at {story.published_s[call.row]:.3f}"
    for call, report in story.reports:
        seen = sum(at_s < call.start_s for at_s in story.published_s)
        if report.final_slices < seen:
            yield f"{cite(call)} counts {report.final_slices} final slices, after {seen} were seen"


def _feed(story: Story) -> list[Publication]:
    entries = {entry for call in story.granted("publications") for entry in call.publications}
    return sorted(entries, key=lambda entry: entry.seq)


def _known_s(story: Story, row: int) -> float:
    return story.published_s[row] if 0 <= row < story.declared.rows else math.inf
