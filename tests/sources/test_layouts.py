"""Frames that are stored in another way than as a stack of upright projections."""

import h5py
import numpy as np
import pytest
import tifffile

from slicefarm.model.errors import Problem
from slicefarm.sources.dxchange import write_dxchange
from slicefarm.sources.files import Choices, open_scan
from tests.sources.scan_files import (
    ANGLES,
    DARKS,
    FLATS,
    KEYS,
    PROJECTIONS,
    STACK,
    STACK_ANGLES,
    Read,
    dxchange,
    nxtomo,
    tiff_folder,
    tiffs,
    write_hdf5,
)

RANGE = {"angle_range": (0, 165)}
SINOGRAMS = PROJECTIONS.swapaxes(0, 1)


def turned(path, *rotations):
    with h5py.File(path, "a") as file:
        for k, (vector, value, units) in enumerate(rotations):
            field = file.create_dataset(f"entry0000/instrument/detector/transformations/r{k}", data=value)
            field.attrs.update(transformation_type="rotation", vector=vector, units=units)
    return path


@pytest.mark.parametrize(
    ("fields", "rotations", "axes"),
    [
        ({"y_flipped": True}, [], (1,)),
        ({"x_flipped": 1, "y_flipped": False}, [], (2,)),
        ({"x_flipped": "True", "y_flipped": [True]}, [], (1, 2)),
        ({}, [([1, 0, 0], 180, "degree"), ([0, 1, 0], 0, "degree")], (1,)),
        ({"x_flipped": True}, [([0, -1, 0], -np.pi, "rad")], (2,)),
        ({}, [([0, 0, 1], 180, "deg")], (1, 2)),
        ({}, [([0, 0, 1], 180, "deg"), ([1, 0, 0], 180, "deg")], (2,)),
        ({}, [([1, 0, 0], 0, "deg")], ()),
    ],
)
def test_a_flipped_detector_is_flipped_back(h5, fields, rotations, axes):
    read = Read(turned(nxtomo(h5, data=np.flip(STACK, axes), **fields), *rotations))
    assert read.is_the_scan()
    assert ("flipped" in read.notes) == bool(axes)
    np.testing.assert_array_equal(Read(h5, as_stored=True).projections, np.flip(PROJECTIONS, axes))


def test_flats_from_elsewhere_are_flipped_too_unless_they_were_exported(h5, tmp_path):
    nxtomo(h5, data=STACK[:, ::-1], y_flipped=True)
    assert Read(h5, flats=str(write_hdf5(tmp_path / "flats.h5", {"beam": FLATS[:, ::-1]}))).is_the_scan()
    with open_scan(h5, Choices()) as scan:
        write_dxchange(scan, export := tmp_path / "export.h5")
    assert Read(h5, flats=str(export)).is_the_scan()
    assert Read(export).is_the_scan()


def test_other_rotations_of_the_detector_are_named(h5):
    assert "tilts the detector by 0.4" in Read(turned(nxtomo(h5), ([0, 0, 1], 0.4, "deg"))).notes
    with pytest.raises(Problem, match=r"r0 turns the detector by 90 degrees.*--as-stored"):
        Read(turned(nxtomo(h5), ([0, 0, 1], 90, "deg")))
    assert Read(h5, as_stored=True).is_the_scan()


def moved(path, field, places, units="mm"):
    return write_hdf5(nxtomo(path, x_pixel_size=(2, "um")), {f"entry0000/sample/{field}": (places, units)}, "a")


@pytest.mark.parametrize("field", ["x_translation", "y_translation", "z_translation"])
@pytest.mark.parametrize("places", [STACK_ANGLES * 1e-4, np.arange(12) % 3 * 0.002], ids=["helical", "shifts"])
def test_a_sample_that_moves_during_the_projections_is_refused(h5, field, places):
    with pytest.raises(Problem, match=f"{field} moves the sample by (8.25|2) pixels.*--helical.*--as-stored"):
        Read(moved(h5, field, places))
    assert Read(h5, as_stored=True).is_the_scan()


@pytest.mark.parametrize("places", [(KEYS == 1) * 5.0, 3 + np.cos(STACK_ANGLES) * 1e-4, KEYS * np.nan, 4.0])
def test_moving_out_for_the_flats_and_an_encoders_jitter_are_no_motion(h5, places):
    assert Read(moved(h5, "x_translation", places)).notes == ""


