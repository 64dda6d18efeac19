"""What a file records about its frames is used in every layout, or named as unused."""

from unittest.mock import patch

import h5py
import numpy as np
import pytest
import tifffile

from slicefarm.model.errors import Problem
from slicefarm.model.exposures import exposure_note, exposure_share, with_lent_flats
from slicefarm.sources.dxchange import write_dxchange
from slicefarm.sources.files import Choices, open_scan
from slicefarm.sources.files.comparison import differences
from slicefarm.sources.files.growing import GrowingScan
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
    write_hdf5,
)

CAME = np.delete(np.arange(12), [4, 7, 8])
IDS = "entry/instrument/NDAttributes/NDArrayUniqueId"
DETECTOR = "entry0000/instrument/detector"
RANGE = {"angle_range": (0, 165)}
MASK = np.zeros((5, 7), "u4")
MASK[1, 2], MASK[4, 0], MASK[2, 2] = 1 << 3, 1 << 8, 1 << 31
BAD = (MASK & 0xFFFF) > 0


def area_detector(path, frames, ids, more=()):
    links = {"entry/data/data": h5py.SoftLink("/entry/instrument/detector/data")}
    return write_hdf5(path, {"entry/instrument/detector/data": frames, IDS: np.array(ids, "i4"), **links, **dict(more)})


def bluesky(folder, ids=CAME + 5, flat_ids=(3, 4), frames=PROJECTIONS[CAME], of_scan=(), of_darks=()):
    """A file for each kind of frame, and the choices that name them."""
    flats, darks = area_detector(folder / "flats.h5", FLATS, flat_ids), folder / "darks.h5"
    area_detector(darks, DARKS, [1, 2], of_darks)
    scan = area_detector(folder / "rock.h5", frames, ids, of_scan)
    return scan, {"projections": "/entry/data/data", "flats": str(flats), "darks": str(darks)}


def linked(folder):
    scan, choices = bluesky(folder)
    master = write_hdf5(folder / "master.h5", {"camera": h5py.ExternalLink(scan.name, "/entry/data/data")})
    return master, choices | {"projections": "/camera"}


def joined(folder):
    """NXtomo whose frames are a virtual dataset of three files."""
    scan, choices = bluesky(folder)
    layout = h5py.VirtualLayout((13, 5, 7), "u2")
    for path, start, count in (choices["darks"], 0, 2), (choices["flats"], 2, 2), (scan, 4, 9):
        layout[start : start + count] = h5py.VirtualSource(str(path), "/entry/data/data", (count, 5, 7))
    return nxtomo(folder / "rock.nx", data=layout, image_key=KEYS[:13], angles=None), {}


def keyed_for_the_plan(folder):
    came = np.r_[0:4, CAME + 4]
    area_detector(folder / "camera.h5", STACK[came], came + 1)
    return nxtomo(folder / "rock.nx", data=h5py.ExternalLink("camera.h5", "/entry/data/data")), {}


def tagged(path, frame, number, *more):
    tags = [(65000, "d", 1, 1e9, False), (65001, "I", 1, int(number), False), *more]
    tifffile.imwrite(path, frame, metadata=None, extratags=tags)


def tagged_tiffs(folder, ids=CAME + 5, frames=PROJECTIONS[CAME], flat_ids=(3, 4)):
    for word, some, numbers in ("dark", DARKS, (1, 2)), ("flat", FLATS, flat_ids), ("rock", frames, ids):
        for count, (frame, number) in enumerate(zip(some, numbers, strict=True)):
            tagged(folder / f"{word}_{count:03}.tif", frame, number)
    return folder, {}


@pytest.mark.parametrize("layout", [bluesky, linked, joined, keyed_for_the_plan, tagged_tiffs])
@pytest.mark.parametrize("is_listed", [False, True])
def test_the_cameras_ids_place_the_projections(tmp_path, layout, is_listed):
    path, choices = layout(tmp_path)
    np.savetxt(triggers := tmp_path / "triggers.txt", ANGLES, header="degrees")
    read = Read(path, **choices, **({"angles": str(triggers)} if is_listed else RANGE))
    assert read.is_the_scan(CAME)
    assert "3 of 12 projections were lost or never taken (counting from 0: 4, 7" in read.notes


