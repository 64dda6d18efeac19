"""When files count as finished, and that reading them gets in no writer's way."""

import contextlib
import fcntl
import math
import os
import subprocess
import sys

import h5py
import numpy as np
import pytest

from slicefarm.model.errors import Problem
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import with_found_center
from slicefarm.sources.files import Choices, open_scan
from slicefarm.sources.files.comparison import Guard
from slicefarm.sources.files.growing import GrowingScan
from slicefarm.sources.files.plans import unlike
from tests.sources.scan_files import (
    ANGLES,
    DARKS,
    FLATS,
    KEYS,
    PROJECTIONS,
    STACK,
    Read,
    dxchange,
    nxtomo,
    tiff_folder,
    write_hdf5,
)

PLAN = {
    f"process/acquisition/rotation/{name}": [value] for name, value in [("start", 0), ("step", 15), ("num_angles", 12)]
}
GROWING = {"data": PROJECTIONS, "maxshape": (None, 5, 7)}


def rest_s(path):
    return GrowingScan(path, Choices(), {}).rest_s(quiet_s=60)


def unfilled(frames):
    return np.concatenate([frames[:-1], 0 * frames[-1:]])


def linking(h5):
    raw = write_hdf5(h5.with_name("raw.h5"), {"data": STACK})
    nxtomo(h5, data=h5py.ExternalLink("raw.h5", "data"))
    return raw


