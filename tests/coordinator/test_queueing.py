"""Where a new scan goes in the queue."""

import contextlib
import itertools
import random

import pytest

from slicefarm.coordinator.core.admitting.forecast import Forecast
from slicefarm.model.errors import Problem
from tests.coordinator.busy_stage import BusyStage
from tests.coordinator.stage import Stage, settings
from tests.coordinator.test_admission import refusal

JOB = settings(rows=64, angles=3000, fps=1000)  # 16 s of computing on one worker


def names(stage):
    return [scan.name for scan in stage.farm.catalog.active()]


def with_source(stage):
    stage.finish(source := stage.accept("g/source", JOB))
    stage.farm.catalog.compact(source)
    return source


def test_live_scans_of_any_group_pass_a_backlog_of_reruns_without_rewriting_it():
    stage = Stage(workers=3)
    source = with_source(stage)
    backlog = [stage.rerun(f"g/r{n}", source, deadline_s=86_400).name for n in range(200)]
    stage.settle()
    stage.accept("g/live", JOB)
    stage.accept("other/live", JOB)
    assert len(stage.farm.catalog.writes) == 2
    stage.settle()
    stage.fail_over()
    stage.wait(1)
    stage.accept("other/later", JOB)
    assert names(stage) == ["g/live", "other/live", "other/later", *backlog]


def test_a_rerun_with_a_deadline_passes_those_without_and_keeps_its_place_before_a_live_scan():
    stage = Stage(workers=3)
    source = with_source(stage)
    backlog = [stage.rerun(f"g/r{n}", source, deadline_s=86_400).name for n in range(20)]
    stage.rerun("g/urgent", source)
    stage.accept("g/live", JOB)
    assert names(stage) == ["g/urgent", "g/live", *backlog]


@pytest.mark.slow
def test_a_rerun_meets_its_deadline_however_many_live_scans_come():
    stage, live = BusyStage(3, gups=50), settings(rows=32, angles=3000, fps=3000)
    stage.again("g/again", source := with_source(stage), deadline_s=30)
    stage.again("g/patient", source, deadline_s=86_400)
    for number in range(20):
        try:
            stage.stream(f"g/live{number}", live)
        except Problem:
            break
        stage.run(1)
    stage.run(200)
    assert len(stage.tails_s) > 10 and stage.tails_s["g/again"] < 16 / 3 + 2
    assert max(stage.tails_s, key=stage.tails_s.get) == "g/patient"
    assert sorted(stage.tails_s.values())[-2] <= 60


def large_and_small_tails_s(small_at_s, memory_gb=8, **fields):
    stage = BusyStage(4, gups=50, memory_gb=memory_gb)
    stage.stream("g/large", settings(400, angles=3000, fps=1000, flats_last=False, **fields))  # 25 s of work
    for second in range(60):
        if second in small_at_s:
            stage.stream(f"g/{second}", settings(32, 1024, 3000, fps=3000, flats_last=False))  # 0.5 s
        stage.run(1)
    return stage.tails_s.pop("g/large"), list(stage.tails_s.values())


@pytest.mark.parametrize("memory_gb", [8, 0.3])
def test_a_small_scan_passes_a_large_one_that_has_all_its_frames(memory_gb):
    alone_s, _ = large_and_small_tails_s([], memory_gb)
    large_s, (small_s,) = large_and_small_tails_s([5], memory_gb)
    assert small_s < 3 and large_s < alone_s + 2


def test_a_large_scan_loses_at_most_two_seconds_to_small_ones_unless_it_has_no_deadline():
    alone_s, _ = large_and_small_tails_s([])
    assert large_and_small_tails_s(range(5, 15))[0] < alone_s + 2
    assert large_and_small_tails_s(range(5, 15), deadline_s=600)[0] < alone_s + 2
    assert max(large_and_small_tails_s(range(5, 15), deadline_s=86_400)[1]) < 3


@pytest.mark.parametrize(("memory_gb", "passes"), [(8, True), (0.3, False)])
def test_a_small_scan_passes_one_that_is_still_sending_unless_it_would_take_its_memory(memory_gb, passes):
    stage = BusyStage(4, gups=50, memory_gb=memory_gb)
    stage.stream("g/live", settings(96, angles=3000, fps=100, flats_last=False))
    stage.run(4)
    stage.stream("h/small", settings(32, 1024, 3000, fps=3000, flats_last=False))
    assert names(stage)[0] == ("h/small" if passes else "g/live")


