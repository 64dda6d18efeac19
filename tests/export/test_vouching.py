"""An output and its recipe belong together, and an export has what the cluster has acknowledged."""

import contextlib
import errno
import fcntl
import json
import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from slicefarm import Client, Problem
from slicefarm.cli import app
from slicefarm.export import export_frames, export_slices
from slicefarm.model.recipe import Rerun, pretty_json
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
    (out / "recipe/slicefarm.json").write_bytes(pretty_json(record := replace(record, checksum=None)))
    assert export_slices(client, scan.name, out) == record


@pytest.mark.parametrize(
    ("export", "name", "part"),
    [
        (export_slices, "out.npy", "out.npy"),
        (export_slices, "out.h5", "out.h5"),
        (export_slices, "out", "out/recon_00005.tiff"),
        (export_slices, "out.zarr", "out.zarr/0/0/0/0"),
        (export_frames, "raw.h5", "raw.h5"),
    ],
)
def test_a_second_export_does_not_vouch_for_changed_pixels(finished, client, tmp_path, export, name, part):
    scan, out = finished(columns=96), tmp_path / name
    assert export(client, scan.name, out) == export(client, scan.name, out)
    content = bytearray((tmp_path / part).read_bytes())
    some = scan.frames["projections"][3].tobytes() if export is export_frames else scan.reference[5].tobytes()
    content[len(content) // 2 if name.endswith(".zarr") else content.index(some)] ^= 1
    (tmp_path / part).write_bytes(content)
    before = snapshot(tmp_path)
    with pytest.raises(Problem, match="no longer holds the pixels"):
        export(client, scan.name, out)
    assert snapshot(tmp_path) == before


def test_a_write_back_error_that_only_the_writer_hears_of_fails_the_export(finished, client, tmp_path, monkeypatch):
    def failing(descriptor):
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_WRONLY:
            raise OSError(errno.EIO, "Input/output error")

    scan, out = finished(), tmp_path / "out.npy"
    with monkeypatch.context() as patched, pytest.raises(Problem, match="Input/output error"):
        patched.setattr(os, "fdatasync", failing)
        export_slices(client, scan.name, out)
    assert not out.exists()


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
