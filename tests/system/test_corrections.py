"""Each correction gives the same bytes streamed, from a file, as a re-run and from `reconstruct`."""

import json

import msgspec
import numpy as np
import pytest

from experiments.checks.scans import Made
from slicefarm import Client
from slicefarm.sources.dxchange import write_dxchange
from tests.system.commands import succeeds
from tests.system.scans import Scan
from tests.system.test_report import Held

OPTICS = {"paganin": 5, "energy_kev": 20, "distance_mm": 160, "pixel_size_um": 2}


def spoil(transmission):
    transmission[:, 30], transmission[20:70, 60:63], transmission[::7, 41] = 0.7, transmission[20:70, 60:63] * 0.8, 2
    return transmission


@pytest.mark.parametrize(
    ("recipe", "base"),
    [
        ({"ring_strength": 3}, {"remove_rings": True}),
        ({"ring_strength": 3}, {"remove_rings": True} | OPTICS),
        ({"remove_zingers": True}, {}),
        ({"closing_flats": 5}, {}),
        ({"bin": 5}, {}),
        ({"tilt_deg": -3.5}, {}),
        ({"bin": 2, "tilt_deg": 2, "ring_strength": 2}, OPTICS),
        ({"closing_flats": 5, "remove_zingers": True, "ring_strength": 2}, OPTICS),
    ],
)
def test_every_way_in_gives_the_same_bytes(farm, tmp_path, recipe, base):
    held = Held(Made(rows=12, columns=96, angles=np.arange(120) * 1.5, spoil=spoil, rise_of_stripes=0.3))
    held.settings = held.settings.changed(base)
    write_dxchange(held, file := tmp_path / "scan.h5")
    flags = [f"--{name.replace('_', '-')}" + f"={value}" * (value is not True) for name, value in recipe.items()]
    succeeds("reconstruct", file, "--out", tmp_path / "out.npy", *flags)
    expected, name, cluster = np.load(tmp_path / "out.npy"), held.scan.name, ("--cluster", farm.file)

    farm.open(scan := Scan(f"{name}-streamed", held.scan.settings | base | recipe, held.frames))
    farm.send(scan, scan.slots[::-1])
    succeeds("submit", file, "--scan", f"{name}-file", *cluster, *flags)
    succeeds("submit", file, "--scan", name, *cluster)
    succeeds("rerun", name, f"{name}-again", *cluster, *flags)
    with Client.from_file(farm.file) as client:
        for way in ("streamed", "file", "again"):
            assert client.volume(f"{name}-{way}").tobytes() == expected.tobytes(), way
        assert not np.array_equal(client.volume(name), expected)


def test_a_binned_and_tilted_scan_is_searched_reported_cut_swept_and_exported_as_on_one_machine(farm, tmp_path):
    held = Held(Made(rows=61, columns=96, angles=np.arange(120) * 1.5, tilt_deg=3, height=30, given_px=None))
    write_dxchange(held, file := tmp_path / "scan.h5")
    name, cluster, flags = held.scan.name, ("--cluster", farm.file), ("--bin=2", "--tilt-deg=3", "--pixel-size-um=5")
    succeeds("reconstruct", file, "--out", tmp_path / "whole.npy", *flags)
    succeeds("reconstruct", file, "--out", tmp_path / "part.npy", "--rows", "41:46", *flags)
    succeeds("submit", file, "--scan", name, *cluster, *flags)
    succeeds("rerun", name, f"{name}-part", "--rows", "41:46", *cluster)
    succeeds(
        "sweep", name, "--row=45", "--tilt-deg=0,3", f"--keep-as={name}-swept", *cluster, "--out", tmp_path / "pictures"
    )
    succeeds("export", f"{name}-part", tmp_path / "part.zarr", *cluster)
    whole, alone = np.load(tmp_path / "whole.npy"), json.loads((tmp_path / "whole.recipe.json").read_text())
    assert whole.shape == (30, 48, 48)
    with Client.from_file(farm.file) as client:
        assert client.volume(name).tobytes() == client.overview(name).image.tobytes() == whole.tobytes()
        assert (
            client.volume(f"{name}-part").tobytes()
            == np.load(tmp_path / "part.npy").tobytes()
            == whole[20:23].tobytes()
        )
        assert client.slice(f"{name}-swept", 1).tobytes() == whole[22].tobytes()
        assert msgspec.json.decode(msgspec.json.encode(report := client.report(name))) == alone["report"]
        assert (report.tilt_deg, report.findings) == (pytest.approx(3, abs=0.2), [])
        assert client.report(f"{name}-part").findings == []
    levels = json.loads((tmp_path / "part.zarr/.zattrs").read_text())["multiscales"][0]["datasets"]
    scale, shift = levels[0]["coordinateTransformations"]
    assert (scale["scale"], shift["translation"]) == ([10, 10, 10], [202.5, 5, 0])