def test_motion_of_unknown_size_is_noted_and_motion_along_the_beam_is_harmless(h5):
    assert "y_translation changes by 165" in Read(moved(h5, "y_translation", STACK_ANGLES, "")).notes
    with h5py.File(moved(h5, "z_translation", STACK_ANGLES), "a") as file:
        file["entry0000"].attrs["NeXus_Coordinate_System"] = "McStas"
    assert Read(h5).notes == ""


@pytest.mark.parametrize(("system", "field"), [("McStas", "x_translation"), ("ESRF", "y_translation")])
def test_moves_in_a_named_system_become_shifts_or_a_helix(h5, system, field):
    def read(field, places):
        with h5py.File(moved(h5, field, places), "a") as file:
            file["entry0000"].attrs["NeXus_Coordinate_System"] = system
        return Read(h5)

    found = read(field, 5 + np.arange(12) % 3 * 0.002)
    assert found.settings.shifts_px == tuple((-(k % 3), 0) for k in range(12))
    assert "recorded moves, of up to 2 pixels, are undone" in found.notes
    found = read(up := "y_translation" if system == "McStas" else "z_translation", STACK_ANGLES * 2e-5)
    assert (found.settings.helical_rows_per_turn, bool(found.settings.shifts_px)) == (-3.6, False)
    assert "moves by -3.6 rows a turn" in found.notes
    with pytest.raises(Problem, match=r"not steadily.*--turn"):
        read(up, np.arange(12) % 3 * 1.0)


def test_given_shifts_take_the_place_of_recorded_moves(h5):
    shifts = tuple((0.5 * k, 0) for k in range(12))
    assert Read(moved(h5, "x_translation", STACK_ANGLES), shifts_px=shifts).settings.shifts_px == shifts


def test_a_dxchange_scan_that_says_it_is_helical_needs_its_number(h5):
    with pytest.raises(Problem, match="helical"):
        Read(dxchange(h5, {"process/acquisition/scan_type": [b"Helical"]}))
    assert Read(dxchange(h5, {"process/acquisition/scan_type": [b"Single"]})).is_the_scan()
    fields = {"process/acquisition/scan_type": [b"Helical"], "process/acquisition/pixels_y_per_360_deg": [2.5]}
    assert Read(dxchange(h5, fields)).settings.helical_rows_per_turn == -2.5
    assert Read(h5, helical_rows_per_turn=1).settings.helical_rows_per_turn == 1
    assert not Read(h5, as_stored=True).settings.helix
    assert not Read(dxchange(h5, fields | {"process/acquisition/scan_type": [b"Single"]})).settings.helix


def test_the_angles_of_a_helix_may_start_again_at_each_turn(h5):
    found = Read(dxchange(h5, {"exchange/theta": np.arange(12) * 50.0 % 360}), helical_rows_per_turn=1)
    assert found.settings.angles_deg == tuple(range(0, 600, 50))


@pytest.mark.parametrize(("bits", "scale"), [(16, 10), (16, 16), (32, 1_000_000)])
def test_unsigned_counts_in_a_signed_type_are_read_as_unsigned(h5, bits, scale):
    counts = (STACK.astype("u8") * scale).astype(f"u{bits // 8}")
    read = Read(nxtomo(h5, data=counts.view(f"i{bits // 8}")))
    assert np.array_equal(np.concatenate([read.darks, read.flats, read.projections]), counts)
    assert (read.settings.dtype, "read as unsigned" in read.notes) == (f"uint{bits}", True)


@pytest.mark.parametrize("offset", [100, 1100, 32768], ids=["dark removed", "noise below zero", "offset binary"])
def test_counts_that_are_truly_signed_stay_so(h5, offset):
    counts = (STACK.astype("i4") - offset).astype("i2")
    counts[:, 0, :2] = -1, -32768
    read = Read(nxtomo(h5, data=counts))
    assert np.array_equal(read.projections, counts[4:])
    assert read.notes == ""


