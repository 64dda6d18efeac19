"""Open bugs of the coordinator's pure core."""

from tests.coordinator.stage import Stage
from tests.coordinator.test_repair import BLOB, plan
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_a_takeover_does_not_restart_the_wait_for_a_silent_store():
    stage = Stage(repair_after_s=20)
    running = [stage.farm.fleet.stores[name].report for name in ("s1", "s2")]
    stage.stores_report = lambda: [stage.farm.store_reported(report) for report in running]
    stage.wait(15)
    assert stage.farm.fleet.excused_stores() == {"s0"}
    stage.settle()
    stage.fail_over()
    stage.wait(15)
    with the_bug():
        assert stage.farm.fleet.excused_stores() == set()


@open_bug
def test_a_slice_is_not_called_lost_while_a_silent_store_has_an_unrecorded_copy():
    disks = {"a": [], "b": [], "c": [BLOB]}  # Repair made the last copy, but the record still names the first two.
    assert plan(("a", "b"), disks).lost == []
    del disks["c"]
    repairs = plan(("a", "b"), disks)
    with the_bug():
        assert repairs.lost == []
