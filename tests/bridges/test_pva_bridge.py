"""From a real pvAccess server, through the command, to slices on a real cluster."""

import dataclasses
import itertools
import signal
import time
from types import SimpleNamespace

import numpy as np
import pytest
import tifffile

from benchmarks.live_detectors import LOCATIONS, LOOPBACK_ONLY, nt_array
from slicefarm.bridges.pva.monitor import open_context
from slicefarm.bridges.spool import State
from slicefarm.ledger.files import read_file
from tests.bridges.rig import CENTER, START_DEG, new_scan
from tests.system.farm import scan_path
from tests.waiting import eventually

PLAN = "--angles", 12, "--rotation-start", START_DEG, "--rotation-step", 15, "--flats", 2, "--darks", 2


class Shooter:
    """Takes frames at 100 a second by the camera's clock, however fast they are posted."""

    def __init__(self, camera, first_id=1):
        self.camera, self.ids, self.time_s = camera, itertools.count(first_id), time.time() - 1000
        self.acquisition, self.count, self.has_only_labels = None, 0, False

    def shoot(self, kind, frames, codec="", lost=(), mode="Multiple", step_s=0.01):
        """It carries on the last acquisition, if that is of this kind and mode."""
        self.acquisition, self.count = (kind, mode), self.count * (self.acquisition == (kind, mode))
        for index, frame in enumerate(frames):
            unique_id, self.time_s = (next(self.ids) + 2**31) % 2**32 - 2**31, self.time_s + step_s
            self.count += 1
            marks = {} if self.has_only_labels else {"ImageMode": mode, "NumImagesCounter": self.count}
            if index not in lost:
                value = nt_array(frame, codec, HDF5FrameLocation=LOCATIONS[kind], **marks)
                self.camera.post(value, unique_id, self.time_s)

    def live_view(self, count, kind=None, step_s=0.01):
        frames = new_scan(angles=max(count, 12)).frames["projections"][:count]
        self.shoot(kind or self.acquisition[0], frames, mode="Continuous", step_s=step_s)
        return frames

    def scan(self, scan, codec="", **lost):
        for kind, frames in scan.frames.items():
            self.time_s, self.acquisition = self.time_s + 5, None
            self.shoot(kind, frames, codec, lost.get(kind, ()))


def connect(bridges, farm, camera, *flags):
    return bridges.connect(farm, "pva", camera.CHANNEL, "--center", CENTER, *flags, environment=camera.environment)


@pytest.fixture(autouse=True)
def searches_only_loopback(monkeypatch):
    """Checked before any channel is asked for, so that no test can broadcast."""
    for name, value in LOOPBACK_ONLY.items():
        monkeypatch.setenv(name, value)
    with open_context() as context:
        assert context.conf()["EPICS_PVA_AUTO_ADDR_LIST"] == "NO"
        assert context.conf()["EPICS_PVA_ADDR_LIST"].partition(":")[0] == "127.0.0.1"
        assert " " not in context.conf()["EPICS_PVA_ADDR_LIST"]


def test_consecutive_scans_in_every_codec_and_type_across_the_wrap_of_the_id(farm, bridges, start_camera):
    shooter, codecs = Shooter(start_camera(), first_id=2**31 - 25), ["", "zlib", "blosc", "lz4", "lz4hdf5", "bslz4"]
    bridge = connect(bridges, farm, shooter.camera, *PLAN, "--scans", 6)
    scans = [new_scan(dtype=dtype) for dtype in ("uint16", "uint8", "float32", "uint32", "uint16", "float32")]
    for scan, codec in zip(scans, codecs, strict=True):
        shooter.scan(scan, codec)
    bridge.exits(0)
    bridge.name(*scans)
    for scan in scans:
        farm.check(scan)


