import h5py
import numpy as np
import pytest

from slicefarm.model.errors import Problem
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.sources.dxchange import Choices, open_dxchange, write_dxchange
from slicefarm.sources.output import write_volume
from slicefarm.sources.source import read_frame
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings

PROJECTIONS = np.arange(1000, 1024, dtype="u2").reshape(3, 2, 4)
FLATS = np.full((2, 2, 4), 2000, "u2")
ORDINARY = {"data": PROJECTIONS, "data_white": FLATS, "data_dark": FLATS // 20, "theta": [0.0, 60.0, 120.0]}
CENTERED = Choices(center=1.5)


@pytest.fixture
def scan_file(tmp_path):
    """Writes an ordinary file, with some datasets replaced, or left out where they are None."""

    def write(units=None, acquisition=(), **changes):
        with h5py.File(tmp_path / "scan.h5", "w") as file:
            for name, value in (ORDINARY | changes).items():
                if value is not None:
                    file[f"exchange/{name}"] = value
            for name, value in dict(acquisition).items():
                file[f"process/acquisition/{name}"] = [value]
            if units is not None:
                file["exchange/theta"].attrs["units"] = units
        return tmp_path / "scan.h5"

    return write


def settings_of(path, choices=CENTERED):
    with open_dxchange(path, choices) as source:
        return source.settings


@pytest.mark.parametrize("references", [2, 0])
def test_a_written_scan_reads_back_with_its_centre(tmp_path, references):
    written = SyntheticScan(synthetic_settings(rows=5, columns=7, angles=4, flats=references, darks=references))
    write_dxchange(written, tmp_path / "scan.h5")
    with open_dxchange(tmp_path / "scan.h5", Choices()) as source:
        assert source.settings == written.settings
        for kind in FRAME_KINDS:
            band = kind, range(source.settings.count(kind)), range(1, 4)
            assert np.array_equal(source.read_band(*band), written.read_band(*band))


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        ({"data": None}, "not a DXchange file"),
        ({"data": PROJECTIONS[0]}, "angle, row, column"),
        ({"data": PROJECTIONS[:0]}, "not empty"),
        ({"data": "words"}, "not an array of numbers"),
        ({"data": h5py.ExternalLink("frames.h5", "/data")}, "frames.h5"),
        ({"data": PROJECTIONS.astype("f8")}, "float64 projections"),
        ({"data": PROJECTIONS.astype("i2")}, "int16 projections"),
        ({"data": PROJECTIONS.astype("u4"), "data_white": FLATS.astype("f4")}, "uint32 projections, float32 flats"),
        ({"data_white": None}, "--flat-value"),
        ({"data_white": 0 * FLATS[:1]}, "--flat-value"),
        ({"data_white": FLATS[:, :1]}, "each projection is 2 x 4"),
        ({"theta": None}, "--angle-range"),
        ({"theta": [0, np.nan, 2]}, r"theta\[1\] is NaN"),
        ({"theta": [0, 0, 0]}, "--angle-range"),
        ({"theta": [0, 90]}, "2 angles for 3 projections"),
        ({"units": "mm"}, "neither degrees nor radians"),
    ],
)
def test_an_unusable_file_is_refused_with_the_reason(scan_file, changes, words):
    with pytest.raises(Problem, match=words):
        settings_of(scan_file(**changes))


def test_the_centre_must_be_given_and_on_the_detector(scan_file):
    with pytest.raises(Problem, match="--center"):
        settings_of(scan_file(), Choices())
    with pytest.raises(Problem, match="center is 4"):
        settings_of(scan_file(), Choices(center=4))


def test_files_that_are_absent_foreign_or_cut_short_are_told_apart(scan_file):
    path = scan_file()
    path.write_bytes(path.read_bytes()[:-100])
    with pytest.raises(Problem, match="damaged"):
        settings_of(path)
    path.write_text("angle,counts")
    with pytest.raises(Problem, match="not an HDF5 file"):
        settings_of(path)
    path.unlink()
    with pytest.raises(Problem, match="no file"):
        settings_of(path)


def test_a_missing_compression_filter_is_named_at_once(scan_file):
    with h5py.File(path := scan_file(data=None), "a") as file:
        file.create_dataset("exchange/data", PROJECTIONS.shape, "u2", compression=511, allow_unknown_filter=True)
    with pytest.raises(Problem, match="filter 511"):
        settings_of(path)


@pytest.mark.parametrize("units", ["rad", np.bytes_(b"Radians"), np.array([b"radian"])])
def test_radians_become_degrees(scan_file, units):
    assert settings_of(scan_file(units, theta=np.radians([0, 60, 120]))).angles_deg == pytest.approx((0, 60, 120))


def test_angles_without_units_are_degrees_with_a_warning(scan_file, caplog):
    assert settings_of(scan_file(theta=[0, 1, 2])).angles_deg == (0, 1, 2)
    assert "are they radians?" in caplog.text


def test_unusable_angles_come_from_the_user_or_from_the_rotation_settings(scan_file):
    assert settings_of(scan_file(theta=[np.nan] * 3), Choices(1.5, (-90, 90))).angles_deg == (-90, 0, 90)
    rotation = {"rotation/rotation_start": 10, "rotation/rotation_step": 60}
    assert settings_of(scan_file(theta=None, acquisition=rotation)).angles_deg == (10, 70, 130)


@pytest.mark.parametrize("darks", [None, np.zeros((1, 2, 4), "f8"), np.zeros((1, 1, 1)), np.zeros((0, 2, 4))])
def test_absent_or_placeholder_darks_count_as_zero_with_a_warning(scan_file, caplog, darks):
    assert settings_of(scan_file(data_dark=darks)).darks == 0
    assert "no darks" in caplog.text


def test_constants_stand_in_for_absent_flats_and_darks(scan_file):
    constants = {"flat_fields/flat_field_value": 3000, "dark_fields/dark_field_value": 90}
    with open_dxchange(scan_file(data_white=None, data_dark=None, acquisition=constants), CENTERED) as source:
        assert (source.settings.flat_value, source.settings.dtype) == (3000, "uint16")
        assert (read_frame(source, "darks", 0) == np.full((2, 4), 90)).all()
    assert settings_of(scan_file(data_white=None), Choices(1.5, flat_value=7)).flat_value == 7


@pytest.mark.parametrize(
    ("changes", "dtype"),
    [({"data": PROJECTIONS.astype(">u2")}, "<u2"), ({"data_white": FLATS[0] + np.float32(0.5)}, "<f4")],
)
def test_big_endian_and_mixed_types_keep_their_values(scan_file, changes, dtype):
    with open_dxchange(scan_file(**changes), CENTERED) as source:
        assert read_frame(source, "projections", 1).tobytes() == PROJECTIONS[1].astype(dtype).tobytes()
        assert read_frame(source, "flats", 0)[0, 0] == (ORDINARY | changes)["data_white"].flat[0]


def test_a_volume_replaces_its_file_whole_or_not_at_all(tmp_path):
    settings, volume = synthetic_settings(2, 3, 1), np.arange(18, dtype="f4").reshape(2, 3, 3)
    write_volume(volume, settings, tmp_path / "out.npy")

    def interrupted():
        yield volume[1]
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        write_volume(interrupted(), settings, tmp_path / "out.npy")
    assert np.array_equal(np.load(tmp_path / "out.npy"), volume)
    assert [path.name for path in tmp_path.iterdir()] == ["out.npy"]
    with pytest.raises(Problem, match="Cannot write"):
        write_volume(volume, settings, tmp_path / "absent" / "out.npy")
