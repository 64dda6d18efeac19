"""Runs of a real RunEngine, with ophyd-async's simulated devices."""

import asyncio
import logging
import re
import threading
import time
import uuid
from pathlib import Path

import bluesky.plan_stubs as bps
import bluesky.plans as bp
import bluesky.preprocessors as bpp
import h5py
import numpy as np
import pytest
from bluesky.utils import RunEngineInterrupted
from ophyd_async.core import StaticPathProvider, UUIDFilenameProvider, init_devices
from ophyd_async.sim import PatternGenerator, SimBlobDetector, SimMotor

from slicefarm import Problem
from slicefarm.bluesky import Streamer
from slicefarm.client import AsyncClient
from slicefarm.model.errors import unavailable


class Camera:
    """It sees a rod, and fills the same array for each frame."""

    name, parent = "camera", None

    def __init__(self, motors):
        self.motors, self._frame, self._random = motors, np.empty((8, 128), "u2"), np.random.default_rng(0)

    async def read(self):
        theta, x, y, lift = [await self.motors[name].user_readback.get_value() for name in ("theta", "x", "y", "lift")]
        at = 63.5 + (x / 2 + 12) * np.cos(np.radians(theta)) + (y / 2 - 7) * np.sin(np.radians(theta))
        depth = np.sqrt((20**2 - (np.arange(128) - at) ** 2).clip(0)) * (lift == 0)
        self._frame[:] = self._random.poisson(20_000 * np.exp(-depth / 30), self._frame.shape)
        return {self.name: {"value": self._frame, "timestamp": time.time()}}

    def describe(self):
        return {self.name: {"source": "test", "dtype": "array", "shape": [8, 128]}}


@pytest.fixture
def beamline(engine, tmp_path):
    with init_devices():
        theta, x, y, lift = SimMotor(units="deg"), SimMotor(), SimMotor(), SimMotor()
        paths = StaticPathProvider(UUIDFilenameProvider(), tmp_path)
        blob = SimBlobDetector(paths, PatternGenerator(sleep=lambda _: asyncio.sleep(0)))
    motors = {"theta": theta, "x": x, "y": y, "lift": lift}
    return {"RE": engine, "blob": blob, "camera": Camera(motors), **motors}


def streaming(beamline, client, detector="camera", **settings):
    beamline["RE"].subscribe(streamer := Streamer(client, "bluesky", detector, "theta", **settings))
    return streamer


def test_the_manuals_example_centres_a_sample(beamline, cluster_file, monkeypatch):
    monkeypatch.setenv("SLICEFARM_CLUSTER", str(cluster_file))
    exec(re.search("```python(.*?)```", (Path(__file__).parents[2] / "docs/bluesky.md").read_text(), re.S)[1], beamline)
    assert (beamline["report"].move_x_px, beamline["report"].move_y_px) == pytest.approx((-12, 7), abs=1)
    assert np.argwhere(beamline["volume"][4] > 1 / 120).mean(axis=0) == pytest.approx((63.5, 63.5), abs=1)


def test_frames_are_sent_from_a_file_while_it_is_written_with_the_encoders_angles(beamline, client, tmp_path):
    streamer, theta = streaming(beamline, client, "blob", flat_value=255, center=159.5), beamline["theta"]
    name = uuid.uuid4().hex

    def each(detectors, step, pos_cache):
        if step[theta] == 150:
            while not (found := client.scans("bluesky", name).scans) or found[0].saved_frames < 5:
                yield from bps.sleep(0.05)
        yield from bps.one_nd_step(detectors, {theta: step[theta] + 0.25}, pos_cache)

    beamline["RE"](bp.scan([beamline["blob"]], theta, 0, 150, 6, per_step=each), slicefarm={"name": name})
    settings = client.recipe(scan := streamer.wait().name).settings
    assert settings.angles_deg == pytest.approx(np.arange(0, 180, 30) + 0.25)
    with h5py.File(next(tmp_path.glob("*.h5"))) as file:
        saved = [client.frame(scan, "projections", index, settings) for index in range(6)]
        np.testing.assert_array_equal(saved, file["/entry/data/data"])