def test_tomoscans_variables_are_followed_and_a_stale_frame_and_live_view_are_left_out(farm, bridges, start_camera):
    counts = {"NumAngles": 12, "NumFlatFields": 2, "NumDarkFields": 2, "StartScan": "Done"}
    modes = {"FlatFieldMode": "Both", "DarkFieldMode": "Both"}
    camera = start_camera(RotationStart=START_DEG, RotationStep=15.0, **counts, **modes)
    shooter = Shooter(camera, first_id=700)
    first, second = new_scan(flats=4, darks=4), new_scan(angles=20, flats=3, darks=2)
    shooter.live_view(1, "darks")
    bridge = connect(bridges, farm, camera, "--tomoscan", "tomo:", "--scans", 2)

    shooter.live_view(12)
    camera.set(StartScan="Acquire")
    shooter.time_s += 60
    for kind, part in ("darks", 0), ("flats", 0), ("projections", None), ("flats", 2), ("darks", 2):
        shooter.shoot(kind, first.frames[kind] if part is None else first.frames[kind][part : part + 2])
    bridge.says("All 20 frames are saved")
    camera.set(StartScan="Done")
    camera.set(NumAngles=20, RotationStep=9.0, NumFlatFields=3, FlatFieldMode="End", DarkFieldMode="Start")
    shooter.live_view(5)
    camera.set(StartScan="Acquire")
    shooter.time_s += 60
    for kind in ("darks", "projections", "flats"):
        shooter.shoot(kind, second.frames[kind])
    bridge.exits(0)
    bridge.name(first, second)
    farm.check(first)
    farm.check(second)


def test_live_view_straight_after_an_abort_does_not_complete_the_scan(farm, bridges, start_camera):
    camera = start_camera(StartScan="Done", AbortScan="No")
    shooter, scan = Shooter(camera), new_scan()
    flags = *PLAN, "--tomoscan", "tomo:", "--flat-mode", "start", "--dark-mode", "start"
    bridge = connect(bridges, farm, camera, *flags)
    camera.set(StartScan="Acquire")
    for kind, frames in scan.frames.items():
        shooter.shoot(kind, frames[:9])
    bridge.name(scan)
    eventually(lambda: farm.status(scan)["saved_frames"] == 13)
    camera.set(AbortScan="Yes")
    shooter.live_view(12)
    bridge.says("never came: projections 9-11.")
    bridge.stops(3)
    assert farm.status(scan)["saved_frames"] == 13


def begin_and_break_off(farm, bridges, shooter, scan):
    bridge = connect(bridges, farm, shooter.camera, *PLAN, "--scans", 1)
    for kind, frames in scan.frames.items():
        shooter.shoot(kind, frames[:9])
    bridge.name(scan)
    eventually(lambda: farm.status(scan)["saved_frames"] == 13)
    return bridge


def test_without_tomoscan_live_view_after_an_abort_does_not_complete_the_scan(farm, bridges, start_camera):
    bridge = begin_and_break_off(farm, bridges, shooter := Shooter(start_camera()), scan := new_scan())
    shooter.time_s += 0.3
    shooter.live_view(12)
    bridge.exits(3)
    assert "never came: projections 9-11." in bridge.log and farm.status(scan)["saved_frames"] == 13


@pytest.mark.parametrize("pause_s", [0.3, 30])
def test_a_scan_that_pauses_is_finished(farm, bridges, start_camera, pause_s):
    bridge = begin_and_break_off(farm, bridges, shooter := Shooter(start_camera()), scan := new_scan())
    shooter.time_s += pause_s
    shooter.shoot("projections", scan.frames["projections"][9:])
    bridge.exits(0)
    farm.check(scan)


def test_an_abort_that_comes_during_an_outage_survives_a_stop(start_farm, bridges, start_camera):
    farm = start_farm(workers=1)
    bridge = begin_and_break_off(farm, bridges, shooter := Shooter(start_camera()), scan := new_scan())
    farm.kill("ledger-0")
    shooter.shoot("projections", scan.frames["projections"][9:11])
    live = shooter.live_view(1)
    eventually(lambda: list(bridges.spool.glob("aside/**/*.tiff")))
    bridge.stops(3)
    farm.restart("ledger-0")
    bridges.start(farm, "deliver").exits(3)
    eventually(lambda: farm.status(scan)["saved_frames"] == 15)
    assert [farm.status(scan)[field] for field in ("frames", "final_slices")] == [16, 0]
    assert np.array_equal(frames_aside(bridges), live)


