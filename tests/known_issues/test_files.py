"""The file readers take some frames for a scan's flats that are not, get some angles wrong, and doubt sound files."""

import h5py
from h5py.h5s import UNLIMITED

from experiments.checks.scans import Made
from slicefarm.model.errors import Problem
from tests.known_issues.expecting import open_bug, the_bug
from tests.sources.scan_files import ANGLES, FLATS, PROJECTIONS, Read, dxchange, tiffs, write_hdf5
from tests.sources.test_growing import add_series, with_filled_angles
from tests.sources.test_unwritten import with_retakes


def flats_of(path, **choices):
    """How many are used, which is none if the scan is refused for them."""
    try:
        return len(Read(path, angle_range=(0, 165), **choices).flats)
    except Problem as problem:
        assert "flats" in str(problem)
        return 0


@open_bug
def test_a_few_projections_of_a_round_sample_without_angles_do_not_pass_for_flats(tmp_path):
    for name, grains, count in ("scan", 12, 360), ("other", 0, 36):
        made = Made(rows=8, columns=64, off_axis=0, flatness=1, grains=grains)
        tiffs(tmp_path / name, "img_{}.tif", made.read_band("projections", range(count), range(8)))
    used = flats_of(tmp_path / "scan", flats=str(tmp_path / "other"))
    with the_bug():
        assert used == 0


@open_bug
def test_unwritten_angles_that_read_as_zero_are_not_used(tmp_path):
    path = dxchange(tmp_path / "scan.h5", theta={"shape": ANGLES.shape, "dtype": float})
    with h5py.File(path, "a") as file:
        file["exchange/theta"][:10], file["exchange/theta"].attrs["units"] = ANGLES[:10], "degrees"
    try:
        angles = Read(path).settings.angles_deg
    except Problem:
        angles = ()
    with the_bug():
        assert 0 not in angles[1:]


@open_bug
def test_the_fill_value_of_a_source_with_one_written_angle_is_not_used(tmp_path):
    try:
        angles = Read(with_filled_angles(tmp_path / "scan.h5", 1), angle_units="degrees").settings.angles_deg
    except Problem:
        angles = ()
    with the_bug():
        assert -9999 not in angles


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
