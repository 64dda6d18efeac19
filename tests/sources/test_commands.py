"""`reconstruct` and `submit` on each format, as a user runs them."""

import json
import os
import shutil
import signal
import subprocess
from collections import Counter
from itertools import permutations

import h5py
import numpy as np
import pytest

from benchmarks.files import FORMATS
from slicefarm import Client, Problem, engine
from slicefarm.cli.reconstruction import Reconstruction
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.sources.files import Choices, open_scan
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings
from tests.engine.test_samples import PASS_MARK, distance
from tests.export.readers import snapshot
from tests.sources.scan_files import dxchange, nxtomo, tiff_folder
from tests.sources.test_readings import HALF_TURN, views
from tests.system.commands import refusal, slicefarm, succeeds
from tests.waiting import eventually

SOURCE = SyntheticScan(synthetic_settings(rows=11, columns=65, angles=90, flats=5, darks=2), seed=5)
SETTINGS = SOURCE.settings
STACKS = {kind: SOURCE.read_band(kind, range(SETTINGS.count(kind)), range(SETTINGS.rows)) for kind in FRAME_KINDS}
CENTER = "--center", SETTINGS.center


@pytest.fixture(scope="module")
def reference():
    with engine.Threads(1) as threads:
        return np.stack(list(engine.reconstruct(SETTINGS, SOURCE.read_band, threads)))


@pytest.fixture
def scan(tmp_path):
    FORMATS["dxchange-gzip"](STACKS, SETTINGS, tmp_path / "scan.h5")
    return tmp_path / "scan.h5"


@pytest.fixture
def local(tmp_path):
    """Gives the slices, the recipe and all that was printed."""

    def run(file, *flags):
        result = slicefarm("reconstruct", file, "--out", tmp_path / "out.npy", "--threads", 2, *flags)
        assert result.returncode == 0, result.stderr
        recipe = json.loads((tmp_path / "out.recipe.json").read_text())
        return np.load(tmp_path / "out.npy"), recipe, result.stdout + result.stderr

    return run


@pytest.fixture
def submit(cluster_file):
    def run(name, file, *flags):
        result = slicefarm("submit", file, "--cluster", cluster_file, "--scan", f"files/{name}", *flags)
        assert result.returncode == 0, result.stderr
        return volume_of(cluster_file, f"files/{name}"), result.stdout + result.stderr

    return run


def volume_of(cluster_file, scan):
    with Client.from_file(cluster_file) as client:
        return np.stack([client.slice(scan, row) for row in range(client.status(scan).rows)])


@pytest.mark.parametrize("name", ["dxchange-gzip-cubes", "nxtomo-bitshuffle", "tiff", "tiff-pages"])
def test_each_format_gives_the_engines_bytes_here_and_on_a_cluster(name, tmp_path, local, submit, reference):
    FORMATS[name](STACKS, SETTINGS, file := tmp_path / "scan")
    assert local(file, *CENTER)[0].tobytes() == submit(name, file, *CENTER)[0].tobytes() == reference.tobytes()


@pytest.mark.parametrize(
    ("file", "center", "rows"),
    [("pin/tiff", 85.5, (70, 100)), ("pin/pin.nx", 85.5, (70, 100)), ("tooth/tooth.h5", 295.0, (0, 1))],
)
def test_the_samples_match_tomopy(shared, local, file, center, rows):
    volume, *_ = local(shared / "data" / file, "--center", center)
    for row in rows:
        assert distance(volume[row], f"{file.partition('/')[0]}/ref_row{row}.npy", center) < PASS_MARK


def test_the_pin_needs_no_flags_and_a_copy_of_it_is_the_same_scan(shared, tmp_path, local, submit):
    volume, recipe, said = local(shared / "data/pin/tiff")
    assert 85.25 <= recipe["settings"]["center"] <= 86.1
    assert "11 to 101" in said
    for folder in (shared / "data/pin/tiff", shutil.copytree(shared / "data/pin/tiff", tmp_path / "copy")):
        on_cluster, said_there = submit("pin", folder)
        assert on_cluster.tobytes() == volume.tobytes()
        [here], [there] = (
            Counter(one.splitlines()) - Counter(other.splitlines()) for one, other in permutations((said, said_there))
        )
        assert (here.startswith("Wrote 135 slices"), there) == (True, "All 135 slices of files/pin are final.")


