"""Each correction gives the same bytes streamed, from a file, as a re-run and from `reconstruct`."""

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
