"""Re-runs that sweep a setting, or take other angles or another scan's flats."""

import signal
import uuid

import h5py
import msgspec
import numpy as np
import pytest

from slicefarm import Client, ScanSettings
from slicefarm.export import export_frames
from slicefarm.sources.dxchange import lay_out_dxchange
from tests.export.readers import OUTS, read_export
from tests.system.commands import slicefarm, succeeds
from tests.system.farm import problem_code, scan_path
from tests.system.scans import random_scan
from tests.system.test_loss import copies_of, settled
from tests.system.test_reruns import as_if_sent, rerun, sample
from tests.waiting import eventually

OPTICS = {"energy_kev": 20, "distance_mm": 50, "pixel_size_um": 2}


def with_flats_of(lender, scan, suffix="again", **settings):
    frames = lender.frames | {"projections": scan.frames["projections"]}
    return as_if_sent(scan, suffix, frames=frames, flats=len(frames["flats"]), darks=len(frames["darks"]), **settings)


@pytest.mark.parametrize(
    ("setting", "values", "others"),
    [
        ("paganin", [100, 0, 1000, 30], OPTICS),
        ("distance_mm", [10, 80], {"paganin": 100, "energy_kev": 20, "pixel_size_um": 2, "center": 12}),
        ("tolerance", [0, 0.01], {"remove_rings": True}),
    ],
)
def test_each_slice_of_a_sweep_is_that_row_at_one_value(farm, setting, values, others):
    farm.run(scan := random_scan(rows=60, angles=40))
    assert rerun(farm, scan, **others, sweep={"row": 9, "setting": setting, "values": values}).status_code == 201
    farm.wait(swept := as_if_sent(scan))
    for index, value in enumerate(values):
        expected = as_if_sent(scan, **others, **{setting: value}).reference[9]
        assert farm.slice(swept.name, index).tobytes() == expected.tobytes()
    rerun(farm, swept, "picked", **{setting: values[0]})
    farm.check(as_if_sent(scan, "again-picked", **others, **{setting: values[0]}))


@pytest.mark.parametrize(
    "asked",
    [
        {"sweep": {"row": 0, "setting": "paganin", "values": [100]}},
        {"sweep": {"row": 0, "setting": "paganin", "values": [100, -1]}, **OPTICS},
        {"sweep": {"row": 0, "setting": "paganin", "values": [100]}, **OPTICS, "paganin": 5},
        {"sweep": {"row": 0, "setting": "paganin", "values": [1] * 51}, **OPTICS},
        {"sweep": {"row": 0, "setting": "energy_kev", "values": [20, 30]}},
        {"sweep": {"row": 0, "setting": "tolerance", "values": []}},
        {"sweep": {"row": 0, "setting": "tolerance", "values": [0], "centers": [5]}},
        {"sweep": {"row": 0, "setting": "rows", "values": [3]}},
        {"sweep": {"row": 0, "setting": "", "centers": [3]}},
        {"sweep": {"row": 0, "values": [3], "centers": [3]}},
        {"angles_deg": [0, 90]},
        {"angles_deg": [7] * 12},
        {"flats_from": "no-group"},
    ],
)
def test_a_wrong_one_creates_nothing(farm, asked):
    farm.run(scan := random_scan())
    assert problem_code(rerun(farm, scan, **asked), 422) == "invalid"
    assert farm.ask("GET", scan_path(f"{scan.name}-again")).status_code == 404


def test_the_commands_sweep_and_take_angles_and_flats_as_reconstruct_does(farm, tmp_path):
    farm.run(scan := random_scan(rows=30, angles=40))
    farm.run(lender := random_scan(rows=30, flats=3, darks=1))
    optics, cluster = ["--energy-kev=20", "--distance-mm=50", "--pixel-size-um=2"], ["--cluster", farm.file]
    done = slicefarm("sweep", scan.name, "--paganin", "100,300,1000", *optics, *cluster, "--out", tmp_path / "p")
    assert "`slicefarm rerun --paganin NUMBER`" in done.stdout, done.stderr
    assert sorted(path.name for path in (tmp_path / "p").glob("*.png")) == [
        f"paganin_000{n}.png" for n in ("0100", "0300", "1000")
    ]
    assert "varies one setting" in slicefarm("sweep", scan.name, "--paganin=1,2", "--center=3,4", *cluster).stderr

    np.savetxt(tmp_path / "angles.txt", radians := np.linspace(3.1, 0, 40))
    listed = ["rerun", scan.name, f"{scan.name}-listed", "--angles", tmp_path / "angles.txt", *cluster]
    assert "--angle-units radians" in slicefarm(*listed).stderr
    assert slicefarm(*listed, "--angle-units", "radians").returncode == 0
    farm.check(as_if_sent(scan, "listed", angles_deg=np.degrees(radians).tolist()))

    flags = ["--angle-range", "0", "170", "--flats-from", lender.name]
    assert slicefarm("rerun", scan.name, f"{scan.name}-again", *flags, *cluster).returncode == 0
    farm.check(again := with_flats_of(lender, scan, angles_deg=(170 * np.arange(40) / 39).tolist()))
    with Client.from_file(farm.file) as client:
        export_frames(client, again.name, tmp_path / "frames.h5")
    done = slicefarm("reconstruct", tmp_path / "frames.h5", "--out", tmp_path / "own.npy", "--trust-angles")
    assert np.load(tmp_path / "own.npy").tobytes() == again.reference.tobytes(), done.stderr


