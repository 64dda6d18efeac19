"""What the leader tells workers and stores about the stores' loads, and about the scans that are about to end."""

from slicefarm.model.messages.stores import StoreReport
from tests.coordinator.stage import Stage, kestrel


def report_loads(stage, megabytes, seconds):
    for _ in range(round(seconds * 10)):
        for store, each in zip(stage.config.stores, megabytes, strict=False):
            report = StoreReport(name=store.name, boot="1", free_bytes=10**12, under_way_bytes=each * 10**6)
            stage.farm.store_reported(report)
        stage.farm.time_passed(0.1)


def test_a_store_is_crowded_only_while_it_has_more_under_way_than_its_peers():
    stage = Stage(workers=1)
    first, *others = (store.name for store in stage.config.stores)
    report_loads(stage, [500] + [500] * len(others), 2)
    assert stage.farm.store_orders().crowding == {}
    report_loads(stage, [44] + [20] * len(others), 10)
    assert {name: round(ratio, 1) for name, ratio in stage.farm.store_orders().crowding.items()} == {first: 2}
    report_loads(stage, [0] * (1 + len(others)), 5)
    assert stage.farm.store_orders().crowding == {}


def test_stores_hurry_their_reports_only_at_a_scans_start_and_end():
    stage = Stage(workers=64, link_mb_s=1000)
    scan = stage.accept("g/a", kestrel())
    slots, unhurried = list(scan.unsaved), []
    for count in (0, 100, 2900):
        stage.save(scan, slots[:count])
        stage.wait(0.1)
        unhurried.append(scan.id in stage.farm.store_orders().unhurried)
    assert unhurried == [False, True, False]
