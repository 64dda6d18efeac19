"""Scans that are summed in sectors compute while they run, and have the bytes of `reconstruct`."""

import contextlib
import functools
import io
import os
from pathlib import Path

import msgspec
import numpy as np
import psutil
import pytest

from benchmarks.phantoms import Phantom
from slicefarm import Client, engine
from slicefarm.engine.footprint import Footprint
from slicefarm.model.config import WorkerSettings
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import with_found_center
from slicefarm.worker.spilling import scratch_bytes, scratch_folder
from tests.engine.scans import reader
from tests.system.farm import ACQUISITION, scan_path
from tests.system.scans import Scan, random_scan
from tests.system.test_reruns import rerun
from tests.waiting import eventually

ORDINARY = {"center": None, "remove_rings": True, "closing_flats": 5}
CLOSING = [("flats", index) for index in range(5, 10)]


@pytest.fixture
def farm(start_farm):
    return start_farm(workers=2)


class Searched(Scan):
    @functools.cached_property
    def reference(self):
        settings, read = msgspec.convert(self.settings, ScanSettings), reader(self.frames)
        if settings.center is None:
            settings = with_found_center(settings, engine.find_center(settings, read).center)
        with engine.Threads(1) as threads:
            return np.stack(list(engine.reconstruct(settings, read, threads)))


def scan_of(off_middle=5.3, step_deg=0.6, spoilt_rows=(), **recipe):
    """The closing flats of `spoilt_rows` show another bad pixel, so that those need the exact pass."""
    phantom = Phantom(rows=5, angles_deg=np.arange(300) * step_deg - 20, off_middle=off_middle, photons=3000)
    (frames := phantom.frames())["flats"][5:, list(spoilt_rows), 200] *= 3
    return Searched(random_scan().name, msgspec.to_builtins(phantom.settings(**recipe)), frames)


def test_a_plain_scan_has_the_bytes_of_reconstruct_in_any_order(farm):
    farm.open(scan := scan_of())
    farm.send(scan, scan.slots[::-1])
    farm.check(scan)


def test_an_ordinary_scan_is_summed_previewed_and_searched_before_its_closing_flats(farm):
    farm.open(scan := scan_of(**ORDINARY, center_guess=260.5))
    farm.send(scan, [slot for slot in scan.slots if slot not in CLOSING])
    eventually(lambda: farm.total("updates") >= scan.updates)
    reply = eventually(lambda: farm.ask("GET", f"{scan_path(scan.name)}/previews/2"))
    assert np.corrcoef(np.load(io.BytesIO(reply.content)).ravel(), scan.reference[2].ravel())[0, 1] > 0.8
    eventually(lambda: farm.status(scan)["center"])
    assert farm.status(scan)["final_slices"] == 0
    farm.send(scan, CLOSING)
    farm.check(scan)
    assert rerun(farm, scan).ok
    farm.check(Searched(f"{scan.name}-again", scan.settings, scan.frames))


def test_a_centre_far_from_the_guess_is_summed_again(farm):
    farm.run(scan := scan_of(off_middle=30, **ORDINARY))
    assert farm.get(f"{scan_path(scan.name)}/report").json()["center"] == pytest.approx(285.5, abs=1)


@pytest.mark.parametrize(("off_middle", "step_deg"), [(5.3, 1.2), (190, 1.2), (5.3, 111.246)])
def test_a_full_turn_is_summed_before_its_centre_shows_whether_it_is_a_half_acquisition(farm, off_middle, step_deg):
    farm.open(scan := scan_of(off_middle, step_deg, **ORDINARY))
    farm.send(scan, [slot for slot in scan.slots if slot not in CLOSING])
    eventually(lambda: farm.total("updates") >= 5 * 300 * 512**2)
    farm.send(scan, CLOSING)
    farm.check(scan)


def test_a_row_whose_closing_flats_show_another_bad_pixel_takes_the_exact_pass(farm):
    farm.run(scan_of(spoilt_rows=[3], **ORDINARY))


def short_of_memory(start_farm, scan):
    if not scratch_bytes(scratch_folder(), 1):
        pytest.skip("TMPDIR is not on a disk.")
    row_mb = Footprint.of(msgspec.convert(scan.settings, ScanSettings)).row_bytes / 1e6
    return start_farm(workers=1, worker_settings=WorkerSettings(memory_mb=2.9 * row_mb))


def empty_the_nameless_files(folder):
    """Those that this test's processes have open there. Returns how many bytes they lose."""
    lost_bytes = 0
    for process in psutil.Process().children(recursive=True):
        for link in Path(f"/proc/{process.pid}/fd").glob("*"):
            with contextlib.suppress(FileNotFoundError):
                if link.readlink().parent == folder:
                    lost_bytes += link.stat().st_size
                    os.truncate(link, 0)
    return lost_bytes


def test_a_disk_that_takes_no_new_file_costs_its_scan_only_time(start_farm, tmp_path, monkeypatch):
    (folder := tmp_path / "scratch").mkdir()
    monkeypatch.setenv("TMPDIR", str(folder))
    farm = short_of_memory(start_farm, scan := scan_of(**ORDINARY))
    farm.open(scan)
    eventually(lambda: farm.cluster()["workers"][0]["leased_rows"])
    folder.rename(tmp_path / "gone")
    farm.send(scan, scan.slots)
    farm.check(scan)
    assert not farm.cluster()["counters"].get("failed_tasks")
    assert any("Cannot keep sums" in log.read_text() for log in farm.file.parent.rglob("*.log"))


