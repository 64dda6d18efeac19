"""What the frames show, as users of a cluster and of `reconstruct` are told it."""

import json

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from experiments.centers import periodic
from experiments.checks.awkward import LOOSE
from experiments.checks.scans import FAULTY, Made
from slicefarm import Client
from slicefarm.engine import find_center
from slicefarm.engine.check import check_scan, report_of
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.sources.dxchange import write_dxchange
from tests.system.commands import refusal, slicefarm, succeeds
from tests.system.farm import scan_path
from tests.system.scans import Scan, random_scan
from tests.waiting import eventually

SMALL = Made(rows=12, columns=96, angles=np.arange(120) * 1.5)


class Held:
    """A made scan whose frames are in memory."""

    def __init__(self, made):
        self.settings = made.settings
        rows = range(made.rows)
        self.frames = {kind: made.read_band(kind, range(self.settings.count(kind)), rows) for kind in FRAME_KINDS}
        self.scan = Scan(random_scan().name, msgspec.to_builtins(self.settings), self.frames)

    def read_band(self, kind, frames, rows):
        return self.frames[kind][list(frames), rows.start : rows.stop]


def report(farm, name):
    return farm.get(f"{scan_path(name)}/report").json()


def codes(found):
    return [finding["code"] for finding in found["findings"]]


def test_a_stale_centre_is_obeyed_and_told_everywhere(farm, tmp_path):
    held = Held(SMALL.but(given_px=4))
    farm.open(scan := held.scan)
    assert report(farm, scan.name)["center"] is None
    farm.send(scan, scan.slots[::-1])
    farm.wait(scan)
    found = report(farm, scan.name)
    assert codes(found) == ["wrong_center"]
    assert found["center"] == pytest.approx(SMALL.center, abs=0.3)
    alone = report_of(check_scan(held.settings, held.read_band), held.settings)
    assert found == json.loads(msgspec.json.encode(alone))
    farm.check(scan)

    detail = found["findings"][0]["detail"]
    assert farm.status(scan)["warnings"] == [detail]
    assert farm.get(f"{scan_path(scan.name)}/recipe").json()["report"] == found
    with Client.from_file(farm.file) as client:
        assert client.report(scan.name) == alone
    assert detail in slicefarm("report", scan.name, "--cluster", farm.file).stdout
    succeeds("export", scan.name, tmp_path / "tiffs", "--cluster", farm.file)
    assert any(detail in file.read_text() for file in (tmp_path / "tiffs").rglob("*.json"))


def test_the_report_comes_during_a_scan_without_a_centre_and_outlives_its_nodes(start_farm):
    farm, scan = start_farm(workers=2), Held(FAULTY["blocked views"][0](SMALL).but(given_px=None)).scan
    farm.open(scan)
    farm.send(scan, scan.slots[:-10])
    eventually(lambda: (found := report(farm, scan.name))["projections"] == 110 and len(found["rows"]) == 4)
    early = report(farm, scan.name)
    assert early["center"] == pytest.approx(SMALL.center, abs=0.3)
    assert [finding["projections"] for finding in early["findings"]] == [[[40, 59]]]

    def restart(*roles):
        names = [name for name, node in farm.nodes.items() if node["role"] in roles]
        for step in (farm.kill, farm.restart):
            for name in names:
                step(name)

    restart("coordinator", "worker")
    assert report(farm, scan.name) == early
    farm.send(scan, scan.slots[-10:])
    farm.wait(scan)
    last = report(farm, scan.name)
    assert (last["projections"], codes(last), last["findings"][0]["projections"]) == (120, ["left_out"], [[40, 59]])
    eventually(lambda: not farm.cluster()["audits_pending"])
    restart("coordinator")
    assert report(farm, scan.name) == last


def test_a_cluster_centres_loose_grains_as_a_whole(farm):
    farm.open(scan := Held(grains := LOOSE["12 grains"](0)).scan)
    farm.send(scan, scan.slots)
    farm.wait(scan)
    found = report(farm, scan.name)
    assert (complex(found["move_x_px"], found["move_y_px"]), found["notes"]) == (pytest.approx(grains.move, abs=1), [])


def test_the_moves_come_at_half_a_turn(farm):
    held = Held(SMALL.but(angles=np.arange(240) * 1.5, grains=0))
    scan = Scan(held.scan.name, held.scan.settings | {"pixel_size_um": 2}, held.frames)
    farm.open(scan)
    farm.send(scan, scan.slots[:-119])
    eventually(lambda: (found := report(farm, scan.name))["projections"] == 121 and len(found["rows"]) == 4)
    found = report(farm, scan.name)
    assert complex(found["move_x_um"], found["move_y_um"]) == pytest.approx(-96 * SMALL.place, abs=0.4)
    assert found["advice"][0] in slicefarm("report", scan.name, "--cluster", farm.file).stdout
    farm.send(scan, scan.slots[-119:])
    farm.wait(scan)


