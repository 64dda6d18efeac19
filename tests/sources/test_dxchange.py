import shutil

import msgspec
import numpy as np
import pytest
from h5py import ExternalLink

from slicefarm.model.errors import Problem
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.sources.dxchange import write_dxchange
from slicefarm.sources.files import Choices, open_scan
from slicefarm.sources.output import write_volume
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings
from tests.sources.scan_files import ANGLES, DARKS, FLATS, PROJECTIONS, Read, dxchange, nxtomo, write_hdf5

KEPT = [0, 1, 2, 5, 6, 7, 8, 9, 11]
ROTATION = {
    f"process/acquisition/rotation/{name}": [value]
    for name, value in {"rotation_start": 0, "rotation_step": 15, "num_angles": 12}.items()
}


def ids(projections, others=(1, 2, 3, 4)):
    """The camera's log, as areaDetector saves it."""
    log = sorted([(k, b"/exchange/data") for k in projections] + [(k, b"/exchange/data_white") for k in others])
    return {
        "defaults/NDArrayUniqueId": [k for k, _ in log],
        "defaults/HDF5FrameLocation": np.array([t for _, t in log]),
    }


def test_an_ordinary_file_is_read_without_a_note(h5):
    read = Read(dxchange(h5))
    assert read.is_the_scan()
    assert (read.notes, read.settings.center, read.settings.dtype) == ("", None, "uint16")


@pytest.mark.parametrize(("references", "center"), [(2, 3.25), (0, None)])
def test_a_written_scan_reads_back_with_its_settings(h5, references, center):
    settings = synthetic_settings(rows=5, columns=7, angles=4, flats=references, darks=references)
    written = SyntheticScan(settings)
    written.settings = msgspec.structs.replace(
        settings, center=center, filter="hann", remove_rings=True, pixel_size_um=0.65, notes=("Prüfung.",)
    )
    write_dxchange(written, h5)
    with open_scan(h5, Choices()) as source:
        assert source.settings == written.settings
        for kind in FRAME_KINDS:
            band = kind, range(source.settings.count(kind)), range(1, 4)
            assert np.array_equal(source.read_band(*band), written.read_band(*band))
    chosen = Read(h5, center=1, filter="shepp", remove_rings=False).settings
    assert (chosen.center, chosen.filter, chosen.remove_rings) == (1, "shepp", False)


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        ({"data": None}, "has no projections"),
        ({"data": PROJECTIONS[0, 0]}, "frame, row, column"),
        ({"data": PROJECTIONS[:0]}, "has no projections"),
        ({"data": "words"}, "not an array of numbers"),
        ({"data": ExternalLink("frames.h5", "/data")}, "frames.h5"),
        ({"data": {"shape": (3, 5, 7), "dtype": "u2"}}, "none was ever written"),
        ({"data": {"shape": (10**9, 5, 7), "dtype": "u2", "chunks": (1, 5, 7)}}, "at most 200000"),
        ({"data": {"shape": (3, 5, 7), "dtype": "u2", "compression": 511, "allow_unknown_filter": True}}, "filter 511"),
        ({"data_white": None}, "--flat-value"),
        ({"data_white": 0 * FLATS[:1]}, "--flat-value"),
        ({"data_white": FLATS[:, :1]}, r"data_white has frames of 1 x 7, but .*scan.h5::/exchange/data of 5 x 7"),
        ({"theta": None}, "--angle-range"),
        ({"theta": np.where(ANGLES == 15, np.nan, ANGLES)}, "projection 1 the angle nan"),
        ({"theta": np.r_[np.nan, 0, ANGLES]}, "Angle 1 of 14 .* is nan"),
        ({"theta": 0 * ANGLES}, "Every angle .* is 0"),
        ({"theta": ANGLES[:2]}, "2 angles for 12 projections"),
        ({"theta": np.arange(13) * 15}, "13 angles for 12 projections.*--stopped-early"),
        ({"theta": (ANGLES, "mm")}, "neither degrees nor radians"),
        ({"theta": np.radians(ANGLES)}, "looks like radians.*--angle-units"),
        ({"theta": (ANGLES, "rad")}, "says rad, but spans 165"),
        ({"theta": (np.radians(ANGLES), "deg")}, "says deg, but spans 2.88.*--angle-units"),
    ],
)
def test_an_unusable_file_is_refused_with_the_reason(h5, changes, words):
    with pytest.raises(Problem, match=words):
        Read(dxchange(h5, **changes))