def test_a_flipped_scan_in_wrapped_counts_and_unstated_radians_has_the_same_bytes_on_a_cluster(tmp_path, local, submit):
    frames = np.concatenate([np.full((2, 4, 96), 54_000, "u2"), views(HALF_TURN) * np.uint16(6)])
    keys, angles = np.r_[1, 1, HALF_TURN * 0], np.r_[0, 0, HALF_TURN]
    plain = nxtomo(tmp_path / "plain.nx", data=frames, image_key=keys, angles=(np.radians(angles), "rad"))
    stored = frames[:, ::-1, ::-1].view("i2")
    odd = nxtomo(tmp_path / "odd.nx", data=stored, image_key=keys, angles=np.radians(angles), x_flipped=1, y_flipped=1)
    assert local(plain)[0].tobytes() == local(odd)[0].tobytes() == submit("odd", odd)[0].tobytes()


def test_both_commands_take_the_same_choices_and_find_the_same_centre(scan, local, submit, reference):
    flags = "--filter", "hann", "--remove-rings", "--pixel-size-um", 1.5, "--angle-range", 10, 188
    (volume, recipe, said), (on_cluster, said_there) = local(scan, *flags), submit("choices", scan, *flags)
    assert volume.tobytes() == on_cluster.tobytes() != reference.tobytes()
    settings = recipe["settings"]
    assert (settings["filter"], settings["remove_rings"], settings["pixel_size_um"]) == ("hann", True, 1.5)
    assert settings["center"] == pytest.approx(SETTINGS.center, abs=0.5)
    assert f"Found the centre at {settings['center']:g}" in said
    assert said.splitlines()[0] == said_there.splitlines()[0]


def test_both_commands_round_alike_and_record_the_tolerance(scan, local, submit):
    exact, recipe, _ = local(scan, "--tolerance", 0)
    assert (recipe["settings"]["tolerance"], exact.tobytes()) == (
        0,
        submit("exact", scan, "--tolerance", 0)[0].tobytes(),
    )
    coarse = submit("coarse", scan, "--tolerance", 0.01)[0]
    assert coarse.tobytes() == local(scan, "--tolerance", 0.01)[0].tobytes()
    for volume, tolerance in [(local(scan, "--tolerance", 1e-4)[0], 1e-4), (coarse, 0.01)]:
        changes = np.linalg.norm(volume - exact, axis=(1, 2)) / np.linalg.norm(exact, axis=(1, 2))
        assert tolerance / 2 < changes.min() <= changes.max() <= tolerance
    default, recipe, _ = local(scan)
    assert "tolerance" not in recipe["settings"] and default.tobytes() == submit("default", scan)[0].tobytes()
    assert np.linalg.norm(default - exact) > 2e-4 * np.linalg.norm(exact)


def test_a_simulation_may_keep_its_centre_secret_in_a_file_and_on_a_cluster(tmp_path, cluster_file, local):
    flags = ["--rows", 11, "--columns", 65, "--angles", 90, "--find-center", "--filter", "hann", "--remove-rings"]
    flags += "--tolerance", 0.002
    succeeds("simulate", *flags, "--out", tmp_path / "scan.h5")
    succeeds("simulate", *flags, "--cluster", cluster_file, "--scan", "files/secret", "--fps", 1000)
    volume, recipe, _ = local(tmp_path / "scan.h5")
    assert recipe["search"]["center"] == pytest.approx(SETTINGS.center, abs=0.5)
    assert (recipe["settings"]["filter"], recipe["settings"]["remove_rings"]) == ("hann", True)
    assert recipe["settings"]["tolerance"] == 0.002
    assert volume.tobytes() == volume_of(cluster_file, "files/secret").tobytes()


