"""Files as detectors' own writers leave them."""

import subprocess
import sys

import h5py
import hdf5plugin
import numpy as np
import pytest

from slicefarm.model.errors import Problem
from tests.sources.scan_files import FLATS, PROJECTIONS, Read, dxchange, write_hdf5

RANGE = {"angle_range": (0, 165)}


def master(folder, name, frames, each=5, joined=False):
    gain = "entry/instrument/detector/detectorSpecific/flatfield"
    datasets, layout = {gain: np.ones((5, 7), "f4")}, h5py.VirtualLayout(frames.shape, frames.dtype)
    for number, first in enumerate(range(0, len(frames), each), 1):
        data = {"data": (part := frames[first:][:each]), "chunks": part[:1].shape, **hdf5plugin.Bitshuffle()}
        file = write_hdf5(folder / f"{name}_data_{number:06}.h5", {"entry/data/data": data}).name
        datasets[f"entry/data/data_{number:06}"] = h5py.ExternalLink(file, "/entry/data/data")
        layout[first : first + len(part)] = h5py.VirtualSource(file, "/entry/data/data", part.shape)
    more = {"entry/definition": "NXmx", "entry/data/data": layout} if joined else {}
    return write_hdf5(folder / f"{name}_master.h5", datasets | more)


@pytest.mark.parametrize("joined", [False, True])
@pytest.mark.parametrize("each", [1, 5, 100])
@pytest.mark.parametrize("axes", [np.s_[:], np.s_[:, None]], ids=["plain", "one threshold"])
def test_a_dectris_master_is_read_with_all_its_data_files(tmp_path, axes, each, joined):
    path, flats = (
        master(tmp_path, name, some[axes], each, joined) for name, some in (("rock", PROJECTIONS), ("flat", FLATS))
    )
    for projections in None, "/entry/data/data_*", "/entry/data" + "/data" * joined:
        read = Read(path, projections=projections, flats=str(flats), **RANGE)
        assert np.array_equal(read.projections, PROJECTIONS) and np.array_equal(read.flats, FLATS)
    with pytest.raises(Problem, match="has no flats"):  # The detector's gain is none.
        Read(path, **RANGE)


@pytest.mark.parametrize("joined", [False, True])
@pytest.mark.parametrize("each", [1, 5, 11])
def test_one_of_two_thresholds_must_be_selected(tmp_path, each, joined):
    path = master(tmp_path, "rock", np.stack([PROJECTIONS + 1, PROJECTIONS], 1), each, joined)
    with pytest.raises(Problem, match="--select axis1=0"):
        Read(path, flat_value=1, **RANGE)
    assert np.array_equal(Read(path, select="axis1=1", flat_value=1, **RANGE).projections, PROJECTIONS)


@pytest.mark.parametrize("gone", [1, 2, 3])
def test_a_missing_data_file_is_named(tmp_path, gone):
    path = master(tmp_path, "rock", PROJECTIONS)
    (tmp_path / (name := f"rock_data_{gone:06}.h5")).unlink()
    with pytest.raises(Problem, match=name):
        Read(path, flat_value=1, stopped_early=gone < 3, **RANGE)
    if gone == 3:
        with pytest.raises(Problem, match="ends where 12 projections would"):
            Read(path, flat_value=1, stopped_early=True, **RANGE)
        read = Read(path, flat_value=1, stopped_early=True, angle_range=(0, 135))
        assert np.array_equal(read.projections, PROJECTIONS[:10])


def test_a_nexus_file_of_another_definition_has_its_stacks_listed(h5):
    with pytest.raises(Problem, match=r"--projections.*/entry/data/data \(12, 5, 7\)"):
        Read(write_hdf5(h5, {"entry/definition": "NXstxm", "entry/data/data": PROJECTIONS}))


_WRITER = """
import sys, h5py
with h5py.File(sys.argv[1]) as whole, h5py.File(sys.argv[2], "w", libver="latest") as file:
    whole.copy("exchange", file)
    if sys.argv[3] == "True":
        file.swmr_mode = True
    file.flush()
    input("written\\n")
"""


@pytest.mark.parametrize("swmr", [False, True])
def test_a_file_that_is_still_open_is_to_be_waited_for_unless_its_writer_died(h5, swmr):
    command = [sys.executable, "-c", _WRITER, dxchange(h5.with_name("whole.h5")), h5, str(swmr)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        assert writer.stdout.readline()
        with pytest.raises(Problem, match=r"wait for its end.*Only if that program has died, give --stopped-early"):
            Read(h5)
        writer.kill()
    if swmr:
        read = Read(h5, stopped_early=True)  # The last frame of each stack may be half written.
        assert np.array_equal(read.projections, PROJECTIONS[:-1]) and np.array_equal(read.flats, FLATS[:-1])
        assert read.settings.lost_frames == 1
    else:
        with pytest.raises(Problem, match="Only if that program has died, run `h5clear -s` on a copy"):
            Read(h5, stopped_early=True)
