import contextlib
import random

import pytest

from slicefarm.coordinator.core.admitting.outlook import Outlook
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Sweep
from slicefarm.model.speed import Speed
from tests.coordinator.busy_stage import BusyStage
from tests.coordinator.shift import play_shift
from tests.coordinator.stage import Stage, kestrel, settings, worker_report


def refusal(stage, name, scan_settings):
    with pytest.raises(Problem) as raised:
        stage.accept(name, scan_settings)
    assert (raised.value.status, raised.value.code) == (429, "overloaded")
    assert not stage.farm.catalog.entry(name)
    return raised.value.extra


def test_the_link_carries_two_unrounded_kestrel_scans_at_once_but_not_three():
    stage = Stage(workers=64, link_mb_s=1000)
    stage.accept("g/a", kestrel(tolerance=0))
    stage.accept("g/b", kestrel(tolerance=0))
    assert refusal(stage, "g/c", kestrel(tolerance=0))["resource"] == "link"


def test_a_kestrel_scan_is_accepted_while_the_last_one_is_being_returned():
    stage = Stage(workers=64, link_mb_s=1000)
    stage.save(stage.accept("g/a", kestrel()))
    stage.progress = dict.fromkeys(stage.workers, 3000)
    stage.wait(0.1)
    assert stage.accept("g/b", kestrel()).status().state == "acquiring"


def test_compute_is_counted_without_one_worker():
    fits_on_two = settings(rows=256, angles=3000, fps=1000)  # 64 s of computing on one worker
    assert refusal(Stage(workers=2), "g/a", fits_on_two) == {
        "resource": "compute",
        "retry_after_s": 60,
        "waiting_may_help": False,
        "needed": pytest.approx(61, abs=1),
        "available": 51,
        "unit": "s",
    }
    assert Stage(workers=3).accept("g/a", fits_on_two)


def test_refusals_end_when_the_backlog_does():
    stage, scan_settings = Stage(workers=3), settings(rows=256, angles=3000, fps=1000)
    first = stage.accept("g/a", scan_settings)
    assert refusal(stage, "g/b", scan_settings)["waiting_may_help"]
    stage.wait(15.2)
    assert first.status().state == "stalled"
    assert stage.accept("g/b", scan_settings)


def test_a_long_slow_scan_does_not_keep_short_ones_out():
    stage = Stage(workers=3)
    stage.accept("g/slow", settings(rows=512, angles=30_000, fps=10, deadline_s=600))
    assert stage.accept("g/b", settings(rows=128, angles=3000, fps=1000))


def test_a_later_deadline_admits_more():
    assert Stage(workers=2).accept("g/a", kestrel(deadline_s=1000))


def test_sums_that_do_not_fit_cannot_be_computed_during_the_scan():
    stage, scan_settings = Stage(workers=2), settings(rows=360, angles=3000, fps=20)
    stage.workers = {name: {"memory_gb": 0.5} for name in stage.workers}
    stage.wait(0.1)
    assert refusal(stage, "g/a", scan_settings)["resource"] == "memory"
    assert Stage(workers=2).accept("g/a", scan_settings)


def rush_onto_short_memory(starting_s):
    stage, scans = BusyStage(4, gups=0.05, memory_gb=0.002), []
    stage.starting_s = starting_s
    with contextlib.suppress(Problem):
        while True:
            scans.append(stage.stream(f"g/{len(scans)}", settings(128, 128, 100, fps=50)))
    return stage, scans


def test_a_rush_onto_short_memory_is_in_time_although_workers_idle_between_tasks():
    stage, scans = rush_onto_short_memory(starting_s=0.15)
    assert sum(scan.settings.updates(128, 100) for scan in scans) / (3 * 0.05e9) > 30  # What surely fits is accepted.
    stage.run(90)
    assert len(stage.tails_s) == len(scans)
    assert max(stage.tails_s.values()) < 60


@pytest.mark.parametrize("lost", [[], ["w0"]])
def test_a_rush_onto_short_memory_and_full_cores_is_in_time_even_if_a_worker_is_lost(lost):
    stage, scans = rush_onto_short_memory(starting_s=0.25)
    for name in lost:
        del stage.workers[name]
    stage.run(120)
    assert len(stage.tails_s) == len(scans) and (lost or not stage.backups)
    assert max(stage.tails_s.values()) < 60


