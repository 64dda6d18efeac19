"""What HDF5 makes up for a part that is missing, or was never written, does not pass for the scan's."""

import ctypes

import h5py
import numpy as np
import pytest

from slicefarm.model.errors import Problem
from slicefarm.sources.files import Choices, open_scan
from slicefarm.sources.files.hdf5 import Hdf5Files
from slicefarm.sources.files.hdf5_frames import DatasetStack, frames_of
from tests.sources.scan_files import (
    ANGLES,
    DARKS,
    FLATS,
    KEYS,
    PROJECTIONS,
    STACK,
    STACK_ANGLES,
    Read,
    dxchange,
    nxtomo,
    write_hdf5,
)

CAME = [0, 1, 2, 5, 6, 7, 8, 9, 10, 11]


def in_two_files(folder, values):
    layout = h5py.VirtualLayout(values.shape, values.dtype)
    for name, part in ("a.h5", np.s_[:8]), ("b.h5", np.s_[8:]):
        write_hdf5(folder / name, {"x": values[part]})
        layout[part] = h5py.VirtualSource(name, "x", values[part].shape)
    return layout


@pytest.mark.parametrize(("name", "values"), [("angles", STACK_ANGLES), ("image_key", KEYS)])
def test_a_list_whose_source_is_missing_is_refused_by_name(h5, tmp_path, name, values):
    assert Read(nxtomo(h5, **{name: in_two_files(tmp_path, values)})).is_the_scan()
    (tmp_path / "b.h5").unlink()
    with pytest.raises(Problem, match=r"takes values from b\.h5, which is missing"):
        Read(h5)


@pytest.mark.parametrize("is_virtual", [False, True])
@pytest.mark.parametrize("frames", [12, 16])
def test_angles_that_were_never_written_are_refused_if_their_frames_were(h5, tmp_path, frames, is_virtual):
    angles = unwritten = {"shape": (16,), "dtype": float, "chunks": (4,)}
    if is_virtual:
        angles = h5py.VirtualLayout((16,), float)
        angles[:] = h5py.VirtualSource(write_hdf5(tmp_path / "a.h5", {"x": unwritten}).name, "x", (16,))
    nxtomo(h5, data={"shape": STACK.shape, "dtype": "u2", "chunks": (1, 5, 7)}, angles=angles)
    with h5py.File(h5, "a") as file, h5py.File(tmp_path / "a.h5", "a") as source:
        file["entry0000/instrument/detector/data"][:frames] = STACK[:frames]
        (source["x"] if is_virtual else file["entry0000/sample/rotation_angle"])[:12] = STACK_ANGLES[:12]
    if frames == 12:
        assert Read(h5).is_the_scan(slice(8))
    else:
        with pytest.raises(Problem, match="gives projection 8 the angle nan"):
            Read(h5)


def test_a_scan_is_not_taken_for_the_only_one_if_another_is_behind_a_broken_link(h5, tmp_path):
    nxtomo(tmp_path / "rod.nx")
    write_hdf5(h5, {name: h5py.ExternalLink(f"{name}.nx", "entry0000") for name in ("bone", "rod")})
    with pytest.raises(Problem, match=r"cannot be opened: bone\..*--entry"):
        Read(h5)
    assert Read(h5, entry="rod").is_the_scan()


@pytest.mark.parametrize("is_virtual", [False, True])
def test_a_missing_file_is_not_taken_from_another_data_set_in_the_working_directory(tmp_path, monkeypatch, is_virtual):
    data = h5py.ExternalLink("raw/a.h5", "x")
    if is_virtual:
        data = h5py.VirtualLayout(STACK.shape, STACK.dtype)
        data[:] = h5py.VirtualSource("raw/a.h5", "x", STACK.shape)
    for folder in "bone/raw", "rod":
        (tmp_path / folder).mkdir(parents=True)
    monkeypatch.chdir(tmp_path / "bone")
    write_hdf5(tmp_path / "bone/raw/a.h5", {"x": STACK})
    with pytest.raises(Problem, match=r"raw/a\.h5, which"):
        Read(nxtomo(tmp_path / "rod/rod.nx", data=data))
    for folder in "bone", "bone/raw":  # The second has its path from where it was written.
        assert Read(nxtomo(tmp_path / folder / "bone.nx", data=data)).is_the_scan()