@pytest.mark.parametrize(
    ("order", "own", "group"),
    [
        ((1, 0, 2), {"dim0": "vertical", "dim1": "angle", "dim2": "horizontal"}, {}),
        ((2, 1, 0), {"DIMENSION_LABELS": ["column", "row", "frame"]}, {}),
        ((1, 2, 0), {"axes": "y,x,rotation_angle"}, {}),
        ((1, 0, 2), {}, {"axes": [".", "rotation_angle", "."]}),
        ((0, 1, 2), {}, {"axes": ["rotation_angle", "x", "y"]}),
        ((0, 1, 2), {"axes": 7}, {"axes": "rotation_angle"}),
    ],
)
def test_axes_are_found_by_their_labels(h5, order, own, group):
    with h5py.File(nxtomo(h5, data=STACK.transpose(order)), "a") as file:
        file["entry0000/instrument/detector/data"].attrs.update(own)
        file["entry0000/instrument/detector"].attrs.update(group)
    assert Read(h5).is_the_scan()


def test_sinograms_are_read_when_the_user_says_so(h5, tmp_path, monkeypatch):
    monkeypatch.setattr("slicefarm.sources.files.hdf5.SLAB_BYTES", PROJECTIONS[:5].nbytes)
    tiffs(folder := tmp_path / "scan", "sino_{}.tif", SINOGRAMS)
    tifffile.imwrite(one := tmp_path / "one.tif", SINOGRAMS[2])
    for path in (folder, one):
        with pytest.raises(Problem, match="--sinograms"):
            Read(path, flat_value=1, **RANGE)
    assert np.array_equal(Read(one, flat_value=1, sinograms=True, **RANGE).projections, PROJECTIONS[:, 2:3])
    tiffs(folder, "flat_{}.tif", FLATS), tiffs(folder, "dark_{}.tif", DARKS)
    assert Read(folder, sinograms=True, **RANGE).is_the_scan()
    (folder / "sino_2.tif").unlink()
    with pytest.raises(Problem, match="numbered with gaps"):
        Read(folder, sinograms=True, **RANGE)
    dxchange(h5, data={"data": SINOGRAMS, "chunks": (2, 4, 7), "compression": "gzip"})
    assert Read(h5, sinograms=True).is_the_scan()


@pytest.mark.parametrize("angles", [ANGLES, np.r_[0, 0, 0, ANGLES, 165]])
def test_flats_and_darks_in_the_stack_are_named_by_their_numbers(h5, tmp_path, angles):
    frames = np.concatenate([DARKS, FLATS[:1], PROJECTIONS, FLATS[1:]])
    write_hdf5(h5, {"frames": frames, "stage": angles})
    with pytest.raises(Problem, match=r"--flats.*FIRST:STOP|FIRST:STOP.*--flats"):
        Read(h5, projections="/frames", angles="/stage")
    picked = {"darks": ":2", "flats": "2:3, 15:"}
    assert Read(h5, projections="/frames", angles="/stage", **picked).is_the_scan()
    tiffs(tmp_path, "img_{}.tif", np.concatenate([DARKS, PROJECTIONS[:6], FLATS, PROJECTIONS[6:]]))
    read = Read(tmp_path, darks="0:2", flats="8:10", **RANGE)
    assert (read.is_the_scan(), read.settings.lost_frames) == (True, 0)
    for flats, words in (("14:17", "within 0:16"), ("3:3", "hold a frame"), ("1:4", "both name the frames 1")):
        with pytest.raises(Problem, match=words):
            Read(tmp_path, darks="0:2", flats=flats, **RANGE)


def test_flats_that_the_user_names_are_no_gap_in_a_shared_counter(tmp_path):
    tiffs(tmp_path, "s_{}_a.tif", PROJECTIONS, [*range(2, 8), *range(10, 16)])
    tiffs(tmp_path, "s_{}_b.tif", FLATS, (8, 9)), tiffs(tmp_path, "s_{}_c.tif", DARKS)
    read = Read(tmp_path, flats="*_b.tif", darks="*_c.tif", **RANGE)
    assert (read.is_the_scan(), read.settings.lost_frames) == (True, 0)


@pytest.mark.parametrize(
    "names",
    [
        ("tooth_0000_{:04}.tif", "toothbak_{:04}_0011.tif", "toothdrk_{:04}_0011.tif"),
        ("PIN{}.tif", "PINFLAT{}.tif", "PINDARK{}.tif"),
        ("shelf_{}.tif", "flatshelf_{}.tif", "darkshelf_{}.tif"),
    ],
)
def test_a_kind_may_be_joined_to_the_samples_name(tmp_path, names):
    assert Read(tiff_folder(tmp_path, names)).is_the_scan()


