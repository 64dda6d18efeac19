"""Another scan's frames never pass for this one's flats or darks."""

import re
from datetime import datetime, timedelta

import numpy as np
import pytest
import tifffile

from experiments.checks.scans import Made
from slicefarm.model.errors import Problem
from slicefarm.sources.dxchange import write_dxchange
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings
from tests.sources.scan_files import (
    ANGLES,
    DARKS,
    FLATS,
    PROJECTIONS,
    Read,
    dxchange,
    nxtomo,
    tiff_folder,
    tiffs,
    write_hdf5,
)

_SET_TO_TURN = {"process/acquisition/rotation/rotation_start": 0.0, "process/acquisition/rotation/rotation_step": 15.0}


@pytest.mark.parametrize("kind", ["flats", "darks"])
@pytest.mark.parametrize(
    ("theta", "more"),
    [(None, _SET_TO_TURN), (np.full(12, np.nan), _SET_TO_TURN), ((np.arange(12) / 20, "rad"), {})],
    ids=["no angles", "unwritten angles", "radians"],
)
def test_the_projections_of_a_file_that_says_that_it_turned_are_refused(tmp_path, kind, theta, more):
    other = dxchange(tmp_path / f"{kind}.h5", more, theta=theta, data_white=None, data_dark=None)
    with pytest.raises(Problem, match="its 12 frames may be projections, since its stage turns"):
        Read(dxchange(tmp_path / "scan.h5"), **{kind: str(other)})


def test_angles_that_stand_still_count_for_more_than_old_settings(tmp_path):
    other = dxchange(tmp_path / "flats.h5", _SET_TO_TURN, data=FLATS, theta=[0, 0], data_white=None)
    assert Read(dxchange(tmp_path / "scan.h5"), flats=str(other)).is_the_scan()


@pytest.mark.parametrize("kind", ["flats", "darks"])
@pytest.mark.parametrize(
    ("name", "write"),
    [
        ("{}", lambda path, frames: tiffs(path, "img_{}.tif", frames)),
        ("{}.tif", tifffile.imwrite),
        ("{}.h5", lambda path, frames: write_hdf5(path, {"entry/data/data": frames})),
        ("{}.h5", lambda path, frames: write_hdf5(path, {f"a/{k}": frame for k, frame in enumerate(frames)})),
        ("{}.h5", lambda path, frames: dxchange(path, data=frames, data_white=None, data_dark=None, theta=[0, 0])),
        ("{}.nx", lambda path, frames: nxtomo(path, data=frames, image_key=[0, 0], angles=None)),
    ],
)
def test_unlabelled_frames_are_taken_only_by_a_name_a_pattern_or_a_dataset(h5, tmp_path, kind, name, write):
    (folder := tmp_path / "day [2]").mkdir()
    for stem in "white_elm", f"scan_{kind}_before":
        write(folder / name.format(stem), FLATS + 1)
    with pytest.raises(Problem, match=f"no frames that are labelled as {kind}") as refusal:
        Read(dxchange(h5), **{kind: str(folder / name.format("white_elm"))})
    for where in re.findall("name them as '(.*)'", str(refusal.value))[0], str(folder / name.format(stem)):
        assert np.array_equal(getattr(Read(h5, **{kind: where}), kind), FLATS + 1)


def _scan(folder, names, shift=0):
    for name, frames in zip(names, (PROJECTIONS, FLATS, DARKS), strict=True):
        if name:
            tiffs(folder, f"{name}_{{}}.tif", frames + shift)


@pytest.mark.parametrize(
    ("own", "other"),
    [
        (("s1_proj", "s1_flat", "s1_dark"), ("s2_proj", "s2_flat", "s2_dark")),
        (("s1/proj", "s1/flat", "s1/dark"), ("s2/proj", "s2/flat", "s2/dark")),
        (("oak", "oak_flat", "oak_dark"), ("elm", "elm_flat", "elm_dark")),
        (("proj_1", "flat_1", "dark_1"), ("proj_2", "flat_2", "dark_2")),
        (("oak", "flat_a", "dark_a"), ("elm", "flat_b", "dark_b")),
        (("s1_proj", "s1_flat", "s1_dark"), (None, "s2_flat", "s2_dark")),
    ],
)
def test_a_scan_among_others_is_refused_until_its_flats_and_darks_are_named(tmp_path, own, other):
    _scan(tmp_path, own)
    _scan(tmp_path, other, 1)
    flags = {"projections": f"{own[0]}_[0-9]*", "angle_range": (0, 165)}
    for kind, name in zip(("flats", "darks"), own[1:], strict=True):
        with pytest.raises(Problem, match=f"holds several scans.*--{kind} 'PATTERN'"):
            Read(tmp_path, **flags)
        flags[kind] = f"{name}_*"
    assert Read(tmp_path, **flags).is_the_scan()


