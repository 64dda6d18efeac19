"""A scan's angles are those that tomoscan takes, or there is no scan."""

import pytest

from slicefarm.bridges.pixels import UnusableError
from slicefarm.bridges.pva.plan import VARIABLES, plan_from
from slicefarm.model.exposures import exposure_share

USUAL = {"NumAngles": 60, "RotationStart": 5.0, "RotationStep": 3.0, "NumFlatFields": 2}
FPGA = {
    "InterlacedMode": "Uniform",
    "InterlacedRotationStart": 10.0,
    "InterlacedNumAngles": 4,
    "InterlacedNumberOfRotation": 1.0,
}


@pytest.mark.parametrize(
    "mode",
    [
        {"ScanType": "Helical"},
        {"InterlacedScan": "Yes"},
        {"StreamScanType": "backforth"},
        *({"InterlacedMode": name} for name in ("Timbir", "Golden", "Van der Corput", "Yet another")),
        {"ProgramPSO": "No"} | FPGA,
    ],
    ids=str,
)
def test_a_mode_whose_angles_are_not_known_is_refused_by_name(mode):
    assert set(mode) <= set(VARIABLES) and next(iter(mode)) in plan_from(USUAL | mode).refusal


@pytest.mark.parametrize(("kind", "rise"), [("Helical", -30), ("Single", None)])
def test_a_stage_that_rises_moves_the_picture_towards_lower_rows(kind, rise):
    plan = plan_from(USUAL | {"ScanType": kind, "PixelsYPer360Deg": 30.0})
    assert (plan.refusal, plan.helical_rows_per_turn) == (None, rise)


@pytest.mark.parametrize(
    ("turns", "angles_deg"), [(1.0, (10, 100, 190, 280)), (2.0, (10, 100, 190, 280, 415, 505, 595, 685))]
)
@pytest.mark.parametrize("unused", [USUAL, {"NumAngles": 0, "RotationStep": 0.0}])
def test_an_fpgas_uniform_scan_has_the_angles_of_its_own_variables(unused, turns, angles_deg):
    assert plan_from(unused | FPGA | {"InterlacedNumberOfRotation": turns}).angles_deg == angles_deg


@pytest.mark.parametrize("name", list(FPGA)[1:])
def test_an_fpgas_scan_does_not_fall_back_on_the_usual_variables(name):
    with pytest.raises(UnusableError, match=name):
        plan_from(USUAL | {each: value for each, value in FPGA.items() if each != name})


def test_an_option_replaces_the_fpgas_variable_too():
    assert plan_from(FPGA, {"RotationStart": 0.0}).angles_deg == (0, 90, 180, 270)


def test_flats_with_an_exposure_of_their_own_are_noted():
    assert not plan_from(USUAL | {"DifferentFlatExposure": "Same"}).notes
    assert "not scaled" in plan_from(USUAL | {"DifferentFlatExposure": "Different"}).notes[0]
    times = {"DifferentFlatExposure": "Different", "FlatExposureTime": 0.02, "ExposureTime": 0.1}
    assert exposure_share(plan_from(USUAL | times).notes) == 5