def test_a_range_of_rows_has_the_bytes_of_those_rows(scan, local, reference):
    volume, recipe, _ = local(scan, *CENTER, "--rows", "3:9")
    assert volume.tobytes() == reference[3:9].tobytes()
    assert recipe["origin"]["asked"] == {"row_range": [3, 9]}


def test_a_sweep_gives_one_row_at_many_centres_with_a_picture_of_each(scan, tmp_path, local, reference):
    volume, recipe, _ = local(scan, *CENTER, "--sweep", 4, "--sweep-width", 1)
    centers = [SETTINGS.center + step / 2 for step in range(-2, 3)]
    assert recipe["origin"]["asked"] == {"sweep": {"row": 4, "centers": centers}}
    assert volume[2].tobytes() == reference[4].tobytes()
    assert volume[0].tobytes() == local(scan, "--center", centers[0], "--rows", "4:5")[0].tobytes()
    pictures = sorted((tmp_path / "out-row-4").glob("*.png"))
    assert [float(path.stem.removeprefix("center_")) for path in pictures] == centers


def test_an_earlier_scan_lends_its_centre_flats_and_darks(scan, tmp_path, submit, reference):
    submit("lender", scan, *CENTER)
    FORMATS["nxtomo"](STACKS | {"flats": STACKS["flats"] // 2}, SETTINGS, other := tmp_path / "other.nx")
    (tmp_path / "darks.h5").unlink()
    lent = [word for what in ("center", "flats", "darks") for word in (f"--{what}-from", "files/lender")]
    volume, said = submit("borrower", other, *lent)
    assert volume.tobytes() == reference.tobytes()
    assert "The flats are those of files/lender" in said
    assert "no darks" not in said


def test_a_scan_without_beam_is_finite_and_warned_of(tmp_path, local):
    dark = STACKS["darks"][:1]
    FORMATS["dxchange"]({"darks": dark, "flats": dark, "projections": dark.repeat(90, 0)}, SETTINGS, tmp_path / "a.h5")
    volume, _, said = local(tmp_path / "a.h5")
    assert np.isfinite(volume).all()
    assert "Was the beam on" in said
    assert "No centre was found" in said


def test_a_full_turn_about_an_axis_at_the_very_edge_is_refused_by_name(scan, tmp_path, cluster_file):
    flags = "--angle-range", 0, 356, "--center", 1, "--trust-angles"
    here = refusal("reconstruct", scan, "--out", tmp_path / "out.npy", *flags)
    assert "no overlap" in here
    assert here == refusal("submit", scan, "--cluster", cluster_file, "--scan", "files/offset", *flags)
    assert list(tmp_path.iterdir()) == [scan]


@pytest.mark.parametrize(
    ("flags", "words"),
    [
        ("--out out.npy --rows 3:9", "within 0:5"),
        ("--out out.npy --sweep 5", "no row 5"),
        ("--out out.npy --rows 3", "FIRST:STOP"),
        ("--out tiffs/dark_0.tif", "Cannot export as .tif"),
        ("--out no/out.npy", "no folder no"),
        pytest.param(f"--out {'n' * 300}.npy", "too long", id="long name"),
        pytest.param(f"--out {'n' * 250}.npy", "too long", id="no room for the recipe's name"),
        ("--out tiffs/flat_0.tif --flats tiffs", "the scan itself"),
        ("--out tiffs/angles.txt --angles tiffs/angles.txt", "the scan itself"),
    ],
)
def test_a_mistake_changes_no_file(h5, tmp_path, flags, words):
    dxchange(h5), tiff_folder(tmp_path / "tiffs")
    before = {path: path.read_bytes() for path in tmp_path.rglob("*.*")}
    result = slicefarm("reconstruct", h5, *flags.split(), cwd=tmp_path)
    assert (result.returncode, words in result.stderr, "Traceback" in result.stderr) == (1, True, False)
    assert {path: path.read_bytes() for path in tmp_path.rglob("*.*")} == before


def test_reconstruct_replaces_only_its_own_results_and_no_volume_with_a_sweep(scan, tmp_path, local):
    out, sweep = tmp_path / "out.npy", ("--sweep", 4, "--sweep-width", 1)

    def assert_refused(words, *flags):
        before = snapshot(tmp_path)
        assert words in refusal("reconstruct", scan, "--out", out, *CENTER, *flags)
        assert snapshot(tmp_path) == before

    np.save(out, np.ones(3))
    assert_refused("not a result of")
    out.write_bytes(b"")
    assert [len(local(scan, *CENTER, *flags)[0]) for flags in (sweep, sweep, (), ())] == [5, 5, 11, 11]
    assert_refused("holds a volume", *sweep)
    np.save(out, np.ones(3))
    assert_refused("not a result of")
    out.unlink()
    (tmp_path / "out.recipe.json").write_text("{}")
    assert_refused("not a recipe")


def test_slices_that_the_disk_cannot_hold_are_refused_before_any_is_made(scan, tmp_path, reference, monkeypatch):
    usage, before = shutil.disk_usage(tmp_path), snapshot(tmp_path)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=reference.nbytes - 1))
    with open_scan(scan, Choices()) as opened, engine.Threads(1) as threads, pytest.raises(Problem, match="are free"):
        Reconstruction(scan, opened, threads, tmp_path / "out.npy").rows(":", trust_angles=False)
    assert snapshot(tmp_path) == before


