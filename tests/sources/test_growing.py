"""HDF5 gives a virtual dataset that can grow the length of the sources that it finds, in whole blocks."""

import h5py
import numpy as np
import pytest
from h5py.h5s import UNLIMITED

from slicefarm.model.errors import Problem
from tests.sources.scan_files import ANGLES, DARKS, FLATS, PROJECTIONS, STACK, STACK_ANGLES, Read, dxchange, write_hdf5


def add_series(path, name, values, block, file_name="part_%b.h5", inner=None):
    inner, sides, ones = inner or name, values.shape[1:], (1,) * (values.ndim - 1)
    for number, first in enumerate(range(0, len(values), block)):
        (part := path.parent / file_name.replace("%b", str(number))).parent.mkdir(exist_ok=True)
        write_hdf5(part, {inner.replace("%b", str(number)): values[first:][:block]}, "a")
    space, source = h5py.h5s.create_simple((0, *sides), (UNLIMITED, *sides)), h5py.h5s.create_simple((block, *sides))
    space.select_hyperslab((0,) * values.ndim, (UNLIMITED, *ones), (block, *ones), (block, *sides))
    source.select_hyperslab((0,) * values.ndim, (1, *ones), None, (block, *sides))
    layout = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    layout.set_virtual(space, file_name.encode(), inner.encode(), source)
    with h5py.File(path, "a") as file:
        h5py.h5d.create(
            file.require_group("exchange").id, name.encode(), h5py.h5t.py_create(values.dtype), space, layout
        )
    return path


@pytest.mark.parametrize("gone", [0, 3])
@pytest.mark.parametrize("pattern", ["part_%b.h5", "raw_%b/part.h5"])
@pytest.mark.parametrize(("name", "values"), [("data", PROJECTIONS), ("theta", ANGLES)])
def test_a_gap_in_a_series_of_files_is_refused_by_name(h5, name, values, pattern, gone):
    choices = {"angle_range": (0, 165)} if name == "data" else {"angle_units": "degrees"}
    assert Read(add_series(dxchange(h5, **{name: None}), name, values, 2, pattern), **choices).is_the_scan()
    (h5.parent / (file_name := pattern.replace("%b", str(gone)))).unlink()
    with pytest.raises(Problem, match=f"{file_name}, which is missing"):
        Read(h5, **choices)


def test_a_gap_in_a_series_of_datasets_is_refused_by_name(h5):
    assert Read(add_series(dxchange(h5, data=None), "data", PROJECTIONS, 2, "raw.h5", "a/part%b")).is_the_scan()
    with h5py.File(h5.parent / "raw.h5", "a") as file:
        del file["a/part4"]
    with pytest.raises(Problem, match=r"a/part4 in raw\.h5, which is missing"):
        Read(h5, angle_range=(0, 165))


def test_other_files_that_are_named_like_a_series_are_no_part_of_it(h5):
    add_series(dxchange(h5, data=None), "data", PROJECTIONS, 4)
    write_hdf5(h5.parent / "part_3.h5", {})
    write_hdf5(h5.parent / "part_7.h5", {"other": 1})
    write_hdf5(h5.parent / "part_009.h5", {"data": PROJECTIONS})
    (h5.parent / "part_8.h5").write_text("notes")
    assert Read(h5).is_the_scan()


def test_the_missing_source_of_darks_that_can_grow_is_refused_by_name(h5):
    layout = h5py.VirtualLayout(DARKS.shape, "u2", maxshape=(None, 5, 7))
    layout[:UNLIMITED] = h5py.VirtualSource("darks.h5", "x", DARKS.shape, maxshape=(None, 5, 7))[:UNLIMITED]
    darks = write_hdf5(h5.parent / "darks.h5", {"x": {"data": DARKS, "maxshape": (None, 5, 7)}})
    assert Read(dxchange(h5, data_dark=layout)).is_the_scan()
    moved = darks.rename(darks.with_name("moved.h5"))
    with pytest.raises(Problem, match=r"darks\.h5, which is missing"):
        Read(h5)
    assert Read(h5, darks=f"{moved}::x").is_the_scan()


@pytest.mark.parametrize("choices", [{"angle_units": "degrees"}, {"angle_range": (0, 165)}])
@pytest.mark.parametrize("angles_too", [False, True])
def test_a_short_last_source_ends_a_scan_that_has_no_more_angles(h5, angles_too, choices):
    add_series(dxchange(h5, data=None, **{"theta": None} if angles_too else {}), "data", PROJECTIONS, 5)
    if angles_too:
        add_series(h5, "theta", ANGLES, 5)
    read = Read(h5, **choices)
    assert read.is_the_scan() and not read.settings.lost_frames


