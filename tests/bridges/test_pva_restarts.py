"""A pvAccess bridge is stopped and started again between a scan's flats and its projections."""

import pytest

from tests.bridges.rig import START_DEG, new_scan
from tests.bridges.test_pva_bridge import PLAN, Shooter, connect, searches_only_loopback

__all__ = ["searches_only_loopback"]
FLAGS = *PLAN, "--flat-mode", "start", "--dark-mode", "start", "--tomoscan", "tomo:", "--scans", 1


def stopped_after(kinds, farm, bridges, start_camera):
    shooter, scan = Shooter(start_camera(StartScan="Done")), new_scan()
    bridge = connect(bridges, farm, shooter.camera, *FLAGS)
    shooter.camera.set(StartScan="Acquire")
    for kind in kinds:
        shooter.shoot(kind, scan.frames[kind])
    bridge.stops(0)
    return shooter, scan


@pytest.mark.parametrize(("taken", "idle_starts"), [(1, 0), (2, 0), (2, 1)])
def test_it_takes_up_the_flats_and_darks_that_it_set_aside(farm, bridges, start_camera, taken, idle_starts):
    kinds = "darks", "flats", "projections"
    shooter, scan = stopped_after(kinds[:taken], farm, bridges, start_camera)
    for _ in range(idle_starts):
        connect(bridges, farm, shooter.camera, *FLAGS).stops(0)
    bridge = connect(bridges, farm, shooter.camera, *FLAGS)
    for kind in kinds[taken:]:
        shooter.shoot(kind, scan.frames[kind])
    bridge.exits(0)
    bridge.name(scan)
    farm.check(scan)


@pytest.mark.parametrize("meanwhile", ["other flats", "another run", "another group", "damage"])
def test_but_not_if_they_may_be_another_scans(farm, bridges, start_camera, meanwhile):
    shooter, scan = stopped_after(["darks", "flats"], farm, bridges, start_camera)
    if meanwhile == "other flats":
        shooter.acquisition = None
        shooter.shoot("flats", scan.frames["flats"])
    elif meanwhile == "another run":
        shooter.camera.set(200, StartScan="Done")
        shooter.camera.set(300, StartScan="Acquire")
    elif meanwhile == "another group":
        bridges.group += "x"
    elif meanwhile == "damage":
        for file in bridges.spool.glob("aside/*/*/*.tiff"):
            file.write_bytes(file.read_bytes()[:300])
    bridge = connect(bridges, farm, shooter.camera, *FLAGS)
    shooter.shoot("projections", scan.frames["projections"])
    bridge.exits(3)
    bridge.says("It has no flats")
    assert len(bridges.held_files()) == 12


@pytest.mark.parametrize("is_edited", [True, False])
def test_an_edit_for_the_next_scan_is_not_taken_for_this_ones(farm, bridges, start_camera, is_edited):
    flags = "--angles", 12, "--rotation-step", 15, *FLAGS[6:]
    shooter, scan = Shooter(start_camera(StartScan="Done", RotationStart=START_DEG)), new_scan()
    bridge = connect(bridges, farm, shooter.camera, *flags)
    shooter.camera.set(StartScan="Acquire")
    for kind in "darks", "flats":
        shooter.shoot(kind, scan.frames[kind])
    bridge.stops(0)
    shooter.camera.set(RotationStart=START_DEG + 90 * is_edited)
    bridge = connect(bridges, farm, shooter.camera, *flags)
    shooter.shoot("projections", scan.frames["projections"])
    if is_edited:
        bridge.says("RotationStart was changed")
        bridge.stops(3)
    else:
        bridge.exits(0)
        bridge.name(scan)
        farm.check(scan)


@pytest.mark.parametrize("has_only_labels", [False, True])
def test_a_lost_first_projection_then_costs_only_itself(farm, bridges, start_camera, has_only_labels):
    flags = *FLAGS, *["--no-live-view"] * has_only_labels
    shooter, scan = Shooter(start_camera(StartScan="Done")), new_scan()
    shooter.has_only_labels, bridge = has_only_labels, connect(bridges, farm, shooter.camera, *flags)
    shooter.camera.set(StartScan="Acquire")
    for kind in "darks", "flats":
        shooter.shoot(kind, scan.frames[kind])
    bridge.stops(0)
    bridge = connect(bridges, farm, shooter.camera, *flags)
    shooter.shoot("projections", scan.frames["projections"], lost=(0,))
    bridge.says("1 of 16 frames are lost. These never came: projections 0")
    bridge.exits(3)
