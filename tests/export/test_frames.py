"""Taking the raw data home."""

import msgspec
import numpy as np
import pyfive
import pytest

from slicefarm import Problem, ScanSettings
from slicefarm.client import Reuse
from slicefarm.export import export_frames, export_slices
from slicefarm.model.recipe import Rerun
from slicefarm.sources.files import Choices, open_scan
from tests.export.readers import snapshot
from tests.system.commands import succeeds
from tests.system.scans import random_scan

DATASETS = {"projections": "data", "flats": "data_white", "darks": "data_dark"}


def assert_reconstructs_as(file, client, scan):
    succeeds("reconstruct", file, "--out", npy := file.with_suffix(".npy"))
    slices = [client.slice(scan, row) for row in range(client.wait(scan).rows)]
    assert np.load(npy).tobytes() == np.stack(slices).tobytes()


@pytest.mark.parametrize(
    "settings",
    [
        {"angles": 50},
        {"dtype": "float32", "filter": "parzen", "remove_rings": True, "pixel_size_um": 2.5},
        {"dtype": "uint8", "flats": 0, "darks": 0, "flat_value": 240, "rows": 1},
        {"center": None, "columns": 64, "angles": 40},
    ],
)
def test_exported_frames_reconstruct_to_the_same_bytes(finished, farm, client, tmp_path, settings):
    scan, out = finished(**settings), tmp_path / "raw.h5"
    succeeds("export", scan.name, out, "--frames", "--cluster", farm.file)
    assert list(tmp_path.iterdir()) == [out]
    with pyfive.File(str(out)) as file:
        for kind, frames in scan.frames.items():
            assert not len(frames) or file["exchange"][DATASETS[kind]][:].tobytes() == frames.tobytes()
    assert_reconstructs_as(out, client, scan.name)


def test_a_rerun_gives_its_own_rows_and_settings(finished, client, tmp_path):
    scan = finished(rows=30)
    part = client.rerun(scan.name, f"{scan.name}-part", Rerun(row_range=(9, 21), center=10, filter="hann")).name
    assert export_frames(client, part, tmp_path / "raw.h5").first_row == 9
    assert_reconstructs_as(tmp_path / "raw.h5", client, part)


def test_frames_that_are_zeros_in_a_reruns_rows_alone_are_no_blanks_on_any_route(farm, client, tmp_path):
    farm.open(scan := random_scan(angles=90, angles_deg=list(range(0, 360, 4))))
    scan.frames["projections"][30:34, 4:8], scan.frames["projections"][50:53], scan.frames["flats"][1, 4:8] = 0, 0, 0
    farm.send(scan, scan.slots)
    farm.wait(scan)
    part = client.rerun(scan.name, f"{scan.name}-part", Rerun(row_range=(4, 8))).name
    export_frames(client, part, file := tmp_path / "raw.h5")
    assert_reconstructs_as(file, client, part)
    succeeds("submit", file, "--scan", again := f"{scan.name}-again", "--trust-angles", "--cluster", farm.file)
    assert_reconstructs_as(file, client, again)
    assert_reconstructs_as(file, client, client.rerun(again, f"{again}-same", Rerun()).name)


def test_a_cancelled_scan_gives_the_frames_that_it_has(farm, client, tmp_path):
    farm.open(scan := random_scan())
    farm.send(scan, [slot for slot in scan.slots if slot not in [("flats", 0), ("projections", 4)]])
    client.cancel(scan.name)
    rescued = client.rerun(scan.name, f"{scan.name}-rescued", Rerun(incomplete=True)).name
    for name, out in [(scan.name, tmp_path / "saved.h5"), (rescued, tmp_path / "rescued.h5")]:
        record = export_frames(client, name, out)
        assert record.incomplete and record.warnings[0].startswith("INCOMPLETE")
        assert export_frames(client, name, out) == record
        assert_reconstructs_as(out, client, rescued)
        with open_scan(out, Choices()) as saved:
            assert saved.settings.lost_frames == 2


def test_a_scan_that_was_cancelled_before_its_turn_gives_the_frames_that_it_has(farm, client, tmp_path):
    farm.open(scan := random_scan(angles=24, angles_deg=list(range(0, 720, 30)), turn=1))
    farm.send(scan, [(kind, index) for kind, index in scan.slots if index < 6])
    client.cancel(scan.name)
    export_frames(client, scan.name, out := tmp_path / "saved.h5")
    with open_scan(out, Choices()) as saved:
        assert saved.settings.angles_deg == tuple(range(0, 180, 30))
        assert any("None of the projections that were chosen" in note for note in saved.settings.notes)


