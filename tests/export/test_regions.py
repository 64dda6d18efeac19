"""Cropping, binning, 8 bits and units, in every format."""

import json

import numpy as np
import pytest

from slicefarm import Problem, Rerun, ScanSettings
from slicefarm.client import AsyncClient
from slicefarm.export import export_slices
from tests.export.readers import OUTS, assert_holds, read_export, read_level
from tests.system.commands import slicefarm


@pytest.mark.parametrize("out", OUTS)
def test_a_crop_has_the_slices_bytes_and_a_binned_one_their_means(finished, client, tmp_path, out):
    scan = finished(rows=9, columns=1100, pixel_size_um=2.5)
    for name, crop in (("tall", np.s_[2:7, 3:, 500:503]), ("wide", np.s_[:1, 550:551, :])):
        export_slices(client, scan.name, tmp_path / name / out, crop=crop)
        assert assert_holds(tmp_path / name / out, scan.reference[crop])["first_row"] == (crop[0].start or 0)

    export_slices(client, scan.name, tmp_path / out, crop=np.s_[1:, 10:1050, :700], bin=3, unit="1/cm")
    means = scan.reference[1:7, 10:1048, :699].reshape(2, 3, 346, 3, 233, 3).mean(axis=(1, 3, 5), dtype=float)
    np.testing.assert_allclose(read_export(tmp_path / out)[0], means / 2.5e-4, rtol=1e-6, atol=1e-9)
    with pytest.raises(Problem, match="another crop, binning or unit"):
        export_slices(client, scan.name, tmp_path / out)
    if out == "stack":
        assert sorted(path.name for path in (tmp_path / out).glob("*.tiff")) == ["recon_00001.tiff", "recon_00004.tiff"]
    if out == "volume.zarr":
        level = json.loads((tmp_path / out / ".zattrs").read_bytes())["multiscales"][0]["datasets"][0]
        assert [step[step["type"]] for step in level["coordinateTransformations"]] == [[7.5] * 3, [5, 27.5, 2.5]]
        halved = means[:, :, :232].reshape(1, 2, 173, 2, 116, 2).mean(axis=(1, 3, 5)) / 2.5e-4
        np.testing.assert_allclose(read_level(tmp_path / out, 1)[:, :, :116], halved, atol=1e-3)


@pytest.mark.parametrize("out", OUTS)
def test_eight_bits_have_one_recorded_range(finished, client, tmp_path, out):
    scan = finished(rows=40)
    low, high = export_slices(client, scan.name, tmp_path / out, bits=8).grey_range
    levels, step = read_export(tmp_path / out)[0], (high - low) / 255
    assert (levels.dtype, np.ptp(levels) > 220) == (np.uint8, True)
    assert np.abs(low + step * levels - scan.reference).max() <= 0.501 * step


@pytest.mark.parametrize(("bits", "unit"), [(8, "1/pixel"), (16, "1/cm")])
def test_the_stores_make_the_grey_levels_of_a_small_part_and_tell_what_those_hide(
    finished, client, tmp_path, monkeypatch, bits, unit
):
    scan, part = finished(rows=12, columns=600, pixel_size_um=2.5), {"bin": 2, "unit": unit}
    export_slices(client, scan.name, tmp_path / "floats.npy", **part)
    floats = np.load(tmp_path / "floats.npy")
    assert not any(
        "clip" in text for text in export_slices(client, scan.name, tmp_path / "a.npy", bits, **part).warnings
    )
    monkeypatch.setattr(AsyncClient, "box", None)  # No floats may travel.
    low, high = np.percentile(floats.astype(float), [30.001, 90.001])
    found = export_slices(client, scan.name, tmp_path / "b.npy", bits, (low, high), **part)
    assert (
        np.abs(np.load(tmp_path / "b.npy") - (floats.clip(low, high) - low) / (high - low) * (2**bits - 1)).max() < 0.6
    )
    assert found.value_range == (floats.min(), floats.max())
    clipped = int(next(text for text in found.warnings if "clipped" in text).split()[0].replace(",", ""))
    assert clipped == pytest.approx(((floats < low) | (floats > high)).sum(), rel=1e-3)


@pytest.mark.parametrize("flags", ["--crop 1:2", "--crop 0:11,:,:", "--crop 3:3,:,:", "--bin 11", "--unit 1/cm"])
def test_a_wrong_region_writes_nothing(finished, cluster_file, tmp_path, flags):
    done = slicefarm("export", finished().name, tmp_path / "v.npy", *flags.split(), "--cluster", cluster_file)
    assert (done.returncode, done.stderr[:6], list(tmp_path.iterdir())) == (1, "Error:", [])


def test_npy_replaces_no_file_but_its_own_old_record(finished, client, cluster_file, tmp_path):
    scan, out, record = finished(), tmp_path / "v.npy", tmp_path / "v.npy.json"
    record.write_text("mine")
    with pytest.raises(Problem, match="left as it is"):
        export_slices(client, scan.name, out)
    assert list(tmp_path.iterdir()) == [record]
    record.unlink()
    assert export_slices(client, scan.name, out) == export_slices(client, scan.name, out)
    out.unlink()
    assert (
        "5 x 24 x 2 voxels"
        in slicefarm("export", scan.name, out, "--crop", "5:, :, :2", "--cluster", cluster_file).stdout
    )
    assert_holds(out, scan.reference[5:, :, :2])


def test_delete_takes_several_names_and_deletes_none_if_one_is_unknown(finished, client, cluster_file):
    names = [finished().name, finished().name]
    names.append(client.rerun(names[0], f"{names[0]}-again", Rerun(angles_deg=range(12))).name)
    assert slicefarm("delete", *names, "tests/mistyped", "--cluster", cluster_file).returncode == 1
    assert set(names) <= client.scans("tests", limit=1000).size_bytes.keys()
    for _ in range(2):
        done = slicefarm("delete", *names, "--json", "--cluster", cluster_file)
        assert {json.loads(line)["name"] for line in done.stdout.splitlines()} == set(names)
    assert not set(names) & {status.name for status in client.scans("tests", limit=1000).scans}


@pytest.mark.parametrize(("dtype", "angles"), [(np.uint16, range(90)), (np.dtype("<u2"), np.arange(90))])
def test_settings_take_numpys_types_and_any_sequence_of_angles(dtype, angles):
    shape = {"rows": 2, "columns": 8, "flats": 1}
    assert ScanSettings(**shape, dtype=dtype, angles_deg=angles) == ScanSettings(**shape, angles_deg=tuple(range(90)))
    for wrong in ({"dtype": np.int16, "angles_deg": angles}, {"angles_deg": 90}, {"angles_deg": np.ones((9, 2))}):
        with pytest.raises(Problem, match="must be one"):
            ScanSettings(**shape, **wrong)