@pytest.mark.parametrize("layout", [bluesky, tagged_tiffs])
def test_flats_in_the_middle_of_a_scan_take_up_ids_and_are_no_loss(tmp_path, layout):
    path, choices = layout(tmp_path, ids=np.r_[3:9, 11:17], flat_ids=(9, 10), frames=PROJECTIONS)
    assert Read(path, **choices, **RANGE).is_the_scan()


def test_so_do_those_in_the_projections_own_stack(h5):
    order = np.r_[0:2, 4:10, 2:4, 10:16]
    nxtomo(h5, data=STACK[order], image_key=KEYS[order], angles=None)
    write_hdf5(h5, {"entry0000/instrument/NDAttributes/NDArrayUniqueId": np.arange(1, 17)}, "a")
    assert Read(h5, **RANGE).is_the_scan()


@pytest.mark.parametrize("layout", [bluesky, tagged_tiffs])
def test_ids_out_of_order_are_refused_and_those_that_do_not_count_are_named(tmp_path, layout):
    path, choices = layout(tmp_path, ids=np.r_[5, 6, 8, 7, 9:17], frames=PROJECTIONS)
    with pytest.raises(Problem, match=r"out of order.*--angles"):
        Read(path, **choices, **RANGE)
    path, choices = layout(tmp_path, ids=[1] * 12, frames=PROJECTIONS)
    assert (read := Read(path, **choices, **RANGE)).is_the_scan()
    assert "lost frames cannot be told" in read.notes


@pytest.mark.parametrize("layout", [bluesky, tagged_tiffs])
def test_a_camera_that_ran_between_the_steps_gives_no_places(tmp_path, layout):
    path, choices = layout(tmp_path, ids=np.cumsum([5] + [2, 3] * 5 + [2]), frames=PROJECTIONS)
    with pytest.raises(Problem, match=r"ran unrecorded.*--planned 12.*--angles"):
        Read(path, **choices, angle_range=(0, 180))
    assert Read(path, **choices, angle_range=(0, 180), planned=12).settings.angles_deg == tuple(np.linspace(0, 180, 12))
    assert (read := Read(path, **choices, **RANGE)).is_the_scan() and "Incomplete" not in read.notes
    np.savetxt(triggers := tmp_path / "triggers.txt", ANGLES, header="degrees")
    assert Read(path, **choices, angles=str(triggers)).is_the_scan()


def test_nor_does_one_that_ran_between_two_files(tmp_path):
    _, choices = bluesky(tmp_path)
    parts = {f"part{k}": h5py.ExternalLink(f"{k}.h5", "/entry/data/data") for k in range(2)}
    master, choices = write_hdf5(tmp_path / "master.h5", parts), choices | {"projections": "/part0,/part1"}
    area_detector(tmp_path / "0.h5", PROJECTIONS[:6], range(5, 11))
    area_detector(tmp_path / "1.h5", PROJECTIONS[6:], range(14, 20))
    with pytest.raises(Problem, match="ran unrecorded"):
        Read(master, **choices, angle_range=(0, 180))
    assert Read(master, **choices, **RANGE).is_the_scan()
    area_detector(tmp_path / "1.h5", PROJECTIONS[CAME[5:]], CAME[5:] + 5)
    assert Read(master, **choices, **RANGE).is_the_scan(np.r_[0:7, 9:12])


@pytest.mark.parametrize("angles", [ANGLES, ANGLES**1.1], ids=["even", "uneven"])
@pytest.mark.parametrize("ids", [np.cumsum([5] + [2, 3] * 5 + [2]), np.r_[5:11, 18:24]], ids=["steps", "files"])
def test_a_files_own_angle_for_each_frame_needs_no_flag_where_the_camera_ran_on(tmp_path, ids, angles):
    layout, ids = h5py.VirtualLayout((16, 5, 7), "u2"), np.r_[1:5, ids]
    for some in slice(0, 10), slice(10, 16):
        part = area_detector(tmp_path / f"{some.start}.h5", STACK[some], ids[some])
        layout[some] = h5py.VirtualSource(part.name, "/entry/data/data", STACK[some].shape)
    read = Read(nxtomo(tmp_path / "rock.nx", data=layout, angles=(angles, "deg")))
    assert read.settings.angles_deg == tuple(angles) and not read.settings.lost_frames
    assert "have gaps, but" in read.notes


