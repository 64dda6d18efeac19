"""`scans`, `status`, `cancel`, `delete`, `rerun` and `sweep`, as a user runs them."""

import asyncio
import dataclasses
import json
import os
import subprocess
import uuid

import numpy as np
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from slicefarm.cli import app
from slicefarm.cli.reports import runs
from slicefarm.client import AsyncClient, Problem
from slicefarm.export.feed import require_slices_to_come
from slicefarm.export.sweep import plan_sweep
from slicefarm.model.api import Absent
from tests.export.readers import read_tiff, snapshot
from tests.system import commands
from tests.system.scans import random_scan


@pytest.fixture
def says(farm):
    def run(*arguments, **options):
        result = commands.slicefarm(*arguments, "--cluster", farm.file, stdin=subprocess.DEVNULL, **options)
        assert result.returncode == 0, result.stderr
        return result.stdout

    return run


@pytest.fixture
def refusal(farm):
    return lambda *arguments: commands.refusal(*arguments, "--cluster", farm.file)


def with_settings(scan, **changes):
    return dataclasses.replace(scan, settings=scan.settings | changes)


def test_scans_lists_a_group_with_names_as_they_are(finished, says):
    group = uuid.uuid4().hex
    assert says("scans", group) == "No scans.\n"
    names = [finished(name=f"{group}/{name}").name for name in ("[bold]a :smile:", "牙" * 100)]
    _, newest, oldest = says("scans", group).splitlines()
    assert newest.split()[:4] == [names[1], "complete", "16/16", "10/10"]
    assert oldest.startswith(names[0] + "  ")
    assert [scan["name"] for scan in json.loads(says("scans", group, "--match", "bold", "--json"))["scans"]] == names[
        :1
    ]
    assert says("scans", f"{group}/bold") == says("scans", group, "--match", "bold")
    assert "There are older scans" in says("scans", "--limit", 1)


def test_status_says_what_is_missing_and_what_to_do(farm, says, refusal):
    farm.open(scan := random_scan(notes=["\x1b[2Jreused [flats]"]))
    farm.send(scan, [slot for slot in scan.slots if slot[0] != "projections" or slot[1] not in (3, 7, 8, 9)])
    assert "acquiring, about" in says("status", scan.name)
    assert "Its 12 saved frames" in says("cancel", scan.name)
    report = says("status", scan.name)
    for words in (
        "cancelled",
        "12 of 16 saved",
        "projections 3, 7-9 (4 in all)",
        r"\x1b[2Jreused [flats]",
        "--incomplete",
    ):
        assert words in report
    status = json.loads(says("status", scan.name, "--json"))
    assert (status["missing_frames"], status["recipe"]["settings"]["rows"]) == ({"projections": [3, 7, 8, 9]}, 10)

    name = f"{scan.name}-rescued"
    assert "incomplete" in refusal("rerun", scan.name, name)
    assert "INCOMPLETE" in says("rerun", scan.name, name, "--incomplete")
    assert "finished, INCOMPLETE" in says("status", name)
    assert "finished, INCOMPLETE" in says("scans", "--match", name.partition("/")[2])


def test_a_long_list_of_gaps_is_cut_short():
    assert runs(list(range(0, 3000, 2))).endswith("36, 38, ... (1,500 in all)")


def test_a_refused_scan_is_explained(farm, says, refusal):
    group = uuid.uuid4().hex
    huge = {"rows": 512, "columns": 2048, "angles_deg": list(range(1000)), "flats": 1, "fps": 1e5, "deadline_s": 1}
    reply = farm.ask("PUT", f"/v1/scans/{group}/huge", json=huge | {"center": 1000})
    assert reply.status_code == 429
    assert reply.json()["detail"] in refusal("status", f"{group}/huge")
    assert f"{group}/huge was refused at" in says("scans", group)
    assert "No scan named" in refusal("status", f"{group}/other")


def test_a_refusal_is_found_behind_many_later_ones(farm, refusal):
    group = uuid.uuid4().hex
    for name in "mine", *range(25):
        assert farm.ask("PUT", f"/v1/scans/{group}/{name}", json={"rows": 0}).status_code == 422
    assert "was refused" in refusal("status", f"{group}/mine")


@pytest.mark.parametrize("flags", [[], ["--json"]])
def test_the_status_of_a_scan_whose_recipe_is_out_of_reach_is_shown(finished, farm, monkeypatch, flags):
    scan, status = finished(), AsyncClient.status

    async def unreachable(*asked):
        return replace(await status(*asked), unreachable=Absent(1, 0, []), warnings=["Mount the archive."])

    async def waiting(*_):
        await asyncio.sleep(60)
        raise Problem(503, "manifest_missing", "No store has it.")

    monkeypatch.setattr(AsyncClient, "status", unreachable)
    monkeypatch.setattr(AsyncClient, "recipe", waiting)
    monkeypatch.setattr("slicefarm.cli.manage._RECIPE_WAIT_S", 0.01)
    result = CliRunner().invoke(app, ["status", scan.name, *flags, "--cluster", str(farm.file)])
    assert (result.exit_code, "Mount the archive." in result.output) == (0, True)


def test_cancel_spares_a_complete_scan_and_delete_is_for_good(finished, says, refusal):
    scan = finished()
    assert json.loads(says("cancel", scan.name, "--json"))["state"] == "complete"
    assert json.loads(says("delete", scan.name, "--json")) == {"name": scan.name, "state": "deleted"}
    assert "was deleted" in refusal("status", scan.name)
    assert "No scan named" in refusal("delete", "tests/never-sent")


