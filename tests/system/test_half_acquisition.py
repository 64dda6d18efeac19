"""A half acquisition gives the same wide slices through every interface."""

import dataclasses
import io
from concurrent.futures import ThreadPoolExecutor

import h5py
import msgspec
import numpy as np

from benchmarks.scenes import Scene, turn
from slicefarm import Client
from slicefarm.export import export_slices
from tests.engine.scans import frames_of
from tests.export.readers import OUTS, assert_holds
from tests.system.commands import succeeds
from tests.system.farm import scan_path
from tests.system.scans import Scan, random_scan
from tests.system.test_reruns import as_if_sent, rerun
from tests.waiting import eventually


def half_acquisition():
    scene = Scene(rows=9, columns=96, angles_deg=turn(360, 160), axis=0.15, radius=0.7, off_axis=0.03)
    return Scan(random_scan().name, msgspec.to_builtins(scene.settings), frames_of(scene)), scene.center


def test_readers_that_come_before_the_centre_get_the_wide_volume(farm, tmp_path):
    scan, true_center = half_acquisition()
    farm.open(scan)
    assert farm.status(scan)["slice_columns"] is None
    with Client.from_file(farm.file) as client, ThreadPoolExecutor(4) as readers:
        volume = readers.submit(client.volume, scan.name)
        exports = [readers.submit(export_slices, client, scan.name, tmp_path / out) for out in OUTS]
        farm.send(scan, scan.slots)
        farm.wait(scan)
        status = farm.status(scan)
        assert abs(status["center"] - true_center) < 0.3
        farm.check(found := dataclasses.replace(scan, settings=scan.settings | {"center": status["center"]}))
        assert found.reference.shape == (9, 164, 164)
        assert (status["columns"], status["slice_columns"], status["findings"]) == (96, 164, [])
        assert np.array_equal(volume.result(), found.reference)
        for export in exports:  # They share a folder, which must have nothing unfinished in it.
            export.result()
        for out in OUTS:
            assert_holds(tmp_path / out, found.reference)


def test_previews_reruns_and_sweeps_have_their_own_widths(farm):
    scan, center = half_acquisition()
    scan.settings |= {"center": center, "fps": 0.01}
    farm.open(scan)
    farm.send(scan, scan.slots[:120])
    for query, side in [("", 164), ("?size=100", 82)]:
        reply = eventually(lambda query=query: farm.ask("GET", f"{scan_path(scan.name)}/previews/4{query}") or None)
        assert np.load(io.BytesIO(reply.content)).shape == (side, side)
    farm.send(scan, scan.slots[120:])
    farm.check(scan)

    for suffix, changes, side in [("moved", {"center": 20}, 152), ("cut", {"slice_width": 96}, 96)]:
        assert rerun(farm, scan, suffix, **changes).json()["slice_columns"] == side
        farm.check(as_if_sent(scan, suffix, **changes))
    centers = [4, 20, 47.5]
    assert rerun(farm, scan, sweep={"row": 3, "centers": centers}).json()["slice_columns"] == 152
    farm.wait(swept := as_if_sent(scan))
    for index, center in enumerate(centers):
        expected = as_if_sent(scan, center=center, slice_width=152).reference[3]
        assert farm.slice(swept.name, index).tobytes() == expected.tobytes()


def test_a_submitted_file_has_the_bytes_of_reconstruct(farm, tmp_path):
    scan, _ = half_acquisition()
    with h5py.File(file := tmp_path / "scan.h5", "w") as h5:
        for kind, dataset in {"darks": "data_dark", "flats": "data_white", "projections": "data"}.items():
            h5[f"exchange/{dataset}"] = scan.frames[kind]
        h5["exchange/theta"] = scan.settings["angles_deg"]
    succeeds("reconstruct", file, "--out", tmp_path / "slices.npy", "--sweep", 4, "--sweep-width", 1)
    assert np.load(tmp_path / "slices.npy").shape[1:] == (162, 162)  # Around the centre 14.5.
    succeeds("reconstruct", file, "--out", tmp_path / "slices.npy")
    succeeds("submit", file, "--cluster", farm.file, "--scan", scan.name)
    with Client.from_file(farm.file) as client:
        volume = client.volume(scan.name)
    assert volume.shape == (9, 164, 164)
    assert volume.tobytes() == np.load(tmp_path / "slices.npy").tobytes()
