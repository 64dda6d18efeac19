"""Joining a node that is a member already, whichever files the others have."""

import pytest
from msgspec.structs import replace

from slicefarm.coordinator.core.health.verdict import judge
from slicefarm.model.changes import Nodes
from slicefarm.model.messages.stores import StoreReport
from tests.coordinator.stage import Stage, config, settings


def file_with(name="", **changed):
    def entry(node):
        return replace(node, **changed) if node.name == name else node

    plain = config(racks=3)
    return replace(plain, **{it: [*map(entry, getattr(plain, it))] for it in ("ledgers", "coordinators", "stores")})


def lead_with(stage, file):
    stage.settle()
    stage.config = file
    stage.fail_over()
    return stage


def join(stage, name, file):
    new = Nodes.of([node for node in file.nodes if node.name == name])
    stage.farm.enrolling.joining_requested(new, stage.farm.roll_call)


def codes(stage):
    return {alarm.code for alarm in judge(stage.farm, "coordinator").alarms}


@pytest.mark.parametrize(
    ("name", "changed"), [("s0", {"rack": "r1"}), ("s0", {"port": 99}), ("coordinator", {"port": 99})], ids=str
)
def test_a_join_replaces_the_old_entry_although_the_leader_has_the_new_file(name, changed):
    stage = lead_with(lead_with(Stage(), file_with()), file_with(name, **changed))
    for wanted, other in [(file_with(name, **changed), file_with()), (file_with(), file_with(name, **changed))]:
        join(stage, name, wanted)
        other.membership.change(stage.farm.store_orders().members)
        assert other.nodes == wanted.nodes


def test_an_entry_that_only_a_store_has_is_warned_of_until_a_join_replaces_it():
    stage, members = lead_with(Stage(), file_with()), file_with("s0", rack="r1").membership

    def report():
        nodes = Nodes.of(members.nodes)
        stage.farm.store_reported(StoreReport(name="s2", boot="1", free_bytes=1, nodes=nodes, members=members.digest))

    report()
    assert "racks_differ" in codes(stage)
    join(stage, "s0", file_with())
    members.change(stage.farm.store_orders().members)
    report()
    assert members.rack_of("s0") == "r0" and "racks_differ" not in codes(stage)


def test_a_moved_stores_old_process_is_named_and_does_not_speak_for_it():
    stage, old = lead_with(Stage(), file_with()), file_with().stores[0]
    join(stage, "s0", file_with("s0", port=99))
    stage.wait(1)
    stage.farm.store_reported(StoreReport(name="s0", boot="old", free_bytes=1, node=old))
    assert stage.farm.fleet.stores["s0"].report.boot == "1" and "moved_store_runs" in codes(stage)
    stage.wait(4)
    assert "moved_store_runs" not in codes(stage)


def test_a_slice_that_was_saved_before_its_store_moved_is_saved_again():
    stage = lead_with(Stage(), file_with())
    stage.wait(1)
    stage.save(scan := stage.accept("g/a", settings()))
    join(stage, "s0", file_with("s0", port=99))
    stage.result("w0", scan, 0, holders=("s0", "s1"))
    assert not scan.published(0)
    stage.result("w0", scan, 1, holders=("s1", "s2"), members="")
    stage.wait(10)
    stage.result("w0", scan, 0, holders=("s0", "s1"), members="")
    assert scan.published(1) and not scan.published(0)
    stage.result("w0", scan, 0, holders=("s0", "s1"), members=stage.farm.fleet.members.digest)
    stage.result("w0", scan, 2, holders=("s0", "s1"))  # As from a worker of 0.9.0.
    assert scan.published(0) and scan.published(2)


@pytest.mark.parametrize(("kept", "is_a_copy"), [((), True), (("s0",), True), (("ledger", "s0", "s1", "s2"), False)])
def test_a_leader_whose_file_has_most_nodes_elsewhere_takes_over_no_join(kept, is_a_copy):
    stage, plain = lead_with(Stage(), file_with()), file_with()
    joined = replace(plain.stores[0], name="s9", machine="s9", port=99, data_dir="/s9")
    stage.farm.enrolling.joining_requested(Nodes.of([joined]), stage.farm.roll_call)
    moved = {
        role: [it if it.name in kept else replace(it, port=it.port + 1000) for it in getattr(plain, role)]
        for role in ("ledgers", "coordinators", "stores")
    }
    assert ("s9" not in lead_with(stage, replace(plain, **moved)).farm.fleet.members) == is_a_copy


def test_a_trial_on_the_addresses_that_the_whole_cluster_has_left_takes_over_no_join():
    plain, roles = file_with(), ("ledgers", "coordinators", "stores")
    moved = {role: [replace(it, port=it.port + 1000) for it in getattr(plain, role)] for role in roles}
    stage = lead_with(lead_with(Stage(), file_with()), replace(plain, **moved))
    joined = replace(plain.stores[0], name="s9", machine="s9", port=99, data_dir="/s9")
    stage.farm.enrolling.joining_requested(Nodes.of([joined]), stage.farm.roll_call)
    assert "s9" in lead_with(stage, replace(plain, **moved)).farm.fleet.members
    assert "s9" not in lead_with(stage, plain).farm.fleet.members
