import math

import pytest

from slicefarm.store.measuring.leader_clock import LeaderClock


def test_nothing_is_known_before_the_first_answer():
    assert LeaderClock().at(5).latest_s == math.inf


def test_a_slow_answer_does_not_spoil_what_a_quick_one_has_shown():
    clock = LeaderClock()
    clock.heard("a", 1000, asked_s=10, now_s=10.01)
    clock.heard("a", 1015, asked_s=11, now_s=26)
    moment = clock.at(27)
    assert 1016.9 < moment.earliest_s <= 1016.99 and 1017 <= moment.latest_s < 1017.1


@pytest.mark.parametrize(("term", "clock_s"), [("b", 1001.5), ("a", 2000), ("a", 1000.1)])
def test_another_leader_or_a_suspended_machine_starts_afresh(term, clock_s):
    clock = LeaderClock()
    clock.heard("a", 1000, asked_s=10, now_s=10.01)
    clock.heard(term, clock_s, asked_s=11, now_s=12)
    moment = clock.at(12)
    assert (moment.term, moment.earliest_s, moment.latest_s) == (term, clock_s, clock_s + 1)