def test_any_name_that_fits_is_written_and_a_longer_one_is_refused(tmp_path):
    small, name = ("--rows", 2, "--columns", 16, "--angles", 4), "n" * (255 - len(".recipe.json"))
    succeeds("simulate", *small, "--out", file := tmp_path / f"{name}.h5")
    succeeds("reconstruct", file, "--out", tmp_path / f"{name}.npy")
    assert "too long" in refusal("simulate", *small, "--out", tmp_path / ("n" * 300))


def test_simulate_replaces_only_its_own_files(h5, tmp_path):
    small, real = ("--rows", 2, "--columns", 16, "--angles", 4), dxchange(h5).read_bytes()
    for _ in range(2):
        succeeds("simulate", *small, "--out", own := tmp_path / "own.h5")
    with h5py.File(own, "a") as file:
        file.create_group("process/export")
    for path in (h5, own):
        assert "left as it is" in refusal("simulate", *small, "--out", path)
    assert h5.read_bytes() == real


def test_several_files_get_through_while_a_store_and_a_worker_die_and_a_sender_is_killed(start_cluster, tmp_path):
    source = SyntheticScan(synthetic_settings(rows=24, columns=128, angles=600), seed=9)
    stacks = {kind: source.read_band(kind, range(source.settings.count(kind)), range(24)) for kind in FRAME_KINDS}
    cluster_file, commands = start_cluster(), {}
    for name in ("dxchange-gzip", "nxtomo", "tiff-lzw"):
        FORMATS[name](stacks, source.settings, tmp_path / name)
        commands[name] = ["slicefarm", "submit", tmp_path / name, "--cluster", cluster_file, "--scan", f"g/{name}"]
    senders = {name: subprocess.Popen(command) for name, command in commands.items()}
    try:
        with Client.from_file(cluster_file) as client:
            eventually(lambda: client.scans(match="tiff").scans, patience_s=120)
        senders["tiff-lzw"].kill(), senders["tiff-lzw"].wait()
        nodes = json.loads(cluster_file.read_text())["nodes"]
        for role in ("store", "worker"):
            os.killpg(next(node["pid"] for node in nodes if node["role"] == role), signal.SIGKILL)
        senders["tiff-lzw"] = subprocess.Popen(commands["tiff-lzw"])
        assert [sender.wait(200) for sender in senders.values()] == [0, 0, 0]
    finally:
        for sender in senders.values():
            sender.kill(), sender.wait()
    assert slicefarm("reconstruct", tmp_path / "nxtomo", "--out", tmp_path / "out.npy").returncode == 0
    for name in commands:
        assert volume_of(cluster_file, f"g/{name}").tobytes() == np.load(tmp_path / "out.npy").tobytes()
