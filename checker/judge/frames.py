"""Promises about frames."""

import math
from collections.abc import Iterator

from checker.history import Call
from checker.judge.story import Story, cite, first_start, missing

STATUS_LAG_S = 2.0
"""The coordinator is not on the frame path, so its count may trail the acknowledgements."""


def frames_kept(story: Story) -> Iterator[str]:
    for call, report in story.reports:
        saved = {frame for frame, at_s in story.acknowledged_s.items() if at_s + STATUS_LAG_S < call.start_s}
        if report.saved_frames < len(saved):
            yield f"{cite(call)} counts {report.saved_frames} frames, after {len(saved)} were acknowledged"
        if lost := saved & missing(report):
            yield f"{cite(call)} lists the acknowledged {sorted(lost)} as missing"


def frames_read_back(story: Story) -> Iterator[str]:
    read: dict[str, str] = {}
    for call in story.asked("frame"):
        puts = story.puts[call.frame]
        if call.ok:
            possible = {put.pixels for put in puts if put.ok} or {put.pixels for put in puts if put.unknown}
            sent = {put.pixels for put in puts if put.start_s < call.end_s}
            if call.pixels not in possible & sent or read.setdefault(call.frame, call.pixels) != call.pixels:
                yield f"{cite(call)} has other pixels than those that won"
        elif not call.unknown and call.status != 410 and story.acknowledged_s[call.frame] < call.start_s:
            yield f"{cite(call)}, but it was acknowledged at {story.acknowledged_s[call.frame]:.3f}"
    tried = {call.frame for call in story.asked("frame") if story.acknowledged_s[call.frame] < call.start_s}
    if story.gone_s == math.inf and (unread := tried - set(read)):
        yield f"{story.declared.scan}: the acknowledged {sorted(unread)} could not be read"


def one_winner(story: Story) -> Iterator[str]:
    cancel_s = first_start(story.asked("cancel"))
    for frame, puts in story.puts.items():
        taken = {put.pixels for put in puts if put.ok}
        if len(taken) > 1:
            yield f"two contents were acknowledged: {'; '.join(cite(put) for put in puts if put.ok)}"
        created = [put for put in puts if put.status == 201]
        if len(created) > 1 or any(put.start_s > story.acknowledged_s[frame] for put in created):
            yield f"{cite(created[-1])} saved {frame} anew, so its first record was lost"
        # A cancelled scan refuses frames with the same status.
        conflicts = [put for put in puts if put.status == 409 and put.end_s < cancel_s and not _is_outrun(story, put)]
        possible_winners = {put.pixels for put in puts} - {put.pixels for put in conflicts}
        for call in conflicts:
            if call.pixels in taken:
                yield f"{cite(call)} refused the pixels that won"
            elif not any(put.pixels in possible_winners and put.start_s < call.end_s for put in puts):
                yield f"{cite(call)} although no other pixels can have won {frame}"


def one_acquisition(story: Story) -> Iterator[str]:
    taken = {put.acquisition: put for put in story.granted("put") if put.acquisition}
    if len(taken) > 1:
        yield f"frames of two acquisitions were acknowledged: {'; '.join(map(cite, taken.values()))}"


def _is_outrun(story: Story, put: Call) -> bool:
    """Whether a frame of another acquisition may have bound the scan before this one was answered."""
    if not put.acquisition or any(it.acquisition == put.acquisition for it in story.granted("put")):
        return False
    rivals = (it for it in story.asked("put") if it.acquisition not in ("", put.acquisition))
    return first_start(it for it in rivals if it.ok or it.unknown) < put.end_s


def stalls_reported(story: Story) -> Iterator[str]:
    stalls = [(call, report) for call, report in story.reports if report.state == "stalled"]
    if story.declared.abandoned and not stalls:
        yield f"{story.declared.scan} was abandoned and never shown as stalled"
    for call, report in stalls:
        unsent = {frame for frame, at_s in story.sent_s.items() if at_s > call.end_s}
        if unlisted := unsent - missing(report):
            yield f"{cite(call)} is stalled and does not list the unsent {sorted(unlisted)}"
        # Only a series is sent no projection. Until it is finished, none after its last one is due.
        is_open = "projections/0" not in story.declared.frames and bool(report.volumes) and report.projections is None
        due = len(story.declared.frames) if is_open else report.frames
        if not (missing(report) or is_open) or len(missing(report)) != due - report.saved_frames:
            yield f"{cite(call)} is stalled with a list that does not match its counts: {report}"