def test_what_a_scan_has_lost_to_later_ones_still_counts_after_a_takeover():
    stage, small = Stage(workers=4), settings(32, 1024, 3000, fps=3000, flats_last=False)
    stage.save(stage.accept("g/large", settings(400, angles=3000, fps=1000)))
    for number in range(4):
        stage.accept(f"h/{number}", small)
    assert (before := names(stage)) == ["h/0", "h/1", "g/large", "h/2", "h/3"]
    stage.settle()
    stage.fail_over()
    stage.wait(1)
    stage.accept("h/4", small)
    assert names(stage) == [*before, "h/4"]


def test_a_queue_of_the_last_release_keeps_its_order_and_that_release_can_keep_this_ones():
    stage, catalog_orders = Stage(workers=8), {"g/second": 7, "g/patient": (1 << 50) + 2, "g/first": 5}
    for name, order in catalog_orders.items():
        stage.farm.catalog.change_header(stage.accept(name, JOB), order=order)
    stage.settle()
    stage.fail_over()
    stage.wait(1)
    stage.accept("h/last", JOB)
    stage.accept("h/tiny", settings(1, 16, 10))
    assert names(stage) == ["h/tiny", "g/first", "g/second", "g/patient", "h/last"]
    *_, last = stage.farm.catalog.active()
    assert last.header.number == 4 and last.header.order > 1 << 49, "That release counts on from a lower order."


@pytest.mark.parametrize("sends", [False, True])
def test_scans_that_were_only_declared_keep_another_group_out_only_until_they_stall(sends):
    stage = Stage(workers=3)
    for number in range(6):
        stage.save(stage.accept(f"hog/{number}", JOB), ["flats/0"] * sends)
    assert refusal(stage, "hog/more", JOB)["resource"] == "compute"
    assert refusal(stage, "other/a", JOB)["waiting_may_help"]
    stage.wait(15.2)
    assert stage.accept("other/a", JOB)


