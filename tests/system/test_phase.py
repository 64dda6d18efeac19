import h5py
import numpy as np
import pytest

from slicefarm.client.asynchronous import scan_path
from slicefarm.model.errors import Problem
from tests.sources.scan_files import Read, dxchange, nxtomo, write_hdf5
from tests.system.commands import refusal, slicefarm, succeeds
from tests.system.farm import problem_code
from tests.system.scans import Scan, random_scan
from tests.system.test_reruns import as_if_sent, rerun

OPTICS = {"energy_kev": 20, "distance_mm": 160, "pixel_size_um": 2}


def test_a_streamed_scan_and_its_reruns_have_the_bytes_of_one_machine_and_the_same_report(farm):
    farm.run(scan := random_scan(rows=60, columns=32, angles=24, paganin=20, **OPTICS))
    rerun(farm, scan, "plain", paganin=0)
    farm.check(plain := as_if_sent(scan, "plain", paganin=None))
    assert plain.reference.std() > 10 * scan.reference.std()
    assert farm.get(f"{scan_path(scan.name)}/report").json() == farm.get(f"{scan_path(plain.name)}/report").json()

    whole = as_if_sent(scan, paganin=1).reference
    rerun(farm, plain, "part", paganin=1, row_range=[30, 32])
    farm.wait(part := as_if_sent(plain, "part"))
    assert [farm.slice(part.name, row).tobytes() for row in (0, 1)] == [whole[30].tobytes(), whole[31].tobytes()]
    rerun(farm, part, "swept", sweep={"row": 57, "centers": [9, scan.settings["center"]]})
    farm.wait(swept := as_if_sent(part, "swept"))
    assert farm.slice(swept.name, 1).tobytes() == whole[57].tobytes()


def test_a_scan_without_its_optics_is_refused(farm):
    assert problem_code(farm.declare(random_scan(paganin=20)), 422) == "invalid"
    farm.run(scan := random_scan(energy_kev=20, distance_mm=160))
    assert "needs pixel_size_um" in rerun(farm, scan, paganin=20).json()["detail"]


def test_a_files_own_optics_serve_reconstruct_submit_and_rerun(farm, tmp_path):
    scan = random_scan(rows=40, paganin=5, **OPTICS)
    with h5py.File(file := tmp_path / "scan.h5", "w") as h5:
        for kind, name in {"projections": "data", "flats": "data_white", "darks": "data_dark"}.items():
            h5.create_dataset(f"exchange/{name}", data=scan.frames[kind], compression="gzip")
        h5["exchange/theta"] = scan.settings["angles_deg"]
    flags, out = ["--center", scan.settings["center"], "--trust-angles", "--pixel-size-um", 2], tmp_path / "out.npy"
    assert "--energy-kev, --distance-mm" in refusal("reconstruct", file, "--out", out, "--paganin", 5, *flags)

    own = {"monochromator/energy": (20, "keV"), "sample/detector_distance": (0.16, "m")}
    write_hdf5(file, {f"measurement/instrument/{name}": value for name, value in own.items()}, "a")
    succeeds("reconstruct", file, "--out", out, "--paganin", 5, "--rows", "20:23", *flags)
    assert np.load(out).tobytes() == scan.reference[20:23].tobytes()
    succeeds("submit", file, "--cluster", farm.file, "--scan", scan.name, *flags)
    succeeds("rerun", scan.name, f"{scan.name}-phase", "--cluster", farm.file, "--paganin", 5)
    farm.check(Scan(f"{scan.name}-phase", scan.settings, scan.frames))
    status = slicefarm("status", f"{scan.name}-phase", "--cluster", farm.file).stdout
    assert "delta/beta 5, 20 keV, 160 mm and pixels of 2 um" in status


def test_flags_override_a_files_optics_and_values_without_units_are_not_guessed(tmp_path):
    own = {"beam/incident_energy": (19_500, "eV"), "detector/distance": (-25, "cm")}
    file = write_hdf5(nxtomo(tmp_path / "a.nx"), {f"entry0000/instrument/{k}": v for k, v in own.items()}, "a")
    settings = Read(file, paganin=100, pixel_size_um=1).settings
    assert (settings.energy_kev, settings.distance_mm) == (19.5, 250)
    assert Read(file, distance_mm=30).settings.distance_mm == 30
    bare = dxchange(tmp_path / "b.h5", {"measurement/instrument/monochromator/energy": 20})
    with pytest.raises(Problem, match="needs energy_kev"):
        Read(bare, paganin=100, pixel_size_um=1, distance_mm=30)
