import random

from hypothesis import given, settings
from hypothesis import strategies as st

from slicefarm.model.config import StoreNode
from slicefarm.model.placement import Offer, place, room_for_pairs


def store(name):
    """The first letter is its machine."""
    return StoreNode(name=name, machine=name[0], port=1, data_dir="d")


def test_copies_go_to_other_machines_with_room_and_the_fewest_drawbacks():
    offers = [Offer(store("d"), (1,)), Offer(store("a2")), Offer(store("b"), room_bytes=9), Offer(store("c"))]
    assert place(3, [*offers, Offer(store("c2"))], size_bytes=10, beside=[store("a")]) == ["c", "d"]


def test_a_scan_is_spread_in_proportion_to_room():
    room, load = {"a": 300, "b": 100}, {"a": 0, "b": 0}
    for _ in range(40):
        (chosen,) = place(1, [Offer(store(name), room_bytes=room[name], load=load[name]) for name in room])
        load[chosen] += 1
    assert load == {"a": 30, "b": 10}


@settings(derandomize=True, deadline=None)
@given(st.dictionaries(st.sampled_from(["a", "a2", "b", "c", "d", "e"]), st.integers(0, 60)), st.booleans())
def test_the_room_for_pairs_is_there_however_writers_pair_the_stores(free, spare):
    room, saved, dice = room_for_pairs({store(name): size for name, size in free.items()}, spare), 0, random.Random(0)
    while len(pair := place(2, [Offer(store(s), (free[s], dice.random()), free[s]) for s in free], 1)) == 2:
        free, saved = free | {name: free[name] - 1 for name in pair}, saved + 1
    assert saved >= (room or 0)