def test_frames_that_have_only_a_label_are_kept_until_the_user_vouches_for_them(farm, bridges, start_camera):
    camera, shooter, bridge = follow_tomoscan(farm, bridges, start_camera)
    shooter.has_only_labels = True
    shooter.scan(refused := new_scan())
    eventually(lambda: len(list(bridges.spool.glob("aside/**/*.tiff"))) == 16)
    bridge.stops(3)
    assert "no attribute ImageMode" in bridge.log and "--no-live-view" in bridge.log
    assert np.array_equal(frames_aside(bridges), np.concatenate(list(refused.frames.values())))
    bridge = connect(bridges, farm, camera, "--tomoscan", "tomo:", "--no-live-view", "--scans", 1)
    shooter.scan(scan := new_scan())
    bridge.exits(0)
    bridge.name(scan)
    farm.check(scan)


def frames_aside(bridges):
    return [tifffile.imread(file) for file in sorted(bridges.spool.glob("aside/**/*.tiff"), key=lambda f: f.name)]


def follow_tomoscan(farm, bridges, start_camera, *flags, **more):
    counts = {"NumAngles": 12, "NumFlatFields": 2, "NumDarkFields": 2, "RotationStart": START_DEG, "RotationStep": 15.0}
    states = {"FlatFieldMode": "Start", "DarkFieldMode": "Start", "StartScan": "Done", "AbortScan": "No"}
    camera = start_camera(**counts | states | more)
    bridge = connect(bridges, farm, camera, "--tomoscan", "tomo:", *flags)
    camera.set(StartScan="Acquire")
    return camera, Shooter(camera), bridge


@pytest.mark.parametrize(("before_done", "after_done"), [(2, 10), (0, 3)], ids=["runs on", "just fits"])
def test_a_scan_that_ends_without_abort_scan_is_not_completed_by_live_view(
    farm, bridges, start_camera, before_done, after_done
):
    camera, shooter, bridge = follow_tomoscan(farm, bridges, start_camera, "--scans", 1)
    scan = new_scan()
    for kind, frames in scan.frames.items():
        shooter.shoot(kind, frames[:9])
    bridge.name(scan)
    eventually(lambda: farm.status(scan)["saved_frames"] == 13)
    shooter.time_s += 0.2
    shooter.live_view(before_done)
    camera.set(StartScan="Done")
    shooter.live_view(after_done)
    bridge.exits(3)
    assert "never came: projections 9-11." in bridge.log and farm.status(scan)["saved_frames"] == 13


def test_dummy_frames_are_left_out(farm, bridges, start_camera):
    _, shooter, bridge = follow_tomoscan(farm, bridges, start_camera, "--scans", 1)
    scan = new_scan()
    for kind in ("darks", "flats"):
        shooter.shoot(kind, scan.frames[kind])
    for dummy in new_scan().frames["projections"][:3]:
        shooter.time_s += 0.3
        shooter.shoot("projections", [dummy], mode="Single")
    shooter.time_s += 0.7
    shooter.shoot("projections", scan.frames["projections"])
    bridge.exits(0)
    bridge.name(scan)
    farm.check(scan)


@pytest.mark.parametrize(
    ("variable", "mode", "usual"),
    [("ScanType", "Helical", "Mosaic"), ("InterlacedScan", "Yes", "No"), ("InterlacedMode", "Golden", "Uniform")],
)
def test_a_mode_is_refused_by_name_and_the_next_scan_is_taken(farm, bridges, start_camera, variable, mode, usual):
    fpga = {"InterlacedNumAngles": 12, "InterlacedNumberOfRotation": 1.0, "InterlacedRotationStart": 7.0}
    camera, shooter, bridge = follow_tomoscan(farm, bridges, start_camera, "--scans", 1, **fpga, **{variable: mode})
    shooter.scan(refused := new_scan())
    bridge.says(f"refused, since {variable} is {mode}")
    eventually(lambda: len(list(bridges.spool.glob("aside/**/*.tiff"))) == 16)
    camera.set(StartScan="Done", **{variable: usual})
    camera.set(StartScan="Acquire")
    shooter.scan(scan := new_scan())
    bridge.exits(3)
    assert np.array_equal(frames_aside(bridges), np.concatenate(list(refused.frames.values())))
    bridge.name(scan)
    if usual == "Uniform":
        assert recipe_settings(farm, scan)["angles_deg"] == [7 + 30 * index for index in range(12)]
    else:
        farm.check(scan)


@pytest.mark.parametrize("flags", [(), ("--window", 6)])
def test_a_helical_scan_gets_its_rise_from_tomoscan(farm, bridges, start_camera, flags):
    helical = {"ScanType": "Helical", "PixelsYPer360Deg": 5.0}
    _, shooter, bridge = follow_tomoscan(farm, bridges, start_camera, "--scans", 1, *flags, **helical)
    shooter.scan(scan := new_scan(helical_rows_per_turn=-5))
    bridge.exits(0)
    bridge.name(scan)
    farm.check(scan)


