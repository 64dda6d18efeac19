"""One command for many scans, and one scan's settings for others."""

import json
import os
import uuid

import numpy as np
import pytest

from slicefarm import Client, Problem, ScanSettings, reconstruct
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
