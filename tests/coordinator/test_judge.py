import math

import pytest

from slicefarm.coordinator.core.costs import task_bytes
from slicefarm.model.errors import Problem
from slicefarm.model.messages.work import Progress
from slicefarm.model.messages.workers import Usage
from tests.coordinator.busy_stage import BusyStage
from tests.coordinator.stage import Stage, kestrel, settings


def kestrel_tail_s(trouble=None, at_s=0):
    stage = BusyStage(64, gups=200, link_mb_s=1000)
    stage.stream("g/a", kestrel())
    stage.run(at_s)
    if trouble:
        getattr(stage, trouble[0])["w7"] = trouble[1]
    stage.run(120)
    return stage.tails_s["g/a"], stage.backups


@pytest.fixture(scope="module")
def calm_s():
    tail_s, backups = kestrel_tail_s()
    assert backups == 0, "Waiting for frames or for the link is not being slow."
    return tail_s


@pytest.mark.parametrize(
    ("trouble", "at_s"),
    [
        (("computing", 0), 10),
        (("computing", 0.02), 10),
        (("computing", 0), 29),
        (("workers", {"gups": 2}), 10),
        (("returning", 0), 35),
        (("returning", 0.1), 0),
    ],
)
@pytest.mark.slow
def test_a_worker_that_reports_but_is_slow_or_stuck_costs_little(calm_s, trouble, at_s):
    tail_s, backups = kestrel_tail_s(trouble, at_s)
    assert tail_s < calm_s + 3 and 0 < backups <= 32


@pytest.mark.parametrize("at_s", [4, 4.9])
def test_the_rows_of_a_worker_that_falls_silent_at_the_end_are_spread_before_its_leases_run_out(at_s):
    stage = BusyStage(16, gups=40)
    stage.stream("g/a", settings(512, 1024, 3000, fps=600))
    stage.run(at_s)
    del stage.workers["w7"]
    stage.run(20)
    assert stage.tails_s["g/a"] < 1.6 and stage.backups >= 8


@pytest.mark.parametrize("link_mb_s", [None, 1000])
def test_a_link_that_is_ten_times_slower_than_anyone_knew_is_blamed_on_nobody(link_mb_s):
    stage = BusyStage(16, gups=200, **({"link_mb_s": link_mb_s} if link_mb_s else {}))
    stage.link_bytes_per_s = 100e6
    stage.stream("g/a", settings(256, 2048, 300, deadline_s=600))
    stage.run(120)
    assert "g/a" in stage.tails_s and stage.backups == 0


def test_nobody_is_backed_up_while_all_are_stuck_but_the_one_that_stays_so_is():
    stage = BusyStage(3, gups=50)
    stage.computing = dict.fromkeys(stage.workers, 0)
    stage.stream("g/a", settings(rows=48, angles=1000))
    stage.run(8)
    assert stage.backups == 0
    stage.computing = {"w0": 0}
    stage.run(10)
    assert stage.tails_s["g/a"] < 4


def test_slices_that_wait_behind_an_earlier_scans_on_a_thin_link_are_not_late():
    stage = BusyStage(64, gups=200, link_mb_s=250)
    stage.stream("g/wide", settings(512, 2048, 100, deadline_s=600))
    stage.stream("h/small", settings(64, 512, 100, deadline_s=600))
    stage.run(60)
    assert len(stage.tails_s) == 2 and stage.backups == 0


@pytest.mark.parametrize("link_mb_s", [3, 10])
def test_a_scan_that_waits_for_its_window_on_a_thin_link_is_not_given_to_idle_workers(link_mb_s):
    stage = BusyStage(8, gups=5, link_mb_s=link_mb_s)
    for number in range(3):
        stage.stream(f"g/{number}", settings(96, 512, 200, deadline_s=120))
        stage.run(2)
    stage.run(120)
    assert len(stage.tails_s) == 3 and stage.backups == 0


def test_a_worker_that_is_held_up_for_some_seconds_long_before_the_last_frame_is_left_to_catch_up():
    stage = BusyStage(16, gups=200, link_mb_s=1000)
    stage.stream("g/a", settings(512, 2048, 3000))
    stage.run(8)
    stage.computing = {next(filter(stage.rows, stage.workers)): 0}
    stage.run(4.5)
    stage.computing = {}
    stage.run(30)
    assert "g/a" in stage.tails_s and stage.backups == 0


