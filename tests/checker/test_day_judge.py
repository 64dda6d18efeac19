"""The judge of a day of four periods, each with one scan and one look at the only node."""

import pytest

from checker.history import Call, History, Period, Restart, Usage
from checker.judge import judge
from checker.judge.day import DAY_RULES
from tests.checker.test_overload_judge import accepted

RESTART = Restart(node="a", start_s=310, end_s=315)
REFUSAL = Call(action="open", scan="g/0", start_s=0, end_s=0.1, status=429, code="overloaded", retry_after=True)


def verdict(tails_s=(9, 2, 2, 2), memory_mb=(50, 100, 105, 60), files=(40,) * 4, disk_mb=(40,) * 4, more=(RESTART,)):
    history = History(more)
    for number, (tail_s, memory, count, disk) in enumerate(zip(tails_s, memory_mb, files, disk_mb, strict=True)):
        history.add(Period(start_s=100 * number, end_s=100 * number + 100))
        history.entries += accepted(str(number), 100 * number + 1, tail_s)
        if memory:
            history.add(Usage(node="a", at_s=100 * number + 1, memory_mb=memory, open_files=count, disk_mb=disk))
    return judge(history, also=DAY_RULES)


BAD = [
    ("no_failed_scan", {"tails_s": (61, 2, 2, 2)}),
    ("no_failed_scan", {"more": (RESTART, REFUSAL)}),
    ("rolling_restart", {"more": ()}),
    ("rolling_restart", {"more": [Restart(node="a", start_s=310, end_s=315, trouble="it ignored SIGTERM")]}),
    ("level_tails", {"tails_s": (2, 2, 3.1, 2)}),
    ("level_tails", {"tails_s": (2, 2, 2, 11.1)}),
    ("level_usage", {"memory_mb": (50, 100, 121, 60)}),
    ("level_usage", {"memory_mb": (50, 100, None, 60)}),
    ("level_usage", {"files": (40, 40, 71, 40)}),
    ("level_usage", {"disk_mb": (40, 40, 50, 61)}),
]


def test_warming_up_and_a_slower_scan_during_the_restart_are_accepted():
    assert verdict(tails_s=(9, 2, 2, 10)) == {}


@pytest.mark.parametrize(("promise", "changes"), BAD)
def test_a_broken_promise_is_named(promise, changes):
    assert list(verdict(**changes)) == [promise]


def test_every_rule_has_a_day_that_breaks_it():
    assert {rule.__name__ for rule in DAY_RULES} == {promise for promise, _ in BAD}


@pytest.mark.parametrize(("leader", "standby", "broken"), [(83, 53, False), (113, 53, True), (83, 79, True)])
def test_coordinators_that_change_posts_are_held_to_the_open_files_of_the_new_post(leader, standby, broken):
    samples = [(at_s, "b", "the leader", 74) for at_s in (1, 101, 201)] + [(301, "c", "the leader", leader)]
    samples += [(at_s, "c", "the standby", 47) for at_s in (1, 101, 201)] + [(301, "b", "the standby", standby)]
    more = [Usage(node=n, at_s=t, memory_mb=1, open_files=files, disk_mb=1, post=post) for t, n, post, files in samples]
    assert ("level_usage" in verdict(more=[RESTART, *more])) == broken
