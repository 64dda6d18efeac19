"""Fly scans of a real RunEngine, whose frames all differ and are written by another process."""

import contextlib
import subprocess
import sys
import threading

import bluesky.plan_stubs as bps
import bluesky.preprocessors as bpp
import h5py
import numpy as np
import pytest
import tifffile
from event_model import ComposeStreamResource

from slicefarm import Problem
from slicefarm.bluesky import Streamer
from slicefarm.bluesky.files import HDF5, TIFF, Files
from slicefarm.bluesky.reader import Reader
from slicefarm.bluesky.runs import Resource

ANGLES = np.arange(0.0, 180, 1.5)
FRAMES = np.random.default_rng(0).integers(9000, 10_000, (len(ANGLES) + 2, 4, 32), "u2")
DATA, IDS = "/entry/data/data", "/entry/instrument/NDAttributes/NDArrayUniqueId"
WRITER = """
import h5py, numpy as np, sys
lists = dict(np.load(sys.argv[1] + ".npz"))
with h5py.File(sys.argv[1], "w", libver="latest") as file:
    for name, values in lists.items():
        one = values.shape[1:]
        file.create_dataset(name.replace("|", "/"), (0, *one), values.dtype, maxshape=(None, *one), chunks=(1, *one))
    file.swmr_mode = True
    for count in map(int, sys.stdin):
        for name, values in lists.items():
            first = len(data := file[name.replace("|", "/")])
            data.resize(count, axis=0)
            data[first:] = values[first:count]
            data.flush()
        print(flush=True)
"""


@contextlib.contextmanager
def writing(path, lists):
    """Gives a function that has the file grow to a length."""
    np.savez(f"{path}.npz", **{name.replace("/", "|"): values for name, values in lists.items()})
    with subprocess.Popen([sys.executable, "-c", WRITER, path], stdin=-1, stdout=-1, text=True) as writer:
        yield lambda count: print(count, file=writer.stdin, flush=True) or writer.stdout.readline()


class Flyer:
    """Each collect names ten more readings. Like ophyd-async, it does not escape its URI."""

    parent = None

    def __init__(self, name, path, dataset, shape, grow=lambda count: None):
        self.name, self._shape, self._grow, self.told = name, shape, grow, 0
        self._resource = ComposeStreamResource()(HDF5, f"file://localhost{path}", name, {"dataset": dataset})

    def describe_collect(self):
        return {self.name: {"source": "test", "dtype": "array", "shape": self._shape, "external": "STREAM:"}}

    def get_index(self):
        return self.told + 10

    def collect_asset_docs(self, index=None):
        first, self.told = self.told, self.told + 10
        self._grow(self.told * self._shape[0])
        if not first:
            yield "stream_resource", self._resource.stream_resource_doc
        yield "stream_datum", self._resource.compose_stream_datum({"start": first, "stop": self.told})


def fly(engine, client, *flyers, planned=ANGLES):
    @bpp.run_decorator(md={"slicefarm": {"angles_deg": planned.tolist()}})
    def plan():
        yield from bps.declare_stream(*flyers, name="primary", collect=True)
        while flyers[0].told < len(ANGLES):
            yield from bps.collect(*flyers, name="primary")
            yield from bps.sleep(0.05)

    streamer = Streamer(client, "bluesky", *(flyer.name for flyer in flyers), flat_value=10_000, center=15.5)
    engine.subscribe(streamer)
    return streamer, engine(plan())[0]


def require_saved(client, scan, indexes):
    settings = client.recipe(scan).settings
    saved = [client.frame(scan, "projections", index, settings) for index in indexes]
    np.testing.assert_array_equal(saved, FRAMES[indexes])


def test_each_frame_of_a_growing_file_is_saved_with_its_own_pixels_and_angle(engine, client, tmp_path):
    camera, encoder, samples = tmp_path / "rock#3 10%Fe.h5", tmp_path / "panda.h5", ANGLES[:, None] + [0, 0.2, 0.4]
    with writing(camera, {DATA: FRAMES}) as grow, writing(encoder, {"theta": samples.ravel()}) as turn:
        flyers = Flyer("camera", camera, DATA, [1, 4, 32], grow), Flyer("theta", encoder, "theta", [3], turn)
        scan = fly(engine, client, *flyers)[0].wait().name
    require_saved(client, scan, range(len(ANGLES)))
    assert client.recipe(scan).settings.angles_deg == pytest.approx(ANGLES + 0.2)


@pytest.mark.parametrize("is_virtual", [False, True])
def test_a_finished_file_may_be_in_the_oldest_format_or_virtual(engine, client, tmp_path, is_virtual):
    layout = h5py.VirtualLayout(FRAMES.shape, "u2")
    for part in 0, 1:
        with h5py.File(tmp_path / f"{part}.h5", "w") as file:
            layout[part::2] = h5py.VirtualSource(file.create_dataset("data", data=FRAMES[part::2]))
    with h5py.File(path := tmp_path / "camera.h5", "w") as file:
        if is_virtual:
            file.create_virtual_dataset(DATA, layout)
        else:
            file.create_dataset(DATA, data=FRAMES, chunks=(1, 4, 32))
    streamer, _ = fly(engine, client, Flyer("camera", path, DATA, [1, 4, 32]))
    require_saved(client, streamer.wait().name, range(len(ANGLES)))