def test_a_worker_that_fetches_all_frames_while_one_holds_it_up_is_not_late_then_or_as_it_adds_them():
    stage = Stage(workers=3)
    stage.workers = {name: {"gups": 5} for name in stage.workers}
    stage.wait(0.1)
    stage.save(scan := stage.accept("g/a", settings(24, 2048, 1000)))
    for tick in range(80):
        for name in stage.workers:
            waited = min(tick, 30) * (name == "w0")
            stage.workers[name]["usage"] = Usage(starved_s=waited / 10)
            stage.report(
                name, [Progress(task, 12 * (tick - waited), min(1000, 33 * tick)) for task in stage.tasks(name)]
            )
        stage.stores_report()
        stage.tick(0.1)
        assert not scan.pacing.shunned_s


def test_a_deep_queue_of_healthy_workers_does_each_row_once_and_leaves_no_core_idle():
    stage, needed = BusyStage(4, gups=0.015), 0
    for number in range(12):
        scan = stage.stream(f"g/{number}", settings(50 + 3 * number, 128, 200, fps=400, deadline_s=600))
        needed += scan.settings.updates(scan.settings.rows, 200)
        stage.run(2)
    began_s = stage.farm.fleet.now_s - 24
    stage.run(60)
    assert len(stage.tails_s) == 12 and stage.updates == pytest.approx(needed) and stage.backups == 0
    assert needed / 0.06e9 / (stage.farm.fleet.now_s - began_s) > 0.98


def test_a_late_worker_gets_rows_again_once_it_has_rested():
    stage = BusyStage(2, gups=50)
    stage.computing["w0"] = 0
    stage.stream("g/a", settings(rows=32))
    stage.run(20)
    stage.computing = {}
    stage.wait(10)
    stage.stream("g/b", settings(rows=32))
    assert "g/a" in stage.tails_s and len(stage.rows("w0")) == 16


def test_a_worker_that_began_to_return_late_costs_little(calm_s):
    stage = BusyStage(64, gups=200, link_mb_s=1000)
    stage.stream("g/a", kestrel())
    stage.returning["w7"] = 0
    stage.run(32.5)
    assert stage.backups == 0
    stage.returning = {}
    stage.run(120)
    assert stage.tails_s["g/a"] < calm_s + 1


def test_a_worker_with_a_thin_share_of_the_link_is_late_only_once_its_slices_should_have_crossed():
    stage = BusyStage(64, gups=200, link_mb_s=250)
    wide = stage.stream("g/wide", settings(512, 2048, 100, deadline_s=600))
    stage.run(3)
    stage.returning[stuck := next(name for name in stage.workers if stage.rows(name))] = 0
    stage.run(2.1)
    assert stage.backups == 0
    stage.run(3.4)
    others = {row for name in stage.workers.keys() - {stuck} for row in stage.rows(name)}
    assert stage.backups > 0 and others >= wide.unpublished


@pytest.mark.parametrize("stuck", [1, 4])
def test_a_team_of_one_is_backed_up_only_if_the_others_get_on(stuck):
    stage = BusyStage(8, gups=5)
    for number in range(4):
        stage.stream(f"g/{number}", settings(rows=1, angles=1000))
    stage.run(1)
    holders = [name for name in stage.workers if stage.rows(name)]
    assert len(holders) == 4
    stage.computing = dict.fromkeys(holders[:stuck], 0)
    stage.run(6)
    assert stage.backups == (stuck == 1)


@pytest.mark.slow
def test_only_the_rows_of_the_workers_that_are_stuck_are_repeated(calm_s):
    stage = BusyStage(64, gups=200, link_mb_s=1000)
    scan = stage.stream("g/a", kestrel())
    stage.computing = {f"w{n}": 0 for n in range(6)}
    stage.run(60)
    assert stage.tails_s["g/a"] < calm_s + 1 and stage.updates == pytest.approx(scan.settings.updates(2048, 3000))


def test_of_two_workers_one_that_reports_but_never_finishes_is_backed_up():
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings(rows=32)))
    stage.progress = {"w0": 100, "w1": 100}
    for row in stage.rows("w0"):
        stage.result("w0", scan, row)
    stage.wait(4)
    assert stage.rows("w0") == sorted(scan.unpublished) != []


def test_a_worker_that_never_finishes_keeps_its_rows_until_its_backup_has_caught_up():
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings(rows=32)))
    stage.progress = {"w0": 99, "w1": 100}
    for row in stage.rows("w0"):
        stage.result("w0", scan, row)
    stage.wait(4)
    assert stage.rows("w0") == stage.rows("w1") == sorted(scan.unpublished) != []


