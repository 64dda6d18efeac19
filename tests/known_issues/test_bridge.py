"""Frames that a detector does not label pass for others."""

import pytest

from tests.bridges.rig import CENTER, Bridges, new_scan
from tests.bridges.test_delivery import refuse, run
from tests.bridges.test_previous import PREVIOUS, bare_scan, make_read_only
from tests.bridges.test_sequence import ANGLES, Beamline, with_tomoscan
from tests.bridges.test_series import LEVELS, Detector, taken_as, unmarked
from tests.known_issues.expecting import open_bug, the_bug


def origins_of_projections(beamline):
    beamline.sequencer.stop()
    (scan,) = beamline.assembly.scans
    return [beamline.truth[serial][0] for kind, _, serial in scan.unsaved() if kind == "projections"]


@open_bug
def test_live_view_after_an_aborted_step_scan_does_not_complete_it():
    beamline = Beamline()
    beamline.begin(4, [1])
    beamline.frames("projections", range(ANGLES - 4), steps_s=[1])
    origins = origins_of_projections(beamline)
    with the_bug():
        assert len(origins) < ANGLES or "live" not in origins


@open_bug
def test_live_view_that_starts_in_step_does_not_stay_in_a_fast_tomoscan_scan():
    beamline = with_tomoscan(NumAngles=400)
    beamline.begin(300, [0.01])
    beamline.frames("projections", range(30), steps_s=[0.01])
    beamline.tomoscan_says(running=False)
    beamline.frames("projections", range(200), steps_s=[0.01])
    with the_bug():
        assert "live" not in origins_of_projections(beamline)


@open_bug
def test_live_view_that_is_stopped_at_exactly_the_missing_count_does_not_complete_a_scan():
    beamline = with_tomoscan(NumAngles=40)
    beamline.begin(35, [0.1])
    beamline.time_s += 0.5
    beamline.frames("projections", range(5))
    beamline.tomoscan_says(running=False)
    beamline.pause()
    with the_bug():
        assert "live" not in origins_of_projections(beamline)


@open_bug
def test_very_slow_live_view_does_not_complete_a_step_scan():
    beamline = with_tomoscan(NumAngles=40, InterlacedScan="No")
    beamline.begin(39, [0.6])
    beamline.frames("projections", [0], steps_s=[0.6])
    beamline.tomoscan_says(running=False)
    for _ in range(6):
        beamline.sequencer.heard_nothing_for(11.9, beamline.plan)
        beamline.frames("projections", [0], steps_s=[12])
    with the_bug():
        assert "live" not in origins_of_projections(beamline)


@open_bug
def test_an_unmarked_still_image_of_a_part_of_the_sample_does_not_replace_the_flats():
    detector = Detector("dfp").take("dd fff s", marked=None, goniometer={}, levels=LEVELS | {"s": 900})
    (scan,) = detector.take("pppp", marked=None, levels=LEVELS).assembly.scans
    with the_bug():
        assert [detector.truth[serial][0] for serial in scan.placed["flats"].values()] == list("fff")


@open_bug
def test_without_tomoscan_lost_flats_count_as_lost_if_the_ids_restart():
    beamline = Beamline(restart_at=1)
    beamline.scan(lost=[("flats", index) for index in range(3)])
    beamline.sequencer.stop()
    (scan,) = beamline.assembly.scans
    with the_bug():
        assert scan.has_lost_flats


@open_bug
async def test_flats_that_neither_a_read_only_spool_nor_the_cluster_took_do_not_give_way_to_older_ones(farm, tmp_path):
    with Bridges(tmp_path) as bridges:
        assert await run(farm, bridges, [new_scan()], **PREVIOUS) == 0
        with pytest.MonkeyPatch.context() as patch:
            make_read_only(patch)
            refuse(patch)
            assert await run(farm, bridges, [new_scan()], **PREVIOUS) != 0
        status = await run(farm, bridges, [bare_scan()], **PREVIOUS)
    with the_bug():
        assert status == 4, "The scan was sent with the flats of the scan before last."


@open_bug
@pytest.mark.parametrize(("flats", "sample"), [("fffff", 2200), ("f", 2470)])
def test_an_unmarked_series_in_a_far_stronger_beam_leaves_the_scan_its_flats(flats, sample):
    detector = unmarked("fp", f"ttt {flats} pppp", {"t": 50_000, "f": 2500, "p": sample})
    used = taken_as(detector, "flats")
    with the_bug():
        assert used == flats


@open_bug
def test_a_long_unmarked_test_exposure_after_the_flats_does_not_replace_them():
    detector = unmarked("fp", "fff t pppp", {"f": 2500, "t": 50_000, "p": 2200}, exposures={"t": 20})
    used = taken_as(detector, "flats")
    with the_bug():
        assert used == "fff"


@open_bug
@pytest.mark.parametrize("option", ["center_from", "darks_from"])
async def test_no_centre_or_darks_are_lent_past_a_scan_that_a_read_only_spool_missed(farm, tmp_path, option):
    with Bridges(tmp_path) as bridges:
        assert await run(farm, bridges, [old := new_scan()]) == 0
        with pytest.MonkeyPatch.context() as patch:
            make_read_only(patch)
            assert await run(farm, bridges, [new_scan()]) == 0
        center = None if option == "center_from" else CENTER
        scan = new_scan(darks=0)
        assert await run(farm, bridges, [scan], center=center, **{option: "previous"}) == 0
    warnings = farm.status(scan)["warnings"]
    with the_bug():
        assert not any(old.name in warning for warning in warnings), "The scan before last is the lender."