def test_flats_or_angles_that_only_the_other_scan_has_are_refused(tmp_path):
    _scan(tmp_path, ("s1_proj", None, "dark"))
    _scan(tmp_path, ("s2_proj", "s2_flat", None))
    np.savetxt(tmp_path / "s2_angles.txt", ANGLES)
    with pytest.raises(Problem, match="holds several scans"):
        Read(tmp_path, projections="s1_*", angle_range=(0, 165))
    named = {"flats": "s2_flat*", "darks": "dark_*"}
    with pytest.raises(Problem, match="may be another scan's"):
        Read(tmp_path, projections="s1_*", **named)
    assert Read(
        tmp_path, projections="s2_*", angles="s2_angles.txt", **named
    ).is_the_scan()  # It matches the flats too.


@pytest.mark.parametrize("flats", [("flat_before", "flat_after"), ("flat_1", "flat_2"), ("s0_flat", "s2_flat")])
def test_flats_from_before_and_after_need_no_flag(tmp_path, flats):
    _scan(tmp_path, ("s1_proj", flats[0], "dark"))
    _scan(tmp_path, (None, flats[1], None))
    assert len(Read(tmp_path, projections="s1_proj_?.tif", angle_range=(0, 135)).flats) == 4


@pytest.mark.parametrize(
    ("own", "other", "flats"),
    [("s1_proj", "s2_proj", ["flat_before", "flat_after"]), ("rod", "rod2", ["flat_rod"]), ("s2", "s1", ["flat"])],
)
def test_flats_beside_another_scan_are_used_once_they_are_named(tmp_path, own, other, flats):
    _scan(tmp_path, (other, None, None), 1)
    for name in flats:
        _scan(tmp_path, (own, name, None))
    flags = {"projections": f"{own}_*", "angle_range": (0, 165)}
    with pytest.raises(Problem, match=r"holds several scans.*--flats 'PATTERN'"):
        Read(tmp_path, **flags)
    read = Read(tmp_path, flats="flat*", **flags)
    assert np.array_equal(read.flats, np.tile(FLATS, (len(flats), 1, 1))) and np.array_equal(
        read.projections, PROJECTIONS
    )


def test_a_pattern_that_matches_here_and_in_the_scans_folder_is_refused(tmp_path, monkeypatch):
    scan = tiff_folder(tmp_path / "b")
    tiffs(tmp_path / "a", "flat_{}.tif", FLATS + 1)
    monkeypatch.chdir(tmp_path / "a")
    with pytest.raises(Problem, match="others in the working directory"):
        Read(scan, flats="flat_*.tif")
    assert Read(scan, flats=f"{scan}/flat_*.tif").is_the_scan()
    monkeypatch.chdir(scan)
    assert Read(scan, flats="flat_*.tif").is_the_scan()


@pytest.mark.parametrize("names", [("rod", "rod2"), ("rod", "rod_wet"), ("rod", "rod_2")])
@pytest.mark.parametrize("form", ["{}_{}", "{}/{}"])
@pytest.mark.parametrize("part", ["", "proj"])
@pytest.mark.parametrize("way", [1, -1])
def test_a_scan_whose_name_extends_anothers_is_another_scan(tmp_path, names, form, part, way):
    own, other = ([form.format(name, kind).rstrip("_") for kind in (part, "flat")] for name in names[::way])
    _scan(tmp_path, (own[0], None, "dark"))
    _scan(tmp_path, (*other, None), 1)
    for file in list(tmp_path.glob(f"{own[0]}_1[01].tif")):  # So that one `?` matches them all.
        file.unlink()
    flags = {"projections": f"{own[0]}_?.tif", "angle_range": (0, 135)}
    with pytest.raises(Problem, match="holds several scans"):
        Read(tmp_path, **flags)
    _scan(tmp_path, (None, own[1], None))
    with pytest.raises(Problem, match="holds several scans"):
        Read(tmp_path, **flags)
    flags |= {"flats": f"{own[1]}_*", "darks": "dark_*"}
    assert Read(tmp_path, **flags).is_the_scan(slice(10))
    np.savetxt(tmp_path / other[1].replace("flat", "angles.txt"), ANGLES[:10])
    with pytest.raises(Problem, match="may be another scan's"):
        Read(tmp_path, **flags | {"angle_range": None})


