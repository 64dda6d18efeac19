"""Large uncompressed frames are read outside HDF5, with the pixels that it would give."""

import h5py
import numpy as np
import pytest

from slicefarm.sources.files.hdf5_plain import PlainFrames

SHAPE = 16, 600, 1024
FRAMES = np.random.default_rng(0).integers(1, 60_000, SHAPE, "u2")
BOX = range(5, 8), range(40, 590), range(1024)


@pytest.mark.parametrize("dtype", ["<u2", ">u2", "f4"])
@pytest.mark.parametrize("chunks", [None, (1, 600, 1024)])
def test_the_pixels_are_those_that_were_written_in_any_order(tmp_path, dtype, chunks):
    with h5py.File(tmp_path / "scan.h5", "w") as file:
        frames = file.create_dataset("data", SHAPE, dtype, chunks=chunks)
        for index in reversed(range(16)):
            frames[index] = FRAMES[index]
    with h5py.File(tmp_path / "scan.h5") as file:
        np.testing.assert_array_equal(PlainFrames.of(file["data"], []).read(BOX), FRAMES[5:8, 40:590])


def test_a_frame_that_was_never_written_or_is_cut_off_is_left_to_hdf5(tmp_path):
    with h5py.File(path := tmp_path / "scan.h5", "w") as file:
        file.create_dataset("data", SHAPE, "u2", chunks=(1, 600, 1024))[:7] = FRAMES[:7]
    with h5py.File(path) as file:
        plain, box = PlainFrames.of(file["data"], []), (range(6, 7), *BOX[1:])
        assert plain.read(BOX) is None and plain.read(box) is not None
        with path.open("r+b") as cut:
            cut.truncate(path.stat().st_size - 100_000)
        assert plain.read(box) is None


@pytest.mark.parametrize(
    ("of_file", "of_dataset"),
    [({"userblock_size": 512}, {}), ({}, {"chunks": (2, 600, 1024)}), ({}, {"chunks": (1, 300, 1024)})],
)
def test_other_layouts_are_left_to_hdf5(tmp_path, of_file, of_dataset):
    with h5py.File(tmp_path / "scan.h5", "w", **of_file) as file:
        assert PlainFrames.of(file.create_dataset("data", data=FRAMES, **of_dataset), []) is None