def test_a_scan_whose_flats_never_came_gives_its_other_frames_and_no_made_up_flat(farm, client, tmp_path):
    farm.open(scan := random_scan(closing_flats=1))
    farm.send(scan, [slot for slot in scan.slots if slot[0] != "flats"])
    client.cancel(scan.name)
    out = tmp_path / "saved.h5"
    assert export_frames(client, scan.name, out).incomplete
    with pyfive.File(out) as file:
        np.testing.assert_array_equal(file["exchange/data"][:], scan.frames["projections"])
    with pytest.raises(Problem, match="has no flats"), open_scan(out, Choices()):
        pass
    with open_scan(out, Choices(flat_value=900)) as saved:
        assert saved.settings.angles == len(scan.frames["projections"])


def test_an_interrupted_export_of_frames_leaves_no_file_and_starts_again(finished, client, tmp_path):
    scan, out = finished(angles=60), tmp_path / "raw.h5"
    with pytest.raises(ZeroDivisionError):
        export_frames(client, scan.name, out, lambda done, _: 1 / (done - 20))
    assert not out.exists()
    export_frames(client, scan.name, out)
    assert_reconstructs_as(out, client, scan.name)


def test_frames_and_slices_never_replace_each_other(finished, client, tmp_path):
    scan = finished()
    export_frames(client, scan.name, tmp_path / "raw.h5")
    export_slices(client, scan.name, tmp_path / "volume.h5")
    before = snapshot(tmp_path)
    with pytest.raises(Problem, match="this scan's frames"):
        export_slices(client, scan.name, tmp_path / "raw.h5")
    with pytest.raises(Problem, match="this scan's slices"):
        export_frames(client, scan.name, tmp_path / "volume.h5")
    with pytest.raises(Problem, match=r"must end in \.h5"):
        export_frames(client, scan.name, tmp_path / "stack")
    assert snapshot(tmp_path) == before


@pytest.mark.parametrize("choice", [{"pick_projections": list(range(12))}, {"turn": 1}])
def test_exported_frames_keep_a_pick_as_a_pick(finished, client, tmp_path, choice):
    scan = finished(angles=48, angles_deg=list(range(0, 720, 15)), center=7, **choice)
    export_frames(client, scan.name, out := tmp_path / "raw.h5")
    assert_reconstructs_as(out, client, scan.name)
    with open_scan(out, Choices(pick_projections=())) as saved:
        assert saved.settings.chosen.angles == 48


def test_exported_frames_keep_the_width_of_a_turn_whose_end_is_blank(farm, client, tmp_path):
    scan = random_scan(angles=24, angles_deg=list(range(0, 360, 15)), center=7)
    scan.frames["projections"][14:] = 0
    farm.open(scan)
    farm.send(scan, scan.slots)
    export_frames(client, scan.name, out := tmp_path / "raw.h5")
    assert_reconstructs_as(out, client, scan.name)
    assert client.status(scan.name).slice_columns > 24


def test_a_rerun_with_fewer_lent_flats_than_its_closing_ones_gives_its_frames(finished, client, tmp_path):
    scan, lender = finished(flats=6, closing_flats=3), finished(flats=2, skip_flats=[0])
    again = client.rerun(scan.name, f"{scan.name}-lent", Rerun(flats_from=lender.name)).name
    export_frames(client, again, tmp_path / "raw.h5")
    assert_reconstructs_as(tmp_path / "raw.h5", client, again)


def test_reused_flats_and_darks_are_those_that_their_lender_uses(finished, client):
    lender = finished(flats=4, darks=3, skip_flats=[0, 3], skip_darks=[1], closing_flats=2)
    own = msgspec.convert(random_scan(flats=9, skip_flats=[8], closing_flats=5).settings, ScanSettings)
    reuse = Reuse(flats_from=lender.name, darks_from=lender.name)
    got = client.run(lambda inner: reuse.settings(inner, own))
    assert (list(got.used("flats")), list(got.used("darks")), got.closing_flats) == ([1, 2], [0, 2], None)
