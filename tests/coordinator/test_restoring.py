"""Lost slices are leased again, without any change to what was published."""

import pytest
from msgspec.structs import replace

from slicefarm.coordinator.core.health.overview import cluster_status
from slicefarm.engine.probe import PREVIOUS
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import SOFTWARE, CenterSearch, Rerun
from tests.coordinator.stage import ENGINE, Stage, settings
from tests.coordinator.test_new_engine import upgraded


def scan_that_lost(stage, *slots):
    stage.finish(scan := stage.accept("g/a", settings()))
    assert stage.farm.restoring.audited(scan, scan, slots, ()) == all(slot.startswith("slices") for slot in slots)
    stage.wait(0.3)
    return scan


def leased(stage):
    return stage.rows("w0") + stage.rows("w1")


def test_only_the_row_of_a_lost_slice_is_leased_and_the_scan_stays_complete():
    stage = Stage()
    scan = scan_that_lost(stage, "slices/9")
    assert leased(stage) == [9]
    assert (stage.farm.statuses.of(scan).state, stage.farm.statuses.of(scan).final_slices) == ("complete", 64)
    stage.settle()
    stage.result("w0", scan, 9)
    assert not leased(stage) and not stage.farm.catalog.writes


def test_slices_that_no_worker_can_recompute_hold_up_no_others_and_say_why(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.core.upkeep.restoring.SCANS_AT_ONCE", 1)
    stage = Stage()
    for scan in (scans := [stage.accept(name, settings()) for name in ("g/stepped", "g/plain")]):
        stage.finish(scan)
    stepped, plain = scans
    stage.farm.restoring.audited(stepped, stepped, ["slices/9"], ())
    stand_in = stage.farm.catalog.restoring[stepped.id]
    stand_in.header = replace(stand_in.header, engine="with-an-old-step")
    stage.farm.restoring.audited(stepped, stepped, ["slices/9"], ())
    stage.farm.restoring.audited(plain, plain, ["slices/5"], ())
    stage.wait(0.3)
    assert leased(stage) == [5]
    assert "No worker" in stage.farm.statuses.of(stepped).warnings[0]


def test_slices_are_not_leased_while_a_frame_is_lost():
    stage = Stage()
    scan = scan_that_lost(stage, "slices/9", "flats/0")
    assert not leased(stage)
    assert "without all the frames" in stage.farm.statuses.of(scan).warnings[0]


def borrow_flats(lost, unreachable):
    stage = Stage()
    stage.finish(lender := stage.accept("g/lender", settings()))
    stage.finish(source := stage.accept("g/source", settings()))
    stage.farm.losses.found(lender, lost, unreachable)
    stage.farm.accepting.rerun_requested("g/again", source, Rerun(flats_from=lender.name), "ab" * 8, lender=lender)
    return stage.farm.statuses.of(stage.farm.catalog.in_memory("ab" * 8))


@pytest.mark.parametrize(("lost", "unreachable"), [([], ["projections/1", "flats/0"]), (["projections/1"], [])])
def test_flats_are_lent_by_a_scan_that_still_has_them(lost, unreachable):
    assert borrow_flats(lost, unreachable).flats_from == "g/lender"


def test_flats_that_are_lost_are_not_lent():
    with pytest.raises(Problem, match="flats or darks of 'g/lender' are lost"):
        borrow_flats(["flats/0"], [])


def test_other_bytes_from_a_newer_engine_leave_the_slice_lost_and_blame_no_worker():
    stage = Stage()
    scan = scan_that_lost(stage, "slices/9")
    for _ in range(2):  # The second comes from a backup.
        stage.result("w0", scan, 9, digest="d2", engine="engine-2")
    assert not stage.farm.restoring.audited(scan, scan, ["slices/9"], ())
    stage.wait(0.3)
    assert not leased(stage) and len(stage.farm.fleet.healthy_workers()) == 2
    assert scan.published(9).digest == "d1"
    stage.settle()
    stage.fail_over()
    warning = stage.farm.statuses.of(stage.farm.catalog.in_memory(scan.id)).warnings[0]
    assert all(words in warning for words in ("LOST", "slices/9", ENGINE, "Re-run 'g/a'"))


def test_deleting_the_scan_ends_its_leases_and_its_alarm():
    stage = Stage()
    stage.farm.lifecycle.scan_deleted(scan_that_lost(stage, "slices/9"))
    stage.wait(0.3)
    assert not leased(stage)
    stage.settle()
    stage.fail_over()
    assert cluster_status(stage.farm, "c").lost_scans == 0


@pytest.mark.parametrize("center", [300, None], ids=["given", "found"])
def test_an_off_centre_turn_of_release_0_4_keeps_its_width_and_only_a_rerun_is_stitched(center):
    stage, declared = Stage(), settings(8, 1024, angles_deg=tuple(range(0, 360, 4)), center=center)
    stage.save(scan := stage.accept("g/a", declared))
    stage.farm.lifecycle.search_ended(scan, CenterSearch(center=300, spread=0))
    stage.farm.lifecycle.search_settled(scan)
    assert stage.farm.statuses.of(scan).slice_columns == 1448
    stage.farm.catalog.change_header(scan, recipe_format=1)
    stage.settle()
    stage.fail_over()
    stage.finish(scan := stage.farm.catalog.in_memory(scan.id))
    assert stage.farm.statuses.of(scan).slice_columns == 1024

    assert stage.farm.restoring.audited(scan, scan, ["slices/3"], ())
    assert stage.farm.catalog.restoring[scan.id].declared.slice_columns == 1024
    stage.wait(3)
    assert stage.rerun("g/b", scan).settings.slice_columns == 1448


@pytest.mark.parametrize("is_another_leader", [False, True])
@pytest.mark.parametrize(("lost", "out_of_reach"), [(1, 0), (1, 3), (15, 0), (15, 3)])
@pytest.mark.parametrize("answered", [0, 1])
def test_a_lost_frame_stays_lost_and_is_not_also_unreachable_while_its_holder_is_silent(
    is_another_leader, lost, out_of_reach, answered
):
    slots = [f"projections/{index}" for index in range(lost + out_of_reach)]
    scan = scan_that_lost(stage := Stage(), *slots[:lost])
    if is_another_leader:
        stage.settle()
        stage.fail_over()
    for _ in range(2):
        stage.farm.losses.found(scan, slots[:answered], slots[answered:])
        status = stage.farm.statuses.of(scan)
        assert (status.lost.frames, status.lost.some) == (lost, slots[: min(lost, 10)])
        assert (status.unreachable.frames if status.unreachable else 0) == out_of_reach
        assert not status.unreachable or set(status.unreachable.some).isdisjoint(status.lost.some)
    stage.farm.losses.found(scan, [], [])
    assert "g/a" not in stage.farm.losses


def test_a_scan_that_cannot_be_read_at_all_does_not_count_its_lost_frames_as_unreachable():
    scan = scan_that_lost(stage := Stage(), "flats/0")
    stage.farm.catalog.compact(scan)
    stage.farm.losses.unreadable("g/a", False, "flats/0", "The archive hangs.")
    status = stage.farm.statuses.of(scan)
    assert (status.lost.frames, status.unreachable.frames) == (1, scan.settings.frames - 1)
    assert "flats/0" not in status.unreachable.some


@pytest.mark.parametrize(("engine", "software"), [(ENGINE, SOFTWARE), (PREVIOUS, "slicefarm 0.8.0")])
def test_a_scan_of_an_earlier_release_keeps_its_maker_and_is_recomputed_on_the_path_that_made_it(engine, software):
    stage = upgraded()
    stage.finish(scan := stage.accept("g/a", settings()))
    stage.farm.catalog.change_header(scan, engine=engine)
    assert scan.recipe().software == software
    assert stage.farm.restoring.audited(scan, scan, ["slices/9"], ())
    stage.wait(0.3)
    ((worker, _),) = stage.farm.fleet.leases_by_scan()[scan.id]
    assert stage.farm.orders_for(worker).scans[0].engine == ("fourier-7" if engine == PREVIOUS else ENGINE)