def test_space_is_reserved_for_accepted_scans():
    stage = Stage(workers=64, free_gb=70)
    stage.accept("g/a", kestrel())
    assert refusal(stage, "g/b", kestrel())["resource"] == "disk"


def test_no_worker_means_no_scan():
    assert refusal(Stage(workers=0), "g/a", settings())["resource"] == "compute"


def test_tiny_slices_are_not_free():
    stage, many_slices = Stage(workers=2), settings(rows=8192, columns=2, angles=2, deadline_s=12.5)
    stage.accept("g/a", many_slices)
    assert refusal(stage, "g/b", many_slices)["waiting_may_help"]
    assert stage.accept("g/c", settings(rows=64, columns=64))


def test_a_worker_that_has_just_left_is_counted_on_for_as_long_as_a_restart_takes():
    stage = Stage(workers=1)
    del stage.workers["w0"]
    stage.farm.worker_reported(worker_report("w0", leaving=True))
    stage.wait(2)
    assert stage.accept("g/a", settings()).state == "acquiring"
    stage.wait(1)
    with pytest.raises(Problem, match="No worker is running"):
        stage.accept("g/b", settings())


SLOW = {"rows": 512, "angles": 3000, "fps": 30}  # 43 s of computing on three workers, and 100 s of frames
HEAVY = SLOW | {"rows": 1024}


@pytest.mark.parametrize("unknown", [{"center": None, "flats_last": False}, {"flats_last": True}, {}], ids=str)
def test_work_that_may_not_begin_before_the_end_must_fit_after_it(unknown):
    assert refusal(Stage(workers=4), "g/a", settings(**HEAVY, **unknown))["resource"] == "compute"
    assert Stage(workers=4).accept("g/a", settings(**SLOW, **unknown))


@pytest.mark.parametrize("known", [{"flats_last": False}, {"flats": 0, "flat_value": 1000}], ids=str)
def test_a_scan_whose_flats_come_first_must_have_time_for_a_frame_that_comes_last(known):
    assert refusal(Stage(workers=4), "g/a", settings(**HEAVY, **known))["resource"] == "compute"
    assert Stage(workers=4).accept("g/a", settings(**HEAVY, **known, deadline_s=70))


def test_a_scan_that_is_accepted_meets_its_deadline_if_its_first_projection_comes_last():
    accepted = 0
    for angles in (200, 280, 320, 600):
        stage = BusyStage(3, gups=0.02)
        with contextlib.suppress(Problem):
            scan = stage.accept("g/a", settings(36, 256, angles, fps=15, deadline_s=15, flats_last=False))
            stage.save(scan, [slot for slot in scan.unsaved if slot != "projections/0"])
            stage.run(5)
            stage.save(scan)
            stage.run(15)
            assert scan.state == "complete"
            accepted += 1
    assert accepted == 3


@pytest.mark.parametrize(("workers", "rows"), [(8, 48), (12, 72), (20, 120)])
def test_a_slow_scan_gets_the_workers_that_it_needs_if_its_first_projection_comes_last(workers, rows):
    stage = BusyStage(workers, gups=0.02)
    scan = stage.accept("g/a", settings(rows, 256, 675, fps=2, deadline_s=15, flats_last=False))
    stage.save(scan, [slot for slot in scan.unsaved if slot != "projections/0"])
    stage.run(1)
    stage.save(scan)
    stage.run(15)
    assert scan.state == "complete"


@pytest.mark.parametrize(
    ("workers", "rows", "accepted"), [(2, 10, True), (2, 12, False), (2, 20, False), (8, 40, True)]
)
def test_a_scan_that_is_accepted_meets_its_deadline_if_a_worker_is_lost_at_its_end(workers, rows, accepted):
    stage, each = BusyStage(workers, gups=0.02), settings(rows, 256, 675, fps=15, deadline_s=15, flats_last=False)
    if not accepted:
        assert refusal(stage, "g/a", each)["resource"] == "compute"
        return
    stage.stream("g/a", each)
    stage.run(44.9)
    del stage.workers[max(stage.workers, key=lambda name: len(stage.rows(name)))]
    stage.run(60)
    assert stage.tails_s["g/a"] < 15


