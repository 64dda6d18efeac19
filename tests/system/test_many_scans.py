"""One command for many scans, and one scan's settings for others."""

import json
import os
import re
import shlex
import uuid

import numpy as np
import pytest
import zarr

from slicefarm import Client, Problem, Rerun, ScanSettings, reconstruct
from slicefarm.export import export_slices
from tests.system.commands import refusal, slicefarm, succeeds


@pytest.fixture
def group():
    return f"many{uuid.uuid4().hex[:8]}"


@pytest.fixture
def rocks(cluster_file, group, tmp_path, monkeypatch):
    """Three scans that differ, of which each has searched for its centre."""
    monkeypatch.setenv("SLICEFARM_CLUSTER", os.fspath(cluster_file))
    files = [tmp_path / f"rock{number}.h5" for number in range(3)]
    for number, file in enumerate(files):
        size = "--rows", 4, "--columns", 48 + 8 * number, "--angles", 60
        succeeds("simulate", "--out", file, *size, "--seed", number, "--find-center")
        succeeds("submit", file, "--scan", f"{group}/{file.stem}")
    return files


def made(file, *flags):
    succeeds("reconstruct", file, "--out", out := file.with_name(f"{uuid.uuid4().hex}.npy"), *flags)
    return np.load(out)


def grey_range(out):
    return json.loads(out.with_name(f"{out.name}.json").read_text())["grey_range"]


def test_two_commands_do_all_scans_like_one_and_go_on_past_a_failure(rocks, group, tmp_path):
    flags = "--filter", "hann", "--remove-rings"
    succeeds("rerun", f"{group}/rock0", "tuned", *flags)
    with Client.from_file() as client:
        client.open(f"{group}/rock1b", ScanSettings(rows=1, columns=8, angles_deg=(0, 90), flats=1))
        client.cancel(f"{group}/rock1b")
    for _ in range(2):  # The second time it finds its own results too.
        ran = slicefarm("rerun", f"{group}/rock*", "{name}-v2", "--like", f"{group}/tuned")
        assert (ran.returncode, ran.stdout.count("are final")) == (1, 3), ran.stderr
        assert ran.stderr.splitlines()[-1] == f"Error: 1 of the 4 scans failed: {group}/rock1b."
    for _ in range(2):
        succeeds("export", f"{group}/*-v2", tmp_path / "out/{name}.npy", "--bits", 16, "--same-range")
    volumes, outs = [made(file, *flags) for file in rocks], sorted((tmp_path / "out").glob("*.npy"))
    low, high = min(map(np.min, volumes)), max(map(np.max, volumes))
    assert [grey_range(out) for out in outs] == [[low, high]] * 3
    succeeds(
        "export",
        f"{group}/rock2-v2",
        one := tmp_path / "one.npy",
        "--bits",
        16,
        "--grey-range",
        float(low),
        float(high),
    )
    assert outs[2].read_bytes() == one.read_bytes()
    succeeds("export", f"{group}/rock[1-2]-v2", tmp_path / "float/{name}.npy")
    assert np.load(tmp_path / "float/rock1-v2.npy").tobytes() == volumes[1].tobytes()
    assert made(rocks[1], "--like", f"{group}/tuned").tobytes() == volumes[1].tobytes()
    assert made(rocks[2], "--settings", tmp_path / "float/rock1-v2.npy.json").tobytes() == volumes[2].tobytes()


def test_percentiles_are_those_of_the_exported_voxels_of_one_scan_or_of_all(rocks, group, tmp_path):
    parts = [made(file)[1:3, 10:40] for file in rocks]
    flags = "--bits", 8, "--grey-percentiles", 2, 95, "--crop", "1:3,10:40,:"
    succeeds("export", f"{group}/rock?", tmp_path / "own-{name}.npy", *flags)
    succeeds("export", f"{group}/rock?", tmp_path / "all-{name}.npy", *flags, "--same-range")
    for name, voxels in ("own", parts[1]), ("all", np.concatenate(parts, axis=None)):
        wanted = np.percentile(voxels, (2, 95), method="inverted_cdf")
        assert grey_range(tmp_path / f"{name}-rock1.npy") == pytest.approx(wanted, rel=5e-4)
    assert "{name}" in refusal("export", f"{group}/rock*", tmp_path / "out.npy")
    assert "No scan matches" in refusal("rerun", f"{group}/sand*", "{name}-v2")


def test_python_gives_the_bytes_of_the_commands(rocks, group):
    wanted = made(rocks[0], "--filter", "hann", "--center", 23.5, "--skip-projections", "3-4")
    settings = {"filter": "hann", "center": np.float64(23.5), "skip_projections": range(3, 5)}
    assert reconstruct(os.fspath(rocks[0]), **settings).tobytes() == wanted.tobytes()
    assert reconstruct(rocks[0], rows=slice(1, 3), **settings).tobytes() == wanted[1:3].tobytes()
    scan = f"{group}/python"
    with Client.from_file() as client:
        for _ in range(2):
            assert client.submit(rocks[0], scan, **settings).state == "complete"
        assert client.volume(scan).tobytes() == wanted.tobytes()
        assert client.submit(rocks[0], f"{group}/lent", center_from=scan).center == 23.5
        with pytest.raises(Problem, match="nearest is center_from"):
            client.submit(rocks[0], f"{group}/wrong", centre_from=scan)
    for wrong, words in ({"filter": "han"}, "filter"), ({"rows": slice(9, 12)}, "4 rows"), ({"bin": object()}, "wrong"):
        with pytest.raises(Problem, match=words):
            reconstruct(rocks[0], **wrong)


