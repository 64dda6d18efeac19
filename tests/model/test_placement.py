import random

from hypothesis import given, settings
from hypothesis import strategies as st

from slicefarm.model.membership import Membership
from slicefarm.model.nodes import StoreNode
from slicefarm.model.placement import Offer, place, room_for_pairs

MEMBERS = Membership(StoreNode(name=name, machine=name[0], port=1, data_dir="d") for name in ["a2", "c2", *"abcde"])


def test_copies_go_to_other_machines_with_room_and_the_fewest_drawbacks():
    offers = [Offer("d", (1,)), Offer("a2"), Offer("b", room_bytes=9), Offer("c")]
    assert place(MEMBERS, 3, [*offers, Offer("c2")], size_bytes=10, beside=["a"]) == ["c", "d"]


def test_a_scan_is_spread_in_proportion_to_room():
    room, load = {"a": 300, "b": 100}, {"a": 0, "b": 0}
    for _ in range(40):
        (chosen,) = place(MEMBERS, 1, [Offer(name, room_bytes=room[name], load=load[name]) for name in room])
        load[chosen] += 1
    assert load == {"a": 30, "b": 10}


@settings(derandomize=True, deadline=None)
@given(st.dictionaries(st.sampled_from(["a", "a2", "b", "c", "d", "e"]), st.integers(0, 60)), st.booleans())
def test_the_room_for_pairs_is_there_however_writers_pair_the_stores(free, spare):
    room, saved, dice = room_for_pairs(MEMBERS, free, spare), 0, random.Random(0)
    while (
        len(pair := place(MEMBERS, 2, [Offer(s, (free[s], dice.random()), room_bytes=free[s]) for s in free], 1)) == 2
    ):
        free, saved = free | {name: free[name] - 1 for name in pair}, saved + 1
    assert saved >= (room or 0)
