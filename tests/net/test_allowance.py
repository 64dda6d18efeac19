import contextlib

import pytest
from hypothesis import given
from hypothesis import strategies as st

from slicefarm.model.errors import Problem
from slicefarm.net.allowance import Allowance


def take_all(stack, allowance, owner, size_bytes=10):
    """As a slow owner does. Returns how much it got."""
    taken = 0
    while allowance.admits(owner, size_bytes):
        stack.enter_context(allowance.holding(owner, size_bytes))
        taken += size_bytes
    return taken


def test_each_greedy_owner_leaves_room_for_the_next_and_all_of_it_comes_back():
    allowance = Allowance(3600)
    for _ in range(2):
        with contextlib.ExitStack() as stack:
            taken = [take_all(stack, allowance, f"g{index}") for index in range(60)]
            assert (taken[:3], min(taken)) == ([1800, 600, 200], 10)
            with pytest.raises(Problem, match="of g0") as refusal, allowance.holding("g0", 10):
                pass
            assert refusal.value.status == 503


def test_a_request_larger_than_the_limit_goes_alone():
    allowance = Allowance(100)
    with allowance.holding("a", 500):
        assert not allowance.admits("a", 1) and not allowance.admits("b", 1)
    assert allowance.admits("b", 500)


@given(st.lists(st.tuples(st.integers(0, 30), st.integers(1, 200))), st.floats(0, 100))
def test_the_limit_is_passed_by_one_request_at_most(requests, ratio):
    allowance, held = Allowance(1000, ratio), 0
    with contextlib.ExitStack() as stack:
        for owner, size_bytes in requests:
            with contextlib.suppress(Problem):
                stack.enter_context(allowance.holding(str(owner), size_bytes))
                assert held < 1000
                held += size_bytes


def test_a_small_container_lowers_the_limit(monkeypatch):
    monkeypatch.setattr("slicefarm.net.allowance.allowed_bytes", lambda: 800e6)
    with (allowance := Allowance()).holding("a", 40_000_000):
        assert allowance.admits("a", 1_000_000) and not allowance.admits("a", 40_000_000)
