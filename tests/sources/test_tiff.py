import shutil

import numpy as np
import pytest
import tifffile

from slicefarm.model.errors import Problem
from tests.sources.scan_files import ANGLES, DARKS, FLATS, PROJECTIONS, Read, tiff_folder, tiffs


@pytest.mark.parametrize(
    "names",
    [
        ("proj_{}.tif", "flat_{}.tif", "dark_{}.tif"),
        ("{:04}.TIFF", "Flats/{:04}.TIFF", "Darks/{:04}.TIFF"),
        ("white_oak_{}.tif", "white_oak_flat_{}.tif", "white_oak_dark_{}.tif"),
        ("flatworm{}.tif", "flatwormWhiteField{}.tif", "flatwormDarkField{}.tif"),
        ("raw/s7_20keV_0.65um_{}.tif", "ref{}.tif", "DF_{}.tif"),
        ("scan-{}.ome.tif", "scan-ob-{}.ome.tif", "scan-darkbefore-{}.ome.tif"),
    ],
)
def test_frames_are_told_apart_by_name_and_ordered_by_number(tmp_path, names):
    read = Read(tiff_folder(tmp_path, names))
    assert read.is_the_scan()
    assert read.notes == ""


@pytest.mark.parametrize(
    "options",
    [
        {"byteorder": ">"},
        {"bigtiff": True, "rowsperstrip": 2},
        {"compression": "lzw", "predictor": True},
        {"compression": "zlib", "byteorder": ">"},
        {"compression": "packbits"},
        {"tile": (16, 16)},
        {"imagej": True},
    ],
)
def test_every_way_of_storing_pixels(tmp_path, options):
    assert Read(tiff_folder(tmp_path, **options)).is_the_scan()


@pytest.mark.parametrize(
    "options", [{}, {"compression": "zlib"}, {"truncate": True}, {"imagej": True, "truncate": True}, {"ome": True}]
)
def test_files_with_many_pages_alone_and_in_a_folder(tmp_path, options):
    for name, frames in (("scan.tif", PROJECTIONS), ("flats.tif", FLATS), ("darks.tif", DARKS)):
        tifffile.imwrite(tmp_path / name, frames, **options)
    assert Read(tmp_path, angle_range=(0, 165)).is_the_scan()
    beside = {"flats": str(tmp_path / "flats.tif"), "darks": str(tmp_path / "dark*.tif")}
    assert Read(tmp_path / "scan.tif", angle_range=(0, 165), **beside).is_the_scan()


def test_three_frames_that_were_saved_as_planes_are_frames_but_a_photograph_is_not(tmp_path):
    tifffile.imwrite(tmp_path / "planes.tif", PROJECTIONS[:3], photometric="rgb", planarconfig="separate")
    assert np.array_equal(Read(tmp_path / "planes.tif", angle_range=(0, 90), flat_value=1).projections, PROJECTIONS[:3])
    tifffile.imwrite(tmp_path / "photo.tif", np.zeros((5, 7, 3), "u1"))
    with pytest.raises(Problem, match="colour"):
        Read(tmp_path / "photo.tif")


def test_names_may_hold_the_angle(tmp_path):
    tiffs(tmp_path, "p_{:g}.tif", PROJECTIONS, np.arange(12) * 0.25 - 1)
    assert np.array_equal(Read(tmp_path, angle_range=(0, 165), flat_value=1).projections, PROJECTIONS)


def test_stray_files_are_left_out_and_the_images_among_them_are_named(tmp_path):
    tiff_folder(tmp_path)
    for name in ("Thumbs.db", ".DS_Store", "._proj_0.tif", "notes.txt", "proj_3.tif.bak"):
        (tmp_path / name).write_bytes(b"\0\1")
    tiffs(tmp_path, "recon/recon_{}.tif", np.ones((3, 7, 7), "f4"))
    tifffile.imwrite(tmp_path / "photo.tif", np.zeros((9, 9, 3), "u1"))
    shutil.copy(tmp_path / "proj_3.tif", tmp_path / "proj_3 - Copy.tif")
    read = Read(tmp_path)
    assert read.is_the_scan()
    assert "photo.tif, proj_3 - Copy.tif" in read.notes


def test_unknown_names_are_ambiguous_until_the_user_names_them(tmp_path):
    tiff_folder(tmp_path, ("a{}.tif", "b{}.tif", "c/{}.tif"))
    with pytest.raises(Problem, match=r"several series.*a\*.tif \(12\), b\*.tif \(2\).*--projections"):
        Read(tmp_path)
    assert Read(tmp_path, flats="b*", darks="c/*").is_the_scan()
    assert Read(
        tmp_path, projections="a*.tif", flats=str(tmp_path / "b?.tif"), darks=str(tmp_path / "c/*")
    ).is_the_scan()


def test_two_scans_in_one_folder_are_not_merged(tmp_path):
    tiffs(tiff_folder(tmp_path, ("s1_{}.tif", "flat{}.tif", "dark{}.tif")), "s2_{}.tif", PROJECTIONS + 1)
    with pytest.raises(Problem, match="may be several scans"):
        Read(tmp_path, angle_range=(0, 165))
    assert Read(tmp_path, projections="s1_*", flats="flat*", darks="dark*", angles="angles.txt").is_the_scan()


