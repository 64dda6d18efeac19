"""Files of a writer that died or took frames again get wrong angles, or lose sound frames."""

import h5py
import numpy as np

from tests.known_issues.expecting import open_bug, the_bug
from tests.sources.scan_files import PROJECTIONS, Read, dxchange, write_hdf5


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
