"""`submit --follow` sends frames while they are being written, and never one that is not whole."""

import contextlib
import itertools
import os
import subprocess
import sys

import h5py
import numpy as np
import pytest
import tifffile
from msgspec.structs import replace

from slicefarm.detector.joining import acquisition_of
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings
from tests.sources.scan_files import Read, write_hdf5
from tests.system import writers
from tests.system.commands import refusal, succeeds
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually

RANGE = ["--angle-range", 0, 172.8]
FLAGS = {
    writers.tomoscan: [],
    writers.nxtomo: [],
    writers.plain_stack: [
        *RANGE,
        "--planned",
        31,
        "--projections",
        "/entry/data/data",
        "--darks",
        ":2",
        "--flats",
        "2:4,29:",
    ],
    writers.tiffs: [*RANGE, "--planned", 25, "--planned-flats", 4],
}


class Run:
    def __init__(self, farm, folder, ending):
        self.farm, self.path, self.name, self._ending = farm, folder / "scan", random_scan().name, ending

    def start(self, writer, **options):
        self.flags = ["--center", 15.5, *FLAGS[writer]]
        self._writer = self._ending.enter_context(contextlib.closing(writer(self.path, **options)))

    def follow(self, quiet_s=300):
        flags = ["--follow", "--quiet-s", quiet_s, "--cluster", self.farm.file, "--scan", self.name, *self.flags]
        process = subprocess.Popen(
            ["slicefarm", "submit", self.path, *map(str, flags)], stderr=subprocess.PIPE, text=True
        )
        self.process = self._ending.enter_context(process)
        self._ending.callback(process.kill)

    def write(self, frames=None):
        """The last is left half written, unless these are all."""
        list(itertools.islice(self._writer, frames))

    def status(self):
        return self.farm.ask("GET", scan_path(self.name)).json()

    def until_saved(self, frames):
        eventually(
            lambda: self.process.poll() is not None or self.status().get("saved_frames", 0) >= frames, patience_s=120
        )
        assert self.process.poll() is None, self.process.stderr.read()

    def said(self, code):
        said = self.process.communicate(timeout=200)[1]
        assert self.process.returncode == code and "Traceback" not in said, said
        return said

    def has_the_files_slices(self):
        self.said(0)
        pairs = zip([None, *self.flags], self.flags, strict=False)
        flags = [flag for before, flag in pairs if "--planned" not in f"{before}{flag}"]
        succeeds("reconstruct", self.path, "--out", out := self.path.with_name("out.npy"), *flags)
        return all(self.farm.slice(self.name, row).tobytes() == one.tobytes() for row, one in enumerate(np.load(out)))


@pytest.fixture
def run(farm, tmp_path):
    with contextlib.ExitStack() as ending:
        yield Run(farm, tmp_path, ending)


@pytest.mark.parametrize("writer", FLAGS)
def test_whole_frames_are_saved_during_the_scan_and_give_the_slices_of_the_finished_file(run, writer):
    run.start(writer)
    run.follow()
    for frames, whole in (9, 6), (1, 7), (12, 19), (8, 27), (1, 28):  # The last of each kind may still be in doubt.
        run.write(frames)
        run.until_saved(whole)
    run.write()
    assert run.has_the_files_slices()


@pytest.mark.parametrize("writer", [writers.tomoscan, writers.tiffs])
@pytest.mark.parametrize("has_ended", [False, True])
def test_a_silent_writer_leaves_an_unfinished_scan_that_the_same_command_carries_on(run, writer, has_ended):
    run.start(writer)
    run.write(11)
    run.follow(quiet_s=3)
    assert "may have died. " + run.name + " is left unfinished. It waits for projection 6," in run.said(1)
    assert run.status()["final_slices"] == 0
    run.write(None if has_ended else 6)
    run.follow()
    if not has_ended:
        run.until_saved(14)
        run.write()
    assert run.has_the_files_slices()


def test_a_followed_scan_that_begins_with_a_blank_is_known_by_its_next_projection(run, monkeypatch):
    monkeypatch.setitem(writers.FRAMES, "projections", projections := writers.FRAMES["projections"].copy())
    projections[0] = 0
    run.start(writers.tiffs)
    run.write(11)
    run.follow()
    run.until_saved(6)
    assert run.status()["acquisition"].partition("@")[0] == acquisition_of(projections[1])
    tifffile.imwrite(run.path / "rock_projections_1.tif", projections[1] + 1)
    assert "has been taken again" in run.said(1)


def test_a_file_that_is_not_written_in_swmr_mode_is_waited_for(run):
    run.start(writers.tomoscan, swmr=False)
    run.write(31)
    run.follow()
    assert "Waiting for" in run.process.stderr.readline()
    assert run.status()["code"] == "unknown_scan"
    run.write()
    assert run.has_the_files_slices()


def test_no_slice_is_final_if_the_file_ends_with_other_angles_than_were_planned(run):
    run.start(writers.tomoscan, theta=writers.ANGLES * 2)
    run.follow()
    run.write(9)
    run.until_saved(6)
    run.write()
    assert "angles that differ by up to 173 degrees" in run.said(1)
    assert (run.status()["state"], run.status()["final_slices"]) == ("cancelled", 0)


def test_nor_if_a_frame_is_taken_again_after_it_was_sent(run):
    run.start(writers.tiffs)
    run.follow()
    run.write(9)
    run.until_saved(8)
    for index, more in (1, 0), (2, 1):
        tifffile.imwrite(run.path / f"rock_projections_{index}.tif", writers.FRAMES["projections"][index] + more)
    run.write()
    assert "it has other pixels in projections 2." in run.said(1)
    assert (run.status()["state"], run.status()["final_slices"]) == ("cancelled", 0)


