"""However HDF5 keeps the frames, they read the same, and none is ever made up of fill values."""

import collections
import ctypes

import h5py
import hdf5plugin
import numpy as np
import pytest

from slicefarm.model.errors import Problem
from slicefarm.sources.files import Choices, open_scan
from slicefarm.sources.files.contents import Frame
from slicefarm.sources.files.unpacked import unpacked_once
from tests.sources.scan_files import DARKS, FLATS, PROJECTIONS, STACK, Read, dxchange, nxtomo, tiffs, write_hdf5

FILTERS = {
    "none": {},
    "gzip": {"compression": "gzip"},
    "shuffled gzip": {"compression": "gzip", "shuffle": True},
    "checked gzip": {"compression": "gzip", "fletcher32": True},
    "lzf": {"compression": "lzf"},
    "bitshuffle": hdf5plugin.Bitshuffle(),
    "lz4": hdf5plugin.LZ4(),
    "blosc": hdf5plugin.Blosc(),
    "zstd": hdf5plugin.Zstd(),
}


@pytest.mark.parametrize("name", FILTERS)
@pytest.mark.parametrize("chunks", [(1, 5, 7), (1, 2, 7), (5, 2, 3), (12, 1, 7)])
def test_every_filter_and_chunk_shape(h5, name, chunks, monkeypatch):
    monkeypatch.setattr("slicefarm.sources.files.hdf5.SLAB_BYTES", PROJECTIONS[:7].nbytes)
    assert Read(dxchange(h5, data={"data": PROJECTIONS.astype(">u2"), "chunks": chunks, **FILTERS[name]})).is_the_scan()


def test_gzip_chunks_at_the_edge_may_be_stored_unfiltered(h5):
    creation, dont_filter_partial_chunks = h5py.h5p.create(h5py.h5p.DATASET_CREATE), 2
    creation.set_chunk((1, 2, 7))
    creation.set_deflate(1)
    set_options = ctypes.CDLL(h5py.h5p.__file__).H5Pset_chunk_opts  # h5py has no word for it.
    assert set_options(ctypes.c_int64(creation.id), dont_filter_partial_chunks) == 0
    with h5py.File(dxchange(h5), "a", libver="latest") as file:
        del file["exchange/data"]
        space = h5py.h5s.create_simple(PROJECTIONS.shape)
        h5py.h5d.create(file["exchange"].id, b"data", h5py.h5t.py_create(PROJECTIONS.dtype), space, creation)
        file["exchange/data"][...] = PROJECTIONS
    with h5py.File(h5) as file:
        assert file["exchange/data"].id.read_direct_chunk((0, 4, 0))[1].startswith(PROJECTIONS[0, 4].tobytes())
    assert Read(h5).is_the_scan()


def test_a_damaged_chunk_is_an_error(h5):
    with h5py.File(dxchange(h5, data={"data": PROJECTIONS, "chunks": (1, 5, 7), "compression": "gzip"}), "a") as file:
        file["exchange/data"].id.write_direct_chunk((3, 0, 0), b"not gzip at all")
    with pytest.raises(Problem, match="damaged"):
        Read(h5)


def test_sinograms_are_read_by_their_axes(h5):
    with h5py.File(dxchange(h5, data=PROJECTIONS.swapaxes(0, 1), data_white=FLATS.swapaxes(0, 1)), "a") as file:
        file["exchange/data"].attrs["axes"] = "y:theta:x"
        file["exchange/data_white"].attrs["axes"] = "y:theta_white:x"
    assert Read(h5).is_the_scan()


@pytest.mark.parametrize("chunks", [(1, 5, 7), (1, 2, 7), (2, 5, 7)])
def test_frames_without_chunks_are_lost_whatever_the_fill_value(h5, chunks):
    kept = [0, 1, 4, 5, 6, 7, 8, 9]
    empty = {"shape": PROJECTIONS.shape, "dtype": "u2", "chunks": chunks, "compression": "gzip", "fillvalue": 7}
    with h5py.File(dxchange(h5, data=empty), "a") as file:
        file["exchange/data"][kept] = PROJECTIONS[kept]
        if chunks[1] == 2:
            file["exchange/data"][2, :2] = 1
    read = Read(h5)
    assert read.is_the_scan(kept)
    assert "2 to 3, 10 to 11" in read.notes


@pytest.mark.parametrize("storage", [*FILTERS, "shared chunks", "tiles", "tiff lzw", "tiff packbits"])
def test_frames_of_zeros_are_lost_however_they_are_stored(h5, tmp_path, storage, monkeypatch):
    frames, kept = np.random.default_rng(2).poisson(900, (12, 40, 64)).astype("u2"), [1, 2, 3, 6, 7, 8, 9, 10]
    frames[np.setdiff1d(range(12), kept)] = 0
    if storage.startswith("tiff"):
        tiffs(path := tmp_path / "scan", "p_{}.tif", frames, compression=storage.split()[1])
    else:
        chunks = {"shared chunks": (5, 8, 64), "tiles": (1, 16, 16)}.get(storage, (1, 40, 64))
        data = {"data": frames, "chunks": chunks, **FILTERS.get(storage, FILTERS["gzip"])}
        path = dxchange(h5, data=data, data_dark=None)
    looked_at, is_blank = [], Frame.is_blank
    monkeypatch.setattr(Frame, "is_blank", lambda frame: looked_at.append(frame) or is_blank(frame))
    read = Read(path, flat_value=1000, angle_range=(0, 165))
    assert np.array_equal(read.projections, frames)
    assert read.settings.used("projections") == kept
    assert read.settings.chosen.angles_deg == tuple(15.0 * index for index in kept)
    assert "Incomplete: 4 of 12 projections were lost or never taken (counting from 0: 0, 4 to 5, 11)" in read.notes
    assert len(looked_at) == (12 if storage == "shared chunks" else 4)