@pytest.mark.parametrize("layout", [bluesky, tagged_tiffs])
def test_a_gap_in_the_ids_does_not_overrule_a_range_that_says_that_all_came(tmp_path, layout):
    path, choices = layout(tmp_path, ids=np.r_[5:9, 10:18], frames=PROJECTIONS)
    with pytest.raises(Problem, match=r"is meant for just these 12.*--angles"):
        Read(path, **choices, **RANGE)


@pytest.mark.parametrize(
    ("ids", "flat_ids"),
    [((65520 + 4 * np.arange(12)) % 65536, (65512, 65516)), (np.r_[65527:65531, 65533:65536, 1:6], (65531, 65532))],
    ids=["averaged", "flats between"],
)
def test_ids_that_wrap_with_no_gap_are_named_as_unused(tmp_path, ids, flat_ids):
    path, _ = tagged_tiffs(tmp_path, ids, PROJECTIONS, flat_ids)
    assert (read := Read(path, **RANGE)).is_the_scan() and "lost frames cannot be told" in read.notes


def test_ids_do_not_show_which_end_of_a_list_was_lost(tmp_path):
    path, choices = bluesky(tmp_path, np.arange(7, 17), frames=PROJECTIONS[2:])
    np.savetxt(triggers := tmp_path / "triggers.txt", ANGLES, header="degrees")
    with pytest.raises(Problem, match=r"If the first are missing.*take their angles off.*Only if the last"):
        Read(path, **choices, angles=str(triggers))


def test_a_series_keeps_its_windows_when_frames_are_lost(tmp_path):
    came = np.delete(np.arange(24), [4, 15])
    path, choices = bluesky(tmp_path, came + 5, frames=np.tile(PROJECTIONS, (2, 1, 1))[came])
    with open_scan(path, Choices(**choices, angle_range=(0, 345), window=12)) as series:
        second = series.volume(1)
        assert second.settings.angles_deg == tuple(ANGLES + 180) and second.settings.skip_projections == (3,)
        assert np.array_equal(second.frame("projections", 4).read(), PROJECTIONS[4])


def followed(path, choices):
    """The plan, the frames that are sent by it, and how the finished files differ."""
    growing = GrowingScan(path, Choices(**choices), {"projections": 12})
    plan = growing.survey().plan or growing.survey().plan
    slots = [(kind, k) for kind in ("darks", "flats", "projections") for k in range(plan.settings.count(kind))]
    sent = dict(growing.whole_frames(plan, slots))
    with open_scan(path, Choices(**choices)) as finished:
        return plan, sent, differences(plan.settings, growing.digests, finished)


def test_a_followed_folder_sends_no_projection_after_a_lost_one(tmp_path):
    tagged_tiffs(tmp_path, [5, 6, 7], PROJECTIONS[:3])
    growing, slots = (
        GrowingScan(tmp_path, Choices(**RANGE), {"projections": 12}),
        [("projections", k) for k in range(12)],
    )
    plan = growing.survey().plan
    assert list(dict(growing.whole_frames(plan, slots))) == slots[:3]
    for count in range(3, 6):
        tagged(tmp_path / f"rock_{count:03}.tif", PROJECTIONS[CAME[count]], CAME[count] + 5)
    assert [list(dict(growing.whole_frames(plan, slots[3:]))) for _ in range(2)] == [slots[3:4]] * 2


def test_a_followed_step_scan_is_sent_as_it_comes_although_the_camera_runs_on(tmp_path):
    tagged_tiffs(tmp_path, [5, 7, 10, 12, 15], PROJECTIONS[:5])
    growing = GrowingScan(tmp_path, Choices(**RANGE), {"projections": 12})
    slots = [("projections", k) for k in range(12)]
    assert list(dict(growing.whole_frames(growing.survey().plan, slots))) == slots[:5]


