"""The files' times may show a retake, but the order in which they were copied is no sign of one."""

import os

import h5py
import numpy as np
import pytest

from slicefarm.detector.following import sign_of_a_retake
from slicefarm.sources.files import Choices, open_scan
from tests.sources.scan_files import PROJECTIONS, tiff_folder, tiffs, write_hdf5


def test_the_first_parts_of_a_stack_may_arrive_last(tmp_path):
    tiffs(tmp_path, "part_{}.tif", np.split(PROJECTIONS, [5, 10]), photometric="minisblack")
    os.utime(tmp_path / "part_2.tif", (1e9, 1e9))
    choices = Choices(projections="part_0.tif,part_1.tif,part_2.tif", angle_range=(0, 165), flat_value=9, planned=12)
    with open_scan(tmp_path, choices) as scan:
        assert scan.settings.angles == 12 and not sign_of_a_retake(tmp_path, scan)


@pytest.mark.parametrize(("master_s", "is_retake"), [(1000, False), (1200, True), (1400, False)])
def test_data_files_show_a_retake_only_if_their_master_was_written_between_them(tmp_path, master_s, is_retake):
    links = {f"entry/data/data_00000{n}": h5py.ExternalLink(f"data_00000{n}.h5", "data") for n in (1, 2)}
    for n, part in enumerate(np.split(PROJECTIONS, 2)):
        os.utime(write_hdf5(tmp_path / f"data_00000{n + 1}.h5", {"data": part}), (0, (1300, 1001)[n]))
    os.utime(master := write_hdf5(tmp_path / "master.h5", links), (0, master_s))
    with open_scan(master, Choices(angle_range=(0, 165), flat_value=4000, planned=12)) as scan:
        assert bool(sign_of_a_retake(master, scan)) == is_retake
        assert not sign_of_a_retake(master, scan, is_watched=True)


@pytest.mark.parametrize(
    ("times_s", "is_retake"),
    [
        ([100, 101, 102, 103, 4, 5, 106, 107, 108, 109, 110, 111], True),
        ([100, 102, 101, 103, 4, 5, 106, 107, 109, 108, 110, 111], True),
        ([100, 109, 102, 107, 4, 5, 106, 103, 108, 101, 111, 110], False),
        ([0, 1, 2, 3, 104, 105, 6, 7, 8, 9, 10, 11], False),
        ([100, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11], False),
    ],
    ids=[
        "a retake that lost two",
        "one by threads",
        "a copy in any order",
        "two that were mended",
        "a first that was mended",
    ],
)
def test_old_files_among_new_ones_that_came_in_order_show_a_retake(tmp_path, times_s, is_retake):
    tiff_folder(tmp_path)
    for n, time_s in enumerate(times_s):
        os.utime(tmp_path / f"proj_{n}.tif", (0, 1000 + time_s))
    with open_scan(tmp_path, Choices()) as scan:
        assert bool(sign_of_a_retake(tmp_path, scan)) == is_retake
        assert not sign_of_a_retake(tmp_path, scan, is_watched=True)


def shows_a_retake(folder, projections_s, references_s, folder_s):
    """The same to a watcher."""
    for path in tiff_folder(folder).glob("*.tif"):
        kind, number = path.stem.split("_")
        os.utime(path, (0, projections_s[int(number)] if kind == "proj" else references_s))
    os.utime(folder, (0, folder_s))
    with open_scan(folder, Choices()) as scan:
        sign = sign_of_a_retake(folder, scan)
        assert sign == sign_of_a_retake(folder, scan, is_watched=True)
        return bool(sign)


@pytest.mark.parametrize("lost", [1, 5])
@pytest.mark.parametrize(
    ("references_s", "folder_s", "is_retake"),
    [(1300, 1400, True), (990, 1011, True), (1320, 1011, True), (990, 1311, False), (1320, 1320, False)],
    ids=["with new flats", "in place, old flats", "in place, flats last", "a pause", "a pause, flats last"],
)
def test_a_retake_that_lost_its_first_projections_is_no_scan_that_paused(
    tmp_path, lost, references_s, folder_s, is_retake
):
    projections_s = [n + (1000 if n < lost else 1300) for n in range(12)]
    assert shows_a_retake(tmp_path, projections_s, references_s, folder_s) == is_retake


def test_a_slow_writer_may_fill_files_that_it_made_beforehand(tmp_path):
    assert not shows_a_retake(tmp_path, [1000 + 10 * n for n in range(12)], 1000, folder_s=1001)