def test_a_file_whose_frames_contradict_its_angles_is_refused_unless_trusted(farm, tmp_path):
    write_dxchange(Held(SMALL.but(declared=SMALL.angles * 2)), file := tmp_path / "scan.h5")
    name, out = random_scan().name, tmp_path / "out.npy"
    commands = ["reconstruct", file, "--out", out], ["submit", file, "--cluster", farm.file, "--scan", name]
    for command in commands:
        assert "--trust-angles" in refusal(*command)
    assert not out.exists()
    assert farm.ask("GET", scan_path(name)).status_code == 404
    for command in commands:
        done = slicefarm(*command, "--trust-angles")
        assert (done.returncode, "Warning: The angles cannot be right" in done.stderr) == (0, True)
    assert json.loads(out.with_suffix(".recipe.json").read_text())["report"] == report(farm, name)


@pytest.mark.parametrize("kind", ["flats", "projections"])
def test_mixed_up_frames_are_named_until_they_are_skipped_and_a_stream_is_told(farm, tmp_path, kind):
    faint = SMALL.but(size=1.6, grains=60, attenuation=0.04, counts=50_000)
    held = Held(faint if kind == "flats" else SMALL)
    if kind == "flats":
        held.frames["flats"][7:], bad = held.frames["projections"][:3], "7-9"
    else:
        held.frames["projections"][:40], bad = np.tile(held.frames["flats"], (4, 1, 1)), "0-39"
    write_dxchange(held, file := tmp_path / "scan.h5")
    name, out = random_scan().name, tmp_path / "out.npy"
    commands = ["reconstruct", file, "--out", out], ["submit", file, "--cluster", farm.file, "--scan", name]
    if kind == "flats":  # A beam that has changed can look just the same.
        for command in ["reconstruct", file, "--out", tmp_path / "all.npy"], [*commands[1][:-1], f"{name}-all"]:
            done = slicefarm(*command)
            assert (done.returncode, "flats 7 to 9 look like" in " ".join(done.stderr.split())) == (0, True)
        lent = slicefarm(*commands[1][:-1], f"{name}-lent", "--flats-from", f"{name}-all")
        assert (lent.returncode, "flats 7 to 9 look like" in " ".join(lent.stderr.split())) == (0, True)
    else:
        for command in commands:
            assert f"--skip-{kind} {bad}." in refusal(*command, "--trust-angles")
    assert (out.exists(), farm.ask("GET", scan_path(name)).status_code) == (False, 404)
    for command in commands:
        succeeds(*command, f"--skip-{kind}", bad)
    assert json.loads(out.with_suffix(".recipe.json").read_text())["report"] == report(farm, name)
    farm.open(held.scan)
    farm.send(held.scan, held.scan.slots[::-1])
    farm.wait(held.scan)
    assert any(f"{kind} {bad.replace('-', ' to ')}" in warning for warning in farm.status(held.scan)["warnings"])


def test_a_cluster_finds_the_centre_of_a_wide_array_as_reconstruct_does(farm):
    held = Held(rods := periodic.random_scan(periodic.fibres, "wide half turn", 0))
    farm.open(scan := held.scan)
    farm.send(scan, scan.slots[::-1])
    farm.wait(scan)
    center = farm.status(scan)["center"]
    assert center == find_center(rods.settings, rods.read_band).center == pytest.approx(rods.center, abs=0.5)


def test_a_guessed_centre_keeps_its_warning_until_another_is_given(farm, tmp_path):
    held = Held(SMALL.but(rows=2, attenuation=0, given_px=None))
    farm.open(first := held.scan)
    farm.send(first, first.slots)
    farm.wait(first)
    [doubt] = [warning for warning in farm.status(first)["warnings"] if "No centre was found" in warning]
    held.settings = replace(held.settings, center=10)
    write_dxchange(held, file := tmp_path / "scan.h5")
    second, third, cluster = f"{first.name}-2", f"{first.name}-3", ("--cluster", farm.file)
    assert doubt in slicefarm("submit", file, *cluster, "--scan", second, "--center-from", first.name).stderr
    assert doubt in slicefarm("submit", file, *cluster, "--scan", third, "--center-from", second).stderr
    again = farm.ask("PUT", f"{scan_path(third)}/reruns/{third.partition('/')[2]}-again", json={"center": 40})
    assert doubt not in again.json()["warnings"]

    succeeds("export", first.name, frames := tmp_path / "frames.h5", "--frames", *cluster)
    assert doubt in slicefarm("reconstruct", frames, "--out", tmp_path / "a.npy").stderr
    assert doubt not in slicefarm("reconstruct", frames, "--out", tmp_path / "b.npy", "--center", 40).stderr


@pytest.mark.parametrize("given_px", [4, None])
def test_a_scan_that_lacks_its_first_dark_and_a_flat_has_a_report(farm, given_px):
    farm.open(scan := (held := Held(SMALL.but(given_px=given_px))).scan)
    late = [("darks", 0), ("flats", 3)]
    farm.send(scan, [slot for slot in scan.slots if slot not in late])
    eventually(lambda: (found := report(farm, scan.name))["projections"] == 119 and len(found["rows"]) == 4)
    assert report(farm, scan.name)["center"] == pytest.approx(SMALL.center, abs=0.3)
    farm.send(scan, late)
    farm.wait(scan)
    alone = report_of(check_scan(held.settings, held.read_band), held.settings)
    assert report(farm, scan.name) == json.loads(msgspec.json.encode(alone))
