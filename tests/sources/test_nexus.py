import h5py
import numpy as np
import pytest

from slicefarm.model.errors import Problem
from tests.sources.scan_files import (
    ANGLES,
    DARKS,
    FLATS,
    KEYS,
    PROJECTIONS,
    STACK,
    STACK_ANGLES,
    Read,
    nxtomo,
    write_hdf5,
)


@pytest.mark.parametrize(
    "changes",
    [
        {},
        {"entry": "entry1/tomo_entry", "definition": np.array([b"NXtomo"]), "image_key": KEYS.astype("f8")},
        {"definition": None},
        {"angles": (np.radians(STACK_ANGLES), "rad")},
        {"angles": (np.where(KEYS, np.nan, STACK_ANGLES), "deg")},
        {"angles": (ANGLES, "deg")},
        {"distance": h5py.ExternalLink("gone.h5", "/d"), "x_pixel_size": np.array([b"b2017b74"])},
    ],
)
def test_ordinary_files_are_read_without_a_note(h5, changes):
    read = Read(nxtomo(h5, **changes))
    assert read.is_the_scan()
    assert read.notes == ""


def test_frames_are_chosen_by_their_keys_wherever_they_are(h5):
    order = [4, 5, 2, 0, *range(6, 16), 3, 4, 4, 1]
    keys, control = KEYS[order], KEYS[order]
    keys[-3], control[-2] = 3, -1
    read = Read(nxtomo(h5, data=STACK[order], image_key=keys, image_key_control=control, angles=STACK_ANGLES[order]))
    assert read.is_the_scan()
    for words in ("invalid are left out: 15", "alignment are left out: 16", "flats were taken in 2 series"):
        assert words in read.notes


def test_one_of_several_entries_must_be_chosen(h5):
    nxtomo(nxtomo(h5, data=STACK + 1), "entry0001", "a")
    with pytest.raises(Problem, match=r"2 scans: /entry0000, /entry0001. Choose one with --entry"):
        Read(h5)
    assert Read(h5, entry="entry0001").is_the_scan()
    assert Read(h5, projections="/entry0001/instrument/detector/data").is_the_scan()
    with pytest.raises(Problem, match=r"no entry entry2. It has: entry0000, entry0001"):
        Read(h5, entry="entry2")


def test_an_entry_with_two_names_or_in_another_file_is_one_entry(h5, tmp_path):
    assert Read(write_hdf5(nxtomo(h5), {"latest": h5py.SoftLink("/entry0000")}, "a")).is_the_scan()
    master = write_hdf5(tmp_path / "master.nx", {"first": h5py.ExternalLink(h5.name, "/entry0000")})
    assert Read(master).is_the_scan()
    h5.unlink()
    with pytest.raises(Problem, match=r"scan.h5, which cannot be opened"):
        Read(master)


@pytest.mark.parametrize("target", ["frames.h5", "/where/it/was/taken/frames.h5"])
def test_frames_behind_links_are_found_beside_the_file_or_named(h5, tmp_path, target):
    nxtomo(h5, data=h5py.SoftLink("/camera/data"))
    write_hdf5(h5, {"camera": h5py.ExternalLink(target, "/detector")}, "a")
    with pytest.raises(Problem, match=f"{target}, which cannot be opened"):
        Read(h5)
    write_hdf5(tmp_path / "frames.h5", {"detector/data": STACK})
    assert Read(h5).is_the_scan()


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        ({"image_key": KEYS * 3}, r"image_key\[0\] is 6"),
        ({"image_key": KEYS + 0.5}, r"image_key\[0\] is 2.5"),
        ({"image_key": KEYS[:-1]}, "labels 15 frames, but .* has 16"),
        ({"image_key": None}, "has no flats"),
        ({"image_key": KEYS * 0 + 1}, "has no projections"),
        ({"image_key_control": KEYS[1:]}, "has 15 keys"),
        ({"data": STACK[:-2]}, "--stopped-early"),
        ({"data": None}, "--projections"),
        ({"angles": STACK_ANGLES[1:]}, "11 angles for 12 projections"),
        ({"angles": None}, "has no angles"),
    ],
)
def test_an_unusable_file_is_refused_with_the_reason(h5, changes, words):
    with pytest.raises(Problem, match=words):
        Read(nxtomo(h5, **changes))


