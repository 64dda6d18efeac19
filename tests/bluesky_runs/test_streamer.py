"""Runs of a real RunEngine, with ophyd-async's simulated devices."""

import asyncio
import logging
import re
import time
import uuid
from pathlib import Path

import bluesky.plan_stubs as bps
import bluesky.plans as bp
import bluesky.preprocessors as bpp
import h5py
import numpy as np
import pytest
from bluesky import RunEngine
from ophyd_async.core import StaticPathProvider, UUIDFilenameProvider, init_devices
from ophyd_async.sim import PatternGenerator, SimBlobDetector, SimMotor

from slicefarm import Client, Problem
from slicefarm.bluesky import Streamer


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
def beamline(tmp_path):
    engine = RunEngine(loop=asyncio.new_event_loop(), context_managers=[])
    with init_devices():
        theta, x, y, lift = SimMotor(units="deg"), SimMotor(), SimMotor(), SimMotor()
        paths = StaticPathProvider(UUIDFilenameProvider(), tmp_path)
        blob = SimBlobDetector(paths, PatternGenerator(sleep=lambda _: asyncio.sleep(0)))
    motors = {"theta": theta, "x": x, "y": y, "lift": lift}
    yield {"RE": engine, "blob": blob, "camera": Camera(motors), **motors}
    engine.loop.call_soon_threadsafe(engine.loop.stop)
    engine._th.join()
    engine.loop.close()


@pytest.fixture
def client(cluster_file):
    with Client.from_file(cluster_file) as opened:
        yield opened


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
    declared, opened = [], client.open
    monkeypatch.setattr(
        client, "open", lambda scan, settings, uid: declared.append(settings) or opened(scan, settings, uid)
    )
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