def test_a_plan_in_radians_is_declared_in_degrees(beamline, client, monkeypatch):
    declared, opened = [], AsyncClient.open
    monkeypatch.setattr(AsyncClient, "open", lambda *given: declared.append(given[2]) or opened(*given))
    with init_devices():
        phi = SimMotor(units="rad")
    beamline["RE"].subscribe(streamer := Streamer(client, "bluesky", "camera", "phi", flat_value=20_000, center=63.5))
    beamline["RE"](bp.scan([beamline["camera"]], phi, 0, np.pi / 2, 3))
    for settings in client.recipe(streamer.wait().name).settings, declared[0]:
        assert settings.angles_deg == pytest.approx([0, 45, 90])


def test_runs_of_other_motors_are_left_alone(beamline, client):
    streamer = streaming(beamline, client, flat_value=20_000)
    beamline["RE"](bp.scan([beamline["camera"]], beamline["x"], 0, 5, 3))
    beamline["RE"](bp.scan([beamline["camera"]], beamline["theta"], 0, 90, 3), slicefarm=False)
    with pytest.raises(Problem, match="planned angles"):
        streamer.wait()


@pytest.mark.parametrize(
    ("settings", "words"),
    [
        ({"angles_deg": [0, 60, 120]}, "lacks 1 projections"),
        ({"angles_deg": [0, 90], "remove_ring": True}, "nearest is remove_rings"),
        ({"angles_deg": [0, 90], "filter": "han"}, "filter"),
    ],
)
def test_a_run_that_goes_wrong_ends_as_planned_and_waiting_says_why(beamline, client, settings, words, caplog):
    streamer = streaming(beamline, client, flat_value=20_000, center=63.5)

    @bpp.run_decorator(md={"slicefarm": settings})
    def plan():
        for angle in 0, 60:
            yield from bps.mv(beamline["theta"], angle)
            yield from bps.trigger_and_read([beamline["camera"], beamline["theta"]])

    with caplog.at_level(logging.ERROR):
        [uid] = beamline["RE"](plan())
        with pytest.raises(Problem, match=words):
            streamer.wait(uid)
    assert (words in caplog.text) == ("lacks" not in words)


class Counter:
    """Every pixel says which of its readings this is."""

    parent = None

    def __init__(self, name, first=1):
        self.name, self.count = name, first - 1

    def read(self):
        self.count += 1
        return {self.name: {"value": np.full((4, 32), self.count, "u2"), "timestamp": time.time()}}

    def describe(self):
        return {self.name: {"source": "test", "dtype": "array", "shape": [4, 32]}}


SIX = {"angles_deg": [0, 30, 60, 90, 120, 150], "flat_value": 1000, "center": 15.5}


def counts_in(client, scan):
    settings = client.recipe(scan).settings
    return [int(client.frame(scan, "projections", index, settings)[0, 0]) for index in range(6)]


@pytest.mark.parametrize("is_named", [False, True])
def test_two_cameras_never_share_a_scan(engine, client, is_named):
    cameras, own = [Counter("front"), Counter("side", 101)], {"name": uuid.uuid4().hex} if is_named else {}
    streamers, found = [Streamer(client, "bluesky", camera.name, **SIX, **own) for camera in cameras], []
    list(map(engine.subscribe, streamers))
    engine(bp.count(cameras, 6))
    for camera, streamer in zip(cameras, streamers, strict=True):
        try:
            found.append(counts_in(client, streamer.wait().name) == list(range(camera.count - 5, camera.count + 1)))
        except Problem as problem:
            assert problem.code == "conflict"
    assert found == [True] * (2 - is_named)