def test_a_followed_scan_passes_a_gap_between_two_files_once_all_its_frames_have_come(tmp_path):
    def sent(count):
        area_detector(tmp_path / "1.h5", PROJECTIONS[6:count], range(14, 8 + count))
        return len(list(growing.whole_frames(plan, [("projections", k) for k in range(12)])))

    _, choices = bluesky(tmp_path)
    master = write_hdf5(
        tmp_path / "master.h5", {f"p{k}": h5py.ExternalLink(f"{k}.h5", "/entry/data/data") for k in "01"}
    )
    area_detector(tmp_path / "0.h5", PROJECTIONS[:6], range(5, 11))
    area_detector(tmp_path / "1.h5", PROJECTIONS[6:8], range(14, 16))
    growing = GrowingScan(master, Choices(**choices | {"projections": "/p0,/p1"}, **RANGE), {"projections": 12})
    with patch("slicefarm.sources.files.growing.Look.has_a_writer", True):
        plan = growing.survey().plan
    assert (sent(11), sent(12)) == (6, 12)


@pytest.mark.parametrize("storage", [{}, {"chunks": (2, 5, 7), "compression": "lzf"}])
def test_a_look_leaves_no_linked_file_open_which_would_hide_its_new_frames(h5, storage, monkeypatch):
    monkeypatch.setattr("slicefarm.sources.files.growing.Look.has_a_writer", True)
    camera = write_hdf5(h5.with_name("camera.h5"), {"data": {"data": PROJECTIONS[:4], **storage}})
    growing = GrowingScan(dxchange(h5, data=h5py.ExternalLink(camera.name, "/data")), Choices(), {"projections": 12})
    plan, slots = growing.survey().plan, [("projections", k) for k in range(12)]
    for count in 6, 12:
        write_hdf5(camera, {"data": {"data": PROJECTIONS[:count], **storage}})  # It fails if the file is open.
        assert list(dict(growing.whole_frames(plan, slots))) == slots[:count]


def test_a_followed_folder_that_has_lost_a_frame_already_has_a_plan(tmp_path):
    tagged_tiffs(tmp_path, [5, 6, 7, 9], PROJECTIONS[:4])
    assert GrowingScan(tmp_path, Choices(**RANGE), {"projections": 12}).survey().plan


def test_a_followed_file_gives_what_the_finished_one_does(h5, monkeypatch):
    monkeypatch.setattr("slicefarm.sources.files.growing.Look.has_a_writer", True)
    nxtomo(
        h5, data=STACK[2:], image_key=KEYS[2:], angles=(ANGLES, "deg"), pixel_mask=MASK, data_offset=-90, x_flipped=1
    )
    _, sent, unlike = followed(h5, {})
    assert len(sent) == 15 and not unlike
    assert np.array_equal(sent["darks", 0], np.where(BAD, 65535, 90)[:, ::-1])


def test_a_plan_is_the_same_however_far_the_ids_lag_behind_the_frames(tmp_path, monkeypatch):
    monkeypatch.setattr("slicefarm.sources.files.growing.Look.has_a_writer", True)

    def plan(listed):
        path, choices = bluesky(tmp_path, range(5, 5 + listed), frames=PROJECTIONS[:6])
        return GrowingScan(path, Choices(**choices, **RANGE), {"projections": 12}).survey().plan.settings

    assert plan(0) == plan(3) == plan(6) == plan(8)


@pytest.mark.parametrize("odd", [FLATS[0], 0 * DARKS[0]], ids=["lit", "never written"])
def test_a_dark_that_the_engine_leaves_out_does_not_move_the_flats(h5, odd):
    frames, keys = np.concatenate([[odd], DARKS, DARKS - 40, STACK[2:]]), np.r_[2, 2, 2, KEYS]
    times = np.r_[1, 1, 1, [0.5] * 4, [1] * 12]
    assert np.array_equal(
        Read(nxtomo(h5, data=frames, image_key=keys, angles=(ANGLES, "deg"), count_time=times)).flats, FLATS + 40
    )