@pytest.mark.parametrize(
    ("label", "angles", "words"), [("/entry/data", 12, "'/entry/data'"), ("/exchange/data", 0, "NumAngles")]
)
def test_frames_without_a_known_label_or_a_usable_plan_are_set_aside(farm, bridges, start_camera, label, angles, words):
    camera, _, bridge = follow_tomoscan(farm, bridges, start_camera, NumAngles=angles)
    for number, frame in enumerate(frames := new_scan().frames["projections"]):
        camera.post(nt_array(frame, HDF5FrameLocation=label), 100 + number)
    eventually(lambda: len(list(bridges.spool.glob("aside/**/*.tiff"))) == 12)
    bridge.stops(3)
    assert np.array_equal(frames_aside(bridges), frames)
    assert words in bridge.log and "Of 12 frames: 12 set aside." in bridge.log


def test_frames_that_a_power_cut_took_before_they_had_a_place_are_reported(farm, bridges, start_camera):
    _, shooter, bridge = follow_tomoscan(farm, bridges, start_camera)
    shooter.shoot("darks", new_scan().frames["darks"])
    eventually(lambda: len(read_file(bridges.spool / "state", State).undecided) == 2)
    bridge.stops(-signal.SIGKILL, signal.SIGKILL)
    for file in bridges.spool.glob("frames/*"):  # As a power cut may.
        file.unlink()
    (bridge := bridges.start(farm, "deliver")).exits(3)
    assert "2 frames were in memory only" in bridge.log


def test_tomoscans_constants_stand_in_for_darks_and_flats_that_are_not_taken(farm, bridges, start_camera):
    constants = {"DarkFieldValue": 90.0, "FlatFieldValue": 41000.0, "DarkFieldMode": "None"}
    camera, shooter, bridge = follow_tomoscan(farm, bridges, start_camera, "--scans", 2, **constants)
    first, second = new_scan(darks=1), new_scan(darks=1, flats=0, flat_value=41000.0)
    for scan in first, second:
        scan.frames["darks"][:] = 90
        shooter.scan(SimpleNamespace(frames={kind: scan.frames[kind] for kind in ("flats", "projections")}))
        bridge.says("frames are saved", 1 + (scan is second))
        camera.set(StartScan="Done", FlatFieldMode="None")
        camera.set(StartScan="Acquire")
    bridge.exits(0)
    bridge.name(first, second)
    for scan in first, second:
        farm.check(scan)
        assert any("DarkFieldValue, 90" in warning for warning in farm.status(scan)["warnings"])
    unlit = dataclasses.replace(first, frames=first.frames | {"darks": first.frames["darks"] * 0})
    assert not np.array_equal(first.reference[5], unlit.reference[5])


def test_lost_frames_shift_no_angle_and_a_lost_leading_flat_costs_no_scan(start_farm, bridges, start_camera):
    farm, shooter, gappy, short = start_farm(stall_after_s=1), Shooter(start_camera()), new_scan(), new_scan()
    bridge = connect(bridges, farm, shooter.camera, *PLAN, "--scans", 2)
    shooter.scan(gappy, projections={0, 5, 6})
    shooter.scan(short, flats={1})
    bridge.exits(3)
    bridge.name(gappy, short)
    assert "never came: projections 0, 5-6." in bridge.log and "leading flats, these were lost" in bridge.log
    farm.wait(gappy, "stalled")
    assert farm.status(gappy)["missing_frames"] == {"projections": [0, 5, 6]}
    for index in (1, 7, 11):
        saved = farm.get(f"{scan_path(gappy.name)}/projections/{index}").content
        assert saved == gappy.frames["projections"][index].tobytes()
    short.frames["flats"], short.settings["flats"] = short.frames["flats"][:1], 1
    farm.check(short)