def test_a_scan_that_stopped_early_is_incomplete(h5):
    read = Read(nxtomo(h5, data=STACK[:-2]), stopped_early=True)
    assert read.is_the_scan(slice(10))
    assert "Incomplete: 2 of 12" in read.notes


@pytest.mark.parametrize(
    ("size", "expected"),
    [((6.5e-6, "m"), 6.5), ((0.0065, "mm"), 6.5), ((6.5, "µm"), 6.5), ((650, "nanometres"), 0.65), (6.5, None)],
)
def test_the_pixel_size_obeys_its_units(h5, size, expected):
    read = Read(nxtomo(h5, x_pixel_size=size))
    assert (read.settings.pixel_size_um, "--pixel-size-um" in read.notes) == (expected, expected is None)


def test_a_centre_from_another_program_is_shown_but_not_used(h5):
    read = Read(nxtomo(h5, x_rotation_axis_pixel_position=2.5))
    assert (read.settings.center, "axis at 2.5" in read.notes) == (None, True)
    assert Read(h5, center=3).notes == ""


def test_other_hdf5_files_are_read_by_the_paths_of_their_datasets(h5):
    write_hdf5(
        h5, {"all": STACK, "key": KEYS, "rot": STACK_ANGLES, "p": PROJECTIONS, "f": FLATS, "d": DARKS, "a": ANGLES}
    )
    with pytest.raises(Problem, match=r"neither DXchange nor NXtomo.*/all \(16, 5, 7\)"):
        Read(h5)
    assert Read(h5, projections="/all", image_key="/key", angles="/rot").is_the_scan()
    assert Read(h5, projections="p", flats="/f", darks="d", angles="/a").is_the_scan()
    with pytest.raises(Problem, match="has no /q"):
        Read(h5, projections="/q")


def test_the_header_of_a_real_scan_names_its_missing_frames_and_reads_them_once_they_are_there(shared, tmp_path):
    header = tmp_path / "24888.nxs"
    header.write_bytes((shared / "data/i13_header_only/24888.nxs").read_bytes())
    with pytest.raises(Problem, match=r"pco1-24888.hdf"):
        Read(header)
    frames = np.arange(1, 112, dtype="u2")[:, None, None] * np.ones((2, 4), "u2")
    write_hdf5(tmp_path / "pco1-24888.hdf", {"entry/instrument/detector/data": frames})
    read = Read(header)
    assert read.projections[:, 0, 0].tolist() == list(range(11, 102))
    assert read.flats[:, 0, 0].tolist() == [*range(6, 11), *range(102, 107)]
    assert read.settings.angles_deg[::90] == pytest.approx((-89.1, 90.9), abs=0.01)


@pytest.mark.parametrize(
    ("more", "distance_mm", "pixel_size_um"),
    [
        ({"instrument/source/distance": (-0.125, "m")}, 100, 2),
        ({"instrument/source/distance": (125, "mm"), "sample/x_pixel_size": (2.1, "um")}, 100, 2.1),
        ({"instrument/source/distance": (125, "mm"), "sample/propagation_distance": (90, "mm")}, 90, 2),
        ({"instrument/source/distance": (-145, "m")}, 500, 10),
    ],
)
def test_a_beam_that_spreads_shortens_the_distance_and_the_pixels(h5, more, distance_mm, pixel_size_um):
    nxtomo(h5, distance=(0.5, "m"), x_pixel_size=(10, "um"))
    read = Read(write_hdf5(h5, {f"entry0000/{name}": value for name, value in more.items()}, "a"))
    assert (read.settings.distance_mm, read.settings.pixel_size_um) == (distance_mm, pixel_size_um)
    assert ("magnifies 5 times" in read.notes) == (distance_mm < 500)
