"""Each format, as another library reads it."""

import errno
import fcntl
import json
import mmap
import os

import numpy as np
import pyfive
import pytest
import zarr
from ome_zarr_models.v04.image import Image as OmeImage
from PIL import Image

from slicefarm import Problem
from slicefarm.export import export_slices
from slicefarm.model.recipe import Rerun, Sweep
from tests.export.readers import OUTS, assert_holds, read_export, read_level
from tests.system.commands import refusal, slicefarm
from tests.system.scans import random_scan

RESOLUTION, DESCRIPTION = 282, 270


@pytest.mark.parametrize(("rows", "columns"), [(1, 2), (70, 33), (11, 601)])
def test_every_format_holds_the_slices_and_the_recipe(finished, client, tmp_path, rows, columns):
    scan = finished(rows=rows, columns=columns, filter="hann", notes=["Zähne [bold] 牙\0"])
    for out in OUTS:
        export_slices(client, scan.name, tmp_path / "new folder" / out)
        record = assert_holds(tmp_path / "new folder" / out, scan.reference)
        assert (record["request"]["scan"], record["incomplete"]) == (scan.name, False)
        assert "Zähne [bold] 牙\0" in record["warnings"]
        assert record["value_range"] == [scan.reference.min(), scan.reference.max()]
        assert record["recipe"]["settings"].items() >= scan.settings.items()
        assert record["recipe"]["software"]


@pytest.mark.parametrize("refused", [False, True])
def test_slices_of_whole_pages_bypass_the_cache_if_the_disk_allows(finished, client, tmp_path, monkeypatch, refused):
    scan, pwrite, direct = finished(rows=2, columns=1504, angles=4), os.pwrite, []

    def watched(descriptor, part, offset):
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT:
            direct.append(len(part))
            assert not any(n % mmap.PAGESIZE for n in (offset, len(part), np.frombuffer(part, "u1").ctypes.data))
            if refused:
                raise OSError(errno.EINVAL, "Invalid argument")
        return pwrite(descriptor, part, offset)

    monkeypatch.setattr(os, "pwrite", watched)
    export_slices(client, scan.name, tmp_path / "volume.h5")
    assert_holds(tmp_path / "volume.h5", scan.reference)
    if not direct:
        pytest.skip("This file system has no direct writes.")
    assert (sum(direct) == scan.reference.nbytes) != refused


def test_the_command_exports_a_scan_with_an_awkward_name(finished, farm, tmp_path):
    scan = finished(name="tests/[red]Zahn %41 #1?")
    result = slicefarm("export", scan.name, tmp_path / "stack", "--cluster", farm.file)
    assert f"holds all 10 slices of {scan.name}." in result.stdout, result.stderr
    assert_holds(tmp_path / "stack", scan.reference)


def test_the_pixel_size_is_where_each_viewer_looks(finished, client, tmp_path):
    scan = finished(pixel_size_um=0.65)
    for out in OUTS:
        export_slices(client, scan.name, tmp_path / out)
    with Image.open(tmp_path / "stack/recon_00003.tiff") as image:
        assert float(image.tag_v2[RESOLUTION]) == pytest.approx(1 / 0.65)
        assert "unit=um" in image.tag_v2[DESCRIPTION].splitlines()
    with pyfive.File(str(tmp_path / "volume.h5")) as file:
        assert list(file["exchange/data"].attrs["element_size_um"]) == [0.65] * 3
        assert file["process/export/center"][()] == scan.settings["center"]
    [multiscale] = json.loads((tmp_path / "volume.zarr/.zattrs").read_bytes())["multiscales"]
    assert multiscale["axes"] == [{"name": name, "type": "space", "unit": "micrometer"} for name in "zyx"]
    assert [level["coordinateTransformations"] for level in multiscale["datasets"]] == [
        [{"type": "scale", "scale": [0.65] * 3}, {"type": "translation", "translation": [0] * 3}],
        [{"type": "scale", "scale": [1.3] * 3}, {"type": "translation", "translation": [0.325] * 3}],
    ]


def test_a_stack_has_no_other_file_for_a_viewer_to_take_for_a_slice(finished, client, tmp_path):
    export_slices(client, finished().name, tmp_path)
    assert {path.suffix for path in tmp_path.iterdir() if path.is_file()} == {".tiff"}