@pytest.mark.parametrize(("rows_a_tick", "most_backed_up"), [(100, 0), (5, 200)])
def test_workers_that_publish_tiny_slices_steadily_are_hardly_backed_up(rows_a_tick, most_backed_up):
    stage, doubled = Stage(), set()
    stage.save(scan := stage.accept("g/a", settings(rows=4000, columns=24)))
    stage.progress = {"w0": 100, "w1": 100}
    own = {name: stage.rows(name) for name in stage.workers}
    for first in range(0, max(map(len, own.values())), rows_a_tick):
        for name, rows in own.items():
            for row in rows[first : first + rows_a_tick]:
                stage.result(name, scan, row)
        stage.wait(0.1)
        doubled |= scan.unpublished.intersection(stage.rows("w0"), stage.rows("w1"))
    assert scan.status().state == "complete" and len(doubled) <= most_backed_up


def test_two_workers_that_cannot_return_do_not_excuse_each_other(calm_s):
    stage = BusyStage(64, gups=200, link_mb_s=1000)
    stage.stream("g/a", kestrel())
    stage.returning = {"w1": 0, "w2": 0}
    stage.run(120)
    assert stage.tails_s["g/a"] < calm_s + 3


@pytest.mark.parametrize(("workers", "slow"), [(3, 1), (12, 4)])
def test_workers_that_turn_only_twice_as_slow_are_backed_up_if_their_scan_would_be_late(workers, slow):
    stage = BusyStage(workers, gups=0.02)
    stage.stream("g/a", settings(13 * workers, 256, 320, fps=25, deadline_s=15))
    stage.run(0.5)
    for name in list(stage.workers)[:slow]:
        stage.workers[name]["gups"] /= 2.2
    stage.run(60)
    assert stage.backups and stage.tails_s["g/a"] < 15


def test_a_slow_worker_is_left_alone_if_its_scan_has_time():
    stage = BusyStage(3, gups=0.02)
    stage.stream("g/a", settings(39, 256, 300, fps=40))
    stage.run(0.5)
    stage.workers["w0"]["gups"] /= 2.2
    stage.run(60)
    assert not stage.backups and stage.tails_s["g/a"] < 30


def test_a_worker_that_cannot_return_is_backed_up_while_it_adds_a_later_scans_frames():
    stage = BusyStage(3, gups=0.02)
    stage.stream("g/a", settings(24, 256, 60, fps=20, deadline_s=20))
    stage.stream("h/b", settings(36, 256, 900, fps=15))
    stage.returning["w0"] = 0
    stage.run(30)
    assert stage.tails_s["g/a"] < 5


def test_a_narrow_scan_is_not_given_to_a_worker_that_is_known_to_be_far_slower():
    stage = BusyStage(3, gups=0.5)
    stage.workers["w0"]["gups"] = 0.01
    stage.wait(0.2)
    for number in range(3):
        stage.stream(f"g{number}/row", settings(1, 1024, 300, deadline_s=10))
    stage.run(60)
    assert not stage.backups and max(stage.tails_s.values()) < 2


@pytest.mark.parametrize(("slow", "share"), [(1, 0.4), (1, 0.6), (2, 0.4)])
def test_a_worker_that_returns_slices_under_three_times_slower_makes_no_scan_late(slow, share):
    stage = BusyStage(8, gups=200, link_mb_s=1000)
    stage.stream("g/a", settings(1024, 2048, 300, deadline_s=13))
    stage.returning = {f"w{number}": share for number in range(slow)}
    stage.run(60)
    assert stage.tails_s["g/a"] < 13


def test_a_worker_that_returns_slowly_is_left_alone_if_its_scan_has_time():
    stage = BusyStage(8, gups=200, link_mb_s=1000)
    stage.stream("g/a", settings(1024, 2048, 300))
    stage.returning["w0"] = 0.4
    stage.run(60)
    assert not stage.backups and stage.tails_s["g/a"] < 30


@pytest.mark.parametrize("slow", [1, 6])
def test_workers_that_fetch_under_three_times_slower_make_no_scan_late(slow):
    stage = BusyStage(8, gups=400, link_mb_s=2000)
    stage.fetching = {f"w{number}": 30e6 for number in range(slow)}
    stage.stream("g/a", settings(512, 2048, 6000, fps=200, deadline_s=18))
    stage.run(90)
    assert stage.tails_s["g/a"] < 18