@pytest.mark.parametrize("center", [None, 23.25])
def test_a_reruns_recipe_passes_on_a_given_centre_by_either_way_also_without_its_original(
    rocks, group, tmp_path, center
):
    succeeds("submit", rocks[0], "--scan", f"{group}/first", *["--center", center] * bool(center))
    succeeds("rerun", f"{group}/first", "tuned", "--filter", "hann")
    succeeds("export", f"{group}/tuned", tmp_path / "tuned.npy")
    wanted = made(rocks[1], "--filter", "hann", *["--center", center] * bool(center)).tobytes()
    with Client.from_file() as client:
        client.delete(f"{group}/first")
    assert made(rocks[1], "--like", f"{group}/tuned").tobytes() == wanted
    assert made(rocks[1], "--settings", tmp_path / "tuned.npy.json").tobytes() == wanted
    assert "frames were those of" in refusal("export", f"{group}/tuned", tmp_path / "frames.h5", "--frames")
    assert "frames were those of" in refusal("rerun", f"{group}/tuned", "again")


def test_any_later_word_on_the_centre_or_the_flats_overrides_another_scans(rocks, group, tmp_path):
    succeeds("rerun", f"{group}/rock0", "tuned", "--center", 20, "--closing-flats", 2)
    like = "--like", f"{group}/tuned"
    succeeds("submit", rocks[0], "--scan", f"{group}/guess", *like, "--center-guess", 24)
    lenders = "--center-from", f"{group}/rock0", "--flats-from", f"{group}/rock0"
    succeeds("submit", rocks[0], "--scan", f"{group}/lent", *like, *lenders)
    with Client.from_file() as client:
        assert client.recipe(f"{group}/guess").search
        assert client.status(f"{group}/lent").center == client.status(f"{group}/rock0").center != 20
    swept = slicefarm("sweep", f"{group}/rock0", *like, "--around", 24, "--width", 1, "--out", tmp_path / "pictures")
    assert "from 23 to 25" in swept.stdout


@pytest.mark.parametrize("varied", ["beam_hardening.2", "beam_hardening.3", "tilt_deg"])
def test_a_sweeps_advice_gives_the_slice_that_was_picked(rocks, group, tmp_path, varied):
    succeeds("rerun", f"{group}/rock0", "hard", "--beam-hardening", "0.9,0.05")
    flags = "--row", 2, "--vary", f"{varied}=0,0.1", "--keep-as", "swept", "--out", tmp_path / "pictures"
    advice = re.search("`slicefarm rerun (.*)`", slicefarm("sweep", f"{group}/hard", *flags).stdout)[1]
    succeeds("rerun", f"{group}/hard", "best", *shlex.split(advice.replace("NUMBER", "0.1")))
    with Client.from_file() as client:
        assert client.slice(f"{group}/best", 2).tobytes() == client.slice(f"{group}/swept", 1).tobytes()
    for _ in range(2):
        succeeds("export", f"{group}/swept", tmp_path / "tiffs")


@pytest.mark.parametrize(("rock", "bin"), [(0, 4), (1, 3)])
def test_a_binned_rerun_lies_on_the_whole_volume_in_an_export_and_behind_a_link(rocks, group, tmp_path, rock, bin):
    def middle(where):
        steps = (found := zarr.open_group(where, mode="r")).attrs["multiscales"][0]["datasets"][0]
        scale, shift = steps["coordinateTransformations"]
        picture = found["0"][:].sum(axis=0, dtype=float)
        voxel = np.array([(picture * index).sum() / picture.sum() for index in np.indices(picture.shape)])
        return voxel * scale["scale"][1:] + shift["translation"][1:]

    succeeds("rerun", f"{group}/rock{rock}", "trial", "--bin", bin)
    for name in f"rock{rock}", "trial":
        succeeds("export", f"{group}/{name}", tmp_path / f"{name}.zarr")
    with Client.from_file() as client:
        for where in tmp_path / "trial.zarr", client.link(f"{group}/trial"):
            assert middle(where) == pytest.approx(middle(tmp_path / f"rock{rock}.zarr"), abs=0.4)


def test_python_takes_percentiles_and_arrays_and_an_unknown_home_is_refused_by_name(rocks, group, tmp_path):
    succeeds("export", f"{group}/rock0", tmp_path / "own.npy", "--bits", 8, "--grey-percentiles", 2, 95)
    with Client.from_file() as client:
        found = export_slices(client, f"{group}/rock0", tmp_path / "python.npy", bits=8, grey_percentiles=(2, 95))
        assert list(found.grey_range) == grey_range(tmp_path / "own.npy")
        client.rerun(f"{group}/rock0", "fewer", Rerun(skip_projections=np.arange(3)))
        assert client.recipe(f"{group}/fewer").settings.skip_projections == (0, 1, 2)
    clipped = tmp_path / "{name}-clipped.npy"
    assert (
        f"{group}/rock1: "
        in slicefarm("export", f"{group}/rock1", clipped, "--bits", 8, "--grey-range", 0, 1e-9).stderr
    )
    assert "not known here" in refusal("export", f"{group}/rock0", "~nobody-here/a.h5")