def test_a_missing_file_is_a_lost_frame_and_the_others_keep_their_angles(tmp_path):
    (tiff_folder(tmp_path) / "proj_4.tif").unlink()
    for read in (Read(tmp_path), Read(tmp_path, angle_range=(0, 165))):
        assert read.is_the_scan(np.arange(12) != 4)
        assert "Incomplete: 1 of 12" in read.notes


def test_flats_that_share_the_projections_counter_are_no_gap(tmp_path):
    tiffs(tmp_path, "img_{}.tif", PROJECTIONS, [*range(2, 8), *range(10, 16)])
    tiffs(tmp_path, "flat_{}.tif", FLATS, (8, 9))
    tiffs(tmp_path, "dark_{}.tif", DARKS)
    assert Read(tmp_path, angle_range=(0, 165)).is_the_scan()


@pytest.mark.parametrize(
    "log",
    [
        [0, 0.001, 0, 0, *ANGLES],
        [0, 0, *ANGLES, 165, 165],
        [*ANGLES[:6], 75, 75, *ANGLES[6:]],
        [90, 90, *ANGLES, 0, 0],
    ],
)
def test_a_log_of_the_stage_has_lines_for_flats_and_darks_too(tmp_path, log):
    read = Read(tiff_folder(tmp_path, angles=log))
    assert read.is_the_scan()
    assert "stands still" in read.notes


@pytest.mark.parametrize("log", [np.arange(16) * 12, [0, 0, *ANGLES, 180], ANGLES[1:]])
def test_a_list_that_does_not_fit_is_refused(tmp_path, log):
    with pytest.raises(Problem, match="angles for 12 projections"):
        Read(tiff_folder(tmp_path, angles=log))


def test_a_path_means_the_current_folder_before_the_scans(tmp_path, monkeypatch):
    np.savetxt(tmp_path / "angles.txt", ANGLES)
    monkeypatch.chdir(tmp_path)
    assert Read(tiff_folder(tmp_path / "scan", angles=ANGLES + 1), angles="angles.txt").is_the_scan()


def test_one_of_several_lists_of_angles_must_be_chosen(tmp_path):
    np.savetxt(tiff_folder(tmp_path) / "theta_old.txt", ANGLES + 1)
    with pytest.raises(Problem, match="several lists of angles"):
        Read(tmp_path)
    assert Read(tmp_path, angles="angles.txt").is_the_scan()


@pytest.mark.parametrize("size", [0, 5, 60, -3])
def test_a_file_that_is_cut_short_is_named_at_once(tmp_path, size):
    path = tiff_folder(tmp_path) / "proj_7.tif"
    path.write_bytes(path.read_bytes()[:size])
    with pytest.raises(Problem, match=r"proj_7.tif"):
        Read(tmp_path)


@pytest.mark.parametrize("options", [{}, {"compression": "zlib"}])
def test_a_stack_that_is_cut_short_does_not_pass_for_a_shorter_one(tmp_path, options):
    tifffile.imwrite(path := tmp_path / "scan.tif", PROJECTIONS, metadata=None, **options)
    whole = path.read_bytes()
    for size in range(0, len(whole) - 40, 13):
        path.write_bytes(whole[:size])
        with pytest.raises(Problem, match=r"scan.tif"):
            Read(path, angle_range=(0, 165), flat_value=1)


def test_a_frame_of_another_size_is_named(tmp_path):
    tifffile.imwrite(tiff_folder(tmp_path) / "proj_7.tif", PROJECTIONS[7].T)
    with pytest.raises(Problem, match=r"proj_7.tif has frames of 7 x 5"):
        Read(tmp_path)


def test_a_frame_of_another_type_is_named(tmp_path):
    tifffile.imwrite(tiff_folder(tmp_path) / "proj_7.tif", PROJECTIONS[7].astype("u1"))
    with pytest.raises(Problem, match=r"proj_7.tif has uint8 pixels"):
        Read(tmp_path)


def test_one_file_of_a_series_is_not_taken_for_the_scan(tmp_path):
    with pytest.raises(Problem, match="give their folder"):
        Read(tiff_folder(tmp_path) / "proj_0.tif", angle_range=(0, 165), flat_value=1)


def test_only_a_calibration_gives_the_pixel_size(tmp_path):
    assert Read(tiff_folder(tmp_path, resolution=(72, 72))).settings.pixel_size_um is None
    tiff_folder(tmp_path, imagej=True, resolution=(1 / 0.65, 1 / 0.65), metadata={"unit": "micron"})
    assert Read(tmp_path).settings.pixel_size_um == 0.65


def test_the_pin_is_the_same_scan_in_both_its_formats(shared):
    tiff, nexus = Read(shared / "data/pin/tiff"), Read(shared / "data/pin/pin.nx")
    assert "11 to 101" in tiff.notes
    assert tiff.settings.angles_deg == nexus.settings.angles_deg
    for kind in ("projections", "flats", "darks"):
        assert getattr(tiff, kind).tobytes() == getattr(nexus, kind).tobytes()
