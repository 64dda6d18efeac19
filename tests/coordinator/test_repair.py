from hypothesis import given
from hypothesis import settings as hypothesis_settings
from hypothesis import strategies as st

from slicefarm.blobs.protocol import Listing
from slicefarm.coordinator.core.upkeep.repair import plan_repairs
from slicefarm.coordinator.core.upkeep.room import Purpose, Space
from slicefarm.coordinator.core.upkeep.targets import Copy, Targets
from slicefarm.model.membership import Membership
from slicefarm.model.nodes import StoreNode
from slicefarm.model.records import Record, blob_name

MACHINES = {"a": "m1", "a2": "m1", "b": "m2", "c": "m3", "n1": "w1", "n2": "w2"}
STORES = {
    name: StoreNode(name=name, machine=machine, port=1, data_dir="", zone="nodes" if name[0] == "n" else "tier")
    for name, machine in MACHINES.items()
}
BLOB = blob_name("slices/0", "d1")


def ample(stores, draining=()):
    spaces = {
        name: Space(dict.fromkeys(Purpose, 1e12))
        for name, store in stores.items()
        if store.zone == "tier" and name not in draining
    }
    return Targets(Membership(stores.values()), spaces, lambda _: 0)


def plan(holders, disks, ended=False, damaged=(), draining=()):
    listings = {store: Listing(set(blobs), {BLOB} if store in damaged else set(), "") for store, blobs in disks.items()}
    records = {"slices/0": Record("d1", holders)} if holders else {}
    return plan_repairs(records, listings, ample(STORES, draining), ended, draining)


def test_a_lost_copy_is_made_again_on_another_machine():
    assert plan(("a", "b"), {"a": [BLOB], "a2": [], "c": ["x.0.0"]}).copies == [
        Copy(BLOB, "a", "c", purpose=Purpose.STAND_IN)
    ]


def test_two_copies_on_one_machine_count_as_one_and_neither_is_dropped():
    repairs = plan(("a", "b"), {"a": [BLOB], "a2": [BLOB]})
    assert (repairs.short, repairs.drops) == (1, {})


def test_a_copy_without_a_record_stays_until_nobody_can_commit_it():
    assert plan((), {"a": [BLOB]}).drops == {}
    assert plan((), {"a": [BLOB]}, ended=True).drops == {"a": [BLOB]}


def test_a_copy_without_a_record_leaves_a_draining_store_once_two_other_machines_have_it():
    disks = {"a": [], "a2": [], "b": [], "c": [BLOB]}
    for target in ("a", "b"):
        repairs = plan((), disks, draining={"c"})
        assert ([copy.target for copy in repairs.copies], repairs.drops) == ([target], {})
        disks[target] = [BLOB]
    assert plan((), disks | {"a2": [BLOB], "b": []}, draining={"c"}).drops == {}
    assert plan((), disks, draining={"b", "c"}).drops == {}
    repairs = plan((), disks, draining={"c"})
    assert (repairs.copies, repairs.drops, repairs.holders, repairs.at_risk) == ([], {"c": [BLOB]}, {}, False)
    assert plan(("c", "a"), disks | {"c": []}, draining={"c"}).holders == {"slices/0": ("a", "b")}


def test_the_loser_of_a_conflict_and_a_third_copy_are_dropped():
    loser = blob_name("slices/0", "d2")
    assert plan(("b", "c"), {"a": [BLOB], "b": [BLOB, loser], "c": [BLOB]}).drops == {"a": [BLOB], "b": [loser]}


def test_a_damaged_copy_stays_until_two_sound_ones_exist():
    assert plan(("a", "b"), {"a": [], "b": [BLOB], "c": []}, damaged="a").drops == {}
    assert plan(("a", "b"), {"a": [], "b": [BLOB], "c": [BLOB]}, damaged="a").drops == {"a": [BLOB]}


def test_a_slice_crosses_the_link_once_on_its_way_to_the_tier():
    disks = {"n1": [BLOB], "n2": [BLOB], "a": [], "b": []}
    assert plan(("n1", "n2"), disks).copies == []
    assert plan(("n1", "n2"), disks, ended=True).copies == [Copy(BLOB, "n1", "a")]
    assert plan(("n1", "n2"), disks | {"a": [BLOB]}, ended=True).copies == [Copy(BLOB, "a", "b")]


subsets = st.sets(st.sampled_from(sorted(STORES)))


@hypothesis_settings(derandomize=True, deadline=None, max_examples=500)
@given(having=subsets.filter(bool), recorded=subsets.filter(bool), outages=st.lists(subsets, max_size=5))
def test_rounds_never_lose_a_machines_worth_of_safety_and_end_with_two_copies_in_the_tier(having, recorded, outages):
    holders = tuple(sorted(recorded))[:2]
    for silent in [*outages, *[set()] * 4]:
        machines_before = len({MACHINES[store] for store in having})
        repairs = plan(holders, {store: [BLOB] * (store in having) for store in sorted(STORES.keys() - silent)}, True)
        holders, having = repairs.holders.get("slices/0", holders), having - repairs.drops.keys()
        assert len({MACHINES[store] for store in having}) >= min(2, machines_before)
        assert not repairs.drops or set(holders) <= having
        having |= {copy.target for copy in repairs.copies}
    assert having == set(holders)
    assert len({MACHINES[store] for store in having if STORES[store].zone == "tier"}) == 2


def test_a_blob_is_lost_only_once_all_its_holders_have_answered():
    assert (plan(("a", "b"), {"a": [], "c": []}).lost, plan(("a", "b"), {"a": []}).unreachable) == ([], ["slices/0"])
    empty = {store: [] for store in STORES}
    assert plan(("a", "b"), empty, damaged="a").lost == ["slices/0"]
    assert plan(("a", "removed from the configuration"), empty).lost == ["slices/0"]


def test_a_slice_is_not_called_lost_while_a_silent_store_has_an_unrecorded_copy():
    others = {store: [] for store in STORES if store != "c"}
    assert plan(("a", "b"), others | {"c": [BLOB]}).lost == []
    repairs = plan(("a", "b"), others)
    assert (repairs.lost, repairs.unreachable, repairs.unfound) == ([], ["slices/0"], ["slices/0"])
    assert plan(("a", "b"), others, draining=["c"]).lost == ["slices/0"]


def test_only_a_copy_on_an_awaited_store_is_waited_for():
    def copies(holders):
        listings = {"a": Listing({BLOB}, set(), ""), "c": Listing(set(), set(), "")}
        return plan_repairs({"slices/0": Record("d1", holders)}, listings, ample(STORES), True, awaited={"b"}).copies

    assert (copies(("a", "b")), copies(("a", "c"))) == ([], [Copy(BLOB, "a", "c")])