@contextlib.contextmanager
def held_open(path, locking):
    code = f"import h5py; file = h5py.File('{path}', 'a', locking={locking}); print(flush=True); input(); file.close()"
    with subprocess.Popen([sys.executable, "-c", code], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        yield
        writer.communicate(b"\n")


def test_no_file_is_locked_while_it_is_read(h5):
    raw = linking(h5)
    with open_scan(h5, Choices()):
        for path in h5, raw:
            with path.open() as file:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


@pytest.mark.parametrize("locking", [True, False])
@pytest.mark.parametrize("is_linked", [True, False])
def test_a_file_that_its_writer_has_open_is_not_finished(h5, locking, is_linked, monkeypatch):
    raw = linking(h5)
    with held_open(raw if is_linked else h5, locking):
        monkeypatch.setattr("slicefarm.sources.files.hdf5_writers._SILENT_S", 0 if locking else math.inf)
        assert rest_s(h5) == math.inf
        with pytest.raises(Problem, match="has not been closed"):
            Guard(h5, Choices())
    assert rest_s(h5) == 2 and Read(h5).is_the_scan()


@pytest.mark.parametrize(
    ("plan", "changes", "shows_its_end"),
    [
        ({}, {}, True),
        (PLAN, {"data": GROWING}, True),
        ({}, {"data": GROWING}, False),
        (PLAN, {"theta": None, "data": unfilled(PROJECTIONS)}, False),
        (PLAN, {"data": unfilled(PROJECTIONS)}, False),
        (PLAN, {"data_white": unfilled(FLATS)}, False),
        (PLAN, {"data_dark": unfilled(DARKS)}, False),
    ],
)
def test_a_closed_file_has_ended_only_if_it_shows_that(h5, plan, changes, shows_its_end):
    assert rest_s(dxchange(h5, plan, **changes)) == (2 if shows_its_end else math.inf)


@pytest.mark.parametrize("overwritten", ["[df]*", "proj_[0-4].tif"])
def test_a_folder_that_is_half_overwritten_must_rest_for_longer(tmp_path, overwritten):
    for path in tiff_folder(tmp_path).iterdir():
        os.utime(path, (0, 1000 + (path.suffix == ".tif")))
    assert rest_s(tmp_path) == 2
    for path in tmp_path.glob(overwritten):
        os.utime(path, (0, 1301))
    assert rest_s(tmp_path) == 900


def written_at(time_s, folder, *patterns):
    for path in (path for pattern in patterns for path in folder.glob(pattern)):
        os.utime(path, (0, time_s))


def taken_long_ago(folder):
    written_at(1000, tiff_folder(folder), "*")
    written_at(1001, folder, "*.tif")
    return folder


def test_flats_from_long_before_a_new_scan_make_no_pause(tmp_path):
    written_at(1301, taken_long_ago(tmp_path), "proj*")
    assert rest_s(tmp_path) == 2


def test_nor_do_they_if_its_projections_were_copied_out_of_order(tmp_path):
    written_at(1301, taken_long_ago(tmp_path), "proj*")
    written_at(1302, tmp_path, "proj_0.tif")
    assert rest_s(tmp_path) == 3


def test_a_retake_whose_closing_flats_are_still_the_old_ones_is_neither_followed_nor_finished(tmp_path):
    written_at(1301, taken_long_ago(tmp_path), "dark*", "flat_0.tif", "proj*")
    assert not (growing := GrowingScan(tmp_path, Choices(), {"projections": 12})).survey().plan
    assert growing.rest_s(60) == rest_s(tmp_path) == 900
    written_at(1311, tmp_path, "flat_1.tif")
    assert growing.rest_s(60) == rest_s(tmp_path) == 30


def test_a_retake_in_place_awaits_flats_that_all_come_last(tmp_path):
    written_at(1301, taken_long_ago(tmp_path), "dark*", "proj*")
    os.utime(tmp_path, (0, 1001))
    assert rest_s(tmp_path) == 900


def test_so_does_one_that_was_seen_to_replace_its_files(tmp_path):
    written_at(1301, taken_long_ago(tmp_path), "dark*", "proj_[0-4].tif")
    assert not (growing := GrowingScan(tmp_path, Choices(), {"projections": 12})).survey().plan
    written_at(1301, tmp_path, "proj*")
    assert not growing.survey().plan and growing.rest_s(60) == 900


@pytest.mark.parametrize(("times_s", "waits_s"), [((1301, 1001), 900), ((1301, 1311), 2)])
def test_data_files_that_are_half_replaced_must_rest_for_longer(h5, times_s, waits_s):
    links = {f"entry/data/data_00000{n}": h5py.ExternalLink(f"data_00000{n}.h5", "data") for n in (1, 2)}
    for n, part in enumerate(np.split(PROJECTIONS, 2)):
        os.utime(write_hdf5(h5.with_name(f"data_00000{n + 1}.h5"), {"data": part}), (0, times_s[n]))
    choices = Choices(angle_range=(0, 165), flat_value=4000)
    assert GrowingScan(write_hdf5(h5, links), choices, {"projections": 12}).rest_s(60) == waits_s


def test_only_the_scans_own_files_show_that_its_writer_is_alive(tmp_path, h5):
    raw, growing = linking(h5), GrowingScan(h5, Choices(), {})
    raw.unlink()
    assert growing.survey().lack and growing.stamps.keys() == {str(h5), str(raw)}
    (tiff_folder(folder := tmp_path / "rock") / "scan.log").touch()
    (growing := GrowingScan(folder, Choices(), {})).survey()
    assert growing.stamps.keys() == {str(path) for path in folder.iterdir() if path.suffix != ".log"}


def test_the_samples_place_is_that_during_the_projections(h5):
    keys, stack = np.r_[[1] * 20, KEYS], np.concatenate([FLATS] * 10 + [STACK])
    nxtomo(h5, data=stack, image_key=keys, angles=(np.r_[[0] * 24, ANGLES], "degree"))
    write_hdf5(h5, {"entry0000/sample/y_translation": (np.where(keys, -8, 1.5), "mm")}, "a")
    assert Read(h5).settings.metadata["stage_y_mm"] == 1.5


@pytest.mark.parametrize(("quiet_s", "waits_s"), [(30, 45), (60, 45), (600, 100)])
def test_a_whole_file_waits_for_its_theta_but_not_for_all_of_the_silence(h5, quiet_s, waits_s):
    assert GrowingScan(dxchange(h5, PLAN, theta=None), Choices(), {}).rest_s(quiet_s) == waits_s


@pytest.mark.parametrize("guess", [{}, {"center_guess": 400}])
def test_a_wide_scan_is_still_its_files_once_its_centre_is_found(guess):
    own = ScanSettings(rows=2, columns=1024, angles_deg=range(180), flats=1, **guess)
    assert not unlike(recipe := with_found_center(own, 500), own, {})
    assert unlike(recipe, own.changed({"center_guess": 300}), {}).keys() == {"center_guess"}