def test_files_that_are_absent_foreign_or_cut_short_are_told_apart(h5):
    h5.write_bytes(dxchange(h5).read_bytes()[:-100])
    with pytest.raises(Problem, match="damaged"):
        Read(h5)
    h5.write_text("angle,counts")
    with pytest.raises(Problem, match="not an HDF5 file"):
        Read(h5)
    h5.unlink()
    with pytest.raises(Problem, match="no file"):
        Read(h5)


@pytest.mark.parametrize("units", ["rad", np.bytes_(b"Radians"), np.array([b"radian"])])
def test_radians_become_degrees(h5, units):
    assert Read(dxchange(h5, theta=(np.radians(ANGLES), units))).is_the_scan()


def test_angles_without_units_are_degrees_with_a_note_unless_the_user_knows(h5):
    assert "taken as degrees" in Read(dxchange(h5, theta=ANGLES)).notes
    assert Read(dxchange(h5, theta=np.radians(ANGLES)), angle_units="radians").is_the_scan()


def test_unusable_angles_come_from_the_user_or_from_the_rotation_settings(h5, tmp_path):
    assert Read(dxchange(h5, theta=[np.nan] * 3), angle_range=(0, 165)).is_the_scan()
    assert Read(h5, angles=str(nxtomo(tmp_path / "other.nx"))).is_the_scan()
    np.save(tmp_path / "theta.npy", ANGLES)
    assert Read(h5, angles=str(tmp_path / "theta.npy")).is_the_scan()
    assert Read(dxchange(h5, ROTATION, theta=None)).is_the_scan()


def test_unsorted_and_uneven_angles_are_used_as_given(h5):
    angles = np.arange(12) * 137.5 % 360 - 88
    assert Read(dxchange(h5, theta=angles)).settings.angles_deg == tuple(angles)


@pytest.mark.parametrize(
    ("theta", "more", "choices"),
    [
        (ANGLES, {}, {}),
        (ANGLES[KEPT], {}, {}),
        (None, ROTATION, {}),
        (None, {}, {"angle_range": (0, 165)}),
        (np.linspace(0, 180, len(KEPT)), ROTATION, {}),
    ],
)
@pytest.mark.parametrize("stride", [1, 3])
def test_frame_ids_give_the_angles_and_the_gaps_of_a_scan_that_lost_frames(h5, theta, more, choices, stride):
    read = Read(dxchange(h5, ids(np.multiply(KEPT, stride) + 7) | more, data=PROJECTIONS[KEPT], theta=theta), **choices)
    assert read.is_the_scan(KEPT)
    assert "Incomplete: 3 of 12 projections were lost or never taken (counting from 0: 3 to 4, 10)" in read.notes
    assert read.settings.lost_frames == 3


def test_even_angles_beside_ids_with_gaps_are_ambiguous_until_confirmed(h5):
    dxchange(h5, ids([*range(10, 15), *range(17, 24)]))
    with pytest.raises(Problem, match=r"have gaps.*--angles /exchange/theta"):
        Read(h5)
    assert Read(h5, angles="/exchange/theta").is_the_scan()
    assert "Incomplete" not in Read(h5, angles="/exchange/theta").notes


def test_flats_in_the_middle_take_ids_but_no_angles(h5):
    assert Read(dxchange(h5, ids([*range(10, 16), *range(18, 24)], (1, 2, 16, 17)))).notes == ""
    assert Read(dxchange(h5, ids([*range(10, 16), *range(19, 25)], (1, 2, 16, 17)))).notes == ""  # A flat was lost.
    kept = [k for k in range(12) if k != 6]
    assert Read(dxchange(h5, ids([*range(10, 16), *range(19, 24)], (16, 17)), data=PROJECTIONS[kept])).is_the_scan(kept)
    with pytest.raises(Problem, match="does not say how many were projections"):
        Read(h5, angle_range=(0, 165))


def test_an_aborted_scan_is_incomplete(h5):
    assert "Incomplete: 4 of 12" in Read(dxchange(h5, data=PROJECTIONS[:8]), stopped_early=True).notes
    assert "Incomplete: 4 of 12" in Read(dxchange(h5, ids(range(5, 13)), data=PROJECTIONS[:8])).notes
    read = Read(dxchange(h5, ROTATION, data=PROJECTIONS[:8], theta=None))
    assert read.is_the_scan(slice(8))
    assert "Incomplete: 4 of 12" in read.notes


