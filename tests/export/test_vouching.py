"""An output and its recipe belong together, and an export has what the cluster has acknowledged."""

import contextlib
import json
import os
from pathlib import Path

import pytest

from slicefarm import Client
from slicefarm.cli import app
from slicefarm.export import export_frames, export_slices
from slicefarm.model.recipe import Rerun
from tests.export.readers import snapshot
from tests.sources.scan_files import dxchange
from tests.system.commands import refusal, succeeds
from tests.system.scans import random_scan


def test_tiffs_of_a_binned_scan_are_named_by_detector_rows(finished, client, tmp_path):
    scan = finished(rows=30)
    part = client.rerun(scan.name, f"{scan.name}-binned", Rerun(row_range=(20, 26), bin=2)).name
    export_slices(client, part, tmp_path / "stack")
    assert sorted(path.stem for path in tmp_path.glob("stack/*.tiff")) == [f"recon_000{row}" for row in (20, 22, 24)]


def test_binned_tiffs_under_the_names_of_0_7_are_still_a_whole_export(finished, client, tmp_path):
    scan, out = finished(rows=8, bin=2), tmp_path / "stack"
    record = export_slices(client, scan.name, out)
    for number, file in enumerate(sorted(out.glob("*.tiff"))):
        file.rename(out / f"recon_{number:05}.tiff")
    assert export_slices(client, scan.name, out) == record


def test_reconstruct_replaces_no_pipe(tmp_path):
    os.mkfifo(out := tmp_path / "volume.npy")
    assert "a folder or a device" in refusal("reconstruct", dxchange(tmp_path / "scan.h5"), "--out", out)
    assert out.is_fifo()


def test_a_record_that_outlived_its_volume_vouches_for_no_other(finished, farm, tmp_path):
    scan, file, out = finished(rows=5, columns=7), dxchange(tmp_path / "other.h5"), tmp_path / "volume.npy"
    export = "export", scan.name, out, "--cluster", farm.file
    reconstruct = "reconstruct", file, "--center", 3, "--trust-angles", "--out", out
    for first, second in ((export, reconstruct), (reconstruct, export)):
        out.unlink(missing_ok=True)
        succeeds(*first)
        out.unlink()
        succeeds(*second)
        before = snapshot(tmp_path)
        assert "left as it is" in refusal(*first)
        assert snapshot(tmp_path) == before


@pytest.mark.parametrize("trouble", [KeyboardInterrupt, SystemExit])
@pytest.mark.parametrize("rename", range(1, 6))
def test_slices_never_stand_beside_another_runs_recipe(tmp_path, monkeypatch, rename, trouble):
    """`SystemExit` stands for a crash, after which nothing more is renamed."""
    file, out, renames, replace = dxchange(tmp_path / "scan.h5"), tmp_path / "out.npy", [], os.replace

    def run(center):
        words = ["reconstruct", str(file), "--center", str(center), "--trust-angles", "--out", str(out)]
        app(words, standalone_mode=False)
        return out.read_bytes()

    def failing(source, target):
        renames.append(target)
        if len(renames) == rename or (trouble is SystemExit and len(renames) > rename):
            raise trouble
        replace(source, target)

    made = {center: run(center) for center in (4, 3)}
    with monkeypatch.context() as patched, contextlib.suppress(BaseException):
        patched.setattr(os, "replace", failing)
        run(4)
    center = json.loads(Path(tmp_path, "out.recipe.json").read_text())["settings"]["center"]
    assert out.read_bytes() in (made[center], *[b""] * (trouble is SystemExit))
    assert run(4) == made[4]


@pytest.mark.parametrize("export", [export_frames, export_slices])
def test_an_export_has_frames_that_the_status_does_not_count_yet(start_farm, tmp_path, export):
    farm = start_farm()
    farm.open(scan := random_scan())
    farm.send(scan, scan.slots[:-1])
    farm.wait(scan, "stalled")
    with Client.from_file(farm.file) as client:
        stale = client.status(scan.name)
        farm.send(scan, scan.slots[-1:])
        status, told = client._client.status, [stale]

        async def trailing(name):
            return told.pop() if told else await status(name)

        client._client.status = trailing
        assert not export(client, scan.name, tmp_path / "out.h5").incomplete