@pytest.mark.parametrize("style", ["%Y-%m-%dT%H-%M-%S", "%Y%m%d_%H%M%S", "%Hh%Mm%Ss", "_%H-%M-%S", "%H:%M:%S"])
@pytest.mark.parametrize(
    "start", [f"2027-01-07T{time}" for time in ("10:20:05", "10:20:45", "10:20:55", "23:59:45", "23:59:55")]
)
def test_a_clock_in_the_names_numbers_no_scans(tmp_path, style, start):
    for word, frames, at_s in ("dark", DARKS, 0), ("flat", np.tile(FLATS, (2, 1, 1)), 3), ("proj", PROJECTIONS, 9):
        times = [datetime.fromisoformat(start) + timedelta(seconds=at_s + k) for k in range(len(frames))]
        tiffs(tmp_path, f"{word}_{{}}.tif", frames, [f"{k:04}_t{time:{style}}" for k, time in enumerate(times)])
    read = Read(tmp_path, angle_range=(0, 165))
    assert np.array_equal(read.projections, PROJECTIONS)
    assert len(read.flats) == 4


def test_flats_with_a_gap_in_their_numbers_may_be_two_scans(tmp_path):
    _scan(tmp_path, ("s1_proj", "flat", "dark"))
    _scan(tmp_path, ("s2_proj", None, None), 1)
    tiffs(tmp_path, "flat_{}.tif", FLATS + 1, [100, 101])
    with pytest.raises(Problem, match="holds several scans"):
        Read(tmp_path, projections="s1_*", angle_range=(0, 165))
    assert Read(tmp_path, projections="s1_*", flats="flat_?.tif", darks="dark_*", angle_range=(0, 165)).is_the_scan()


def test_darks_with_an_afterglow_that_fades_do_not_pass_for_a_sample(tmp_path):
    glow = 100 * np.exp(-np.arange(20) / 6)[:, None, None] * np.hanning(7) * np.ones((5, 1))
    tiffs(tmp_path / "b", "dark_{}.tif", darks := (100 + glow).astype("u2"))
    assert np.array_equal(Read(tiff_folder(tmp_path / "a"), darks=str(tmp_path / "b")).darks, darks)


@pytest.mark.parametrize("kind", ["flats", "darks"])
def test_a_tiff_stack_of_projections_is_refused_too(tmp_path, kind):
    source = SyntheticScan(synthetic_settings(16, 64, 90))
    frames = source.read_band("projections", range(90), range(16)) * np.linspace(1, 0.9, 90)[:, None, None]
    tifffile.imwrite(stack := tmp_path / "other.tif", frames.astype("u2"))
    write_dxchange(source, scan := tmp_path / "scan.h5")
    with pytest.raises(Problem, match=r"may be projections.*other\.tif\*'"):
        Read(scan, **{kind: str(stack)})
    assert len(getattr(Read(scan, **{kind: f"{stack}*"}), kind)) == 90


@pytest.mark.parametrize(
    "form",
    [
        "scan{}_11-{}-00",
        "scan{}-11-{}-00",
        "scan_{}_11_{}_00",
        "scan{}_11h{}m00s",
        "scan{}-11-{}",
        "scan_20270107_{}_11-{}-00",
        "scan_20270107_{}_11_{}_00",
    ],
)
def test_a_scans_number_before_a_clock_is_no_hour(tmp_path, form):
    tiffs(tmp_path, "{}.tif", PROJECTIONS, [f"{form.format('05', 30 + k)}_{k:04}" for k in range(12)])
    for number, minute in ("05", 29), ("04", 15):
        tiffs(tmp_path / "flats", f"{form.format(number, minute)}_{{:04}}.tif", FLATS)
    with pytest.raises(Problem, match="holds several scans"):
        Read(tmp_path, angle_range=(0, 165))