def test_lost_frames_leave_their_slots_empty_although_spare_triggers_fill_the_count(engine, client, tmp_path):
    kept = np.delete(np.arange(len(FRAMES)), [30, 77])
    with writing(path := tmp_path / "camera.h5", {DATA: FRAMES[kept], IDS: kept + 13}) as grow:
        streamer, uid = fly(engine, client, Flyer("camera", path, DATA, [1, 4, 32], grow))
        with pytest.raises(Problem, match=r"lacks 2 projections\. The camera's ids show that 2 were lost"):
            streamer.wait()
    require_saved(client, scan := client.scans("bluesky", uid[:8]).scans[0].name, kept[:-2])
    client.cancel(scan)


def test_a_fly_scan_with_more_frames_than_were_planned_does_not_complete(engine, client, tmp_path):
    with writing(path := tmp_path / "camera.h5", {DATA: FRAMES}) as grow:
        streamer, uid = fly(engine, client, Flyer("camera", path, DATA, [1, 4, 32], grow), planned=ANGLES[:90])
        with pytest.raises(Problem, match="more projections than were planned"):
            streamer.wait()
    scan = client.scans("bluesky", uid[:8]).scans[0].name
    assert (client.status(scan).state, client.status(scan).final_slices) == ("cancelled", 0)


def test_counts_that_have_wrapped_in_a_signed_type_are_saved_as_they_were_taken(engine, client, tmp_path):
    with writing(path := tmp_path / "camera.h5", {DATA: (FRAMES + 23_300).view("i2")}) as grow:
        scan = fly(engine, client, Flyer("camera", path, DATA, [1, 4, 32], grow))[0].wait().name
    saved = client.frame(scan, "projections", 7, client.recipe(scan).settings)
    np.testing.assert_array_equal(saved, FRAMES[7] + 23_300)


@pytest.mark.parametrize("later_name", ["camera.h5", "other.h5"])
def test_a_run_never_gets_the_frames_that_a_later_one_wrote_before_its_file_was_seen(
    engine, client, tmp_path, monkeypatch, later_name
):
    def write(name, first):
        with h5py.File(tmp_path / name, "w") as file:
            file[DATA] = FRAMES[first:]
        return Flyer("camera", tmp_path / name, DATA, [1, 4, 32])

    @bpp.run_decorator(md={"slicefarm": False})
    def later():
        yield from bps.declare_stream(camera := write(later_name, 1), name="primary", collect=True)
        may_look.set()
        yield from bps.sleep(1)
        yield from bps.collect(camera, name="primary")

    may_look, real = threading.Event(), Reader.look
    monkeypatch.setattr(Reader, "look", lambda *given: may_look.wait() and real(*given))
    streamer, uid = fly(engine, client, write("camera.h5", 0))
    engine(later())
    if later_name == "other.h5":
        return require_saved(client, streamer.wait(uid).name, range(len(ANGLES)))
    with pytest.raises(Problem, match="A later run has written"):
        streamer.wait(uid)
    assert not client.scans("bluesky", uid[:8]).scans
    return None


@pytest.fixture
def look():
    with contextlib.closing(Reader()) as reader:
        yield lambda how, resource, places, last=False: list(reader.look(how, resource, places, last))


def test_zeros_at_the_end_of_an_open_file_are_not_believed_yet(look, tmp_path):
    lists = {DATA: FRAMES[:4] * np.uint16([0, 1, 0, 0])[:, None, None], "theta": np.array([0.0, 1, 0, 0])}
    frames, angles = (Resource(f"file://{tmp_path}/a.h5", HDF5, name) for name in lists)
    with writing(tmp_path / "a.h5", lists) as grow:
        grow(4)
        for how, resource in (Files.camera_ids, frames), (Files.angles, angles):
            assert [isinstance(one, Problem) for one in look(how, resource, range(5))] == [False] * 2 + [True] * 3
    assert look(Files.angles, angles, range(4)) == [0, 1, 0, 0]
    assert look(Files.camera_ids, frames, range(4)) == [None] * 4


def test_a_file_that_a_later_run_has_written_anew_gives_no_more_frames(look, tmp_path):
    resource, found = Resource(f"file://{tmp_path}/a.h5", HDF5, DATA), []
    for first in 0, 1:
        with h5py.File(tmp_path / "a.h5", "w") as file:
            file[DATA], file["theta"] = FRAMES[first:], ANGLES + first
        found += look(Files.pixels, resource, [first]) + look(Files.angles, resource._replace(part="theta"), [first])
    assert (found[0] == FRAMES[0]).all() and found[1] == 0
    assert all("written anew" in str(problem) for problem in found[2:])


def test_a_tiff_is_found_by_its_template_once_it_has_its_page(look, tmp_path):
    (folder := tmp_path / "a b").mkdir()
    tifffile.imwrite(folder / "rock_0007.tiff", FRAMES[7])
    (folder / "rock_0008.tiff").write_bytes(b"II*\0\0\0\0\0")
    whole, begun = look(Files.pixels, Resource(folder.as_uri(), TIFF, "rock_{:04d}.tiff"), [7, 8])
    assert (whole == FRAMES[7]).all() and isinstance(begun, Problem)