def each_frame(path, patterns, shape=(5, 7)):
    stacks = zip(patterns, (PROJECTIONS, FLATS, DARKS), strict=True)
    datasets = {name.format(k): frame.reshape(shape) for name, frames in stacks for k, frame in enumerate(frames)}
    return write_hdf5(path, datasets | {"angles": ANGLES})


@pytest.mark.parametrize("shape", [(5, 7), (1, 5, 7)])
@pytest.mark.parametrize(
    "patterns", [("s/s_{:04}.tif", "s/sbak_{}.tif", "s/sdrk_{}.tif"), ("data/{}", "flats/{}", "darks/{}")]
)
def test_a_dataset_for_each_frame_is_read_like_a_folder(h5, patterns, shape):
    assert Read(each_frame(h5, patterns, shape), angles="/angles").is_the_scan()
    with h5py.File(h5, "a") as file:
        del file[patterns[0].format(4)]
    assert Read(h5, **RANGE).is_the_scan(np.arange(12) != 4)


def test_such_datasets_can_be_named_by_their_group_or_a_pattern(h5):
    with pytest.raises(Problem, match="several series"):
        Read(each_frame(h5, ("a/x{}", "b/x{}", "b/y{}")), **RANGE)
    assert Read(h5, projections="/a", flats="/b/x*", darks="b/y*", **RANGE).is_the_scan()
    assert Read(each_frame(h5, ("a/{}", "b/{}", "c/{}")), flats="/b", darks="/c", **RANGE).is_the_scan()


def test_stacks_behind_links_are_listed(h5, tmp_path):
    write_hdf5(tmp_path / "frames.h5", {"camera/data": STACK})
    links = {"a/here": h5py.ExternalLink("frames.h5", "/camera"), "a/gone": h5py.ExternalLink("gone.h5", "/data")}
    with pytest.raises(Problem, match=r"/a/here/data \(16, 5, 7\), /a/gone \(a broken link\)"):
        Read(write_hdf5(h5, links | {"a/loop": h5py.SoftLink("/a")}))


def test_a_plain_file_lends_its_only_stack_and_otherwise_asks_which(h5, tmp_path):
    beam = write_hdf5(tmp_path / "flats.h5", {"entry/data/data": FLATS, "entry/time": [1, 2]})
    single = write_hdf5(tmp_path / "single.h5", {"mean": DARKS[0]})
    assert Read(dxchange(h5, data_white=None), flats=str(beam)).is_the_scan()
    assert np.array_equal(Read(h5, flats=str(beam), darks=str(single)).darks, DARKS[:1])
    for flag in ("flats", "angles"):
        with pytest.raises(Problem, match=r"two.h5::/DATASET"):
            Read(h5, **{"flats": str(beam), flag: str(write_hdf5(tmp_path / "two.h5", {"a": FLATS, "b": DARKS}))})


@pytest.mark.parametrize("inside", ["", "::/entry0000/flats"])
@pytest.mark.parametrize("own", [False, True])
def test_flats_of_another_file_are_turned_if_one_file_says_that_it_is_not_flipped(h5, tmp_path, own, inside):
    scan, other = (np.flip(STACK, 2) if flipped else STACK for flipped in (own, not own))
    flats = write_hdf5(nxtomo(tmp_path / "o.nx", data=other, x_flipped=not own), {"entry0000/flats": other[2:4]}, "a")
    assert Read(nxtomo(h5, data=scan, x_flipped=own), flats=f"{flats}{inside}").is_the_scan()


@pytest.mark.parametrize("degrees", [180, 180 + np.linspace(-1e-4, 1e-4, len(STACK))], ids=["one", "for each frame"])
def test_a_flip_is_seen_behind_a_link(h5, tmp_path, degrees):
    turned(nxtomo(tmp_path / "camera.h5", data=np.flip(STACK, 2)), ([0, 1, 0], degrees, "deg"))
    with h5py.File(nxtomo(h5, "entry1"), "a") as file:
        del file["entry1/instrument/detector"]
        file["entry1/instrument/detector"] = h5py.ExternalLink("camera.h5", "/entry0000/instrument/detector")
    assert Read(h5).is_the_scan()