def test_a_disk_that_fails_the_sums_costs_their_scan_only_time(start_farm, tmp_path, monkeypatch):
    (folder := tmp_path / "scratch").mkdir()
    monkeypatch.setenv("TMPDIR", str(folder))
    farm = short_of_memory(start_farm, scan := scan_of(**ORDINARY))
    farm.open(scan)
    farm.send(scan, scan.slots[:-1])
    eventually(lambda: farm.total("updates") >= 0.9 * scan.updates)
    assert empty_the_nameless_files(folder)
    farm.send(scan, scan.slots[-1:])
    farm.check(scan)
    eventually(lambda: farm.total("updates") > 1.5 * scan.updates)
    assert not farm.cluster()["counters"].get("failed_tasks")


def test_damaged_sums_that_a_preview_finds_are_made_again_at_once(start_farm, tmp_path, monkeypatch):
    (folder := tmp_path / "scratch").mkdir()
    monkeypatch.setenv("TMPDIR", str(folder))
    farm = short_of_memory(start_farm, scan := scan_of(**ORDINARY))
    farm.open(scan)
    farm.send(scan, [slot for slot in scan.slots if slot not in CLOSING])
    eventually(lambda: farm.total("updates") >= scan.updates)
    summed = sum(farm.final("updates").values())
    assert empty_the_nameless_files(folder)

    def previews_until_summed_again():
        farm.ask("GET", f"{scan_path(scan.name)}/previews/2")
        return farm.total("updates") > summed

    eventually(previews_until_summed_again)
    farm.send(scan, CLOSING)
    farm.check(scan)


@pytest.mark.parametrize(
    "recipe",
    [{}, ORDINARY | {"off_middle": 30}, ORDINARY | {"spoilt_rows": range(5)}],
    ids=["plain", "far-centre", "exact-pass"],
)
def test_sums_beyond_the_memory_are_added_before_the_last_frame(start_farm, recipe):
    farm = short_of_memory(start_farm, scan := scan_of(**recipe))
    farm.open(scan)
    farm.send(scan, scan.slots[:-1])
    eventually(lambda: farm.total("updates") >= 0.9 * scan.updates)
    farm.send(scan, scan.slots[-1:])
    farm.check(scan)


@pytest.mark.parametrize("guess", [{}, {"center_guess": 440}], ids=str)
def test_a_half_acquisition_gets_its_centre_and_is_summed_before_its_last_third(farm, guess):
    farm.open(scan := scan_of(190, 1.2, **ORDINARY, **guess))
    scan.frames["projections"][280:282] = 0
    last = [*(("projections", index) for index in range(200, 300)), *CLOSING]
    farm.send(scan, [slot for slot in scan.slots if slot not in last])
    assert eventually(lambda: farm.status(scan)["center"]) == pytest.approx(445.5, abs=0.2)
    eventually(lambda: farm.total("updates") >= 5 * 200 * 880**2)
    farm.send(scan, last)
    farm.check(Searched(scan.name, scan.settings | {"skip_projections": [280, 281]}, scan.frames))


def test_a_centred_turn_gets_its_centre_before_its_last_third(farm):
    farm.open(scan := scan_of(5.3, 1.2, **ORDINARY))
    last = [*(("projections", index) for index in range(200, 300)), *CLOSING]
    farm.send(scan, [slot for slot in scan.slots if slot not in last])
    assert eventually(lambda: farm.status(scan)["center"]) == pytest.approx(260.8, abs=0.2)
    farm.send(scan, last)
    farm.check(scan)


def preview_from(farm, scan, projections, query=""):
    def fresh():
        reply = farm.ask("GET", f"{scan_path(scan.name)}/previews/2{query}")
        return reply.ok and int(reply.headers["Slicefarm-Projections"]) >= projections and reply

    return np.load(io.BytesIO(eventually(fresh).content)).ravel()


@pytest.mark.parametrize(("steps_back_at", "cores"), [(3, 1), (100, 2)])
def test_previews_show_the_projections_that_sums_with_measured_angles_lack(start_farm, steps_back_at, cores):
    farm, scan = start_farm(workers=1, worker_cores=cores), scan_of(fps=10)
    angles = list(scan.settings["angles_deg"])
    planned = {"angles_deg": [angle + 90 for angle in angles], "measured_angles": True}
    angles[steps_back_at] -= 0.7
    farm.open(Scan(scan.name, scan.settings | planned, scan.frames))
    with Client.from_file(farm.file) as client:
        client.open(scan.name, msgspec.convert(scan.settings | planned, ScanSettings), ACQUISITION)
        for kind, index in scan.slots[:-1]:
            is_projection = kind == "projections"
            client.put_frame(scan.name, kind, index, scan.frames[kind][index], angles[index] if is_projection else None)
            if is_projection and index == 49:
                assert preview_from(farm, scan, 50).any()
    assert np.corrcoef(preview_from(farm, scan, 120), scan.reference[2].ravel())[0, 1] > 0.6


def test_a_scan_with_a_guessed_centre_has_small_previews_before_its_flats(farm):
    farm.open(scan := scan_of(center=None, center_guess=260.5, flats_last=True))
    farm.send(scan, [("projections", index) for index in range(100)])
    assert preview_from(farm, scan, 50, "?size=128").any()