@pytest.mark.parametrize(
    ("own", "others", "flats"),
    [
        ("scan1/img", ["scan2/img", "scan3/img"], "flats/img"),
        ("oak/img", ["scan2/img", "scan3/img"], "flats/img"),
        ("tomo_1", ["tomo_2", "tomo_3"], "flat_tomo_1"),
        ("rod2/img", ["rod/img"], "flats/img"),
        ("sample2", ["sample1"], "flat_1s"),
        ("sample2", ["sample1"], "sample2_flat1"),
        ("rod/img", ["rod2/img", "rod3/img"], "flats/img"),
    ],
)
def test_one_set_of_flats_serves_several_scans_once_it_is_named(tmp_path, own, others, flats):
    _scan(tmp_path, (own, flats, "dark"))
    for other in others:
        _scan(tmp_path, (other, None, None), 1)
    flags = {"projections": f"{own}_*", "angle_range": (0, 165)}
    with pytest.raises(Problem, match=r"holds several scans.*--flats 'PATTERN'"):
        Read(tmp_path, **flags)
    assert Read(tmp_path, flats=f"{flats}_*", darks="dark_*", **flags).is_the_scan()


@pytest.mark.parametrize(
    ("own", "others", "flats"),
    [
        ("scan1/scan", ["scan2/scan", "scan3/scan"], "scan2/flat"),
        ("rod", ["rod2", "rod3"], "rod2_flat"),
        ("rod2/img", ["rod/img"], "flats_rod/img"),
        ("scan2/rod2", ["scan/rod"], "flats/rod"),
        ("wet/rod", ["rod"], "rod_flat"),
        ("proj_002", ["proj_001"], "flat_001"),
        ("proj_20270107_113000", ["proj_20270107_101500"], "flat_20270107_101500"),
    ],
)
def test_the_only_set_of_flats_is_refused_if_it_is_named_for_one_of_the_others(tmp_path, own, others, flats):
    _scan(tmp_path, (own, flats, "dark"))
    for other in others:
        _scan(tmp_path, (other, None, None), 1)
    with pytest.raises(Problem, match="holds several scans"):
        Read(tmp_path, projections=f"{own}_[0-9]*", angle_range=(0, 165))


def _flats(count, seed, counts=5000, phase=0.0):
    random = np.random.default_rng(seed)
    beam = counts * (1 + 0.1 * np.sin(np.arange(128) / 5 + phase)) * np.ones((count, 8, 1))
    return random.poisson(beam).astype("u2")


def _two_scans(folder, kind, frames):
    for name in "oak", "elm":
        tiffs(folder, f"{name}_{{}}.tif", _flats(12, 0, 2000))
    tiffs(folder, "flat_{}.tif", _flats(2, 0))
    tiffs(folder, f"{kind}_{{}}.tif", frames)
    return Read(folder, projections="oak_*", angle_range=(0, 165), flats="flat_*" if kind == "dark" else None)


@pytest.mark.parametrize("counts", [(1, 1), (2, 2), (10, 10), (3, 60)])
@pytest.mark.parametrize("change", [{"counts": 4900}, {"phase": 0.2}], ids=["level", "stripes"])
def test_two_scans_flats_that_are_numbered_straight_through_are_not_averaged(tmp_path, counts, change):
    with pytest.raises(Problem, match=r"holds several scans.*--flats 'PATTERN'"):
        _two_scans(tmp_path, "flat", [*_flats(counts[0], 1), *_flats(counts[1], 2, **change)])


def test_nor_are_their_darks(tmp_path):
    with pytest.raises(Problem, match=r"holds several scans.*--darks 'PATTERN'"):
        _two_scans(tmp_path, "dark", [*_flats(5, 1, 100), *_flats(5, 2, 130)])


def test_a_scans_number_that_reads_as_the_hour_of_a_clock_keeps_its_flats_apart(tmp_path):
    tiffs(tmp_path, "scan_05-{}.tif", PROJECTIONS, [f"11-{30 + k}_{k:04}" for k in range(12)])
    for start in "05-11-29", "04-11-15":
        tiffs(tmp_path, f"flat_scan_{start}_{{:04}}.tif", FLATS)
    with pytest.raises(Problem, match="holds several scans"):
        Read(tmp_path, angle_range=(0, 165))