def test_keep_changes_nothing_if_one_of_its_names_is_mistyped(finished, farm, says, refusal):
    first, last = finished().name, finished().name
    assert says("keep", first, last) == f"{first} is kept.\n{last} is kept.\n"
    assert "No scan named" in refusal("keep", "--undo", first, "tests/never-sent", last)
    assert all(farm.get(f"/v1/scans/{name}").json()["kept"] for name in (first, last))


@pytest.mark.parametrize(("answer", "status"), [(b"\n", 200), (b"y\n", 410)])
def test_delete_asks_a_person_first(finished, farm, answer, status):
    scan, (keyboard, terminal) = finished(), os.openpty()
    os.write(keyboard, answer)
    result = commands.slicefarm("delete", scan.name, "--cluster", farm.file, stdin=terminal)
    os.close(keyboard), os.close(terminal)
    assert "10 slices and 16 frames" in result.stderr
    assert farm.ask("GET", f"/v1/scans/{scan.name}").status_code == status


def test_rerun_ends_once_its_slices_are_final(finished, farm, says, refusal):
    scan = finished(rows=20)
    name, flags = f"{scan.name}-again", ["--center", 10.25, "--filter", "hann", "--remove-rings", "--rows", "13:"]
    flags += "--tolerance", 0.01
    assert says("rerun", scan.name, name.partition("/")[2], *flags) == f"All 7 slices of {name} are final.\n"
    expected = with_settings(scan, center=10.25, filter="hann", remove_rings=True, tolerance=0.01).reference[13:]
    assert np.stack([farm.slice(name, row) for row in range(7)]).tobytes() == expected.tobytes()
    assert json.loads(says("rerun", scan.name, name, *flags, "--json"))["state"] == "complete"
    assert "rows 13 to 19" in says("status", name)
    assert "Choose another name" in refusal("rerun", scan.name, name, "--center", 11)
    assert "FIRST:STOP" in refusal("rerun", scan.name, "other", "--rows", "3-5")


def test_a_sweep_leaves_pictures_named_by_centre_and_no_scan(finished, client, says, refusal, tmp_path):
    scan = finished(name=f"{uuid.uuid4().hex}/tooth", columns=64)
    says("sweep", scan.name, "--around", 30, "--width", 1, cwd=tmp_path)
    pictures = sorted((folder := tmp_path / "tooth-sweep-5").glob("*.png"))
    assert [path.stem for path in pictures] == [f"center_00{c}" for c in ("29.00", "29.50", "30.00", "30.50", "31.00")]
    for path in pictures:
        expected = with_settings(scan, center=float(path.stem.partition("_")[2])).reference[5]
        assert np.corrcoef(read_tiff(path).ravel(), expected.ravel())[0, 1] > 0.995
    assert [found.name for found in client.scans(scan.name.partition("/")[0]).scans] == [scan.name]

    says("sweep", scan.name, "--around", 30, "--width", 0.1, "--step", 0.1, "--out", folder, "--keep-as", "fine")
    assert len(list(folder.glob("*.png"))) == 7
    assert "a sweep from 29.9 to 30.1" in says("status", scan.name.replace("tooth", "fine"))
    before = snapshot(tmp_path)
    assert "left as it is" in refusal("sweep", scan.name, "--row", 2, "--out", folder)
    assert snapshot(tmp_path) == before


def test_a_sweep_stays_on_the_detector_and_within_its_limit(finished, client):
    settings = client.recipe(finished().name).settings
    assert plan_sweep(settings, None, None, 1, 0.5).centers == (10.5, 11, 11.5, 12, 12.5)
    assert plan_sweep(settings, 0, 3, 1e300, 10).centers == (3, 13, 23)
    assert plan_sweep(settings, 0, 0.3, 0.3, 0.1).centers == (0, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6)
    for row, around, width, step in [(10, 5, 1, 1), (0, 24, 1, 1), (0, 5, -1, 1), (0, 5, 1, 0), (0, 9, 5, 0.01)]:
        with pytest.raises(Problem):
            plan_sweep(settings, row, around, width, step)


def test_rerun_waits_for_room_and_says_why(finished, farm, monkeypatch, caplog):
    scan, rerun = finished(), AsyncClient.rerun
    refusals = [Problem(429, "overloaded", "The link is full.", {"retry_after_s": 0.01})] * 2

    async def crowded(*request):
        if refusals:
            raise refusals.pop()
        return await rerun(*request)

    monkeypatch.setattr(AsyncClient, "rerun", crowded)
    result = CliRunner().invoke(app, ["rerun", scan.name, f"{scan.name}-later", "--cluster", str(farm.file)])
    assert (result.exit_code, caplog.text.count("The link is full.")) == (0, 2)
    assert farm.slice(f"{scan.name}-later", 9).tobytes() == scan.reference[9].tobytes()


def test_a_scan_that_has_failed_promises_no_search_and_advises_no_plain_rerun(farm, says, client):
    farm.open(scan := random_scan(center=None))
    client.cancel(scan.name)
    assert "to be searched for" not in says("status", scan.name)
    failed = replace(status := client.status(scan.name), state="failed", saved_frames=status.frames)
    with pytest.raises(Problem, match="once that cause is removed"):
        require_slices_to_come(scan.name, failed)


def test_skipping_borrowed_flats_is_refused_with_the_way_to_do_it(refusal, tmp_path):
    (file := tmp_path / "scan.h5").touch()
    assert "in a re-run" in refusal("submit", file, "--scan", "g/s", "--flats-from", "g/t", "--skip-flats", 1)