@pytest.mark.parametrize("unit", ["ms", "msec", "Milliseconds"])
def test_each_kind_of_frame_gets_the_darks_of_its_own_exposure(h5, unit):
    frames, keys = np.concatenate([DARKS - 40, STACK]), np.r_[2, 2, KEYS]
    times = (np.r_[25, 25, 100, 100, 25, 25, [100] * 12], unit)
    read = Read(nxtomo(h5, data=frames, image_key=keys, angles=(ANGLES, "deg"), count_time=times))
    assert read.settings.skip_darks == (0, 1) and np.array_equal(read.darks, frames[:4])
    assert np.array_equal(read.flats, FLATS + 40) and np.array_equal(read.projections, PROJECTIONS)
    assert "The flats have an exposure of 0.025 s, and the projections of 0.1 s" in read.notes
    assert Read(h5, window=6).settings.skip_darks == (0, 1)
    assert np.array_equal(Read(h5, as_stored=True).flats, FLATS)


@pytest.mark.parametrize("field", ["NDAttributes/AcquireTime", "detector/count_time"])
def test_darks_of_another_exposure_in_another_file_are_named(tmp_path, field):
    field = f"entry/instrument/{field}"
    path, choices = bluesky(tmp_path, of_scan={field: [1.0] * 9}, of_darks={field: [0.1] * 2})
    assert "exposure of 1 s, but their darks of 0.1 s" in Read(path, **choices, **RANGE).notes
    bluesky(tmp_path, of_scan={field: [1.0] * 9}, of_darks={field: [1.001] * 2})
    assert "exposure" not in Read(path, **choices, **RANGE).notes


def test_exposures_in_tiff_tags_count_too(tmp_path):
    for word, frames, time_s in ("dark", DARKS, 0.1), ("flat", FLATS, 1), ("rock", PROJECTIONS, 1):
        for k, frame in enumerate(frames):
            tagged(tmp_path / f"{word}_{k}.tif", frame, k + 1, (65010, "s", 0, f"AcquireTime:{time_s:f}", False))
    assert "exposure of 1 s, but their darks of 0.1 s" in Read(tmp_path, **RANGE).notes


@pytest.mark.parametrize("name", ["pixel_mask", "pixel_mask_2", "detectorSpecific/pixel_mask"])
@pytest.mark.parametrize("dtype", ["u2", "f4"])
def test_bad_pixels_are_marked_in_the_darks_alone_and_stay_so_in_an_export(h5, name, dtype):
    read = Read(nxtomo(h5, data=STACK.astype(dtype), y_flipped=True, **{name: MASK}))
    marked = np.concatenate([np.where(BAD, 65535 if dtype == "u2" else np.nan, DARKS), DARKS])[:, ::-1]
    np.testing.assert_array_equal(read.darks, marked)
    assert np.array_equal(read.projections, PROJECTIONS[:, ::-1]) and np.array_equal(read.flats, FLATS[:, ::-1])
    with open_scan(h5, Choices()) as scan:
        write_dxchange(scan, export := h5.with_name("export.h5"))
    np.testing.assert_array_equal(Read(export).darks, marked)
    assert read.settings.skip_darks == Read(export).settings.skip_darks == (2, 3)


def test_a_mask_loses_none_of_the_darks_counts_whichever_are_skipped(h5):
    read = Read(nxtomo(h5, pixel_mask=MASK), skip_darks=(1,))
    np.testing.assert_array_equal(read.darks[2:], DARKS)
    assert read.settings.skip_darks == (1, 2, 3)


@pytest.mark.parametrize("offset", [0, 100])
def test_darks_that_were_never_written_stay_zeros_but_a_photon_counters_are_marked(h5, offset):
    frames = np.concatenate([np.full((3, 5, 7), offset, "u2"), STACK[2:]])
    frames[0, 0, 0], frames[2] = 1, 0
    read = Read(nxtomo(h5, data=frames, image_key=np.r_[2, KEYS], angles=(ANGLES, "deg"), pixel_mask=MASK))
    assert (read.darks[:, BAD] == 65535).all(axis=1).tolist() == [True, True, not offset, False, False, False]


def test_ranges_of_frames_count_in_the_whole_stack_although_a_key_is_beside_it(h5):
    write_hdf5(h5, {"scan/data": STACK, "scan/image_key": KEYS})
    assert Read(h5, projections="/scan/data", darks="0:2", flats="2:4", **RANGE).is_the_scan()