@pytest.mark.parametrize("declared", [1, 2])
def test_scans_that_are_declared_two_seconds_early_meet_their_deadlines(declared):
    stage, each = BusyStage(3, gups=50), settings(rows=128 // declared, angles=3000, fps=1000, deadline_s=20)
    early = [stage.accept(f"a/early{number}", each) for number in range(declared)]
    stage.run(2)
    with contextlib.suppress(Problem):
        for group in range(6):
            stage.stream(f"b{group}/later", JOB)
    for scan in early:
        stage.begin(scan)
    stage.run(200)
    assert len(stage.tails_s) > declared and all(stage.tails_s[scan.name] <= 20 for scan in early)


@pytest.mark.parametrize("seed", [27, 50])
def test_silent_scans_are_not_passed_by_those_that_would_hold_their_memory_for_too_long(seed):
    rng, early = random.Random(seed), []
    stage = BusyStage(3, gups=0.05, memory_gb=rng.choice([8, 0.008, 0.004]))

    def drawn():
        angles, rows = rng.choice([100, 300]), rng.choice([12, 24, 48])
        timing = {"fps": angles / rng.choice([2, 8, 20]), "deadline_s": rng.choice([10, 20, 30])}
        return settings(rows, 256, angles, flats_last=False, **timing)

    for number in range(rng.choice([1, 3])):
        with contextlib.suppress(Problem):
            early.append(stage.accept(f"a/{number}", drawn()))
    stage.run(2)
    for group in range(8):
        with contextlib.suppress(Problem):
            stage.stream(f"b{group}/later", drawn())
    stage.run(rng.choice([0, 3]))
    for scan in early:
        stage.begin(scan)
    stage.run(150)
    assert early and all(stage.tails_s[scan.name] <= scan.settings.deadline_s for scan in early)


def test_a_live_scan_that_would_hold_all_the_memory_for_long_does_not_pass_a_rerun():
    stage = BusyStage(5, gups=0.05, memory_gb=0.004)
    source = stage.stream("g/source", settings(48, 256, 300, fps=300, flats_last=False))
    stage.run(30)
    stage.again("g/again", source, deadline_s=30)
    stage.stream("h/live", settings(48, 256, 300, fps=7.5, flats_last=False))
    stage.run(100)
    assert stage.tails_s["g/again"] <= 30 and stage.tails_s["h/live"] <= 60


def test_a_group_that_keeps_declaring_scans_does_not_keep_others_out():
    stage, accepted = Stage(workers=3), []
    for second in range(40):
        for group in "hog", "hog", "hog", f"other{second}":
            with contextlib.suppress(Problem):
                accepted.append((second, stage.accept(f"{group}/{second}-{len(accepted)}", JOB)))
        for _, scan in accepted:
            if scan.group != "hog" and scan.unsaved:
                stage.finish(scan)
        stage.wait(1)
    assert {second for second, scan in accepted if scan.group != "hog"} >= set(range(16, 40)), "Once its first stall."


def test_a_storm_of_refusals_forecasts_the_queue_only_once(monkeypatch):
    stage = Stage(workers=3)
    for number in range(100):
        stage.accept(f"g/{number}", settings(rows=64, angles=3000, fps=1000, deadline_s=3600))
    stage.wait(1)
    forecasts, then = [], Forecast.then
    monkeypatch.setattr(Forecast, "then", lambda *arguments: forecasts.append(1) or then(*arguments))
    refusal(stage, "g/more", JOB)
    assert len(forecasts) <= 5 * 100 + 20
    forecasts.clear()
    for number in range(50):
        refusal(stage, f"g/more{number}", JOB)
    assert len(forecasts) <= 15 * 50


def stalled_behind(deadline_s, count):
    stage, each = BusyStage(3, gups=50), {"rows": 256, "angles": 3000, "fps": 1000}
    first = stage.accept("g/first", settings(**each))
    stage.wait(16)
    assert first.state == "stalled"
    for number in range(count):
        stage.stream(f"g/later-{number}", settings(**each, deadline_s=deadline_s))
    stage.save(first)
    return stage, first


def test_a_scan_that_stalls_and_resumes_keeps_its_deadline():
    stage, first = stalled_behind(deadline_s=200, count=4)
    stage.run(60)
    assert first.state == "complete"
    stage.run(200)
    assert len(stage.tails_s) == 4 and max(stage.tails_s.values()) < 200


def test_a_scan_that_resumes_makes_no_other_late():
    stage, _ = stalled_behind(deadline_s=60, count=1)
    stage.run(2)
    assert names(stage) == ["g/later-0", "g/first"]


def test_a_scan_that_resumes_passes_none_that_was_accepted_before_it():
    stage = BusyStage(3, gups=50, stall_after_s=2)
    stage.stream("g/earlier", settings(256, angles=3000, fps=1000, deadline_s=600))
    stalling = stage.accept("g/stalling", settings(64, angles=3000, fps=1000, deadline_s=50))
    stage.run(2.5)
    assert stalling.state == "stalled"
    stage.computing = dict.fromkeys(stage.workers, 0)
    stage.workers = {name: {"gups": 30} for name in stage.workers}
    stage.save(stalling)
    stage.run(2)
    assert names(stage) == ["g/earlier", "g/stalling"]


@pytest.mark.parametrize("deadline_s", [15, 600])
def test_a_sender_that_outruns_its_rate_slows_only_itself(deadline_s):
    stage = BusyStage(3, gups=0.02)
    stage.stream("g/fast", settings(36, 256, 900, fps=10), fps=300)
    stage.stream("h/punctual", settings(6, 256, 80, fps=10, deadline_s=deadline_s))
    stage.run(100)
    assert stage.tails_s["h/punctual"] < 2 and stage.tails_s["g/fast"] < 60


@pytest.mark.parametrize("victim", [{"angles": 3, "fps": 0.25}, {"angles": 20, "fps": 2, "flats": 10}], ids=str)
def test_a_scan_whose_first_frames_come_at_once_is_not_taken_for_a_fast_one(victim):
    stage = BusyStage(3, gups=0.02)
    stage.stream("g/fast", settings(36, 256, 1100, fps=10, deadline_s=600), fps=300)
    punctual = stage.stream("h/punctual", settings(6, 256, **victim, deadline_s=15))
    stage.save(punctual, list(punctual.unsaved)[: punctual.settings.flats + 1])
    stage.run(100)
    assert stage.tails_s["h/punctual"] < 2


@pytest.mark.parametrize("stalls", [False, True])
def test_a_scan_that_resumes_or_outruns_its_rate_makes_no_rerun_late(stalls):
    stage = BusyStage(3, gups=0.02)
    stage.finish(source := stage.accept("h/source", settings(12, 256, 600)))
    unruly = stage.accept("g/unruly", settings(36, 256, 1400, fps=5, deadline_s=600))
    stage.wait(16 if stalls else 1)
    stage.again("h/again", source, deadline_s=25)
    stage.run(0.5)
    stage.save(unruly)
    stage.run(100)
    assert stage.tails_s["h/again"] < 25 and unruly.state == "complete"


def test_a_rerun_meets_its_deadline_although_small_live_scans_need_its_memory():
    stage = BusyStage(3, gups=0.02, memory_gb=0.01)
    stage.finish(source := stage.accept("h/source", settings(3, 1024, 400, deadline_s=600)))
    stage.again("h/again", source, deadline_s=55)
    for number in range(3):
        stage.run(18)
        stage.stream(f"g/{number}", settings(3, 1024, 8, fps=20))
    stage.run(100)
    assert stage.tails_s["h/again"] < 55 and max(stage.tails_s.values()) < 60


@pytest.mark.parametrize(("deadline_s", "first"), [(10, "h/punctual"), (600, "g/lagging")])
def test_a_sender_that_catches_up_gives_way_only_to_save_a_deadline(deadline_s, first):
    stage = BusyStage(3, gups=0.02, stall_after_s=600)
    lagging = stage.accept_first("g/lagging", settings(36, 256, 1000, fps=5, deadline_s=600))
    slots = list(lagging.unsaved)
    for second in range(90):
        stage.save(lagging, [slots[second]])
        stage.run(1)
    stage.stream("h/punctual", settings(3, 256, 40, fps=15, deadline_s=deadline_s))
    stage.run(1)
    stage.save(lagging, slots[:450])
    stage.run(1)
    assert names(stage)[0] == first
    stage.run(30)
    assert stage.tails_s["h/punctual"] < deadline_s


def test_a_fast_sender_keeps_its_place_before_scans_that_knew_of_it_or_are_as_fast():
    stage, job = BusyStage(3, gups=0.02), settings(36, 256, 300, fps=10)
    stage.stream("g/fast", job, fps=300)
    stage.stream("h/as-fast", job, fps=300)
    stage.run(1.2)
    stage.stream("i/later", settings(18, 256, 80, fps=10))
    stage.run(5)
    assert names(stage) == ["g/fast", "h/as-fast", "i/later"]


def test_a_burst_of_reruns_that_pass_a_backlog_forecasts_it_only_once(monkeypatch):
    stage = Stage(workers=3)  # With one lost, each takes 8 s.
    source = with_source(stage)
    backlog = [stage.rerun(f"g/r{n}", source, deadline_s=86_400) for n in range(100)]
    stage.wait(5)
    forecasts, then = [], Forecast.then
    monkeypatch.setattr(Forecast, "then", lambda *arguments: forecasts.append(1) or then(*arguments))
    urgent = [stage.rerun(f"g/urgent{n}", source, deadline_s=200) for n in range(4)]
    assert stage.farm.catalog.active() == urgent + backlog and len(forecasts) < 2 * 100 + 50


def test_a_short_scan_passes_many_slow_detectors_with_few_forecasts(monkeypatch):
    stage = Stage(workers=3)
    slow = [stage.accept(f"h/{n}", settings(rows=1, columns=16, angles=4, fps=0.002)) for n in range(100)]
    stage.wait(3)
    forecasts, then = [], Forecast.then
    monkeypatch.setattr(Forecast, "then", lambda *arguments: forecasts.append(1) or then(*arguments))
    short = stage.accept("g/short", settings(rows=20, columns=64, angles=60, fps=30))
    assert stage.farm.catalog.active() == [short, *slow] and len(forecasts) < 3 * 100 + 50


def test_a_backlog_with_deadlines_is_not_passed():
    stage = Stage(workers=3)
    source = with_source(stage)
    backlog = [stage.rerun(f"g/r{n}", source, deadline_s=1100) for n in range(100)]
    with pytest.raises(Problem, match="Behind the scans"):
        stage.rerun("g/urgent", source, deadline_s=200)
    assert stage.farm.catalog.active() == backlog and stage.farm.statuses.of(backlog[-1]).time_left_s < 1100


def test_a_fast_sender_ends_when_it_declared_although_a_later_scan_has_passed_it():
    stage = BusyStage(3, gups=0.02)
    fast = stage.accept("g/fast", settings(36, 256, 1200, fps=10, flats_last=False))
    stage.stream("h/later", settings(24, 256, 200, fps=200, deadline_s=30))
    stage.run(0.2)
    stage.save(fast, list(fast.unsaved)[:900])
    stage.begin(fast)
    stage.run(60)
    assert stage.tails_s["h/later"] < 30 and fast.state == "complete"


def test_a_fast_sender_that_is_still_sending_keeps_its_memory():
    stage = BusyStage(3, gups=0.02, memory_gb=0.008)
    fast = stage.accept("g/fast", settings(36, 256, 600, fps=20, flats_last=False))
    stage.stream("h/later", settings(36, 256, 100, fps=10, deadline_s=600))
    stage.run(0.2)
    held = {name: stage.tasks(name) for name in stage.workers}
    stage.save(fast, list(fast.unsaved)[:500])
    stage.run(8)
    assert all(set(tasks) <= set(stage.tasks(name)) for name, tasks in held.items())


def random_scans(seed):
    """With the pause after each."""
    rng = random.Random(seed)
    for _ in range(12):
        angles, rows = rng.choice([30, 100, 300, 600]), rng.choice([2, 6, 12, 24, 48])
        timing = {"fps": angles / rng.choice([0.5, 2, 8, 20]), "deadline_s": rng.choice([10, 20, 30, 60, 600])}
        yield settings(rows, 256, angles, flats_last=rng.random() < 0.2, **timing), rng.choice([0, 0.3, 1, 3])


@pytest.mark.parametrize("seed", range(12))
def test_later_scans_of_any_shape_make_none_late_and_delay_none_by_over_two_seconds(seed):
    def tails_s(count):
        stage, accepted = BusyStage(3, gups=0.05, memory_gb=[8, 0.008][seed % 2]), []
        for number, (each, pause_s) in enumerate(itertools.islice(random_scans(seed), count)):
            with contextlib.suppress(Problem):
                accepted.append(stage.stream(f"g{number}/a", each, flats_last=each.flats_last))
            (stage.run if stage.farm.catalog.active() else stage.wait)(pause_s)
        stage.run(200)
        assert all(stage.tails_s[scan.name] <= scan.settings.deadline_s for scan in accepted)
        return stage.tails_s

    early_s, rushed_s = tails_s(4), tails_s(12)
    assert early_s and all(rushed_s[name] <= tail_s + 2 for name, tail_s in early_s.items())


@pytest.mark.parametrize("is_rerun", [False, True])
def test_a_rush_of_other_groups_scans_delays_no_long_scan_or_rerun(is_rerun):
    def ended_s(count):
        stage, small = BusyStage(3, gups=0.01), []
        stage.save(long := stage.accept("g/long", settings(12, 256, 1500, fps=1500, deadline_s=600)))
        if is_rerun:
            stage.finish(long)
            long = stage.again("g/again", long, deadline_s=600)
        for number in range(count):
            with contextlib.suppress(Problem):
                small.append(stage.stream(f"h{number}/small", settings(3, 256, 100, fps=100, deadline_s=30)))
        while not long.header.ended:
            stage.run(0.5)
        assert bool(small) == bool(count) and all(stage.tails_s[scan.name] < 30 for scan in small)
        return stage.farm.fleet.now_s

    assert ended_s(10) <= ended_s(0) + 2


def test_no_scan_passes_one_that_is_sending_and_still_waits_for_memory():
    stage = BusyStage(4, gups=0.5, memory_gb=0.002)
    early = [stage.stream(f"g/{number}", settings(96, 128, 300, fps=40)) for number in range(3)]
    stage.run(1)
    assert not stage.farm.fleet.leases_by_scan()[early[-1].id]
    rush = [stage.stream(f"h/{number}", settings(96, 128, 300, fps=1000)) for number in range(4)]
    assert stage.farm.catalog.active() == early + rush


@pytest.mark.parametrize(("disk_bytes_per_s", "first"), [(1e9, "h/burst"), (4e6, "g/live")])
def test_a_burst_passes_a_scan_that_is_sending_only_if_the_disks_take_both_at_once(disk_bytes_per_s, first):
    stage = BusyStage(4, gups=50)
    stage.farm.fleet.meters.disks_probed(disk_bytes_per_s)
    stage.stream("g/live", settings(64, 96, 300, fps=20))
    stage.run(1)
    stage.stream("h/burst", settings(64, 96, 300, fps=1000))
    assert names(stage)[0] == first


@pytest.mark.parametrize("rows", [64, 384])
def test_a_group_that_cancels_its_silent_scans_and_declares_them_anew_keeps_no_other_out(rows):
    stage, each = Stage(workers=3), settings(rows, angles=3000, fps=1000)

    def declare(turn):
        for number in range(7):
            with contextlib.suppress(Problem):
                stage.accept(f"hog/{turn}-{number}", each)

    declare(0)
    assert refusal(stage, "other/a", JOB)["waiting_may_help"]
    stage.wait(10)
    for scan in stage.farm.catalog.active():
        stage.farm.lifecycle.scan_cancelled(scan)
    declare(1)
    assert stage.accept("other/a", JOB)
