"""Which frames and angles documents name."""

import numpy as np
import pytest
import tifffile

from slicefarm.bluesky.files import read
from slicefarm.bluesky.runs import STREAMS, InFile, Run
from slicefarm.model.errors import Problem

FRAME = {"shape": [2, 3]}


def run_with(streams=STREAMS, **keys_by_stream):
    run = Run("camera", "theta", streams)
    for name, keys in keys_by_stream.items():
        run.take("descriptor", {"uid": name, "name": name, "data_keys": keys})
    return run


def event(run, stream, seq_num, **data):
    return run.take("event", {"descriptor": stream, "seq_num": seq_num, "data": data})


def test_a_fly_scans_frames_wait_for_the_angles_of_another_stream():
    streams = {"fly": "projections", "panda": "projections"}
    run = run_with(streams, fly={"camera": {"shape": [1, 2, 3]}}, panda={"theta": {"units": "rad"}}, baseline={})
    run.take("stream_resource", resource := {"uid": "r", "data_key": "camera"})
    datum = {"descriptor": "fly", "stream_resource": "r", "indices": {"start": 7, "stop": 10}, "seq_nums": {"start": 1}}
    assert run.take("stream_datum", datum) == event(run, "baseline", 1, theta=9) == []
    found = run.take("event_page", {"descriptor": "panda", "seq_num": [1, 2], "data": {"theta": [0, np.pi / 2]}})
    assert [(one.number, one.pixels, one.angle * one.degrees) for one in found] == [
        (0, InFile(resource, 7), 0),
        (1, InFile(resource, 8), 90),
    ]
    with pytest.raises(Problem, match="1 projections came with no reading of theta"):
        run.require_angles()


def test_a_reading_of_flats_may_have_several_and_a_repeated_one_is_left_out():
    run, frames = run_with(flat={"camera": {"shape": [2, 2, 3]}}), np.arange(12).reshape(2, 2, 3)
    found = event(run, "flat", 2, camera=frames)
    assert [(one.kind, one.number, one.pixels[0, 0]) for one in found] == [("flats", 2, 0), ("flats", 3, 6)]
    assert event(run, "flat", 2, camera=frames + 1) == []


@pytest.mark.parametrize(
    ("keys", "words"),
    [
        ({"camera": FRAME | {"external": "FILESTORE:"}}, "no stream document"),
        ({"camera": {"shape": [4, 2, 3]}}, "several frames"),
        ({"theta": {"units": "mm"}}, "neither degrees"),
    ],
)
def test_what_cannot_be_a_projection_is_refused(keys, words):
    with pytest.raises(Problem, match=words):
        event(run_with(primary=keys), "primary", 1, **dict.fromkeys(keys, 0))


def test_two_streams_of_one_kind_are_refused():
    event(run := run_with(flat={"camera": FRAME}, flats={"camera": FRAME}), "flat", 1, camera=np.ones((2, 3)))
    with pytest.raises(Problem, match="both have flats"):
        event(run, "flats", 1, camera=np.ones((2, 3)))


def test_a_tiff_is_found_by_its_template(tmp_path):
    (folder := tmp_path / "a b").mkdir()
    tifffile.imwrite(folder / "rock_0007.tiff", frame := np.arange(10, dtype="u2").reshape(2, 5))
    resource = {"uri": folder.as_uri(), "mimetype": "multipart/related;type=image/tiff"}
    assert (read(InFile(resource | {"parameters": {"template": "rock_{:04d}.tiff"}}, 7)) == frame).all()
