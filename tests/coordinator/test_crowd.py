from slicefarm.coordinator.core.fleet import LEASE_S
from slicefarm.model.messages import HEARTBEAT_S
from tests.coordinator.stage import Stage, kestrel


def holds_s(stage):
    return [stage.report(name, []).hold_s for name in stage.workers]


def test_in_a_crowd_only_workers_with_leases_report_at_every_heartbeat():
    stage = Stage(workers=250, link_mb_s=1000)
    stage.accept("g/a", kestrel())
    stage.wait(0.1)
    assert {
        (bool(stage.rows(name)), hold_s == HEARTBEAT_S)
        for name, hold_s in zip(stage.workers, holds_s(stage), strict=True)
    } == {(True, True), (False, False)}


def test_a_crowd_reports_less_often_out_of_step_and_twice_within_a_lease():
    holds = holds_s(Stage(workers=2000))
    assert 2 * HEARTBEAT_S < min(holds) < max(holds) < LEASE_S / 2
