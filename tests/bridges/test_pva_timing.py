"""A real pvAccess server, where it matters when things reach the bridge."""

import time

import pytest

from benchmarks.live_detectors import LOCATIONS, nt_array
from tests.bridges.rig import CENTER, START_DEG, new_scan
from tests.bridges.test_pva_bridge import PLAN, Shooter, connect, follow_tomoscan, searches_only_loopback

__all__ = ["searches_only_loopback"]


def test_a_camera_that_is_found_through_a_name_server_is_back_before_the_library_asks_again(
    farm, bridges, start_camera
):
    """The library's next attempt is 10 s away, and the scan is over before that."""
    shooter, scan = Shooter(camera := start_camera()), new_scan()
    environment = camera.environment | {"EPICS_PVA_ADDR_LIST": "", "EPICS_PVA_NAME_SERVERS": camera.address}
    flags = "--center", CENTER, *PLAN, "--scans", 1
    bridge = bridges.connect(farm, "pva", camera.CHANNEL, *flags, environment=environment)
    camera.close()
    bridge.says("Lost camera:")
    time.sleep(0.5)
    camera.serve_again()
    time.sleep(6)
    shooter.scan(scan)
    bridge.name(scan)
    bridge.exits(0)
    farm.check(scan)


def test_a_late_write_back_refuses_no_scan_whose_first_projection_shows_the_clock(farm, bridges, start_camera):
    modes = {"FlatFieldMode": "None", "DarkFieldMode": "None", "FlatFieldValue": 41000.0}
    camera, _, bridge = follow_tomoscan(
        farm,
        bridges,
        start_camera,
        "--scans",
        1,
        **modes,
        NumAngles=60,
        RotationStep=3.001,
        PSOCountsPerRotation=36000.0,
    )
    scan = new_scan(angles=60, darks=0, flats=0, flat_value=41000.0)
    time.sleep(2.5)
    camera.set(RotationStep=3.0)
    time.sleep(1.5)
    began_s = time.time()
    for index, frame in enumerate(scan.frames["projections"]):
        time.sleep(max(began_s + 0.05 * index - time.time(), 0))
        value = nt_array(frame, HDF5FrameLocation=LOCATIONS["projections"], ImageMode=1)
        camera.post(value, index, began_s + 0.05 * index - 1000)
    bridge.name(scan)
    bridge.exits(0)
    farm.check(scan)


@pytest.mark.parametrize(
    ("motor", "flags", "written", "refusal"),
    [
        ({"m1.MRES": 0.01}, (), 15.0, None),
        ({}, ("--motor-resolution", 0.01), 15.0, None),
        ({"m1.MRES": 0.01}, (), 14.0, "RotationStep was changed between"),
        ({}, (), 15.0, "give --motor-resolution"),
    ],
    ids=["rounded", "rounded as the flag says", "edited", "the motor is out of reach"],
)
def test_a_new_step_under_an_mcs_counts_only_if_it_is_whole_steps_of_the_motor(
    farm, bridges, start_camera, motor, flags, written, refusal
):
    plan = {"NumAngles": 12, "RotationStart": START_DEG, "RotationStep": 15.004, "StartScan": "Done"}
    camera = start_camera(**plan, MCSPVPrefix="mcs:", RotationPVName="tomo:m1", **motor)
    references = "--flats", 2, "--darks", 2, "--flat-mode", "start", "--dark-mode", "start"
    bridge = connect(bridges, farm, camera, "--tomoscan", "tomo:", "--scans", 1, *references, *flags)
    bridge.says("resolution is 0.01" if motor else "Connected")
    camera.set(StartScan="Acquire")
    time.sleep(2.5)
    camera.set(RotationStep=written)
    time.sleep(1.5)
    shooter, scan = Shooter(camera), new_scan()
    shooter.time_s = time.time()
    for kind, frames in scan.frames.items():
        shooter.shoot(kind, frames, step_s=0.0001)
    if refusal:
        bridge.says(refusal)
        assert "Began" not in bridge.log
    else:
        bridge.exits(0)
        bridge.name(scan)
        farm.check(scan)


@pytest.mark.parametrize("is_in_reach", [True, False])
def test_a_run_that_is_under_way_at_the_start_is_lost_only_if_the_camera_is_out_of_reach(
    farm, bridges, start_camera, is_in_reach
):
    camera = start_camera(NumAngles=12, RotationStart=START_DEG, RotationStep=15.0, StartScan="Acquire")
    flags = "--center", CENTER, "--flats", 2, "--darks", 2, "--flat-mode", "start", "--dark-mode", "start"
    channel = camera.CHANNEL if is_in_reach else "absent:image"
    bridge = bridges.start(farm, "pva", channel, "--tomoscan", "tomo:", *flags, environment=camera.environment)
    bridge.says("Connected to" if is_in_reach else "Waiting for")
    time.sleep(1)
    camera.set(StartScan="Done")
    bridge.stops(0 if is_in_reach else 3)
    assert ("never came" in bridge.log) != is_in_reach