def test_frames_of_zeros_were_never_taken(h5):
    projections = np.zeros_like(PROJECTIONS)
    projections[KEPT] = PROJECTIONS[KEPT]
    read = Read(dxchange(h5, data=projections, data_white=np.concatenate([FLATS, 0 * FLATS])))
    assert (read.settings.used("projections"), read.settings.used("flats")) == (list(KEPT), [0, 1])
    assert read.settings.angles_deg == tuple(ANGLES)
    assert "Incomplete: 3 of 12" in read.notes
    assert "flats hold nothing but zeros, and are skipped: 2 to 3" in read.notes
    theta = np.where(projections.any(axis=(1, 2)), ANGLES, np.nan), "degrees"
    assert Read(dxchange(h5, data=projections, theta=theta)).is_the_scan(KEPT)


def test_a_scan_of_nothing_but_zeros_is_kept_for_the_engine_to_warn_of(h5):
    settings = Read(dxchange(h5, data=0 * PROJECTIONS, data_white=0 * FLATS, data_dark=0 * DARKS)).settings
    assert (settings.angles, settings.flats, settings.darks) == (12, 2, 2)


@pytest.mark.parametrize("darks", [None, np.zeros((1, 5, 7), "f8"), np.zeros((1, 1, 1)), np.zeros((0, 5, 7)), [0]])
def test_absent_or_placeholder_darks_count_as_zero_with_a_note(h5, darks):
    read = Read(dxchange(h5, data_dark=darks))
    assert read.settings.darks == 0
    assert "no darks" in read.notes


def test_constants_stand_in_for_absent_flats_and_darks(h5):
    levels = {"flat_fields/flat_field_value": [3000], "dark_fields/dark_field_value": [90]}
    read = Read(
        dxchange(h5, {f"process/acquisition/{k}": v for k, v in levels.items()}, data_white=None, data_dark=None)
    )
    assert (read.settings.flat_value, read.settings.dtype) == (3000, "uint16")
    assert np.array_equal(read.darks, np.full((1, 5, 7), 90))
    assert Read(dxchange(h5), flat_value=7).settings.flats == 0


def test_flats_and_darks_come_from_other_files_in_any_format(h5, tmp_path):
    dxchange(h5, data_white=ExternalLink("gone.h5", "/flats"), data_dark=None)
    other, plain = nxtomo(tmp_path / "other.nx"), write_hdf5(tmp_path / "plain.h5", {"a/b": DARKS})
    still = dxchange(tmp_path / "still.h5", data=FLATS, data_white=0 * FLATS[:1], theta=[0, 0])
    assert Read(h5, flats=str(other), darks=f"{other}::/entry0000").is_the_scan()
    read = Read(h5, flats=f"{still}::/exchange/data", darks=f"{plain}::/a/b")
    assert read.is_the_scan()
    assert read.notes == "The flats are /exchange/data of still.h5.\nThe darks are /a/b of plain.h5."
    with pytest.raises(Problem, match=r"bare.h5 has no frames that are labelled as flats"):
        Read(h5, flats=str(dxchange(tmp_path / "bare.h5", data_white=None)))
    with pytest.raises(Problem, match="neither a file nor a dataset"):
        Read(h5, flats="absent.h5")
    with pytest.raises(Problem, match="no file absent"):
        Read(h5, flats="absent.h5::/flats")
    with pytest.raises(Problem, match="only one of --flats and --flat-value"):
        Read(h5, flats=str(other), flat_value=1)


def test_more_flats_than_a_scan_may_have_are_thinned_evenly(h5):
    read = Read(dxchange(h5, data_white=np.arange(1, 1001, dtype="u2")[:, None, None] * np.ones((5, 7), "u2")))
    assert read.flats[:, 0, 0].tolist() == list(range(1, 1001, 2))
    assert "Of 1000 flats, 500" in read.notes