def test_a_linked_scan_takes_no_angles_from_the_working_directory(tmp_path, monkeypatch):
    for name, angles in ("own", STACK_ANGLES), ("other", STACK_ANGLES + 30):
        (tmp_path / name).mkdir()
        nxtomo(tmp_path / name / "scan.nx", angles=in_two_files(tmp_path / name, angles))
    (link := tmp_path / "link.nx").symlink_to("own/scan.nx")
    assert Read(link).is_the_scan()
    monkeypatch.chdir(tmp_path / "other")
    with pytest.raises(Problem, match="would take the working directory's"):
        Read(link)


@pytest.mark.parametrize("spare_ids", [0, 2])
@pytest.mark.parametrize("chunks", [None, (1, 5, 7), (4, 5, 7)])
def test_the_ids_place_the_frames_of_a_stack_that_was_sized_for_the_plan(h5, chunks, spare_ids):
    ids = {"defaults/NDArrayUniqueId": [*np.add(CAME, 1), *[0] * spare_ids]}
    with h5py.File(dxchange(h5, ids, data={"shape": PROJECTIONS.shape, "dtype": "u2", "chunks": chunks}), "a") as file:
        file["exchange/data"][: len(CAME)] = PROJECTIONS[CAME]
    assert Read(h5).is_the_scan(CAME)


@pytest.mark.parametrize(("dtype", "fill"), [("u2", 65535), ("f4", np.nan)])
@pytest.mark.parametrize("chunks", [None, (1, 5, 7), (4, 5, 7)])
def test_frames_that_hold_only_the_fill_value_were_never_written(h5, chunks, dtype, fill):
    data = {"shape": PROJECTIONS.shape, "dtype": dtype, "chunks": chunks, "fillvalue": fill}
    with h5py.File(dxchange(h5, data=data, data_white=FLATS.astype(dtype), data_dark=DARKS.astype(dtype)), "a") as file:
        file["exchange/data"][:10] = PROJECTIONS[:10]
    assert (read := Read(h5)).is_the_scan(slice(10))
    assert "Incomplete" in read.notes


def test_ids_that_show_lost_frames_and_end_early_leave_even_angles_in_doubt(h5):
    dxchange(h5, {"defaults/NDArrayUniqueId": np.add(CAME[:6], 1)}, data=PROJECTIONS[CAME], theta=ANGLES[:10])
    with pytest.raises(Problem, match="shows lost frames, but ends before"):
        Read(h5)


def with_closing_darks(path, darks):
    keys = np.r_[[2] * len(darks), KEYS[2:], [2] * 3]
    data = np.concatenate([darks, FLATS, PROJECTIONS, np.zeros((3, 5, 7), "u2")])
    return nxtomo(path, data=data, image_key=keys, angles=(ANGLES, "degree"))


def test_darks_that_may_never_have_been_written_do_not_outvote_the_others(h5):
    with pytest.raises(Problem, match="If those were never written, add --skip-darks 2-4"):
        Read(with_closing_darks(h5, DARKS))
    assert list(Read(h5, skip_darks=(2, 3, 4)).settings.used("darks")) == [0, 1]
    assert len(Read(with_closing_darks(h5, FLATS)).darks) == 5, "Lit darks are left to the engine."


def test_closing_darks_of_zeros_get_a_note_if_there_are_no_others(h5):
    assert "dark level is taken as zero" in Read(with_closing_darks(h5, DARKS[:0])).notes


def test_a_frame_that_a_virtual_dataset_maps_only_in_part_is_lost(h5, tmp_path):
    source = h5py.VirtualSource(write_hdf5(tmp_path / "a.h5", {"x": PROJECTIONS}).name, "x", PROJECTIONS.shape)
    layout = h5py.VirtualLayout(PROJECTIONS.shape, "u2")
    layout[:, :2], layout[:9, 2:] = source[:, :2], source[:9, 2:]
    read = Read(dxchange(h5, data=layout))
    assert read.is_the_scan(slice(9)) and read.settings.lost_frames == 3


