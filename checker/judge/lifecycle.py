"""Promises about a scan's life, from acceptance to deletion."""

import math
from collections.abc import Iterator

from checker.history import Action
from checker.judge.story import Story, cite, first_end, first_start

ANY_REQUEST = {None, 404, 410, 503}
STATUSES: dict[Action, set[int]] = {
    "open": {200, 201, 409, 429},
    "frame": {200, 409},
    "recipe": {200},
    "archive": {200, 409},
    "reopen": {409},
    "put": {200, 201, 409},
    "status": {200},
    "slice": {200, 409},
    "preview": {200, 409},
    "publications": {200},
    "cancel": {200},
    "delete": {200, 409},
}
CODES = {
    404: {"unknown_scan"},
    410: {"deleted"},
    429: {"overloaded"},
    503: {"unavailable", "ledger_rolled_back", "ledger_damaged", "manifest_missing"},
}
CONFLICTS: dict[Action, set[str]] = {
    "open": {"frames_missing"},
    "reopen": {"conflict"},
    "put": {"conflict", "cancelled"},
    "frame": {"not_saved"},
    "slice": {"not_final"},
    "preview": {"no_preview"},
    "archive": {"not_ended", "no_archive"},
    "delete": {"in_use"},
}


def documented_answers(story: Story) -> Iterator[str]:
    for call in story.calls:
        codes = CODES | {409: CONFLICTS.get(call.action, set())}
        if story.declared.has_steps and call.action in ("open", "reopen"):
            codes[503] = codes[503] | {"trying_steps"}
        if call.malformed or call.status not in STATUSES[call.action] | ANY_REQUEST:
            yield f"{cite(call)} {call.malformed}"
        elif call.status in codes and call.code and call.code not in codes[call.status]:
            yield f"{cite(call)} has a code that does not go with its status"


def explicit_refusal(story: Story) -> Iterator[str]:
    for call in story.asked("open"):
        if call.status == 429 and not (call.code == "overloaded" and call.retry_after):
            yield f"{cite(call)} lacks the code `overloaded` or Retry-After"
    could_exist_s = first_start(call for call in story.asked("open") if call.ok or call.unknown)
    if story.accepted_s < could_exist_s:
        yield f"{story.declared.scan} was served at {story.accepted_s:.3f}, although it had only been refused"


def never_backwards(story: Story) -> Iterator[str]:
    for call in story.calls:
        forgotten = call.status in (404, 429) or (call.action == "open" and call.status == 201)
        if forgotten and story.accepted_s < call.start_s:
            yield f"{cite(call)}, but the scan was known at {story.accepted_s:.3f}"
    by_end = sorted(story.reports, key=lambda pair: pair[0].end_s, reverse=True)
    saved = final = 0
    source_deleted_s = first_start(story.source.asked("delete")) if story.source else math.inf
    for call, report in story.reports:
        while by_end and by_end[-1][0].end_s < call.start_s:
            _, earlier = by_end.pop()
            saved, final = max(saved, earlier.saved_frames), max(final, earlier.final_slices)
        frames_deleted = not report.saved_frames and call.end_s > source_deleted_s
        if story.source and call.start_s > story.source.gone_s and report.saved_frames:
            yield f"{cite(call)} counts {report.saved_frames} frames, which were deleted with its source"
        if (report.saved_frames < saved and not frames_deleted) or report.final_slices < final:
            yield f"{cite(call)} fell from {saved} frames and {final} slices to {report}"
        if call.start_s > story.complete_s and report.state != "complete":
            yield f"{cite(call)} is {report.state}, but was complete at {story.complete_s:.3f}"


def deleted_for_ever(story: Story) -> Iterator[str]:
    asked_s = first_start(story.asked("delete"))
    for call in story.calls + story.links_followed:
        if call.status == 410 and call.end_s < asked_s:
            yield f"{cite(call)} although nobody had deleted it"
        if call.start_s > story.gone_s and not call.unknown and call.status != 410:
            yield f"{cite(call)}, but the scan was gone at {story.gone_s:.3f}"


def cancel_stops_work(story: Story) -> Iterator[str]:
    cancelled = [(call, report) for call, report in story.reports if report.state == "cancelled"]
    shown_s = first_end(call for call, _ in cancelled)
    if shown_s < first_start(story.asked("cancel")):
        yield f"{story.declared.scan} was shown as cancelled at {shown_s:.3f}, before anyone asked"
    if len({report.final_slices for _, report in cancelled}) > 1:
        yield f"{story.declared.scan} published slices after it was cancelled"
    stopped_s = min(shown_s, first_end(story.granted("cancel")))
    for call, report in story.reports:
        # A scan may complete just before its cancellation arrives.
        if call.start_s > stopped_s and report.state not in ("cancelled", "complete"):
            yield f"{cite(call)} is {report.state}, but was cancelled at {stopped_s:.3f}"
    for call in story.asked("put"):
        if call.start_s > stopped_s and call.status == 201:
            yield f"{cite(call)} saved a new frame, but the scan was cancelled at {stopped_s:.3f}"


def everything_finishes(story: Story) -> Iterator[str]:
    name, rows = story.declared.scan, set(range(story.declared.rows))
    if any(call.status == 410 for call in story.calls) or story.granted("delete"):
        return
    if story.accepted_s == math.inf:
        if not story.declared.optional:
            yield f"{name} was never accepted"
        return
    last = story.reports[-1][1] if story.reports else None
    if last is None or last.state not in ("complete", "cancelled"):
        yield f"{name} did not finish: {last}"
        return
    listed = {entry.row for call in story.granted("publications") for entry in call.publications}
    if len(listed) != last.final_slices or (last.state == "complete" and listed != rows):
        yield f"{name} ended {last.state} with {last.final_slices} slices of {len(rows)}, and lists {len(listed)}"
    if unread := listed - {call.row for call in story.granted("slice")}:
        yield f"{name}: the published rows {sorted(unread)} could not be read"
