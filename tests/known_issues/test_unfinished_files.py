"""Files of a writer that died or took frames again get wrong angles, or lose sound frames."""

import h5py
import numpy as np
import pytest

from slicefarm.model.errors import Problem
from tests.known_issues.expecting import open_bug, the_bug
from tests.sources.scan_files import ANGLES, PROJECTIONS, STACK_ANGLES, Read, dxchange, write_hdf5
from tests.sources.test_growing import add_series
from tests.sources.test_unwritten import with_spare_room


def angles_of(path, **choices):
    try:
        return Read(path, **choices).settings.angles_deg
    except Problem:
        return ()


@open_bug
@pytest.mark.parametrize(("room", "frames", "angles"), [(24, 16, 15), (20, 15, 16)])
def test_a_list_for_all_frames_that_ends_one_off_shifts_no_angle(tmp_path, room, frames, angles):
    path = with_spare_room(tmp_path / "scan.h5", room, frames, STACK_ANGLES[:angles])
    found = angles_of(path, darks="0:2", flats="2:4")
    with the_bug():
        assert found == tuple(ANGLES[: len(found)])


@open_bug
def test_a_source_of_angles_with_no_storage_is_not_read_as_zeros(tmp_path):
    path = add_series(dxchange(tmp_path / "scan.h5", theta=None), "theta", ANGLES, 6)
    write_hdf5(path.with_name("part_1.h5"), {"theta": {"shape": (6,), "dtype": "f8"}})
    found = angles_of(path, angle_units="degrees")
    with the_bug():
        assert 0 not in found[1:]


@open_bug
def test_whole_retakes_over_modules_with_a_gap_leave_the_other_frames(tmp_path):
    write_hdf5(tmp_path / "a.h5", {"first": PROJECTIONS, "again": PROJECTIONS[3:9]})
    layout = h5py.VirtualLayout(PROJECTIONS.shape, "u2")
    for rows in np.s_[:2], np.s_[3:]:
        layout[:, rows] = h5py.VirtualSource("a.h5", "first", PROJECTIONS.shape)[:, rows]
    layout[3:9] = h5py.VirtualSource("a.h5", "again", (6, 5, 7))
    read = Read(dxchange(tmp_path / "scan.h5", data=layout))
    with the_bug():
        assert not read.settings.lost_frames