def test_the_kestrel_scan_is_accepted_if_a_slice_takes_one_and_a_half_seconds():
    """A block of 16 MB takes 1 s when 64 workers share 1 GB/s. They idle 40% of the time if a slice takes 1.5 s."""
    stage = BusyStage(64, gups=3000 * 2048**2 / 1.5e9, link_mb_s=1000)
    assert stage.accept("g/a", kestrel(flats_last=False))


def test_a_full_turn_without_a_centre_counts_as_a_half_acquisition_only_if_it_has_no_guess():
    stage, turn = Stage(workers=20), {"center": None, "angles_deg": tuple(0.12 * k for k in range(3000))}
    with pytest.raises(Problem, match="center_guess"):
        stage.accept("g/a", kestrel(**turn))
    assert stage.accept("g/a", kestrel(**turn, center_guess=1030))


@pytest.mark.parametrize(
    ("cluster", "fields", "settling"),
    [
        ({"workers": 20}, {}, "center_guess"),
        ({"workers": 20}, {"tolerance": 0}, "center_guess"),
        ({"workers": 128, "free_gb": 50}, {}, "slice_width"),
    ],
    ids=str,
)
def test_a_full_turn_that_fits_only_if_it_is_centred_is_told_how_to_say_that(cluster, fields, settling):
    stage, turn = Stage(**cluster), {"center": None, "angles_deg": tuple(0.12 * k for k in range(3000))} | fields
    assert refusal(stage, "g/a", kestrel(**turn | {"center": 20})), "Its twin, which is declared alike, cannot fit"
    told = refusal(stage, "g/a", kestrel(**turn))
    assert stage.accept("g/a", kestrel(**turn, **{settling: told[settling]}))


def test_a_full_turn_that_would_not_fit_even_if_centred_gets_no_false_hope():
    told = refusal(Stage(), "g/a", kestrel(center=None, angles_deg=tuple(0.12 * k for k in range(3000))))
    assert told.keys().isdisjoint({"center_guess", "slice_width"})


def test_more_workers_do_not_speed_up_one_row():
    stage, thin = Stage(workers=64), settings(rows=1, columns=8192, angles=30_000, fps=30_000, deadline_s=30)
    assert refusal(stage, "g/a", thin)["resource"] == "compute"


def test_a_scan_is_not_accepted_if_its_detector_would_have_to_hold_its_frames_for_long():
    stage, burst = Stage(workers=8), {"rows": 256, "columns": 256, "angles": 3000, "fps": 3000}
    stage.farm.fleet.meters.disks_probed(15e6)
    assert refusal(stage, "g/a", settings(**burst))["resource"] == "disk"
    assert stage.accept("g/a", settings(**burst, deadline_s=600))


@pytest.mark.parametrize("cold", [{}, {"center": None}, {"flats_last": True}], ids=str)
def test_a_slow_detectors_sums_do_not_keep_a_small_scan_out(cold):
    stage = BusyStage(2, gups=50, memory_gb=0.3)
    stage.stream("g/slow", settings(128, 1024, 200, **cold), fps=2, flats_last="flats_last" in cold)
    stage.run(10)
    stage.stream("other/quick", settings(rows=8, columns=1024, angles=60))
    stage.run(10)
    assert stage.tails_s["other/quick"] < 3


@pytest.mark.parametrize("seed", [8, 16, 23, 45])
def test_scans_that_count_on_borrowing_slower_ones_memory_meet_their_deadlines(seed):
    rng, scans = random.Random(seed), []
    stage = BusyStage(3, gups=0.05, memory_gb=rng.choice([0.008, 0.004]))
    for group in range(8):
        angles, rows = rng.choice([100, 300]), rng.choice([12, 24, 48])
        timing = {"fps": angles / rng.choice([2, 8, 20, 40]), "deadline_s": rng.choice([10, 20, 30])}
        with contextlib.suppress(Problem):
            scans.append(stage.stream(f"g{group}/a", settings(rows, 256, angles, flats_last=False, **timing)))
        stage.run(rng.choice([0, 0, 1, 3]))
    stage.run(150)
    assert len(scans) > 2 and all(stage.tails_s[scan.name] <= scan.settings.deadline_s for scan in scans)