def test_a_range_needs_the_number_of_projections(run):
    run.start(writers.tiffs)
    run.write(9)
    run.flags = RANGE
    run.follow()
    assert "--planned" in run.said(1)


def test_a_file_that_comes_late_keeps_its_place(run):
    run.start(writers.tiffs)
    run.write(14)
    late = (own := run.path / "rock_projections_4.tif").rename(run.path.with_name("late.tif"))
    run.follow()
    run.until_saved(8)
    late.rename(own)
    run.until_saved(13)
    run.write()
    assert run.has_the_files_slices()


def test_what_a_killed_writer_left_can_be_submitted_as_advised(run):
    code = f"from tests.system.writers import tomoscan; w = tomoscan('{run.path}'); [*zip(range(25), w)]; input()"
    run.flags = ["--center", 15.5]
    with subprocess.Popen([sys.executable, "-c", code], stdin=subprocess.PIPE) as writer:
        run.follow()
        run.until_saved(22)
        writer.kill()
    run.process.kill()
    run.follow(quiet_s=1)
    assert "may have died" in (said := run.said(1)) and "under a new name, without --follow" in said
    assert run.status()["final_slices"] == 0
    afresh = ["submit", run.path, "--cluster", run.farm.file, "--scan", f"{run.name}-rest", *run.flags]
    assert "--stopped-early" in refusal(*afresh)
    succeeds(*afresh, "--stopped-early")
    assert np.array_equal(Read(run.path, stopped_early=True).projections, writers.FRAMES["projections"][:20])


@pytest.mark.parametrize("move", [0, 400])
def test_a_position_of_unknown_units_may_jitter_but_not_move(run, move):
    places = np.random.default_rng(0).normal(1500, 2, len(writers.ORDER))
    places[14:] += move
    run.start(writers.nxtomo, sample={"x_translation": places})
    run.follow()
    run.write(9)
    run.until_saved(6)
    run.write()
    assert "stage_x" in run.said(1) if move else run.has_the_files_slices()


def test_a_scan_that_is_taken_again_under_its_name_is_cancelled(run):
    run.start(writers.tiffs)
    run.follow()
    run.write(9)
    run.until_saved(8)
    tifffile.imwrite(run.path / "rock_projections_0.tif", writers.FRAMES["projections"][0] + 1)
    assert "has been taken again" in run.said(1)
    assert (run.status()["state"], run.status()["final_slices"]) == ("cancelled", 0)


def test_a_file_whose_frames_contradict_its_angles_does_not_turn_final(run):
    settings = synthetic_settings(rows=8, columns=96, angles=240, flats=4, darks=0)
    full_turn = SyntheticScan(replace(settings, angles_deg=2 * np.array(settings.angles_deg)))
    with h5py.File(run.path, "w", libver="latest") as file:
        file["exchange/data_white"] = full_turn.read_band("flats", range(4), range(8))
        file["exchange/data"] = full_turn.read_band("projections", range(240), range(8))
        file.swmr_mode = True
        run.flags = ["--planned", 240, "--angle-range", 0, 179.25]
        run.follow()
        run.until_saved(200)
    assert "--trust-angles" in run.said(1)
    assert (run.status()["state"], run.status()["final_slices"]) == ("cancelled", 0)


def test_a_folder_that_goes_on_after_its_planned_end_does_not_turn_final(run):
    run.start(writers.tiffs)
    run.flags += ["--angle-range", 0, 165.6, "--planned", 24]
    run.follow()
    run.write(12)
    run.until_saved(8)
    run.write()
    assert "is cancelled" in run.said(1) and run.status()["final_slices"] == 0


def test_new_times_alone_do_not_stop_a_followed_folder(run):
    run.start(writers.tiffs)
    run.follow()
    run.write(12)
    run.until_saved(8)
    run.write()
    eventually(lambda: run.status()["saved_frames"] >= 30)
    for path in run.path.iterdir():
        os.utime(path, (0, path.stat().st_mtime - 1))
    assert run.has_the_files_slices()


def test_a_scan_that_awaits_its_angles_keeps_its_last_projection_back_and_does_not_stall(run):
    run.start(writers.tomoscan, theta=None)
    run.write(12)
    run.follow()
    run.until_saved(8)
    run.write(19)
    run.until_saved(26)
    run.write()
    run.until_saved(29)
    assert run.farm.ask("GET", f"{scan_path(run.name)}/projections/24").status_code == 409
    assert run.status()["state"] == "acquiring"


def test_files_that_are_copied_around_their_master_while_it_waits_are_sent(run):
    run.path, run.flags = run.path.with_name("rock_master.h5"), [*RANGE, "--planned", 25, "--flat-value", 60000]
    run.flags += ["--center", 15.5]
    links = {f"entry/data/data_00000{n}": h5py.ExternalLink(f"rock_data_00000{n}.h5", "data") for n in (1, 2)}
    first, second = np.split(writers.FRAMES["projections"], [12])
    os.utime(write_hdf5(run.path.with_name("rock_data_000002.h5"), {"data": second}), (0, 1010))
    os.utime(write_hdf5(run.path, links), (0, 1015))
    run.follow()
    assert "Waiting for" in run.process.stderr.readline()
    os.utime(last := write_hdf5(run.path.with_name(".copying"), {"data": first}), (0, 1020))
    last.rename(run.path.with_name("rock_data_000001.h5"))
    assert run.has_the_files_slices()