@pytest.mark.parametrize("name", ["transformations", "transformations/ry", "x_flipped"])
def test_a_flip_that_may_be_behind_a_broken_link_has_the_file_refused(h5, name):
    with pytest.raises(Problem, match=r"gone\.h5, which cannot be opened.*--as-stored"):
        Read(nxtomo(h5, **{name: h5py.ExternalLink("gone.h5", "x")}))
    assert Read(h5, as_stored=True).is_the_scan()


def test_only_the_wanted_frames_are_searched_for_a_fill_value(h5, monkeypatch):
    dxchange(h5, data={"data": PROJECTIONS, "fillvalue": 65535})
    asked, read = set(), DatasetStack.read
    monkeypatch.setattr(DatasetStack, "read", lambda stack, index, rows: asked.add(index) or read(stack, index, rows))
    with h5py.File(h5) as file:
        assert all(frames_of(file["exchange/data"], Hdf5Files(), [7]))
    assert asked == {7}


def test_a_stack_whose_fill_value_is_undefined_is_read(h5):
    layout, u2 = h5py.h5p.create(h5py.h5p.DATASET_CREATE), h5py.h5t.NATIVE_UINT16
    layout.set_chunk((4, 5, 7))
    # h5py cannot do this, but the library that it has loaded can.
    ctypes.CDLL(h5py.h5p.__file__).H5Pset_fill_value(ctypes.c_int64(layout.id), ctypes.c_int64(u2.id), None)
    assert layout.fill_value_defined() == h5py.h5d.FILL_VALUE_UNDEFINED
    with h5py.File(dxchange(h5), "a") as file:
        del file["exchange/data"]
        h5py.h5d.create(file["exchange"].id, b"data", u2, h5py.h5s.create_simple(PROJECTIONS.shape), dcpl=layout)
        file["exchange/data"][...] = PROJECTIONS
    assert Read(h5).is_the_scan()


def test_the_search_for_a_fill_value_leaves_damage_to_those_who_need_that_row(h5):
    dxchange(h5, data={"data": PROJECTIONS, "chunks": (4, 1, 7), "compression": "gzip", "fillvalue": 65535})
    with h5py.File(h5, "a") as file:
        file["exchange/data"].id.write_direct_chunk((4, 0, 0), b"damaged" * 9)
    with open_scan(h5, Choices()) as scan:
        np.testing.assert_array_equal(scan.read_band("projections", range(12), range(2, 4)), PROJECTIONS[:, 2:4])
    with pytest.raises(Problem, match="damaged"):
        Read(h5)


def test_the_source_of_virtual_angles_is_not_opened_for_each_of_them(tmp_path, monkeypatch):
    source = h5py.VirtualSource(write_hdf5(tmp_path / "a.h5", {"x": STACK_ANGLES}).name, "x", STACK_ANGLES.shape)
    opened, counts, open_file = [], [], h5py.File.__init__
    monkeypatch.setattr(
        h5py.File, "__init__", lambda file, name, *a, **k: opened.append(name) or open_file(file, name, *a, **k)
    )
    for step in len(STACK_ANGLES), 1:
        layout = h5py.VirtualLayout(STACK_ANGLES.shape, STACK_ANGLES.dtype)
        for first in range(0, len(STACK_ANGLES), step):
            layout[first : first + step] = source[first : first + step]
        path = nxtomo(tmp_path / f"{step}.nx", angles=layout)
        opened.clear()
        assert Read(path).is_the_scan()
        counts.append(opened.count(tmp_path / "a.h5"))
    assert counts[0] == counts[1] > 0


def test_unwritten_frames_show_although_their_chunks_were_allocated_early(h5):
    (early := h5py.h5p.create(h5py.h5p.DATASET_CREATE)).set_alloc_time(h5py.h5d.ALLOC_TIME_EARLY)
    data = {"shape": PROJECTIONS.shape, "dtype": "u2", "chunks": (1, 5, 7), "fillvalue": 65535, "dcpl": early}
    with h5py.File(dxchange(h5, data=data), "a") as file:
        file["exchange/data"][:10] = PROJECTIONS[:10]
    assert Read(h5).is_the_scan(slice(10))