def test_a_short_job_is_accepted_beside_a_slow_scan_that_fills_the_memory():
    stage = BusyStage(6, gups=0.02, memory_gb=0.03)
    stage.stream("g/slow", settings(400, 256, 40, fps=1 / 3, flats_last=False))
    stage.run(1)
    stage.stream("h/quick", settings(32, 256, 600, fps=50, flats_last=False))  # 13 s of work with a worker lost
    stage.run(40)
    assert stage.tails_s["h/quick"] < 20


def test_a_scan_that_borrows_memory_waits_for_an_earlier_one_that_was_not_counted_on_to():
    stage = BusyStage(2, gups=0.05, memory_gb=0.004)
    stage.stream("g/slow", settings(24, 256, 100, fps=2.5, flats_last=False))
    stage.run(3)
    stage.stream("h/large", settings(48, 256, 300, fps=300, deadline_s=90, flats_last=False))
    stage.run(1)
    with contextlib.suppress(Problem):
        stage.stream("i/small", settings(12, 256, 100, fps=100, deadline_s=10, flats_last=False))
    stage.run(100)
    assert len(stage.tails_s) >= 2 and stage.tails_s.get("i/small", 0) <= 10


def test_a_slow_scans_flats_and_darks_count_towards_the_memory_that_it_holds():
    stage = BusyStage(6, gups=0.02, memory_gb=0.03)
    slow = stage.accept("g/slow", settings(200, 256, 40, fps=1, flats=20, darks=20, flats_last=False))
    stage.save(slow, [slot for slot in slow.unsaved if not slot.startswith("projections")])
    stage.begin(slow)
    stage.run(1)
    with contextlib.suppress(Problem):
        stage.stream("h/quick", settings(16, 256, 600, fps=600, deadline_s=25, flats_last=False))
    stage.run(100)
    assert "g/slow" in stage.tails_s and stage.tails_s.get("h/quick", 0) <= 25


@pytest.mark.parametrize("shared", [False, True])
def test_a_series_of_ten_kestrel_scans_is_accepted(shared):
    stage = Stage(workers=64, link_mb_s=1000 * (1 + shared), link_shared=shared)
    for number in range(10):  # Each is declared before the one before has returned a slice.
        stage.save(scan := stage.accept(f"g/{number}", kestrel()))
        for earlier in stage.farm.catalog.active()[:-1]:
            stage.farm.lifecycle.scan_cancelled(earlier)
        stage.progress = dict.fromkeys(stage.workers, 3000)
        stage.wait(0.2)
        assert scan.state == "reconstructing"


def test_a_kestrel_scan_fits_on_sixteen_workers():
    assert Stage(workers=16, link_mb_s=1000).accept("g/a", kestrel())


@pytest.mark.parametrize("scarce", ["compute", "link"])
@pytest.mark.slow
def test_a_shift_is_refused_nothing_at_60_percent_and_misses_no_deadline_at_200(scarce):
    assert play_shift(0, 0.6, scarce)[1] == []
    stage, refused = play_shift(0, 2, scarce)
    assert set(refused) == {scarce}
    assert not stage.farm.catalog.active()
    assert max(stage.tails_s.values()) <= 20


@pytest.mark.parametrize(("seed", "load"), [(17, 4), (19, 2), (20, 2)])
@pytest.mark.slow
def test_scans_whose_few_rows_each_take_seconds_meet_their_deadlines_in_an_overloaded_shift(seed, load):
    stage, refused = play_shift(seed, load, "compute")
    assert refused
    assert not stage.farm.catalog.active()
    assert max(stage.tails_s.values()) <= 20


def test_an_overloaded_shift_with_no_fault_backs_nothing_up():
    stage, refused = play_shift(43, 2, "compute")
    assert refused and not stage.backups


