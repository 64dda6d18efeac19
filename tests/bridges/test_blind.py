"""While tomoscan is out of reach, a scan goes on only as far as the camera's own frames prove that."""

import dataclasses

import pytest

from tests.bridges.beamline import Beamline, projections


def blinded(projections_heard, **setup):
    beamline = Beamline(**setup)
    beamline.scan(abort_at=projections_heard)
    beamline.plan = dataclasses.replace(beamline.plan, is_blind=True, refusal="it was out of reach.")
    return beamline


@pytest.mark.parametrize("restart_at", [None, 1])
def test_a_scan_goes_on_if_the_camera_is_heard_all_the_time(restart_at):
    (beamline := blinded(6, restart_at=restart_at)).frames(range(6, 10), 0)
    assert beamline.stop() == {0: []}


@pytest.mark.parametrize("restart_at", [None, 1])
@pytest.mark.parametrize("back_at", [6, 7, 9])
def test_the_next_scans_projections_do_not_complete_it_after_a_break(restart_at, back_at):
    (beamline := blinded(6, restart_at=restart_at)).start_camera("projections")
    beamline.frames(range(back_at + 1), 1, lost=projections(*range(back_at)), reconnected=True)
    beamline.frames(range(back_at + 1, 10), 1)
    assert beamline.stop() == {0: projections(*range(6, 10))} and set(beamline.aside) == {1}


@pytest.mark.parametrize("restart_at", [None, 1])
def test_nor_do_its_closing_flats(restart_at):
    (beamline := blinded(10, flats="Both", restart_at=restart_at)).next_id += 100
    beamline.start_camera("flats", 3)
    beamline.frames(range(3, 6), 1, reconnected=True)
    assert len(beamline.stop()[0]) == 3 and beamline.aside == [1] * 3
