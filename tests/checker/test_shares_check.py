"""The check of groups' shares: its judge, and a run with real processes."""

import asyncio

import pytest

from checker.campaign import describe
from checker.history import History
from checker.judge import judge
from checker.judge.shares import SHARE_RULES
from checker.lab.cluster import Cluster
from checker.shares import SHARES_LAYOUT, run_shares
from tests.checker.group_cases import refusal
from tests.checker.histories import call, status
from tests.checker.test_overload_judge import accepted


def broken(**changes):
    parts = {
        "long": accepted("long", 0, tail_s=0, group="hog")[:4],
        "more": [refusal(5, "hog/more", "share")],
        "small": accepted("small", 10, tail_s=1, group="modest"),
        "busy": [status(20, "reconstructing", scan="hog/long")],
    } | changes
    del parts["long"][1]  # It is not held to the usual deadline.
    history = History(entry for part in parts.values() for entry in part)
    return [rule.__name__ for rule in SHARE_RULES if list(rule(history))]


@pytest.mark.parametrize(
    ("promises", "changes"),
    [
        ([], {}),
        (["others_get_in"], {"small": [refusal(10, "modest/small", "compute")]}),
        (["others_get_in"], {"small": accepted("small", 10, tail_s=61, group="modest")}),
        (["others_get_in"], {"busy": []}),
        (["long_queue_refused"], {"more": [call(5, "open", 201, scan="hog/more")]}),
    ],
)
def test_a_broken_promise_is_named(promises, changes):
    assert broken(**changes) == promises


def test_one_long_scan_keeps_no_other_group_out(tmp_path):
    history = History()
    asyncio.run(run_shares(Cluster(SHARES_LAYOUT, tmp_path / "disks", tmp_path, private=False), history))
    verdict = judge(history, also=SHARE_RULES)
    assert not verdict, describe(verdict)