def test_readings_that_are_retaken_after_a_pause_replace_those_that_were_saved(engine, client, caplog):
    camera, name = Counter("camera"), uuid.uuid4().hex
    engine.subscribe(streamer := Streamer(client, "bluesky", "camera", name=name, **SIX))

    @bpp.run_decorator()
    def plan():
        for number in range(6):
            yield from [bps.Msg("checkpoint")] * (number == 2)
            yield from [bps.Msg("pause")] * (number == 4)
            yield from bps.trigger_and_read([camera])

    with pytest.raises(RunEngineInterrupted):
        engine(plan())
    with pytest.raises(Problem, match="Nothing has happened"):
        streamer.wait(quiet_s=0.1)
    while not (found := client.scans("bluesky", name).scans) or found[0].saved_frames < 4:
        time.sleep(0.05)
    engine.resume()
    assert streamer.wait().name == (scan := f"bluesky/{name}-take2") and scan in caplog.text
    assert counts_in(client, scan) == [1, 2, 5, 6, 7, 8] and client.status(f"bluesky/{name}").state == "cancelled"


def test_a_later_run_borrows_the_flats_that_were_retaken(engine, client):
    camera, name = Counter("camera", 900), uuid.uuid4().hex
    engine.subscribe(streamer := Streamer(client, "bluesky", "camera", angles_deg=SIX["angles_deg"], center=15.5))

    @bpp.run_decorator(md={"slicefarm": {"name": name, "flats": 1}})
    def plan():
        yield from bps.trigger_and_read([camera], name="flat")
        yield from bps.pause()
        for _ in range(6):
            yield from bps.trigger_and_read([camera])

    with pytest.raises(RunEngineInterrupted):
        engine(plan())
    while not (found := client.scans("bluesky", name).scans) or not found[0].saved_frames:
        time.sleep(0.05)
    engine.resume()
    engine(bp.count([camera], 6), slicefarm={"flats_from": f"bluesky/{name}"})
    scan = streamer.wait().name
    assert client.frame(scan, "flats", 0, client.recipe(scan).settings)[0, 0] == 901


@pytest.mark.parametrize("call", ["open", "put_frame"])
@pytest.mark.parametrize(
    "problem", [unavailable("Away."), Problem(429, "full", "Full.", {"retry_after_s": 0.1, "waiting_may_help": True})]
)
def test_no_frame_is_dropped_while_the_cluster_is_away_or_full(engine, client, monkeypatch, call, problem):
    real, has_failed, is_back = getattr(AsyncClient, call), threading.Event(), threading.Event()

    async def answer(*given):
        if not is_back.is_set():
            has_failed.set()
            raise problem
        return await real(*given)

    monkeypatch.setattr(AsyncClient, call, answer)
    engine.subscribe(streamer := Streamer(client, "bluesky", "camera", **SIX))
    engine(bp.count([Counter("camera")], 6))
    has_failed.wait()
    with pytest.raises(Problem, match="kept, and still sent"):
        streamer.wait(quiet_s=0.3)
    is_back.set()
    assert counts_in(client, streamer.wait().name) == [1, 2, 3, 4, 5, 6]


def test_a_series_ends_with_its_run(engine, client):
    series = {"angle_start_deg": 0, "angle_step_deg": 60, "window": 3, "max_projections": 1000, "fps": 5}
    engine.subscribe(streamer := Streamer(client, "bluesky", "camera", flat_value=1000, center=15.5))
    engine(bp.count([Counter("camera")], 6), slicefarm=series)
    assert streamer.wait().final_volumes == 2


@pytest.mark.parametrize("metadata", [{"motors": None}, {"slicefarm": "yes"}, {"slicefarm": {"metadata": 3}}])
def test_no_metadata_ends_a_plan(engine, metadata):
    engine.subscribe(streamer := Streamer(None, "bluesky", "camera", "theta"))
    engine(bp.count([camera := Counter("camera")], 2), **metadata)
    assert camera.count == 2
    with pytest.raises((Problem, TypeError)):
        streamer.wait()