def test_a_reconnection_in_mid_scan_loses_only_what_was_published_meanwhile(farm, bridges, start_camera):
    shooter, scan = Shooter(start_camera()), new_scan()
    bridge, frames = connect(bridges, farm, shooter.camera, *PLAN, "--scans", 1), scan.frames["projections"]
    for kind, some in ("darks", scan.frames["darks"]), ("flats", scan.frames["flats"]), ("projections", frames[:4]):
        shooter.shoot(kind, some)
    bridge.name(scan)
    eventually(lambda: farm.status(scan)["saved_frames"] == 8)
    shooter.camera.close()
    bridge.says("Lost camera:Image")
    shooter.shoot("projections", frames[4:7])
    shooter.camera.serve_again()
    bridge.says("Connected to", 2)
    shooter.shoot("projections", frames[7:])
    bridge.exits(3)
    assert "never came: projections 4-5." in bridge.log
    resuming = recipe_settings(farm, scan) | {"acquisition": farm.status(scan)["acquisition"]}
    farm.ingest = farm.ask("PUT", scan_path(scan.name), json=resuming).json()["ingest"]
    farm.send(scan, [("projections", 4), ("projections", 5)])
    farm.check(scan)


def recipe_settings(farm, scan):
    return farm.get(f"{scan_path(scan.name)}/recipe").json()["settings"]


def test_an_outage_and_a_stop_lose_nothing(start_farm, bridges, start_camera):
    farm, shooter, scans = start_farm(workers=1), Shooter(start_camera()), [new_scan(rows=2048) for _ in range(2)]
    bridge = connect(bridges, farm, shooter.camera, *PLAN, "--memory-mb", 1, "--drain-s", 0)
    for kind in ("darks", "flats", "projections"):
        shooter.shoot(kind, scans[0].frames[kind][:5])
    bridge.name(scans[0])
    farm.kill("ledger-0")
    shooter.shoot("projections", scans[0].frames["projections"][5:])
    shooter.scan(scans[1])
    eventually(lambda: len(bridges.held_files()) >= 23)
    bridge.stops(4)
    farm.restart("ledger-0")
    bridge = connect(bridges, farm, shooter.camera, *PLAN)
    bridge.says("frames are saved", 2)
    bridge.stops(0)
    bridge.name(scans[1])
    for scan in scans:
        farm.wait(scan)
        assert all(np.array_equal(farm.slice(scan.name, row), scan.reference[row]) for row in range(0, 2048, 97))


def test_unusable_frames_are_refused_by_name_and_the_bridge_carries_on(farm, bridges, start_camera):
    shooter, scan, label = Shooter(start_camera()), new_scan(), {"HDF5FrameLocation": "/exchange/data"}
    bridge, pixels = connect(bridges, farm, shooter.camera, *PLAN, "--scans", 1), np.ones((8, 8), np.uint8)
    unusable = {
        "jpeg is lossy": nt_array(pixels, "jpeg", **label),
        "Pixels are int16": nt_array(pixels.astype(np.int16), **label),
        "one monochrome image": nt_array(np.ones((8, 8, 3), np.uint8), **label),
        "no attribute HDF5FrameLocation": nt_array(pixels),
    }
    for value in unusable.values():
        shooter.camera.post(value, next(shooter.ids))
    shooter.scan(scan)
    bridge.exits(3)
    assert all(words in bridge.log for words in unusable), bridge.log
    bridge.name(scan)
    farm.check(scan)


@pytest.mark.parametrize("is_same_scan", [True, False])
def test_a_scan_goes_on_after_a_reconnection_only_if_the_stamp_of_its_start_is_the_same(
    farm, bridges, start_camera, is_same_scan
):
    camera, shooter, bridge = follow_tomoscan(farm, bridges, start_camera, "--scans", 1, FlatFieldMode="Both")
    camera.set(stamp_s=1000, StartScan="Acquire")
    scan = new_scan(flats=4)
    for kind, frames in scan.frames.items():
        shooter.shoot(kind, frames[:2] if kind == "flats" else frames)
    bridge.name(scan)
    eventually(lambda: farm.status(scan)["saved_frames"] == 16)
    camera.close()
    bridge.says("Lost tomo:")
    camera.set(stamp_s=1000 if is_same_scan else 1001, StartScan="Acquire")
    camera.serve_again()
    bridge.says("Connected to", 2)
    shooter.time_s += 60
    shooter.shoot("flats", scan.frames["flats"][2:])
    if is_same_scan:
        bridge.exits(0)
        farm.check(scan)
    else:
        bridge.exits(3)
        assert "never came: flats 2-3." in bridge.log
