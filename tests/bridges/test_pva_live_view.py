"""Scans among live view, from a real pvAccess server with tomoscan's variables to a real cluster."""

import itertools
import time

import numpy as np
import pytest

from tests.bridges.rig import START_DEG, new_scan
from tests.bridges.test_pva_bridge import follow_tomoscan, frames_aside, searches_only_loopback
from tests.system.farm import scan_path
from tests.waiting import eventually

__all__ = ["searches_only_loopback"]


def slots(farm, scan, kind):
    """Whether each holds its own frame, or None if it is empty."""
    path = scan_path(scan.name)
    replies = (farm.ask("GET", f"{path}/{kind}/{index}") for index in range(len(scan.frames[kind])))
    pairs = zip(replies, scan.frames[kind], strict=True)
    return [reply.content == frame.tobytes() if reply.status_code == 200 else None for reply, frame in pairs]


@pytest.mark.parametrize("live_frames", [0, 30])
@pytest.mark.parametrize("trouble", ["the id wraps to 1", "a late frame", "Done overtakes the rest"])
def test_a_sound_scan_is_complete(farm, bridges, start_camera, trouble, live_frames):
    camera, shooter, bridge = follow_tomoscan(farm, bridges, start_camera, "--scans", 1)
    if trouble == "the id wraps to 1":
        shooter.ids = itertools.chain(range(2**16 - 8, 2**16), itertools.count(1))
    for kind, frames in (scan := new_scan()).frames.items():
        shooter.shoot(kind, frames[:4])
    bridge.name(scan)
    shooter.time_s += 3 * (trouble == "a late frame")
    if trouble == "Done overtakes the rest":
        camera.set(StartScan="Done")
        time.sleep(3)  # The link stalls, and the stamps stay steady.
    shooter.shoot("projections", scan.frames["projections"][4:])
    shooter.live_view(live_frames)
    camera.set(StartScan="Done")
    bridge.exits(0)
    farm.check(scan)


@pytest.mark.parametrize("live_frames", [0, 8, 20])
@pytest.mark.parametrize(("kind", "step_s"), [("projections", 2.3), ("flats", 0.3)])
def test_a_scan_that_ends_early_has_just_its_own_frames(farm, bridges, start_camera, kind, step_s, live_frames):
    closing = {"FlatFieldMode": "End", "NumFlatFields": 12}
    camera, shooter, bridge = follow_tomoscan(farm, bridges, start_camera, **closing)
    scan = new_scan(flats=12)
    for whole in ("darks", "projections")[: 1 + (kind == "flats")]:
        shooter.shoot(whole, scan.frames[whole])
    shooter.shoot(kind, scan.frames[kind][:4], step_s=step_s)
    live = shooter.live_view(live_frames, step_s=step_s)
    bridge.name(scan)
    eventually(lambda: len(list(bridges.spool.glob("aside/**/*.tiff"))) == live_frames)
    camera.set(StartScan="Done")
    bridge.stops(3)
    assert slots(farm, scan, kind) == [True] * 4 + [None] * 8
    assert np.array_equal(np.ravel(frames_aside(bridges)), live.ravel())


@pytest.mark.parametrize("live_frames", [0, 5])
def test_live_view_gives_the_next_scan_neither_flats_nor_the_angles_of_its_time(
    farm, bridges, start_camera, live_frames
):
    modes = {"FlatFieldMode": "End", "DarkFieldMode": "None", "FlatFieldValue": 41000.0}
    camera, shooter, bridge = follow_tomoscan(
        farm, bridges, start_camera, "--scans", 2, **modes, RotationStart=180.0, RotationStep=-15.0
    )
    first, second = new_scan(darks=0), new_scan(darks=0, flats=0, flat_value=41000.0)
    for kind in ("projections", "flats"):
        shooter.shoot(kind, first.frames[kind])
    bridge.says("frames are saved")
    camera.set(StartScan="Done")
    shooter.live_view(live_frames, "projections")
    camera.set(FlatFieldMode="None", RotationStart=START_DEG, RotationStep=15.0, StartScan="Acquire")
    shooter.live_view(live_frames, "flats")
    shooter.scan(second)
    bridge.exits(0)
    bridge.name(first, second)
    farm.check(second)
