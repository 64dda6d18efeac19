from slicefarm.coordinator.core.fleet import LEASE_S
from slicefarm.model.messages import HEARTBEAT_S
from tests.coordinator.stage import Stage


def holds_s(stage):
    return [stage.report(name, []).hold_s for name in stage.workers]


def test_up_to_250_workers_report_at_every_heartbeat():
    assert set(holds_s(Stage(workers=250))) == {HEARTBEAT_S}


def test_a_crowd_reports_less_often_out_of_step_and_twice_within_a_lease():
    holds = holds_s(Stage(workers=2000))
    assert 2 * HEARTBEAT_S < min(holds) < max(holds) < LEASE_S / 2
