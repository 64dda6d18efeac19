"""Bad frames, and those that users pick or skip, on a cluster and on one machine."""

import json

import h5py
import numpy as np
import pytest

from benchmarks.scenes import Scene, turn
from tests.engine.scans import frames_of
from tests.system.commands import refusal, slicefarm, succeeds
from tests.system.farm import problem_code, scan_path
from tests.system.scans import Scan, random_scan
from tests.system.test_reruns import as_if_sent, rerun
from tests.waiting import eventually

NO_BEAM = "Counting from 0, projections 70 to 74 were left out for having no or almost no beam."


def two_turns(path):
    """The first has projections without beam, and there is a lit dark."""
    scene = Scene(rows=20, columns=64, angles_deg=turn(720, 240), axis=0.5, grains=5)
    frames = frames_of(scene)
    frames["projections"][70:75], frames["darks"][0] = frames["darks"], frames["flats"][0]
    with h5py.File(path, "w") as file:
        for name, kind in {"data": "projections", "data_white": "flats", "data_dark": "darks"}.items():
            file[f"exchange/{name}"] = frames[kind]
        file["exchange/theta"] = scene.angles_deg
        file["exchange/theta"].attrs["units"] = "degrees"
    return path


def reconstructed(file, *flags):
    done = slicefarm("reconstruct", file, "--out", out := file.with_suffix(".npy"), "--threads", 1, *flags)
    assert done.returncode == 0, done.stderr
    return np.load(out), done.stderr


def served(farm, name, slices):
    scan = Scan(name, {"rows": len(slices)}, {})
    scan.reference = slices
    farm.check(scan)
    return scan


def test_a_cluster_leaves_out_and_lists_what_reconstruct_does(farm, tmp_path):
    file, name, cluster = two_turns(tmp_path / "scan.h5"), random_scan().name, ("--cluster", farm.file)
    slices, said = reconstructed(file, "--turn", 0, "--skip-flats", "1-2")
    succeeds("submit", file, "--scan", name, *cluster, "--turn", 0, "--skip-flats", "1-2")
    scan = served(farm, name, slices)
    recipe = farm.get(f"{scan_path(name)}/recipe").json()
    assert NO_BEAM in said
    assert NO_BEAM in farm.status(scan)["warnings"]
    assert (recipe["settings"]["turn"], recipe["settings"]["skip_flats"]) == (0, [1, 2])
    assert recipe["left_out"] == json.loads((tmp_path / "scan.recipe.json").read_text())["left_out"]
    assert [(some["kind"], some["runs"]) for some in recipe["left_out"]] == [
        ("darks", [[0, 0]]),
        ("projections", [[70, 74]]),
    ]

    succeeds("export", name, tmp_path / "slices.h5", *cluster)
    assert NO_BEAM.encode() in (tmp_path / "slices.h5").read_bytes()
    succeeds("export", name, tmp_path / "frames.h5", "--frames", *cluster)
    assert reconstructed(tmp_path / "frames.h5")[0].tobytes() == slices.tobytes()

    flags = "--pick-projections", "120-239", "--center", 31.5
    succeeds("rerun", name, f"{name}-second", *cluster, *flags, "--skip-flats", "none")
    second = served(farm, f"{name}-second", reconstructed(file, *flags)[0])
    assert NO_BEAM not in farm.status(second)["warnings"]
    assert "from 0 to 1" in refusal("rerun", name, f"{name}-third", *cluster, "--turn", 2)


def test_a_rerun_without_missing_frames_takes_and_gives_the_originals_numbers(farm):
    farm.open(scan := random_scan(angles=40))
    scan.frames["projections"][30] = 1
    farm.send(scan, [slot for slot in scan.slots if slot != ("projections", 3)])
    assert farm.ask("POST", f"{scan_path(scan.name)}/cancel").status_code == 200
    assert problem_code(rerun(farm, scan, incomplete=True, skip_projections=[40]), 422)
    assert rerun(farm, scan, incomplete=True, skip_projections=[20]).status_code == 201
    farm.check(again := as_if_sent(scan, skip_projections=[3, 20]))
    assert any("projection 30 was left out" in warning for warning in farm.status(again)["warnings"])


@pytest.mark.parametrize(
    ("zeros", "storage", "settings"),
    [
        ({"projections": [30]}, {}, {"center": 32.0}),
        ({"projections": [0, 30, 31], "flats": [1]}, {"shuffle": True}, {"skip_projections": [40], "skip_flats": [2]}),
        ({"projections": range(75, 120), "flats": range(5, 14), "darks": [0]}, {"compression": "gzip"}, {}),
        ({"projections": range(75, 120), "flats": range(5, 14)}, "unwritten", {"center": 32.0}),
        ({"projections": range(120), "darks": range(3)}, {}, {"center": 32.0}),
    ],
)
def test_frames_of_zeros_give_the_same_bytes_from_a_stream_and_from_a_file(farm, tmp_path, zeros, storage, settings):
    scene = Scene(rows=12, columns=64, angles_deg=turn(360, 120), axis=0.5, grains=5)
    frames = frames_of(scene)
    frames["flats"], frames["darks"] = (np.resize(frames[k], (n, 12, 64)) for k, n in (("flats", 14), ("darks", 3)))
    for kind, numbers in zeros.items():
        frames[kind][list(numbers)] = 0
    with h5py.File(path := tmp_path / "scan.h5", "w") as file:
        for name, kind in {"data": "projections", "data_white": "flats", "data_dark": "darks"}.items():
            layout = {"chunks": (1, 12, 64), **({} if storage == "unwritten" else storage)} if storage else {}
            stack = file.create_dataset(f"exchange/{name}", frames[kind].shape, frames[kind].dtype, **layout)
            for index, frame in enumerate(frames[kind]):
                if storage != "unwritten" or frame.any():
                    stack[index] = frame
        file["exchange/theta"] = scene.angles_deg
        file["exchange/theta"].attrs["units"] = "degrees"
    flags = [part for name, value in settings.items() for part in (f"--{name.replace('_', '-')}", np.ravel(value)[0])]
    slices, said = reconstructed(path, *flags)
    assert ("Incomplete" in said) == (len(zeros["projections"]) < 120)

    declared = {"rows": 12, "columns": 64, "angles_deg": list(scene.angles_deg), "flats": 14, "darks": 3}
    farm.open(scan := Scan(random_scan().name, declared | settings, frames))
    farm.send(scan, scan.slots[:40])
    if "center" in settings:  # The sums have begun before the projections of zeros come.
        eventually(lambda: farm.ask("GET", f"{scan_path(scan.name)}/previews/6").status_code == 200)
    farm.send(scan, scan.slots[40:])
    served(farm, scan.name, slices)
    assert ("nothing but zeros" in str(farm.status(scan)["warnings"])) == ("Incomplete" in said)
    assert rerun(farm, scan, skip_projections=settings.get("skip_projections", [])).status_code == 201
    served(farm, as_if_sent(scan).name, slices)
