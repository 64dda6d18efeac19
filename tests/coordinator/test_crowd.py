import pytest

from slicefarm.coordinator.core.fleet import LEASE_S
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.model.messages.work import Task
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


@pytest.mark.parametrize("have_leases", [False, True])
def test_a_crowd_reports_less_often_out_of_step_and_twice_before_it_is_given_up_on(have_leases):
    stage = Stage(workers=500)
    fleet, scan = stage.farm.fleet, stage.accept("g/a", kestrel())
    for row, name in enumerate(stage.workers if have_leases else ()):
        stage.report(name, [(Task(scan.id, row, row + 1), 1)])
    stage.wait(0.2)
    workers = [worker for worker in fleet.workers.values() if bool(worker.leases) == have_leases]
    assert 2 * HEARTBEAT_S < min(map(fleet.hold_of, workers)) < max(map(fleet.hold_of, workers))
    for worker in workers:
        assert 2 * fleet.hold_of(worker) < worker.lost_s - worker.heard_s < 1.001 * LEASE_S


def test_a_crowd_reports_less_often_out_of_step_and_twice_within_a_lease():
    holds = holds_s(Stage(workers=2000))
    assert 2 * HEARTBEAT_S < min(holds) < max(holds) < LEASE_S / 2


def resting_crowd():
    stage = Stage(workers=1000)
    stage.farm.fleet.leaders_summon = True
    stage.wait(0.2)
    return stage, stage.farm.fleet


def test_an_idle_crowd_hardly_speaks_and_a_loss_among_it_still_shows_within_4_s():
    stage, fleet = resting_crowd()
    assert min(holds_s(stage)) > 2
    for worker in fleet.workers.values():
        assert fleet.hold_of(worker) + 1 < worker.lost_s - worker.heard_s < 3.6


@pytest.mark.parametrize("idle_s", [0, 1, 2])
def test_rows_that_go_to_a_dead_idle_worker_stay_there_for_no_longer_than_a_lease(idle_s):
    stage, fleet = resting_crowd()
    holds_s(stage)
    fleet.time_passed(idle_s)
    (worker := next(iter(fleet.workers.values()))).leases[Task("a", 0, 1)] = None
    for _ in range(round(max(LEASE_S - idle_s, 1.1) / 0.1) + 2):
        fleet.time_passed(0.1)
    assert not fleet.is_healthy(worker)


def test_between_rounds_only_the_rows_of_a_lost_worker_are_dealt():
    stage = Stage(workers=64)
    farm, _ = stage.farm, stage.accept("g/a", kestrel())
    farm.accepting.grant = lambda: rounds.append(farm.fleet.now_s)
    rounds, began_s = [], farm.fleet.now_s
    for _ in range(10):
        farm.time_passed(0.4, is_round=False)
    assert rounds == [pytest.approx(began_s + 2.8)]


def test_in_a_crowd_a_new_scan_gets_its_rows_in_the_next_round():
    stage = Stage(workers=2000, link_mb_s=1000)
    stage.wait(0.2)
    scan = stage.accept("g/a", kestrel())
    assert not stage.farm.fleet.leases_by_scan()
    stage.wait(0.1)
    assert stage.farm.fleet.leases_by_scan()[scan.id]


def test_a_crowds_forecast_is_made_once_for_all_polls_within_a_hold():
    stage = Stage(workers=1000, link_mb_s=1000)
    farm, scan, made = stage.farm, stage.accept("g/a", kestrel()), []
    stage.wait(0.2)
    farm.admission.time_left_s = lambda *_: made.append(None) or len(made)
    assert [farm.statuses.of(scan).time_left_s for _ in range(3)] == [1, 1, 1]
    stage.wait(1)
    assert farm.statuses.of(scan).time_left_s == 2
