"""Open bugs in how scans share the cluster."""

import contextlib

from slicefarm.model.errors import Problem
from slicefarm.model.messages.stores import SavedFrames, StoreReport
from slicefarm.model.records import Record
from slicefarm.model.segments import Kind, inner_id
from tests.coordinator import terms
from tests.coordinator.busy_stage import BusyStage
from tests.coordinator.stage import HOLDERS, Stage, record_frames, settings
from tests.coordinator.test_admission import refusal
from tests.coordinator.test_history import with_history
from tests.coordinator.test_measuring import stores_work
from tests.coordinator.test_segments import WINDOW, records_of
from tests.coordinator.test_series_admission import series as series_settings
from tests.known_issues.expecting import open_bug, the_bug
from tests.store.test_gate import first_scans_share


@open_bug
async def test_the_first_of_three_scans_gets_more_than_a_third_of_a_slow_disk():
    share = await first_scans_share(3)
    with the_bug():
        assert share > 1.2 / 3


@open_bug
def test_a_scan_that_fits_if_its_frames_come_in_order_is_accepted():
    stage = BusyStage(3, gups=0.02)
    with contextlib.suppress(Problem):
        stage.accept("g/a", settings(39, 256, 720, fps=15, deadline_s=15))
    with the_bug():
        assert stage.farm.catalog.active()


@open_bug
def test_later_scans_that_fill_some_workers_memory_leave_an_earlier_ones_rows_even():
    def tail_s(later):
        stage = BusyStage(6, gups=0.025, memory_gb=0.008)
        stage.stream("g/first", settings(48, 256, 300, fps=600))
        for number, (rows, angles, seconds, flats_last) in enumerate(later):
            stage.run(0.3 * (number < 3))
            each = settings(rows, 256, angles, fps=angles / seconds, flats_last=flats_last)
            stage.stream(f"h{number}/later", each, flats_last=flats_last)
        stage.run(100)
        return stage.tails_s["g/first"]

    delay_s = tail_s([(6, 30, 0.5, False), (48, 600, 0.5, False), (12, 600, 2, True), (48, 100, 40, True)]) - tail_s([])
    with the_bug():
        assert delay_s <= 2


@open_bug
def test_a_stall_of_all_stores_lets_later_scans_take_no_more_than_two_seconds_of_a_slow_link():
    stage = Stage(workers=1, link_mb_s=3)
    first, *later = (stage.accept(f"g/{number}", settings(4, 512, 16, deadline_s=600)) for number in range(13))
    batch_bytes = 2 * first.work.slice_bytes
    stage.workers["w0"] = {"waiting_bytes": {scan.id: (0, 2 * batch_bytes) for scan in (first, *later)}}
    stage.wait(4)
    with the_bug():
        assert sum(stage.farm.fleet.windows_of(scan).returning > 0 for scan in later) * batch_bytes <= 2 * 3e6


@open_bug
def test_a_first_scan_is_refused_if_the_network_will_leave_the_stores_too_little_cpu():
    fresh, tried = Stage(workers=8, store_speed=1), Stage(workers=8, store_speed=1)
    flood, left = settings(rows=8, columns=64, angles=90_000, fps=10_000), tried.farm.fleet.store_cores()[0] / 3
    stores_work(tried, 15, frames=4000 * left, cpu_s=left, held_back_s=1)
    assert refusal(tried, "g/a", flood)["resource"] == "stores"
    with contextlib.suppress(Problem):
        fresh.accept("g/a", flood)
    with the_bug():
        assert not fresh.farm.catalog.active()


@open_bug
def test_the_forecast_of_a_search_allows_for_reading_every_projection_again_over_a_slow_link():
    declared = settings(rows=8, columns=512, angles=12_000, fps=10, center=None, deadline_s=600)
    expected_s = Stage(workers=8, link_mb_s=10).farm.accepting.dry_run_requested("g/a", declared)
    with the_bug():
        assert expected_s > declared.angles * declared.frame_bytes / 10e6 / 2, "Even if the frames pack to half."


@open_bug
async def test_a_list_counts_the_frames_of_a_resumed_scan_that_waits_to_be_loaded():
    stage, records = with_history(stalled=1), {"flats/0": Record("d", HOLDERS)}
    scan_id = stage.farm.catalog.header("a/0").id
    async with terms.next_term(stage) as term:
        record_frames(stage.ledger, scan_id, records)
        saved = [SavedFrames(scan_id, records, {"store": 1.0})]
        term.farm.store_reported(StoreReport(name="s0", boot="1", free_bytes=0, saved=saved))
        listed = (await terms.listed(term))["a/0"]
        assert (await term.status("a/0")).saved_frames == 1
    with the_bug():
        assert listed["saved_frames"] == 1


@open_bug
async def test_one_look_finds_the_frames_that_an_unheard_store_has_put_in_a_series_gaps():
    stage, count = Stage(), 12
    series = stage.accept("g/a", series_settings(9 * count, rows=1, columns=16, fps=1000, window=WINDOW, stride=8192))
    homes = [inner_id(series.id, Kind.FRAMES, number) for number in range(count)]
    for number, home in enumerate(homes):
        record_frames(stage.ledger, home, records := records_of([8192 * number + 1]))
        stage.farm.frames.reported(SavedFrames(home, records, {"store": 1.0}))
    stage.farm.segments.rest(series, 0)
    stage.settle()
    async with terms.next_term(stage) as term:
        series = await term.scan("g/a")
        assert series.saved_projections == count
        for number, home in enumerate(homes):
            record_frames(stage.ledger, home, records_of([8192 * number]))
        await term.look_for_frames(series)
        assert series.saved_projections > count
    with the_bug():
        assert series.saved_projections == 2 * count