def test_a_mask_that_the_detector_has_applied_changes_nothing(h5):
    assert Read(nxtomo(h5, pixel_mask=MASK, pixel_mask_applied=True)).is_the_scan()


@pytest.mark.parametrize(
    ("field", "choices"),
    [
        ({"pixel_mask": np.ones((16, 5, 7))}, {}),
        ({"pixel_mask": ~BAD}, {}),
        ({"pixel_mask": MASK}, {"reused": frozenset(["darks"])}),
        ({"data_offset": np.arange(16)}, {}),
        ({"count_time": "1 s"}, {}),
        ({"count_time": h5py.ExternalLink("gone.h5", "/time")}, {}),
        ({"count_time": (np.ones(16), "ticks")}, {}),
    ],
)
def test_a_record_that_cannot_be_used_is_named(h5, field, choices):
    notes = Read(nxtomo(h5, **field), **choices).settings.notes
    assert any(next(iter(field)) in note and "not used" in note for note in notes)


@pytest.mark.parametrize("name", ["data_offset", "offset"])
def test_an_offset_stands_in_for_darks_and_cancels_out_with_them(h5, name):
    def with_offset(**changes):
        with h5py.File(nxtomo(h5, angles=(ANGLES, "deg"), **changes), "a") as file:
            file["entry0000/data/data"], file[f"entry0000/data/{name}"] = file[f"{DETECTOR}/data"], -95.0
            file["entry0000/data"].attrs["NX_class"] = "NXdata"
        return Read(h5)

    assert with_offset().is_the_scan()
    assert np.array_equal(with_offset(data=STACK[2:], image_key=KEYS[2:]).darks, np.full((1, 5, 7), 95))


def test_flats_that_are_stored_on_another_scale_get_that_of_the_projections(h5):
    flats = {"beam/data": FLATS * 2 + 7, "beam/data_offset": -207, "beam/data_scaling_factor": 0.5}
    other = write_hdf5(h5.with_name("flats.h5"), flats)
    assert Read(nxtomo(h5, data_offset=-100), flats=str(other)).is_the_scan()
    assert "The projections have none, so it is not used" in Read(nxtomo(h5), flats=str(other)).notes


@pytest.mark.parametrize(("orientation", "rows", "columns"), [(1, 1, 1), (2, 1, -1), (3, -1, -1), (4, -1, 1)])
def test_a_tiffs_orientation_is_undone(tmp_path, orientation, rows, columns):
    for name, frames, way in ("rock", PROJECTIONS, orientation), ("darks", DARKS, None), ("flats", FLATS, 1):
        stored = frames if way == 1 else frames[:, ::rows, ::columns]
        tifffile.imwrite(tmp_path / f"{name}.tif", stored, extratags=[(274, "H", 1, way, False)] * bool(way))
    read = Read(tmp_path, **RANGE)
    assert read.is_the_scan() and ("flipped back" in read.notes) == (orientation > 1)


def test_a_tiff_that_is_turned_is_refused_unless_it_is_wanted_as_stored(tmp_path):
    tifffile.imwrite(stack := tmp_path / "rock.tif", PROJECTIONS, extratags=[(274, "H", 1, 6, False)])
    with pytest.raises(Problem, match=r"orientation 6.*--as-stored"):
        Read(stack, flat_value=3000, **RANGE)
    assert np.array_equal(Read(stack, flat_value=3000, as_stored=True, **RANGE).projections, PROJECTIONS)


@pytest.mark.parametrize("first", ["data_white_pre", "data_white"])
def test_flats_from_before_and_after_are_both_used_in_that_order(h5, first):
    read = Read(dxchange(h5, **{"data_white": None, first: FLATS[:1], "data_white_post": FLATS[1:]}), closing_flats=1)
    assert read.is_the_scan() and read.settings.closing_flats == 1


