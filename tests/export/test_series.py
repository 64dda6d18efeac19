"""A series goes from a file through the cluster to exports with the bytes of `reconstruct`."""

import h5py
import numpy as np
import pytest
import zarr
from ome_zarr_models.v05.image import Image as OmeImage

from slicefarm import Problem
from slicefarm.export import export_frames, export_slices
from slicefarm.model.scan import volume_name
from slicefarm.sources.phantom import line_integrals, seed_pod
from tests.export.readers import as_in_0_9, assert_holds, read_export, read_tiff, snapshot
from tests.sources.scan_files import dxchange
from tests.system.commands import succeeds
from tests.system.scans import random_scan
from tests.system.test_series import begin, finish, random_series, send


@pytest.mark.parametrize("angles", [np.arange(160) * 4.5, np.arange(160) % 40 * 4.5], ids=["on and on", "each from 0"])
def test_a_four_dimensional_file_gives_the_same_volumes_either_way(client, cluster_file, tmp_path, angles):
    across, scan = np.linspace(-1, 1, 32, dtype="f4"), random_scan().name
    sums = [line_integrals(seed_pod(k // 40 / 50), angle, across[::7], across) for k, angle in enumerate(angles)]
    counts = (3e4 * np.exp(-np.array(sums))).astype("u2")
    counts[90:93] = 0
    parts = {"data_white": np.full((2, 5, 32), 3e4, "u2"), "data_dark": None, "theta": (angles, "deg")}
    file = dxchange(tmp_path / "series.h5", data=counts.reshape(4, 40, 5, 32), **parts)
    succeeds("reconstruct", file, "--out", tmp_path / "own.npy", "--window", 40)
    for _ in range(2):
        succeeds("submit", file, "--scan", scan, "--cluster", cluster_file, "--window", 40)
    whole = np.load(tmp_path / "own.npy")
    for name in "all.h5", "all.npy", "all.zarr", "all.h5", "all.zarr":
        export_slices(client, scan, tmp_path / name)
        assert_holds(tmp_path / name, whole)

    succeeds("export", scan, tmp_path / "tiffs", "--volumes", "2:", "--cluster", cluster_file)
    assert np.array_equal(read_tiff(tmp_path / "tiffs/volume_00003/INCOMPLETE_recon_00001.tiff"), whole[3, 1])
    export_slices(client, scan, part := tmp_path / "part.zarr", crop=np.s_[1:, :, :], volumes=np.s_[1:3], ngff="0.5")
    OmeImage.from_zarr(group := zarr.open_group(part, mode="r"))
    assert np.array_equal(group["0"][:], whole[1:3, 1:])
    export_slices(client, volume_name(scan, 2), tmp_path / "one.h5")
    assert_holds(tmp_path / "one.h5", whole[2])
    low, high = export_slices(client, scan, tmp_path / "grey.h5", bits=16).grey_range
    step = (high - low) / 65535
    np.testing.assert_allclose(low + step * read_export(tmp_path / "grey.h5")[0], whole, atol=step)
    with pytest.raises(Problem, match="some of 0:4"):
        export_slices(client, scan, tmp_path / "no.h5", volumes=np.s_[2:5])

    windows = "--window", 40, "--stride", client.recipe(scan).settings.stride
    for _ in range(2):
        succeeds("export", scan, raw := tmp_path / "raw.h5", "--frames", "--cluster", cluster_file)
    succeeds("reconstruct", raw, "--out", tmp_path / "again.npy", *windows)
    assert np.array_equal(np.load(tmp_path / "again.npy"), whole)
    export_frames(client, scan, some := tmp_path / "some.h5", volumes=np.s_[1:3])
    succeeds("reconstruct", some, "--out", tmp_path / "some.npy", *windows)
    assert np.array_equal(np.load(tmp_path / "some.npy"), whole[1:3])
    export_frames(client, volume_name(scan, 2), third := tmp_path / "third.h5")
    succeeds("reconstruct", third, "--out", tmp_path / "third.npy")
    assert np.array_equal(np.load(tmp_path / "third.npy"), whole[2])


def test_a_file_with_uneven_steps_gives_the_same_volumes_either_way(client, cluster_file, tmp_path):
    across, scan = np.linspace(-1, 1, 32, dtype="f4"), random_scan().name
    angles = np.arange(160) * 4.5 + 0.7 * np.sin(np.arange(160) / 5)
    counts = (3e4 * np.exp(-np.array([line_integrals(seed_pod(0), it, across[::7], across) for it in angles]))).astype(
        "u2"
    )
    counts[90:93] = 0
    flats = np.full((2, 5, 32), 3e4, "u2")
    file = dxchange(tmp_path / "series.h5", data=counts, data_white=flats, data_dark=None, theta=(angles, "deg"))
    succeeds("reconstruct", file, "--out", tmp_path / "own.npy", "--window", 40)
    for _ in range(2):
        succeeds("submit", file, "--scan", scan, "--cluster", cluster_file, "--window", 40)
    export_slices(client, scan, tmp_path / "all.npy")
    assert_holds(tmp_path / "all.npy", np.load(tmp_path / "own.npy"))
    np.testing.assert_allclose(client.recipe(volume_name(scan, 3)).settings.angles_deg, angles[120:])


@pytest.fixture
def series(farm):
    begin(farm, series := random_series(48))
    send(farm, series, range(48))
    assert finish(farm, series, 48).ok
    farm.wait(series)
    return series.name


def test_numpy_integers_give_the_same_exports(client, series, tmp_path):
    def exports(n):
        volumes, crop = np.s_[n(1) : n(3)], np.s_[:, n(1) : n(7), :]
        out, raw = (tmp_path / f"{n.__name__}{end}" for end in (".zarr", ".h5"))
        slices = export_slices(client, series, out, n(16), crop=crop, bin=n(2), volumes=volumes)
        return slices, export_frames(client, series, raw, volumes=volumes)

    assert exports(int) == exports(np.int64) == exports(np.uint8)


def test_of_the_exports_that_0_9_made_of_a_series_only_its_frames_are_refused(client, series, tmp_path):
    def made_by_0_9(export, scan, out):
        record = export(client, scan, out)
        with h5py.File(out, "r+") as file:
            file["/process/export/record"][()] = as_in_0_9(record)
        return record.checksum

    for export, scan, name in (export_slices, series, "all.h5"), (export_frames, volume_name(series, 1), "one.h5"):
        assert made_by_0_9(export, scan, tmp_path / name) == export(client, scan, tmp_path / name).checksum
    made_by_0_9(export_frames, series, raw := tmp_path / "raw.h5")
    before = snapshot(tmp_path)
    with pytest.raises(Problem, match="or earlier, which may be wrong"):
        export_frames(client, series, raw)
    assert snapshot(tmp_path) == before
