"""Admission counts the leader's own thread, and the scans that are behind their forecasts."""

import asyncio
import time

import pytest

from slicefarm.coordinator import thread_timer
from slicefarm.coordinator.core.admitting.forecast import Forecast
from slicefarm.model.errors import Problem
from slicefarm.model.scan import ScanSettings
from tests.coordinator.stage import Stage, kestrel, settings
from tests.coordinator.test_series_admission import series as series_settings
from tests.coordinator.test_series_endings import send
from tests.coordinator.world import in_no_time, world_of
from tests.plans import STATED

TINY = settings(4, 32, 20, fps=1)


def with_scans(count, like=TINY, **fields):
    stage = Stage(**fields)
    return stage, [stage.accept(f"g{number % 7}/{number}", like) for number in range(count)]


def refusal(stage, like=TINY):
    try:
        stage.farm.accepting.dry_run_requested("new/one", like)
    except Problem as problem:
        return problem
    return None


def works(stage, runnable, for_scans, share=1):
    stage.farm.fleet.meters.leader.probed(share)
    for _ in range(3):
        stage.farm.fleet.meters.leader.observe(1, runnable, for_scans)


@pytest.mark.parametrize(
    ("scans", "runnable", "for_scans", "share", "is_full"),
    [
        pytest.param(1, 0.7, 0.4, 1, True, id="its scans fill a whole core"),
        pytest.param(20, 0.9, 0.1, 0.25, True, id="they fill what it gets of one"),
        pytest.param(20, 0.5, 0.4, 1, False, id="it has room"),
        pytest.param(20, 1, 0.1, 1, False, id="readers or upkeep use the rest"),
        pytest.param(12, 1, 0.1, 0.1, False, id="a few scans on a crowded machine"),
        pytest.param(0, 1, 1, 1, False, id="no scan that could be late"),
    ],
)
def test_a_leader_refuses_while_its_scans_nearly_fill_it(scans, runnable, for_scans, share, is_full, monkeypatch):
    stage, _ = with_scans(scans)
    works(stage, runnable, for_scans, share)
    if is_full:
        with monkeypatch.context() as patched:
            patched.delattr(Forecast, "then")
            extra = refusal(stage).extra
        assert (extra["resource"], extra["waiting_may_help"], stage.farm.notes.errors) == ("ledger", True, 0)
        works(stage, 0.1, 0.05, share)
    assert not refusal(stage)


@pytest.mark.parametrize(("capacities", "share", "busy"), [(None, 0.2, 1), (STATED, 1, 0)])
@in_no_time
async def test_a_waiting_leader_probes_its_share_of_a_core_unless_capacities_are_stated(
    capacities, share, busy, monkeypatch
):
    world = await world_of(capacities=capacities)
    monkeypatch.setattr(thread_timer, "thread_runnable_s", time.monotonic)
    monkeypatch.setattr(thread_timer, "share_of_a_core", lambda _: 0.2)
    monkeypatch.setattr(time, "thread_time", lambda: 0)
    timing = asyncio.create_task(thread_timer.keep_timing_the_thread(world.term))
    for _ in range(50):
        world.term.for_scans.total_s += 0.02
        await asyncio.sleep(0.1)
    timing.cancel()
    load = world.farm.fleet.meters.leader
    assert (load.core_share, load.busy(20)) == (share, pytest.approx(busy))


def test_a_series_must_leave_room_in_what_the_leader_gets_of_a_core():
    def series(stride):
        turning = {"angle_start_deg": 0, "angle_step_deg": 9, "window": 20, "max_projections": 25_000}
        return ScanSettings(rows=1, columns=16, center=7.5, flats=2, fps=1000, deadline_s=5, stride=stride, **turning)

    stage = Stage(workers=16)
    assert not refusal(stage, series(5))
    works(stage, 0.1, 0.01, share=1 / 7)
    extra = refusal(stage, series(5)).extra
    assert extra["resource"] == "ledger" and 1000 / extra["stride"] < 70
    assert not refusal(stage, series(extra["stride"]))


def test_a_scan_costs_the_leader_more_the_more_workers_it_takes():
    def records_s(workers):
        stage, (scan,) = with_scans(1, kestrel(fps=100, deadline_s=3000), workers=workers)
        return stage.farm.admission._worst_demand(scan).work_of("ledger")

    assert records_s(64) > 1.5 * records_s(8)


def test_a_long_queue_of_light_scans_costs_an_acceptance_and_a_status_few_forecasts(monkeypatch):
    stage, scans = with_scans(100, settings(4, 32, 20, fps=0.1))
    stage.wait(3)
    made, then = [], Forecast.then
    monkeypatch.setattr(Forecast, "then", lambda *both: made.append(1) or then(*both))
    quick = stage.accept("other/quick", settings(4, 32, 20, fps=100))
    assert stage.farm.statuses.of(scans[-1]).time_left_s > 200
    assert len(made) < 40
    assert stage.farm.catalog.active() == [quick, *scans]


def test_a_heavy_scan_does_not_pass_light_ones_that_it_would_delay():
    stage, scans = with_scans(30, settings(4, 32, 20, fps=2))
    heavy = stage.accept("other/heavy", settings(512, 2048, 1000, fps=1000))
    assert stage.farm.catalog.active() == [*scans, heavy]


@pytest.mark.parametrize(("capacities", "waited_s", "passes"), [(None, 0, True), (None, 25, False), (STATED, 25, True)])
def test_no_scan_passes_one_that_is_behind_its_forecast(capacities, waited_s, passes):
    stage, (first,) = with_scans(1, settings(256, 2048, 1000, fps=1000), capacities=capacities)
    stage.save(first)
    stage.wait(waited_s)
    small = stage.accept("other/small", settings(8, 2048, 1000, fps=1000))
    assert stage.farm.catalog.active() == ([small, first] if passes else [first, small])


@pytest.mark.parametrize(("waited_s", "busy", "is_refused"), [(35, 0.4, True), (35, 0.1, False), (1, 0.4, False)])
def test_a_scan_that_is_far_behind_gets_no_rival_for_a_busy_leader(waited_s, busy, is_refused):
    stage, (first,) = with_scans(1)
    stage.save(first)
    stage.wait(waited_s)
    works(stage, busy, busy)
    assert ("behind its forecast" in str(refusal(stage))) == is_refused


@pytest.mark.parametrize(
    ("deadline_s", "busy", "gives_way"), [(86_400, 0.5, True), (86_400, 0.1, False), (60, 0.5, False)]
)
def test_a_series_without_a_deadline_gives_way_before_the_leader_would_refuse_others(deadline_s, busy, gives_way):
    stage = Stage()
    series = stage.accept(
        "g/a", series_settings(10, rows=2, columns=16, fps=100, window=20, stride=1, deadline_s=deadline_s)
    )
    works(stage, busy, busy)
    send(stage, series, range(100))
    stage.save(series, ["flats/0"])
    stage.settle()
    stage.wait(0.5)
    assert (len(series.open) == 2) if gives_way else (len(series.open) > 16)