def test_a_centre_that_was_found_with_wrong_angles_is_searched_for_again(farm):
    scan = sample(center=43.25)
    right, scan.settings["angles_deg"] = scan.settings["angles_deg"], np.linspace(0, 90, 120).tolist()
    farm.open(scan)
    farm.send(scan, scan.slots)
    farm.wait(scan)
    assert abs(farm.status(scan)["center"] - 43.25) > 1
    rerun(farm, scan, angles_deg=right)
    farm.wait(again := as_if_sent(scan, angles_deg=right))
    status = farm.status(again)
    assert abs(status["center"] - 43.25) < 0.5
    assert not any("centre" in warning for warning in status["warnings"])
    farm.check(as_if_sent(scan, angles_deg=right, center=status["center"]))


def test_each_tilt_of_a_sweep_has_the_centre_that_is_found_with_it(start_farm, tmp_path):
    farm = start_farm()
    angles, rows, tilts = np.arange(90) * 2.0, np.arange(96)[:, None], [0, 4, 2]
    axis = 47.5 + (rows - 47.5) * np.tan(np.radians(4))
    offsets = np.arange(96) - axis - 12 * np.cos(np.radians(angles))[:, None, None]
    pin = np.exp(-0.03 * (rows > 66) * np.sqrt(np.clip(150 - offsets**2, 0, None)))  # Only in the lower rows.
    expose = np.random.default_rng(1).poisson
    counts = {"darks": np.zeros((1, 96, 96)), "flats": expose(2e4, (4, 96, 96)), "projections": expose(2e4 * pin)}
    frames = {kind: some.astype("<u2") for kind, some in counts.items()}
    shape = {"columns": 96, "flats": 4, "darks": 1, "angles_deg": angles.tolist(), "center": None}
    farm.open(scan := as_if_sent(random_scan(), "tilted", frames=frames, **shape))
    farm.send(scan, scan.slots)
    farm.wait(scan)
    rerun(farm, scan, "swept", sweep={"row": 80, "setting": "tilt_deg", "values": tilts})
    farm.wait(swept := as_if_sent(scan, "swept"))
    with h5py.File(file := tmp_path / "scan.h5", "w") as h5:
        h5["exchange/data"], h5["exchange/theta"] = frames["projections"], angles
        h5["exchange/data_white"], h5["exchange/data_dark"] = frames["flats"], frames["darks"]
    succeeds("reconstruct", file, "--out", out := tmp_path / "tries.npy", "--sweep", 80, "--tilt-deg", "0,4,2")
    centers = set()
    for index, tilt in enumerate(tilts):
        rerun(farm, scan, f"at{tilt}", tilt_deg=tilt, row_range=[80, 81])
        farm.wait(whole := as_if_sent(scan, f"at{tilt}"))
        centers.add(farm.status(whole)["center"])
        expected = farm.slice(whole.name, 0).tobytes()
        assert farm.slice(swept.name, index).tobytes() == expected == np.load(out)[index].tobytes()
    assert len(centers) == len(tilts)
    farm.settle()
    for copy in copies_of(farm, swept, "slices.0."):
        copy.unlink()
    assert farm.slice(swept.name, 0).tobytes() == np.load(out)[0].tobytes()