def test_nobody_is_backed_up_if_every_path_is_too_slow():
    stage = BusyStage(8, gups=400, link_mb_s=2000)
    stage.fetching = dict.fromkeys(stage.workers, 30e6)
    stage.stream("g/a", settings(512, 2048, 6000, fps=200, deadline_s=18))
    stage.run(90)
    assert stage.tails_s["g/a"] > 18 and not stage.backups


@pytest.mark.parametrize(("workers", "slow"), [(4, 3), (8, 6), (12, 10)])
def test_slow_workers_are_backed_up_even_if_they_are_most(workers, slow):
    stage = BusyStage(workers, gups=0.2)
    stage.stream("g/a", settings(13 * workers, 256, 3000, fps=200, deadline_s=15))
    stage.run(0.5)
    for number, name in enumerate(stage.workers):
        stage.workers[name]["gups"] *= 0.4 if number < slow else 3
    stage.run(60)
    assert stage.tails_s["g/a"] < 15


def test_a_lone_worker_that_leaves_half_of_a_thin_link_unused_is_relieved_of_its_rows():
    stage = BusyStage(3, gups=5, link_mb_s=3)
    stage.stream("g/a", settings(180, 256, 40, fps=10, deadline_s=15, tolerance=0))
    (holder,) = [name for name in stage.workers if stage.rows(name)]
    stage.returning[holder] = 0.55
    stage.run(10)
    assert not stage.rows(holder)
    stage.run(60)
    assert stage.tails_s["g/a"] < 15


def test_a_worker_that_returns_all_its_slices_between_two_looks_backs_up_the_slow_ones():
    stage = BusyStage(4, gups=0.05)
    stage.stream("g/a", settings(96, 256, 150, fps=15, deadline_s=20))
    stage.returning = {f"w{number}": 1e5 / 150e6 for number in range(3)}
    stage.run(90)
    assert stage.tails_s["g/a"] < 20


def tail_with_choked_paths_s(workers, choked):
    stage = BusyStage(workers, gups=0.05)
    stage.stream("g/a", settings(24 * workers, 256, 150, fps=15, deadline_s=20))
    stage.returning = {f"w{number}": 1e-9 for number in range(choked)}
    stage.run(70)
    return stage.tails_s.get("g/a", math.inf)


@pytest.mark.parametrize(("workers", "choked"), [(8, 2), (4, 2), (4, 3), (8, 5)])
def test_workers_whose_slices_never_arrive_are_backed_up_in_time_even_if_they_are_most(workers, choked):
    assert tail_with_choked_paths_s(workers, choked) < 20


def test_a_whole_team_whose_slices_never_arrive_is_backed_up_by_workers_that_have_not_been_tried():
    stage = BusyStage(5, gups=0.5)
    scan = stage.stream("g/a", settings(48, 256, 150, fps=15, deadline_s=20))
    stage.run(1)
    rows = {name: len(stage.rows(name)) for name in stage.workers if stage.rows(name)}
    assert 1 < len(rows) < 5
    stage.returning = dict.fromkeys(rows, 1e-9)
    stage.run(29)
    assert scan.state == "complete"


@pytest.mark.parametrize(("way", "slow"), [("fetching", 4e4), ("returning", 1e5 / 150e6)])
def test_a_whole_team_with_slow_paths_is_backed_up_by_workers_that_have_not_been_tried(way, slow):
    stage = BusyStage(5, gups=0.5)
    stage.stream("g/a", settings(48, 256, 150, fps=15, deadline_s=20))
    stage.run(1)
    setattr(stage, way, {name: slow for name in stage.workers if stage.rows(name)})
    stage.run(90)
    assert stage.tails_s["g/a"] < 20


def test_workers_whose_first_slices_are_held_up_are_left_alone_while_their_scan_has_time():
    stage = BusyStage(4, gups=0.05)
    scan = stage.stream("g/a", settings(96, 256, 150, fps=15))
    stage.returning = {"w0": 1e-9, "w1": 1e-9, "w2": 1e-9}
    stage.run(22)
    stage.returning = {}
    stage.run(1)
    assert scan.state == "complete" and not stage.backups