@pytest.mark.parametrize("bits", [16, 32])
@pytest.mark.parametrize(("rows", "columns", "levels"), [(19, 523, 3), (5, 1025, 4), (5, 1537, 4)])
def test_each_zarr_level_is_the_mean_of_the_one_before(finished, client, tmp_path, bits, rows, columns, levels):
    scan, out = finished(rows=rows, columns=columns), tmp_path / "volume.zarr"
    export_slices(client, scan.name, out, bits)
    assert len(OmeImage.from_zarr(zarr.open_group(out, mode="r")).attributes.multiscales[0].datasets) == levels
    for level in range(1, levels):
        finer = read_level(out, level - 1).astype(float)
        finer = np.pad(finer, [(0, size % 2) for size in finer.shape], constant_values=np.nan)
        blocks = finer.reshape(len(finer) // 2, 2, finer.shape[1] // 2, 2, -1, 2)
        np.testing.assert_allclose(
            read_level(out, level), np.nanmean(blocks, (1, 3, 5)), atol=0.5 if bits == 16 else 1e-7
        )


def assert_within_a_grey_level(out, expected):
    levels, record = read_export(out)
    low, high = record["grey_range"]
    step = (high - low) / 65535
    assert levels.dtype == np.uint16
    np.testing.assert_allclose(low + levels * step, expected, rtol=0, atol=0.52 * step)
    return levels, record


@pytest.mark.parametrize("out", OUTS)
def test_16_bits_have_one_range_and_clip_nothing(finished, client, tmp_path, out):
    scan = finished(rows=40)
    export_slices(client, scan.name, tmp_path / out, bits=16)
    levels, _ = assert_within_a_grey_level(tmp_path / out, scan.reference)
    assert np.ptp(levels) >= 2**15 - 1


@pytest.mark.parametrize("out", OUTS)
def test_16_bits_keep_a_dense_grain_in_a_row_that_was_not_sampled(farm, client, tmp_path, out):
    scan = random_scan(rows=100)
    scan.frames["projections"][:] = 40_000 + scan.frames["projections"] // 100
    scan.frames["projections"][:, 3, 10:14] = 4000
    farm.run(scan)
    export_slices(client, scan.name, tmp_path / out, bits=16)
    _, record = assert_within_a_grey_level(tmp_path / out, scan.reference)
    assert record["grey_range"] == [scan.reference.min(), scan.reference.max()]


def test_a_given_grey_range_clips_and_says_how_much(finished, farm, tmp_path):
    scan, out = finished(), tmp_path / "stack"
    result = slicefarm("export", scan.name, out, "--cluster", farm.file, "--bits", 16, "--grey-range", -0.01, 0.05)
    outside = np.count_nonzero((scan.reference < -0.01) | (scan.reference > 0.05))
    assert outside and f"Warning: {outside:,} voxels lie outside" in result.stderr
    assert assert_within_a_grey_level(out, scan.reference.clip(-0.01, 0.05))[1]["grey_range"] == [-0.01, 0.05]
    with Image.open(out / "recon_00000.tiff") as image:
        assert {"cf=0", "c0=-0.01"} <= set(image.tag_v2[DESCRIPTION].splitlines())


def test_a_part_of_a_sweep_keeps_the_number_of_its_row(finished, client, tmp_path):
    scan = finished()
    sweep = client.rerun(scan.name, f"{scan.name}-sweep", Rerun(sweep=Sweep(row=3, centers=(9, 10, 11)))).name
    assert export_slices(client, sweep, tmp_path / "part.h5", crop=np.s_[2:3, :, :]).first_row == 3


def test_a_rerun_of_some_rows_keeps_their_numbers(finished, client, tmp_path):
    scan = finished(rows=30)
    part = client.rerun(scan.name, f"{scan.name}-part", Rerun(row_range=(9, 21))).name
    for out in OUTS:
        export_slices(client, part, tmp_path / out)
        assert assert_holds(tmp_path / out, scan.reference[9:21])["first_row"] == 9
    assert sorted(path.name for path in tmp_path.glob("stack/*.tiff")) == [f"recon_{r:05}.tiff" for r in range(9, 21)]
    [multiscale] = json.loads((tmp_path / "volume.zarr/.zattrs").read_bytes())["multiscales"]
    assert multiscale["datasets"][0]["coordinateTransformations"][1]["translation"] == [9, 0, 0]

    swept = client.rerun(scan.name, f"{scan.name}-sweep", Rerun(sweep=Sweep(row=4, centers=(12, 11.7)))).name
    export_slices(client, swept, tmp_path / "sweep")
    assert read_export(tmp_path / "sweep")[0][1].tobytes() == scan.reference[4].tobytes()
    assert (tmp_path / "sweep/sweep_00001_center_11.70.tiff").exists()


def test_an_incomplete_rerun_is_marked_in_every_format(farm, client, tmp_path):
    farm.open(scan := random_scan())
    farm.send(scan, scan.slots[:-2])
    client.cancel(scan.name)
    rescued = client.rerun(scan.name, f"{scan.name}-rescued", Rerun(incomplete=True)).name
    for out in OUTS:
        export_slices(client, rescued, tmp_path / out)
        _, record = read_export(tmp_path / out)
        assert record["incomplete"] and record["warnings"][0].startswith("INCOMPLETE")
        assert record["recipe"]["origin"]["missing_frames"] == {"projections": [10, 11]}
    assert all(path.name.startswith("INCOMPLETE_") for path in tmp_path.glob("stack/*.tiff"))
    assert json.loads((tmp_path / "volume.zarr/.zattrs").read_bytes())["multiscales"][0]["name"].startswith(
        "INCOMPLETE"
    )
    with pyfive.File(str(tmp_path / "volume.h5")) as file:
        assert file.attrs["incomplete"] and file["exchange/data"].attrs["incomplete"]


@pytest.mark.parametrize(
    ("out", "options", "words"),
    [
        ("volume.tiff", {}, "name a folder for a TIFF stack"),
        ("stack", {"bits": 12}, "8, 16 or 32 bits"),
        ("stack", {"grey_range": (0, 1)}, "is for 8-bit or 16-bit"),
        ("stack", {"bits": 16, "grey_range": (1, 1)}, "the lower one first"),
        ("stack", {"bits": 16, "grey_range": (0, float("nan"))}, "finite"),
        ("stack", {}, "No scan named"),
    ],
)
def test_bad_requests_are_refused_and_leave_nothing(client, tmp_path, out, options, words):
    with pytest.raises(Problem, match=words):
        export_slices(client, "tests/never-sent", tmp_path / out, **options)
    assert not list(tmp_path.iterdir())


def test_a_place_that_cannot_be_written_is_named(finished, farm, tmp_path):
    (tmp_path / "file").touch()
    assert "Cannot write" in refusal("export", finished().name, tmp_path / "file/volume.h5", "--cluster", farm.file)