@pytest.mark.parametrize("where", ["/2.1/rot,/10.1/rot", "/*.1/rot", "{}::/*.1/rot"])
def test_each_part_of_a_scan_may_have_its_own_angles(h5, where):
    parts = {"2.1/camera": PROJECTIONS[:5], "10.1/camera": PROJECTIONS[5:], "10.1/rot": (ANGLES[5:], "deg")}
    write_hdf5(h5, parts | {"2.1/rot": (ANGLES[:5], "deg"), "a/one": FLATS[:1], "b/two": FLATS[1:], "dark": DARKS})
    choices = {"projections": "/2.1/camera,/10.1/camera", "flats": "/a/one,/b/two", "darks": "/dark"}
    assert Read(h5, angles=where.format(h5), **choices).is_the_scan()
    write_hdf5(h5, parts | {"2.1/rot": (ANGLES[:6], "deg"), "a/one": FLATS[:1], "b/two": FLATS[1:], "dark": DARKS})
    with pytest.raises(Problem, match=r"has 6 angles, but /2\.1/camera has 5 frames"):
        Read(h5, angles=where.format(h5), stopped_early=True, **choices)


def log(name, values, times_ms, unit="ms", start="2027-01-07T10:00:00Z"):
    def write(file):
        file[f"{name}/value"], file[f"{name}/time"] = values, times_ms
        file[f"{name}/value"].attrs["units"] = "degrees"
        file[f"{name}/time"].attrs.update(units=unit, start=start)

    return write


def test_logs_that_have_only_the_changes_hold_until_the_next(h5):
    taken = 1000 + 10 * np.arange(-1, 16)
    logs = [
        log("entry/instrument/orca/data", STACK[np.r_[0, 0:16]], taken),
        log("entry/instrument/orca/image_key", [2, 1, 0], [-0.005, 0.015, 0.035], "s", "2027-01-07T11:00:01+01:00"),
        log("entry/instrument/motor", ANGLES, np.r_[0, taken[6:] - 3]),
    ]
    with h5py.File(h5, "w") as file:
        for write in logs:
            write(file)
    read = Read(h5, projections="/entry/instrument/orca/data", angles="/entry/instrument/motor")
    assert read.is_the_scan() and "marked invalid are left out: 0." in read.notes


def test_background_frames_are_left_out(h5):
    order = np.r_[0:4, 0, 4:16]
    keys = np.r_[KEYS[:4], 4, KEYS[4:]]
    read = Read(nxtomo(h5, data=STACK[order], image_key=keys, angles=(STACK_ANGLES[order], "deg")))
    assert read.is_the_scan() and "background are left out: 4." in read.notes


@pytest.mark.parametrize(("choice", "share"), [(b"Different", 4), (b"Same", 1)])
def test_tomoscan_s_flats_may_have_an_exposure_of_their_own(h5, choice, share):
    with h5py.File(dxchange(h5), "r+") as file:
        file["measurement/instrument/detector/exposure_time"] = [0.1]
        file["process/acquisition/flat_fields/flat_exposure_time"] = [0.025]
        file["process/acquisition/flat_fields/different_flat_exposure"] = np.array([choice])
    assert exposure_share(Read(h5).settings.notes) == share


def test_an_export_s_note_on_exposures_goes_with_its_flats(h5):
    def with_flats_of(path, flats_s):
        with h5py.File(dxchange(path), "r+") as file:
            file["measurement/instrument/detector/exposure_time"] = [0.1]
            file["process/acquisition/flat_fields/flat_exposure_time"] = [flats_s]
            file["process/acquisition/flat_fields/different_flat_exposure"] = np.array([b"Different"])
        return path

    with open_scan(with_flats_of(h5, 0.025), Choices()) as scan:
        write_dxchange(scan, export := h5.with_name("export.h5"))
    others = [{"flats": str(with_flats_of(h5.with_name(f"{k}.h5"), flats_s))} for k, flats_s in enumerate([0.1, 0.2])]
    for choices, share in zip([{}, {"flat_value": 900}, *others], [4, 1, 1, 0.5], strict=True):
        assert exposure_share(Read(export, **choices).settings.notes) == share
    lent = Read(h5, reused=frozenset({"flats"}), beam_hardening=(1, 0.3)).settings.notes
    assert exposure_share(with_lent_flats(lent, [exposure_note(0.2, 7)])) == 0.5