def virtual(folder, parts):
    """Each part is where it goes in the stack. It gets a file of its own."""
    layout = h5py.VirtualLayout(STACK.shape, "u2")
    for number, where in enumerate(parts):
        write_hdf5(folder / f"part{number}.h5", {"data": {"data": STACK[where], "compression": "gzip"}})
        layout[where] = h5py.VirtualSource(f"part{number}.h5", "data", STACK[where].shape)
    return nxtomo(folder / "scan.nx", data=layout)


@pytest.mark.parametrize(
    "parts",
    [
        [np.s_[:2], np.s_[2:9], np.s_[9:]],
        [np.s_[::2], np.s_[1::2]],
        [np.s_[:, :2], np.s_[:, 2:]],
        [np.s_[k] for k in range(16)],
    ],
)
def test_a_virtual_dataset_needs_every_source(tmp_path, parts):
    path = virtual(tmp_path, parts)
    assert Read(path).is_the_scan()
    (tmp_path / "part1.h5").unlink()
    with pytest.raises(Problem, match=r"part1.h5, which is missing"):
        Read(path)
    write_hdf5(tmp_path / "part1.h5", {"other": 1})
    with pytest.raises(Problem, match=r"part1.h5 has no /data"):
        Read(path)


def test_a_source_that_is_not_needed_may_be_missing(tmp_path):
    path = virtual(tmp_path, [np.s_[:2], np.s_[2:]])
    (tmp_path / "part0.h5").unlink()
    assert Read(path, darks=f"{write_hdf5(tmp_path / 'd.h5', {'d': DARKS})}::d").is_the_scan()


def test_frames_that_no_source_has_are_lost(tmp_path):
    path = virtual(tmp_path, [np.s_[:6], np.s_[7:]])
    write_hdf5(tmp_path / "part1.h5", {"data": STACK[7:-2]})
    assert Read(path).is_the_scan([0, 1, 3, 4, 5, 6, 7, 8, 9])


def test_a_virtual_dataset_may_take_a_part_of_its_source(h5):
    larger = np.pad(PROJECTIONS, ((3, 1), (0, 0), (0, 0)), constant_values=9)
    for source, where in ((larger, np.s_[3:15]), (np.pad(larger, ((0, 0), (1, 1), (2, 0))), np.s_[3:15, 1:6, 2:])):
        layout = h5py.VirtualLayout(PROJECTIONS.shape, "u2")
        layout[:] = h5py.VirtualSource(".", "raw", source.shape)[where]
        assert Read(dxchange(h5, {"raw": source}, data=layout)).is_the_scan()


def test_a_virtual_dataset_may_grow_with_a_series_of_files(h5, tmp_path):
    for number in range(3):
        write_hdf5(tmp_path / f"part{number}.h5", {"data": PROJECTIONS[4 * number :][:4]})
    space = h5py.h5s.create_simple((0, 5, 7), (h5py.h5s.UNLIMITED, 5, 7))
    space.select_hyperslab((0, 0, 0), (h5py.h5s.UNLIMITED, 1, 1), (4, 1, 1), (4, 5, 7))
    layout = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    layout.set_virtual(space, b"part%b.h5", b"data", h5py.h5s.create_simple((4, 5, 7)))
    with h5py.File(dxchange(h5, data=None), "a") as file:
        h5py.h5d.create(file["exchange"].id, b"data", h5py.h5t.STD_U16LE, space, layout)
    assert Read(h5).is_the_scan()


@pytest.mark.parametrize(("spare_bytes", "reads"), [(0, 1), (1 << 62, 3)])
def test_bands_unpack_each_frame_once_if_there_is_room(h5, tmp_path, spare_bytes, reads):
    with open_scan(dxchange(h5), Choices()) as scan:
        counts, read_band = collections.Counter(), scan.read_band
        scan.read_band = lambda kind, frames, rows: counts.update(frames) or read_band(kind, frames, rows)
        with unpacked_once(scan, range(1, 5), tmp_path, 3, spare_bytes) as source:
            bands = [
                source.read_band("projections", range(12), rows) for rows in (range(1, 2), range(2, 4), range(4, 5))
            ]
            assert list(tmp_path.iterdir()) == [h5]
    assert np.array_equal(np.concatenate(bands, axis=1), PROJECTIONS[:, 1:])
    assert counts == dict.fromkeys(range(12), reads)


@pytest.mark.parametrize("name", ["data", "data_white", "theta"])
def test_a_raw_file_that_is_cut_short_is_not_read_as_zeros(h5, tmp_path, name):
    values = {"data": PROJECTIONS, "data_white": FLATS, "theta": np.arange(12) * 15.0}[name]
    first, last = tmp_path / "first.raw", tmp_path / "last.raw"
    pieces = [(str(first), 0, 40), (str(last), 8, h5py.h5f.UNLIMITED)]
    assert Read(dxchange(h5, **{name: {"data": values, "external": pieces}})).is_the_scan()
    last.write_bytes(last.read_bytes()[:-2])
    with pytest.raises(Problem, match=r"last\.raw, which is missing or cut short"):
        Read(h5)