@pytest.mark.parametrize(
    ("projections", "flats", "dtype", "noted"),
    [
        (">u2", "u2", "uint16", False),
        ("u2", "f8", "uint16", False),
        ("u4", ">f4", "uint32", False),
        ("i2", "i2", "float32", False),
        ("f4", "u2", "float32", False),
        (">i4", "u2", "float32", True),
        ("f8", "f8", "float32", True),
    ],
)
def test_any_type_of_pixel_keeps_its_value(h5, projections, flats, dtype, noted):
    read = Read(dxchange(h5, data=PROJECTIONS.astype(projections), data_white=FLATS.astype(flats)))
    assert read.is_the_scan()
    assert (read.settings.dtype, read.projections.dtype, "rounds" in read.notes) == (dtype, np.dtype(dtype), noted)


def test_negative_counts_do_not_wrap(h5):
    assert np.array_equal(Read(dxchange(h5, data=-PROJECTIONS.astype("i2"))).projections, -1.0 * PROJECTIONS)
    assert Read(dxchange(h5, data_dark=-DARKS.astype("i2"))).darks.max() < 0


def test_an_averaged_flat_widens_the_scan_and_gaps_stay_gaps(h5):
    projections = PROJECTIONS.copy()
    projections[:, 2, 3] = 65535
    read = Read(dxchange(h5, data=projections, data_white=FLATS[0] + np.float32(0.5)))
    assert np.array_equal(read.flats, [FLATS[0] + 0.5])
    np.testing.assert_array_equal(read.projections, np.where(projections == 65535, np.nan, projections))


def test_the_pixel_size_is_the_one_at_the_sample(h5):
    sizes = {"measurement/instrument/detector/pixel_size_x": ([6.5], "um")}
    assert Read(dxchange(h5, sizes)).settings.pixel_size_um is None
    sizes["measurement/instrument/detection_system/objective/resolution"] = (np.float32([0.65]), "microns")
    assert Read(dxchange(h5, sizes)).settings.pixel_size_um == 0.65
    assert Read(h5, pixel_size_um=2).settings.pixel_size_um == 2


def test_a_copy_under_another_name_gives_equal_settings(h5, tmp_path):
    dxchange(h5, ids(np.add(KEPT, 7)), data=PROJECTIONS[KEPT].astype("f8"), data_dark=None, theta=ANGLES)
    assert len(Read(h5).settings.notes) == 4
    assert Read(h5).settings == Read(shutil.copy(h5, tmp_path / "copy.hdf"), metadata={"source_file": str(h5)}).settings


def test_a_volume_replaces_its_file_whole_or_not_at_all(tmp_path):
    volume = np.arange(18, dtype="f4").reshape(2, 3, 3)
    write_volume(volume, (2, 3, 3), tmp_path / "out.npy")

    def interrupted():
        yield volume[1]
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        write_volume(interrupted(), (2, 3, 3), tmp_path / "out.npy")
    assert np.array_equal(np.load(tmp_path / "out.npy"), volume)
    assert [path.name for path in tmp_path.iterdir()] == ["out.npy"]
    with pytest.raises(Problem, match="Cannot write"):
        write_volume(volume, (2, 3, 3), tmp_path / "absent" / "out.npy")


def test_a_recorded_turn_keeps_its_projections_across_a_pause(h5):
    angles = (np.arange(4) * 45 + 540 * np.arange(3)[:, None]).ravel()
    path = dxchange(h5, {"process/slicefarm/settings": '{"turn": 1}'}, theta=(angles, "degrees"))
    assert list(Read(path).settings.used("projections")) == [8, 9, 10, 11]
    assert list(Read(path, turn=1).settings.used("projections")) == [4, 5, 6, 7]


@pytest.mark.parametrize(
    "distance", ["sample_motor_stack/detector_distance", "camera_motor_stack/setup/camera_distance"]
)
def test_the_short_names_of_todays_layouts_are_read(h5, distance):
    settings = {"dark_fields/value": 100, "flat_fields/value": 3500, "rotation/start": 0, "rotation/step": 15}
    more = {f"process/acquisition/{name}": [float(value)] for name, value in settings.items()}
    more[f"measurement/instrument/{distance}"] = ([325.0], "mm")
    read = Read(dxchange(h5, more, theta=None, data_white=FLATS[:1] * 0, data_dark=DARKS[:1] * 0))
    assert (read.settings.angles_deg, read.settings.flat_value, read.settings.distance_mm) == (tuple(ANGLES), 3500, 325)
    assert np.unique(read.darks).tolist() == [100]
