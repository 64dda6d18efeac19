"""Promises about groups: what their tokens reach, and how much of the cluster they get."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator

from checker.history import NOBODY, Call, History
from checker.judge.story import calls_of, cite, first_end, first_start, stories
from slicefarm.model.scan import group_of

RUNNING_SHARE = 100
"""Of the 200 scans that may run at once, with the default `group_share`."""


def groups_private(history: History) -> Iterator[str]:
    for call in calls_of(history, "trespass"):
        proper = (401, "unauthorized") if call.token == NOBODY else (403, "forbidden")
        if call.status not in (None, 503) and (call.status, call.code) != proper:
            yield f"{cite(call)} should have been {proper}"
    for call in calls_of(history, "list"):
        group = call.subject or group_of(call.token)
        if group and (foreign := [name for name in call.listed + call.refused if group_of(name) != group]):
            yield f"{cite(call)} shows {foreign}"


def tokens_work(history: History) -> Iterator[str]:
    revocations = _by_subject(calls_of(history, "revoke"))
    for call in history.all(Call):
        if call.action == "trespass":
            continue
        if call.status == 403 or (call.status == 401 and call.end_s < first_start(revocations[call.token])):
            yield f"{cite(call)} although the token was in force"
    for call in calls_of(history, "follow"):
        if call.malformed or call.status not in (None, 200, 401, 403, 410, 503):  # `deleted_for_ever` judges a 410.
            yield f"{cite(call)} {call.malformed}"
    for call in calls_of(history, "issue", "revoke"):
        spent = call.status == 410 and call.end_s > first_start(revocations[call.subject])
        if not (call.ok or spent or call.status in (None, 503)):
            yield f"{cite(call)} {call.malformed}"


def revocation_lasts(history: History) -> Iterator[str]:
    revoked = _by_subject(call for call in calls_of(history, "revoke") if call.ok)
    revoked_s = {token: first_end(calls) for token, calls in revoked.items()}
    for call in history.all(Call):
        token, refusal = (call.subject, 410) if call.action == "issue" else (call.token, 401)
        held_s = call.wait_s if call.report and call.report.state not in ("complete", "cancelled") else 0
        if call.start_s + held_s > revoked_s.get(token, math.inf) and call.status not in (None, 503, refusal):
            yield f"{cite(call)}, but the token was revoked at {revoked_s[token]:.3f}"
    for token in _by_subject(calls_of(history, "revoke")).keys() - revoked.keys():
        yield f"{token} could not be revoked"


def true_lists(history: History) -> Iterator[str]:
    scans = [
        (story, first_start(story.asked("open")), first_start(story.asked("delete"))) for story in stories(history)
    ]
    for call in calls_of(history, "list"):
        if not call.ok:
            if call.malformed or call.status not in (None, 401, 503):
                yield f"{cite(call)} {call.malformed}"
            continue
        group, listed = call.subject or group_of(call.token), set(call.listed)
        if len(listed) < len(call.listed):
            yield f"{cite(call)} has a scan twice"
        for story, asked_s, doomed_s in scans:
            name, is_volume, _ = story.declared.scan.partition("/volumes/")  # A list has only its series.
            if name in listed and not is_volume and (story.gone_s < call.start_s or asked_s > call.end_s):
                yield f"{cite(call)} has {name}, which did not exist then"
            exists = story.accepted_s < call.start_s and call.end_s < doomed_s
            if exists and name not in listed and not call.more and group in ("", group_of(name)):
                yield f"{cite(call)} lacks {name}, which was known at {story.accepted_s:.3f}"


def fair_shares(history: History) -> Iterator[str]:
    by_group = defaultdict(list)
    for story in stories(history):
        by_group[group_of(story.declared.scan)].append(story)
    for group, scans in by_group.items():
        held = [(s.accepted_s, first_start(s.asked("delete"))) for s in scans if s.declared.hoarded]
        most = max((sum(since_s <= at_s < until_s for since_s, until_s in held) for at_s, _ in held), default=0)
        if most > RUNNING_SHARE and len(by_group) > 1:
            yield f"{group} had {most} scans running at once"
        for call in (call for story in scans for call in story.asked("open") if call.status == 429):
            others = (s for s in scans if s.declared.scan != call.scan and s.gone_s > call.start_s)
            if call.resource == "share" and not any(first_start(s.asked("open")) < call.end_s for s in others):
                yield f"{cite(call)} although the group had nothing"
            if call.resource == "scans":
                yield f"{cite(call)}, so one group has taken every place"


def _by_subject(calls: Iterable[Call]) -> dict[str, list[Call]]:
    grouped = defaultdict(list)
    for call in calls:
        grouped[call.subject].append(call)
    return grouped