def test_choked_workers_are_backed_up_after_a_minute_however_long_the_deadline():
    stage = BusyStage(4, gups=0.05)
    scan = stage.stream("g/a", settings(96, 256, 150, fps=15, deadline_s=86_400))
    stage.run(1)
    stage.returning = {"w0": 1e-9, "w1": 1e-9, "w2": 1e-9}
    stage.run(101)
    assert scan.state == "complete"


def test_a_choked_worker_is_not_shunned_if_earlier_scans_need_the_others_memory():
    stage = BusyStage(2, gups=0.05)
    first = stage.begin(stage.accept_first("g/a", settings(1, 256, 110, fps=15)))
    stage.run(1)
    (full,) = [name for name in stage.workers if stage.rows(name)]
    (choked,) = stage.workers.keys() - {full}
    stage.workers[full]["memory_gb"], stage.returning[choked] = 1.5 * task_bytes(first, 1) / 1e9, 1e-9
    stage.run(0.2)
    scan = stage.stream("h/b", settings(8, 256, 300, fps=300))
    stage.run(6)
    assert stage.rows(choked) and not scan.pacing.shunned_s


def test_a_choked_worker_is_shunned_only_once_the_other_takes_its_rows_and_no_scan_is_held_up_by_that():
    stage = BusyStage(2, gups=0.05)
    stage.stream("g/a", settings(1, 256, 150, fps=15))
    stage.run(1)
    (full,) = [name for name in stage.workers if stage.rows(name)]
    (choked,) = stage.workers.keys() - {full}
    stage.workers[full]["memory_gb"], stage.returning[choked] = 0.001, 1e-9
    stage.run(0.2)
    scan = stage.stream("h/b", settings(8, 256, 300, fps=300))
    stage.run(0.1)
    own = set(stage.rows(choked))
    for _ in range(60):
        was_shunned = bool(scan.pacing.shunned_s)
        stage.run(0.1)
        kept, taken = ({r for t in stage.tasks(w) if t.scan_id == scan.id for r in t.rows} for w in (choked, full))
        assert own and kept == own and (was_shunned or taken & own or not scan.pacing.shunned_s)
    stage.run(20)
    assert stage.tails_s["g/a"] < 2 and stage.tails_s["h/b"] < 12


def test_a_fast_senders_surplus_that_waits_for_a_later_scan_makes_no_worker_late():
    stage = BusyStage(3, gups=0.02)
    fast = stage.accept("g/fast", settings(36, 256, 1200, fps=2, flats_last=False))
    later = stage.stream("h/later", settings(1, 256, 2000, fps=280, deadline_s=30))
    stage.run(0.2)
    stage.save(fast, list(fast.unsaved)[:900])
    stage.run(8)
    assert fast.state == "acquiring" and later.state == "complete" and not stage.backups


def test_a_shared_link_that_all_but_stops_has_no_row_repeated_more_than_once():
    stage = BusyStage(6, gups=0.5)
    scan = stage.stream("g/a", settings(48, 256, 150, fps=15, deadline_s=20))
    stage.link_bytes_per_s = 1e5
    stage.run(200)
    assert scan.state == "complete"
    assert stage.updates < 2.1 * scan.settings.updates(48, 150)


def test_a_stream_of_tiny_scans_is_computed_once():
    stage = BusyStage(3, gups=50)
    stage.starting_s = 0.2
    for number in range(100):
        stage.stream(f"g/{number}", settings(8, 16, 16, fps=10_000))
        stage.run(0.1)
    stage.run(5)
    assert (len(stage.tails_s), stage.backups) == (100, 0)


@pytest.mark.parametrize(("rows", "angles"), [(36, 600), (39, 720)])
def test_a_scan_that_one_resent_frame_would_make_late_is_refused(rows, angles):
    stage = BusyStage(3, gups=0.02)
    with pytest.raises(Problem, match="a frame that comes last"):
        stage.accept("g/a", settings(rows, 256, angles, fps=15, deadline_s=15))
    stage.begin(stage.accept("g/a", settings(rows, 256, angles, fps=15)), last="projections/0")
    stage.run(120)
    assert stage.tails_s["g/a"] > 15


def test_a_worker_that_turns_three_times_slower_is_relieved_in_time_although_the_computing_fills_the_deadline():
    stage = BusyStage(3, gups=0.02)
    stage.stream("g/a", settings(39, 256, 300, fps=30, deadline_s=15))
    stage.run(1)
    stage.computing[max(stage.workers, key=lambda name: len(stage.rows(name)))] = 1 / 3
    stage.run(60)
    assert stage.tails_s["g/a"] < 15 and stage.backups