def test_only_small_compressed_frames_are_searched_for_a_fill_value(h5, monkeypatch):
    (early := h5py.h5p.create(h5py.h5p.DATASET_CREATE)).set_alloc_time(h5py.h5d.ALLOC_TIME_EARLY)
    data = {"shape": (12, 40, 64), "dtype": "u2", "chunks": (1, 40, 64), "fillvalue": 65535, "compression": "gzip"}
    asked, read = set(), DatasetStack.read
    monkeypatch.setattr(DatasetStack, "read", lambda stack, index, rows: asked.add(index) or read(stack, index, rows))
    with h5py.File(dxchange(h5, data=data | {"dcpl": early}), "a") as file, Hdf5Files() as files:
        file["exchange/data"][CAME] = np.random.default_rng(2).poisson(900, (len(CAME), 40, 64))
        assert [frame.number for frame in frames_of(file["exchange/data"], files) if frame] == CAME
    assert asked == {3, 4}


def test_unwritten_darks_at_the_start_of_a_stack_are_no_constant_that_was_meant(h5):
    with h5py.File(nxtomo(h5, data={"shape": STACK.shape, "dtype": "u2", "fillvalue": 65535}), "a") as file:
        file["entry0000/instrument/detector/data"][len(DARKS) :] = STACK[len(DARKS) :]
    assert len(Read(h5).darks) == 0


def test_frames_that_are_mapped_over_others_are_the_ones_that_count(h5, tmp_path):
    first_try = PROJECTIONS[[0, 1, 2, 2, 2, *range(5, 12)]]
    write_hdf5(tmp_path / "a.h5", {"first": first_try, "again": PROJECTIONS[3:5]})
    layout = h5py.VirtualLayout(PROJECTIONS.shape, "u2")
    layout[:] = h5py.VirtualSource("a.h5", "first", PROJECTIONS.shape)
    layout[3:5] = h5py.VirtualSource("a.h5", "again", PROJECTIONS[3:5].shape)
    assert Read(dxchange(h5, data=layout)).is_the_scan()


def in_numbered_files(path, block):
    for number, first in enumerate(range(0, len(PROJECTIONS), block)):
        write_hdf5(path.with_name(f"part_{number}.h5"), {"x": PROJECTIONS[first : first + block]})
    unlimited, layout = h5py.h5s.UNLIMITED, h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    space = h5py.h5s.create_simple((0, 5, 7), (unlimited, 5, 7))
    space.select_hyperslab((0, 0, 0), (unlimited, 1, 1), (block, 1, 1), (block, 5, 7))
    layout.set_virtual(space, b"part_%b.h5", b"x", h5py.h5s.create_simple((block, 5, 7)))
    with h5py.File(dxchange(path, data=None), "a") as file:
        h5py.h5d.create(file["exchange"].id, b"data", h5py.h5t.NATIVE_UINT16, space, dcpl=layout)
    return path


@pytest.mark.parametrize("gone", [0, 2])
def test_a_gap_in_a_numbered_series_of_sources_is_refused_by_name(h5, gone):
    assert Read(in_numbered_files(h5, 3)).is_the_scan()
    h5.with_name(f"part_{gone}.h5").unlink()
    with pytest.raises(Problem, match=rf"part_{gone}\.h5, which is missing"):
        Read(h5)


def test_a_missing_source_that_may_grow_is_refused_by_name(h5, tmp_path):
    growing, unlimited = (None, 5, 7), h5py.h5s.UNLIMITED
    write_hdf5(tmp_path / "a.h5", {"x": {"data": DARKS, "maxshape": growing}})
    layout = h5py.VirtualLayout(DARKS.shape, "u2", maxshape=growing)
    layout[:unlimited] = h5py.VirtualSource("a.h5", "x", DARKS.shape, maxshape=growing)[:unlimited]
    assert Read(dxchange(h5, data_dark=layout)).is_the_scan()
    (tmp_path / "a.h5").unlink()
    with pytest.raises(Problem, match=r"a\.h5, which is missing"):
        Read(h5)