@pytest.mark.parametrize("choices", [{}, {"angle_range": (0, 165)}])
def test_a_short_last_source_has_lost_frames_if_the_angles_go_on(h5, choices):
    read = Read(add_series(dxchange(h5, data=None), "data", PROJECTIONS[:10], 4), **choices)
    assert read.is_the_scan(slice(10)) and read.settings.lost_frames == 2


@pytest.mark.parametrize("projections", [None, "exchange/raw1"])
def test_a_range_alone_does_not_say_whether_a_short_last_source_is_whole(h5, projections):
    name, choices = ("raw1", {"projections": projections, "flat_value": 1}) if projections else ("data", {})
    add_series(h5 if projections else dxchange(h5, data=None, theta=None), name, PROJECTIONS, 5)
    with pytest.raises(Problem, match="for 12 projections or for 15"):
        Read(h5, angle_range=(0, 165), **choices)
    np.savetxt(angles := h5.with_name("list.txt"), ANGLES, header="degrees")
    read = Read(h5, angles=str(angles), **choices)
    assert read.settings.angles_deg == tuple(ANGLES) and not read.settings.lost_frames


def test_a_range_is_refused_if_the_picked_frames_are_as_many_as_the_last_source_lacks(h5):
    add_series(dxchange(h5, data=None, theta=(STACK_ANGLES, "degrees")), "data", STACK, 5)
    with pytest.raises(Problem, match="for 12 projections or for 16"):
        Read(h5, darks="0:2", flats="2:4", angle_range=(0, 165))


def with_filled_angles(path, written):
    """In a series of two sources. Only so many of the second's six were written."""
    add_series(dxchange(path, theta=None), "theta", ANGLES, 6)
    last = {"data": [*ANGLES[6:][:written], *[-9999] * (6 - written)], "fillvalue": -9999}
    write_hdf5(path.with_name("part_1.h5"), {"theta": last})
    return path


def test_a_stray_fill_value_in_a_series_of_angles_is_none_of_them(h5):
    assert Read(with_filled_angles(h5, 6), angle_units="degrees").is_the_scan()
    (h5.parent / "cut").mkdir()
    with pytest.raises(Problem, match="the angle -9999 to projections 10 to 11"):
        Read(with_filled_angles(h5.parent / "cut" / h5.name, 4), angle_units="degrees")


def test_a_short_last_source_of_flats_has_lost_none(h5):
    read = Read(add_series(dxchange(h5, data_white=None), "data_white", FLATS, 3))
    assert read.is_the_scan() and not read.notes


@pytest.mark.parametrize("closing", [False, True])
def test_nor_has_one_of_a_stack_from_which_the_flats_are_picked(h5, closing):
    stack, angles = (np.roll(some, -4 * closing, axis=0) for some in (STACK, STACK_ANGLES))
    add_series(dxchange(h5, data=None, theta=(angles, "degrees")), "data", stack, 7)
    read = Read(h5, **{"darks": "12:14", "flats": "14:"} if closing else {"darks": ":2", "flats": "2:4"})
    assert read.is_the_scan() and "never" not in read.notes


@pytest.mark.parametrize("block", [6, 4])
def test_a_writer_needs_no_file_if_the_angles_show_that_its_turn_never_came(h5, block):
    layout = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    for writer in range(3):
        frames = {"data": PROJECTIONS[block * writer :][:block], "maxshape": (None, 5, 7)}
        space, source = (h5py.h5s.create_simple((0, 5, 7), (UNLIMITED, 5, 7)) for _ in range(2))
        space.select_hyperslab((block * writer, 0, 0), (UNLIMITED, 1, 1), (3 * block, 1, 1), (block, 5, 7))
        source.select_hyperslab((0, 0, 0), (1, 1, 1), None, (UNLIMITED, 5, 7))
        layout.set_virtual(space, write_hdf5(h5.with_name(f"w{writer}.h5"), {"x": frames}).name.encode(), b"x", source)
    with h5py.File(dxchange(h5, data=None), "a") as file:
        h5py.h5d.create(file["exchange"].id, b"data", h5py.h5t.NATIVE_UINT16, source, dcpl=layout)
    assert Read(h5).is_the_scan()
    h5.with_name("w2.h5").unlink()
    for choices in {}, {"angle_range": (0, 165)}:
        if block == 6:
            assert Read(h5, **choices).is_the_scan()
            continue
        with pytest.raises(Problem, match=r"w2\.h5, which is missing"):
            Read(h5, **choices)
