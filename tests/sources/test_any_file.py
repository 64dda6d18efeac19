"""Whatever a file holds, it is read rightly or refused. Nothing crashes."""

import contextlib
from pathlib import PurePath

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from slicefarm.model.errors import Problem
from slicefarm.sources.files import Choices
from slicefarm.sources.files import names as tiff_names
from slicefarm.sources.files.angles import Angles
from slicefarm.sources.files.contents import AngleList, Contents, FrameIds, Rotation
from slicefarm.sources.files.readings import choose
from tests.sources.scan_files import PROJECTIONS, Read, dxchange, nxtomo, tiff_folder


class Told(Contents):
    def __init__(self, values, ids, rotation=None):
        super().__init__("scan")
        self.angles = lambda: None if values is None else AngleList(np.array(values, float), "deg", "theta")
        self.frames = lambda kind: []
        self.frame_ids = lambda camera: ids
        self.rotation = lambda: rotation


def angles_of(contents, count, choices):
    readings = Angles(contents, None, np.arange(count), np.ones(count, bool), choices).readings()
    return choose(readings, lambda candidates: []).degrees


@settings(derandomize=True, deadline=None)
@given(
    planned=st.integers(8, 40),
    lost=st.sets(st.integers(3, 39), max_size=6),
    flats_after=st.sets(st.integers(3, 39), max_size=2),
    told=st.sampled_from(["planned", "stored", "rotation"]),
)
@example(planned=8, lost={7}, flats_after=set(), told="planned")
def test_lost_frames_never_move_the_angle_of_another(planned, lost, flats_after, told):
    kept, ids, others, counter = [], [], [], 100
    for place in range(planned):
        counter += 1
        if place not in lost:
            kept.append(place), ids.append(counter)
        if place in flats_after:
            others += [counter + 1, counter + 2]
            counter += 2
    true = np.arange(planned) * 4.5
    values = {"planned": true, "stored": true[kept], "rotation": None}[told]
    contents = Told(values, FrameIds(ids, others, True), Rotation(0, 4.5, planned))
    try:
        assert angles_of(contents, len(kept), Choices()).tolist() == true[kept].tolist()
    except Problem:
        assert any(place in lost or place + 1 in lost for place in flats_after)


@settings(derandomize=True, deadline=None)
@given(
    values=st.none() | st.lists(st.floats() | st.sampled_from([0, 10, 20]), max_size=8),
    ids=st.lists(st.integers(-(2**31), 2**31) | st.integers(0, 12), min_size=1, max_size=6),
    others=st.lists(st.integers(0, 12), max_size=3),
    ends=st.none() | st.tuples(st.floats(), st.floats()),
    stopped_early=st.booleans(),
)
def test_any_angles_and_ids_give_an_angle_for_each_projection_or_a_refusal(values, ids, others, ends, stopped_early):
    contents = Told(values, FrameIds(sorted(ids), others))
    with contextlib.suppress(Problem):
        choices = Choices(angle_range=ends, stopped_early=stopped_early)
        assert np.isfinite(angles_of(contents, len(ids), choices)).sum() == len(ids)


@settings(derandomize=True, deadline=None)
@given(
    prefix=st.text("ab_ -.é01²", max_size=8).map(lambda text: f"p{text}p"),
    numbers=st.sets(st.integers(0, 99_999), min_size=2, max_size=9),
    width=st.integers(1, 6),
    joint=st.sampled_from(["", "_", "-", " ", "."]),
)
def test_any_numbered_names_are_one_series_in_order(prefix, numbers, width, joint):
    names = tiff_names.in_natural_order([PurePath(f"{prefix}{joint}{number:0{width}}.tif") for number in numbers])
    assert tiff_names.counters(names) == [sorted(numbers)]
    assert list(tiff_names.by_series(names).values()) == [tiff_names.by_kind(names)["projections"]] == [names]


@pytest.mark.parametrize("prefix", ["scan_2.", "scan - ", "run_-"])
def test_a_point_or_a_dash_before_a_counter_is_no_part_of_it(prefix):
    names = [PurePath(f"{prefix}{number}.tif") for number in range(1, 12)]
    assert tiff_names.in_natural_order(names[::-1]) == names
    assert tiff_names.counters(names) == [list(range(1, 12))]


@settings(derandomize=True, deadline=None)
@given(spoilt=st.lists(st.tuples(st.integers(0, 300), st.integers(0, 255)), min_size=1, max_size=4))
def test_a_tiff_file_with_spoilt_bytes_is_read_or_refused(tmp_path_factory, spoilt):
    folder = tmp_path_factory.getbasetemp() / "spoilt"
    path = tiff_folder(folder, compression="zlib" if spoilt[0][1] % 2 else None) / "proj_0.tif"
    content = bytearray(path.read_bytes())
    for place, byte in spoilt:
        content[place % len(content)] = byte
    path.write_bytes(content)
    with contextlib.suppress(Problem):
        assert np.array_equal(Read(folder).projections[-1], PROJECTIONS[-1])


ODD = st.sampled_from(
    [
        None,
        0,
        np.nan,
        "text",
        b"\xff",
        [],
        [[1, 2], [3, 4]],
        [1j],
        [True] * 16,
        np.zeros((2, 2, 2, 2)),
        np.zeros((3, 0, 7)),
    ]
)


@settings(derandomize=True, deadline=None)
@given(
    exchange=st.dictionaries(st.sampled_from(["data", "data_white", "data_dark", "theta"]), ODD, max_size=1),
    more=st.dictionaries(
        st.sampled_from(
            [
                "defaults/NDArrayUniqueId",
                "defaults/HDF5FrameLocation",
                "process/slicefarm/settings",
                "process/acquisition/dark_fields/dark_field_value",
                "process/acquisition/rotation/rotation_step",
            ]
        ),
        ODD,
    ),
    nexus=st.dictionaries(st.sampled_from(["data", "image_key", "image_key_control", "angles", "definition"]), ODD),
)
def test_an_hdf5_file_with_odd_datasets_is_read_or_refused(tmp_path_factory, exchange, more, nexus):
    path = tmp_path_factory.getbasetemp() / "odd.h5"
    for write in (lambda: dxchange(path, more, **exchange), lambda: nxtomo(path, **nexus)):
        with contextlib.suppress(Problem):
            assert Read(write()).projections.ndim == 3
