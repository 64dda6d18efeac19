"""Which releases may work together, and how the cluster version spreads."""

import pytest

from slicefarm.model.versions import Span
from slicefarm.net.handshake import Handshake, IncompatibleError


def side(oldest, newest, in_force=0):
    (made := Handshake(Span(oldest, newest), f"release {newest}")).learn(in_force)
    return made


def shake(one, other):
    one.check(other.header, lambda: "store-b")
    other.check(one.header, lambda: "store-a")


def test_two_nodes_of_a_new_release_write_nothing_new_until_one_has_heard_from_the_ledger():
    one, other, old = side(6, 7), side(6, 7), side(6, 6, in_force=6)
    shake(one, other)
    shake(one, old)
    assert one.version == other.version == 6
    one.learn(7)
    shake(one, other)
    shake(other, side(6, 7, in_force=6))
    assert one.version == other.version == 7


@pytest.mark.parametrize("newer", [(6, 7, 7), (7, 8, 0)], ids=["finalised", "two releases apart"])
def test_both_sides_refuse_by_name_and_say_which_release_must_go(newer):
    old, new = side(6, 6), side(*newer)
    for one, other in ((old, new), (new, old)):
        with pytest.raises(IncompatibleError, match=r"^store-b runs .* Upgrade the nodes that run release 6,"):
            shake(one, other)
    assert old.version == 6


@pytest.mark.parametrize("header", [None, "", "six", "6-6", "6-6 " + "9" * 5000 + " x"])
def test_a_peer_that_names_no_versions_is_from_before_the_handshake(header):
    with pytest.raises(IncompatibleError, match=r"store-b runs slicefarm 0\.8\.0 or earlier"):
        Handshake().check(header, lambda: "store-b")