@pytest.mark.parametrize("chunks", [None, (8,)])
def test_a_fill_value_far_from_the_angles_is_none_of_them(h5, chunks):
    for fill in 15, 165:
        theta = {"data": ANGLES, "chunks": chunks, "fillvalue": fill}
        assert Read(dxchange(h5, theta=theta), angle_units="degrees").is_the_scan()
    dxchange(h5, theta={"data": [*ANGLES[:11], -9999], "chunks": chunks, "fillvalue": -9999})
    with pytest.raises(Problem, match="the angle -9999 to projections 11,"):
        Read(h5)


def with_retakes(path, modules, were_written):
    """Frames 3 and 4 were taken again. `modules` are the rows of each mapping."""
    first = {"shape": PROJECTIONS.shape, "dtype": "u2", "chunks": (1, 5, 7)}
    with h5py.File(write_hdf5(path.with_name("a.h5"), {"first": first, "again": PROJECTIONS[3:5]}), "a") as file:
        for index in range(12) if were_written else CAME:
            file["first"][index] = PROJECTIONS[index if index in CAME else 0]
    layout = h5py.VirtualLayout(PROJECTIONS.shape, "u2")
    for rows in modules:
        layout[:, rows] = h5py.VirtualSource("a.h5", "first", PROJECTIONS.shape)[:, rows]
        layout[3:5, rows] = h5py.VirtualSource("a.h5", "again", (2, 5, 7))[:, rows]
    return dxchange(path, data=layout)


def test_retakes_count_although_the_frames_beneath_were_never_written(h5):
    assert Read(with_retakes(h5, [np.s_[:]], were_written=False)).is_the_scan()


def test_retakes_of_modules_with_a_gap_leave_the_other_frames_whole(h5):
    read = Read(with_retakes(h5, [np.s_[:2], np.s_[3:]], were_written=True))
    np.testing.assert_array_equal(np.delete(read.projections, 2, 1), np.delete(PROJECTIONS, 2, 1))


def test_retakes_of_single_modules_count_although_the_frames_beneath_were_never_written(h5):
    assert Read(with_retakes(h5, [np.s_[:2], np.s_[2:]], were_written=False)).is_the_scan()


@pytest.mark.parametrize("order", [(0, 1, 2), (1, 0, 2)], ids=["frames", "sinograms"])
@pytest.mark.parametrize("seed", range(15))
def test_a_frame_counts_if_hdf5_reads_all_its_modules_from_written_sources(h5, seed, order):
    """Two modules with a gap between them, and then retakes of either or of whole frames, each with holes."""
    random, modules = np.random.default_rng(seed), [np.s_[:2], np.s_[3:]]
    layout = h5py.VirtualLayout(PROJECTIONS.transpose(order).shape, "u2")
    for number, rows in enumerate([*modules, *random.choice([*modules, np.s_[:]], 3)]):
        frames = np.s_[: 12 - number] if number < 2 else slice(*sorted(random.choice(13, 2, replace=False)))
        part = PROJECTIONS[frames, rows]
        with h5py.File(h5.with_name("a.h5"), "a") as file:
            shape, chunks = (some.transpose(order).shape for some in (part, part[:1]))
            source = file.create_dataset(str(number), shape, "u2", chunks=chunks)
            for k in np.flatnonzero(random.random(len(part)) < 0.8):
                source[np.s_[:, k] if order[0] else k] = part[k]
            layout[(rows, frames) if order[0] else (frames, rows)] = h5py.VirtualSource(source)
    with h5py.File(dxchange(h5, data=layout), "a") as file:
        file["exchange/data"].attrs["axes"] = "y:theta:x" if order[0] else "theta:y:x"
        whole = np.delete(file["exchange/data"][()].transpose(order), 2, 1).all(axis=(1, 2))
    read = Read(h5)
    assert read.settings.angles_deg == tuple(ANGLES[whole])
    np.testing.assert_array_equal(np.delete(read.projections, 2, 1), np.delete(PROJECTIONS[whole], 2, 1))