def test_a_clock_with_underscores_and_no_date_numbers_no_scans(tmp_path):
    tiffs(tmp_path, "{}.tif", PROJECTIONS, [f"proj_{k:04}_t10_21_{10 + k}" for k in range(12)])
    names = [f"flat_{k:04}_t10_{time}" for k, time in enumerate(("20_58", "20_59", "21_00", "21_01"))]
    tiffs(tmp_path, "{}.tif", [*FLATS, *FLATS], names)
    assert len(Read(tmp_path, angle_range=(0, 165)).flats) == 4


def test_flats_with_two_scans_numbers_and_one_counter_are_not_averaged(tmp_path):
    tiffs(tmp_path, "s5_{}.tif", _flats(12, 0, 2000))
    tiffs(tmp_path, "flat_s4_{}.tif", _flats(5, 1, phase=0.2))
    tiffs(tmp_path, "flat_s5_{}.tif", _flats(5, 2), range(5, 10))
    with pytest.raises(Problem, match="holds several scans"):
        Read(tmp_path, angle_range=(0, 165))


def test_a_few_projections_of_a_round_sample_without_angles_do_not_pass_for_flats(tmp_path):
    for name, grains in ("scan", 12), ("other", 0):
        made = Made(rows=8, columns=64, off_axis=0, flatness=1, grains=grains)
        tiffs(
            tmp_path / name,
            "img_{}.tif",
            made.read_band("projections", range(0, 360, 10)[: 36 if grains else 3], range(8)),
        )
    with pytest.raises(Problem, match="may be projections"):
        Read(tmp_path / "scan", flats=str(tmp_path / "other"), angle_range=(0, 175))
    assert len(Read(tmp_path / "scan", flats=f"{tmp_path}/other/*", angle_range=(0, 175)).flats) == 3


def test_a_stack_that_is_named_for_flats_may_drift(tmp_path):
    flats = np.concatenate([_flats(1, k, phase=k / 15) for k in range(30)])
    for name, frames in ("oak", _flats(90, 0, 2000)), ("oak_flats_pre", flats), ("white_elm", flats):
        tifffile.imwrite(tmp_path / f"{name}.tif", frames)
    scan, angles = tmp_path / "oak.tif", {"angle_range": (0, 178)}
    assert np.array_equal(Read(scan, flats=str(tmp_path / "oak_flats_pre.tif"), **angles).flats, flats)
    with pytest.raises(Problem, match="may be projections"):
        Read(scan, flats=str(tmp_path / "white_elm.tif"), **angles)


@pytest.mark.parametrize(
    ("projections", "flats"),
    [
        ("proj_{k:04}_{scan:03}", "flat_{k:04}_002"),
        ("proj_{scan:03}_{k:03}_{angle:06.2f}", "flat_002_{k:03}"),
        ("proj_{scan:03}_{k:04}", "flat_2_{k:04}"),
        ("proj_{scan}_{k:04}", "flat_002_{k:04}"),
        ("proj_{scan:03}_{k:04}", "flat_002a_{k:04}"),
        ("proj_{scan:03}_{k:04}", "flat_002_001"),
        ("proj_{scan:03}_{k:04}", "flat_2"),
    ],
)
def test_another_scans_number_claims_flats_wherever_and_however_it_is_written(tmp_path, projections, flats):
    for scan in 1, 2:
        tiffs(tmp_path, "{}.tif", PROJECTIONS, [projections.format(scan=scan, k=k, angle=15 * k) for k in range(12)])
    for k, flat in enumerate(FLATS):
        tifffile.imwrite(tmp_path / f"{flats.format(k=k)}.tif", flat)
    own = re.sub(r"\{[ka].*?\}", "*", projections).format(scan=1)
    with pytest.raises(Problem, match="holds several scans"):
        Read(tmp_path, projections=f"{own}.tif", angle_range=(0, 165))


@pytest.mark.parametrize("flats", [FLATS, FLATS[0]], ids=["stack", "one frame"])
@pytest.mark.parametrize(("own", "other"), [("001", "002"), ("002", "001")])
def test_another_stacks_number_claims_flats(tmp_path, own, other, flats):
    for name, frames in (f"proj_{own}", PROJECTIONS), (f"proj_{other}", PROJECTIONS), (f"flat_{other}", flats):
        tifffile.imwrite(tmp_path / f"{name}.tif", frames, photometric="minisblack")
    with pytest.raises(Problem, match="holds several scans"):
        Read(tmp_path, projections=f"proj_{own}*", angle_range=(0, 165))