def test_a_scan_whose_flats_never_came_is_whole_with_anothers_blank_frames_and_all(farm):
    lender, scan = random_scan(flats=4, darks=3, angles=5), random_scan()
    lender.frames["flats"][1] = scan.frames["projections"][7] = 0
    for each, slots in ((lender, lender.slots[1:]), (scan, scan.slots[4:])):
        farm.open(each)
        farm.send(each, slots)
    assert problem_code(rerun(farm, scan, flats_from=lender.name), 409) == "frames_missing"
    farm.send(lender, lender.slots[:1])
    assert not rerun(farm, scan, flats_from=lender.name).json()["incomplete"]
    farm.check(again := with_flats_of(lender, scan, skip_flats=[1], skip_projections=[7]))
    rerun(farm, again, "b", center=9)
    farm.check(as_if_sent(again, "b", center=9))

    farm.run(other := random_scan(columns=26))
    for unfit in (other.name, again.name):
        assert problem_code(rerun(farm, scan, "unfit", flats_from=unfit), 422) == "invalid"
    assert farm.ask("DELETE", scan_path(lender.name)).status_code == 200
    assert f"flats and darks were deleted with {lender.name!r}" in farm.status(again)["warnings"][-1]
    assert problem_code(rerun(farm, again, "late"), 410) == "deleted"
    farm.ask("DELETE", scan_path(scan.name))


def test_a_group_takes_no_flats_of_another_even_through_the_operators_rerun(farm):
    farm.run(scan := random_scan())
    farm.run(foreign := random_scan(f"others/{uuid.uuid4().hex}", angles=5))
    token = farm.ask("PUT", f"/v1/tokens/tests/{uuid.uuid4().hex[:16]}", json={}).json()["token"]
    assert rerun(farm, scan, flats_from=foreign.name).status_code == 201
    farm.check(again := with_flats_of(foreign, scan))
    for base, asked in ((scan, {"flats_from": foreign.name}), (scan, {"flats_from": "others/none"}), (again, {})):
        reply = farm.ask(
            "PUT", f"{scan_path(base.name)}/reruns/x", json=asked, headers={"Authorization": f"Bearer {token}"}
        )
        assert problem_code(reply, 403) == "forbidden"


@pytest.mark.uncached
def test_an_archived_lender_is_held_through_a_restart_until_the_rerun_ends(start_farm, tmp_path):
    farm = start_farm(workers=1, archive_dir=tmp_path / "archive")
    farm.run(scan := random_scan())
    farm.run(lender := random_scan(flats=3, angles=5))
    farm.ask("POST", f"{scan_path(lender.name)}/archive")
    eventually(lambda: farm.status(lender)["archive"] == "done")
    farm.signal("worker-0", signal.SIGSTOP)
    assert rerun(farm, scan, flats_from=lender.name).status_code == 201
    farm.kill("coordinator-0")
    farm.restart("coordinator-0")
    assert problem_code(farm.ask("DELETE", scan_path(lender.name)), 409) == "in_use"
    farm.signal("worker-0", signal.SIGCONT)
    farm.check(with_flats_of(lender, scan))
    assert farm.ask("DELETE", scan_path(lender.name)).status_code == 200


@pytest.mark.parametrize("out", OUTS)
def test_reconstruct_sweeps_a_setting_and_writes_every_format(tmp_path, out):
    scan = random_scan(rows=30, **OPTICS)
    with h5py.File(file := tmp_path / "scan.h5", "w") as hdf5:
        for kind, frames in lay_out_dxchange(hdf5, msgspec.convert(scan.settings, ScanSettings)).items():
            frames[:] = scan.frames[kind]
    flags = ["reconstruct", file, "--out", out := tmp_path / out, "--paganin", "100,1000"]
    assert "add --sweep ROW" in slicefarm(*flags).stderr
    done = slicefarm(*flags, "--sweep", "3")
    assert "--paganin" in done.stdout, done.stderr
    expected = np.stack([as_if_sent(scan, paganin=value).reference[3] for value in (100, 1000)])
    assert (np.load(out) if out.suffix == ".npy" else read_export(out)[0]).tobytes() == expected.tobytes()
    assert len(list((tmp_path / f"{out.stem}-row-3-paganin").glob("paganin_*.png"))) == 2
    assert not list(tmp_path.glob(".*"))
    assert ("left as it is" in slicefarm(*flags, "--sweep", "3").stderr) == (out.suffix != ".npy")


@pytest.mark.uncached
def test_lost_slices_are_recomputed_with_the_lent_flats_for_as_long_as_those_exist(start_farm):
    farm = start_farm()
    settled(farm, scan := random_scan(), lender := random_scan(flats=3, angles=5))
    rerun(farm, scan, flats_from=lender.name)
    farm.check(again := with_flats_of(lender, scan))
    farm.settle()
    for copy in copies_of(farm, again, "slices."):
        copy.unlink()
    farm.check(again)
    farm.settle()
    assert farm.cluster()["counters"]["mismatched_results"] == 0

    farm.ask("DELETE", scan_path(lender.name))
    for copy in copies_of(farm, again, "slices.0."):
        copy.unlink()
    farm.http.get(f"{farm.endpoints[0]}{scan_path(again.name)}/slices/0")
    assert "was deleted" in eventually(lambda: farm.status(again)["lost"])["note"]
