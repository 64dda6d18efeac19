"""Whose connections are closed when a node has too many."""

import weakref

from hypothesis import given
from hypothesis import strategies as st

from slicefarm.net.crowd import Caller, Crowd, fair_share


class Socket:
    is_open = True

    def fileno(self):
        return 3 if self.is_open else -1

    def shutdown(self, _):
        self.is_open = False


def join(crowd, owner, count):
    callers = [Caller(Socket(), owner) for _ in range(count)]
    for caller in callers:
        crowd.add(caller)
    return callers


def are_open(callers):
    return [caller.socket.is_open for caller in callers]


def test_the_group_with_the_most_loses_its_idlest_and_nobody_else_loses_any():
    crowd = Crowd(100)
    others, (busy,) = join(crowd, "modest", 30) + join(crowd, None, 500), join(crowd, "leaky", 1)
    busy.begin()
    leaked = are_open(join(crowd, "leaky", 1000))
    assert all(are_open([*others, busy]))
    assert leaked == sorted(leaked) and 59 <= sum(leaked) <= 69


def test_connections_that_were_closed_take_no_room():
    crowd = Crowd(100)
    kept = join(crowd, "a", 80)
    for _ in range(1000):
        join(crowd, "a", 1)[0].socket.is_open = False
    assert all(are_open(kept))


@given(st.lists(st.integers(1, 100), max_size=10), st.integers(10, 500))
def test_the_fair_share_is_the_largest_that_fits(counts, most):
    share = fair_share(counts, most)
    kept, one_more = (sum(min(count, each) for count in counts) for each in (share, share + 1))
    assert kept <= most and (kept == sum(counts) or one_more > most)


def test_closed_connections_are_forgotten_long_before_the_crowd_is_full():
    crowd, sockets = Crowd(7500), weakref.WeakSet()
    for _ in range(5000):
        sockets.add(closed := join(crowd, "a", 1)[0].socket)
        closed.is_open = False
    assert len(sockets) < 200