def test_a_sweep_of_the_tilt_is_forecast_with_a_search_for_each_value():
    stage = Stage()
    stage.finish(source := stage.accept("g/a", settings(columns=256, center=None)))
    sweep = Sweep(row=32, setting="tilt_deg", values=tuple(k / 25 for k in range(50)))
    with pytest.raises(Problem) as raised:
        stage.rerun("g/searching", source, sweep=sweep, deadline_s=20)
    assert raised.value.status == 429
    stage.rerun("g/given", source, sweep=sweep, deadline_s=20, center=128)
    stage.rerun("g/patient", source, sweep=sweep, deadline_s=300)


def test_no_scan_is_accepted_without_a_forecast(monkeypatch):
    stage = Stage(workers=2)
    with monkeypatch.context() as patched, pytest.raises(Problem, match="No forecast") as raised:
        patched.setattr(Outlook, "late_s", lambda *_: 1 / 0)
        stage.accept("g/a", settings())
    assert (raised.value.status, stage.farm.notes.errors, stage.farm.catalog.entry("g/a")) == (503, 1, None)
    assert stage.accept("g/a", settings())


@pytest.mark.parametrize("at_s", [40, 57])
def test_a_scan_is_forecast_behind_the_sums_that_an_earlier_one_may_lose(at_s):
    stage = BusyStage(3, gups=0.02)
    stage.begin(stage.accept_first("g/long", settings(30, 256, 900, fps=15)))
    stage.run(at_s)
    assert refusal(stage, "h/tight", settings(3, 256, 40, fps=15, deadline_s=8))["resource"] == "compute"
    assert stage.accept("h/usual", settings(3, 256, 40, fps=15))


def test_a_scan_is_forecast_behind_all_the_work_of_an_earlier_one_whose_worker_is_lost_early():
    stage = BusyStage(2, gups=0.02)
    stage.begin(stage.accept_first("g/long", settings(18, 256, 900, fps=15)))  # Nearly nine tenths of one worker.
    assert refusal(stage, "h/short", settings(6, 256, 200, fps=200, deadline_s=15))["resource"] == "compute"


@pytest.mark.parametrize(("workers", "rows", "angles"), [(3, 36, 505), (2, 20, 455), (2, 4, 2270), (8, 40, 1590)])
@pytest.mark.parametrize("flats_last", [False, True])
def test_the_slack_for_bad_luck_refuses_no_work_of_under_30_s_with_a_machine_lost(workers, rows, angles, flats_last):
    each = settings(rows, 256, angles, fps=15, flats_last=flats_last)
    assert 29 < each.updates(rows, angles) / (workers - 1) / 0.02e9 < 30
    assert BusyStage(workers, gups=0.02).accept("g/a", each)


def test_no_worker_gets_more_rows_than_it_could_add_in_time_after_a_frame_that_comes_last():
    stage = BusyStage(3, gups=0.02)
    for name, samples_per_s in zip(stage.workers, (2e7, 4e7, 8e7), strict=True):  # They differ at finishing slices.
        stage.workers[name]["speed"] = Speed(samples_per_s, 0.02e9)
    stage.wait(0.2)
    scan = stage.accept("g/a", settings(36, 256, 300, fps=15, deadline_s=15, flats_last=False))
    stage.save(scan, [slot for slot in scan.unsaved if slot != "projections/0"])
    stage.run(5)
    stage.save(scan)
    stage.run(15)
    assert scan.state == "complete"


def test_a_scan_is_not_late_if_only_some_workers_have_memory_for_it():
    stage = BusyStage(6, gups=0.025, memory_gb=0.004)
    stage.stream("g/slow", settings(24, 256, 300, fps=10, flats_last=False))  # It fills four workers.
    stage.run(13)
    with contextlib.suppress(Problem):
        stage.stream("h/quick", settings(48, 256, 300, fps=150, deadline_s=10, flats_last=False))
    stage.run(60)
    assert not stage.farm.catalog.active()
    assert stage.tails_s.get("h/quick", 0) <= 10


def test_a_refusal_for_frames_that_would_wait_behind_others_blames_no_deadline():
    stage, burst = Stage(workers=8, store_speed=1), settings(8, 64, 60_000, fps=100_000, deadline_s=86_400)
    stage.accept("g/a", burst)
    with pytest.raises(Problem, match="would keep frames waiting too long for lack of stores"):
        stage.accept("g/b", burst)
