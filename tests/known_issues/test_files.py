"""The file readers take some frames for a scan's flats that are not, get some angles wrong, and doubt sound files."""

import h5py
from h5py.h5s import UNLIMITED

from slicefarm.model.errors import Problem
from tests.known_issues.expecting import open_bug, the_bug
from tests.sources.scan_files import FLATS, PROJECTIONS, Read, dxchange, write_hdf5
from tests.sources.test_growing import add_series
from tests.sources.test_unwritten import with_retakes


@open_bug
def test_a_writer_whose_turn_never_came_needs_no_file(tmp_path):
    layout = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    for writer in range(3):
        write_hdf5(tmp_path / f"w{writer}.h5", {"x": {"data": PROJECTIONS[6 * writer :][:6], "maxshape": (None, 5, 7)}})
        space, source = (h5py.h5s.create_simple((0, 5, 7), (UNLIMITED, 5, 7)) for _ in range(2))
        space.select_hyperslab((6 * writer, 0, 0), (UNLIMITED, 1, 1), (18, 1, 1), (6, 5, 7))
        source.select_hyperslab((0, 0, 0), (1, 1, 1), None, (UNLIMITED, 5, 7))
        layout.set_virtual(space, f"w{writer}.h5".encode(), b"x", source)
    with h5py.File(path := dxchange(tmp_path / "scan.h5", data=None), "a") as file:
        h5py.h5d.create(file["exchange"].id, b"data", h5py.h5t.NATIVE_UINT16, source, dcpl=layout)
    assert Read(path).is_the_scan(), "An empty source is the way round it."
    (tmp_path / "w2.h5").unlink()
    try:
        is_read = Read(path).is_the_scan()
    except Problem as problem:
        assert "w2.h5, which is missing" in str(problem)
        is_read = False
    with the_bug():
        assert is_read


@open_bug
def test_retakes_of_single_modules_count_although_the_frames_beneath_were_never_written(tmp_path):
    read = Read(with_retakes(tmp_path / "scan.h5", [slice(2), slice(2, 5)], were_written=False))
    with the_bug():
        assert not read.settings.lost_frames


@open_bug
def test_a_short_last_source_of_flats_has_lost_none(tmp_path):
    read = Read(add_series(dxchange(tmp_path / "scan.h5", data_white=None), "data_white", FLATS, 3))
    assert read.is_the_scan()
    with the_bug():
        assert "never written" not in read.notes
