"""What the coordinators' files agree on."""

import pytest

from slicefarm.coordinator.core.retention import Agreement, Retention

NAMES = ["a", "b"]


@pytest.mark.parametrize(
    ("one", "other", "agreed"),
    [
        (Retention(5, 7, 2), Retention(5, 7, 2), Retention(5, 7, 2)),
        (Retention(5, 9, 2), Retention(6, 7, 3), Retention(6, 9, 3)),
        (Retention(5, 7, 2), Retention(), Retention()),
        (Retention(5, 7, 3), Retention(), Retention(ended_copies=3)),
    ],
)
def test_the_value_that_keeps_most_holds_under_either_leader_while_the_other_is_down(one, other, agreed):
    (write,) = (first := Agreement({})).hear(one, {"a": one, "b": other}, NAMES)
    assert not (second := Agreement(write.put)).hear(other, {"b": other}, NAMES)
    assert first.in_force == second.in_force == agreed
    assert bool(first.disputed) == (one != other)


@pytest.mark.parametrize("heard", [{}, {"b": None}])
def test_nothing_expires_until_every_coordinator_has_said_so_or_has_left(heard):
    (agreement := Agreement({})).hear(own := Retention(5), {"a": own} | heard, NAMES)
    assert agreement.in_force.delete_after_s is None
    agreement.hear(own, {"a": own}, ["a"])
    assert agreement.in_force == own


def test_what_a_coordinator_said_is_forgotten_once_it_has_gone_back_to_a_release_that_says_nothing():
    (agreement := Agreement({})).hear(own := Retention(5), {"a": own, "b": own}, NAMES)
    agreement.hear(own, {"a": own, "b": None}, NAMES)
    assert agreement.in_force.delete_after_s is None
