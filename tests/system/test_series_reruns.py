"""Re-runs and sweeps of a series, and calls that name one of its volumes."""

import msgspec
import numpy as np
import pytest

from experiments.checks.scans import Made
from slicefarm import Client, Problem
from slicefarm.export import export_slices
from slicefarm.model.recipe import Rerun, Sweep
from slicefarm.model.scan import volume_name
from tests.system.commands import succeeds
from tests.system.farm import scan_path
from tests.system.scans import Scan
from tests.system.test_retention import archived, blobs_on
from tests.system.test_series import begin, finish, random_series, send
from tests.waiting import eventually


@pytest.fixture
def client(farm):
    with Client.from_file(farm.file) as client:
        yield client


@pytest.mark.parametrize("flats", [[0, 1], [1]])
def test_an_incomplete_rerun_has_the_bytes_of_scans_without_the_missing_frames(farm, client, flats):
    farm.open(series := random_series(36, stride=8))
    farm.send(series, [("darks", 0), ("darks", 1), *(("flats", index) for index in flats)])
    send(farm, series, saved := [index for index in range(36) if index != 17])
    client.cancel(series.name)
    client.wait(name := client.rerun(series.name, f"{series.name}-1", Rerun(incomplete=True)).name, 30)
    for number in range(4):
        kept = [index for index in saved if 0 <= index - 8 * number < 12]
        settings = client.recipe(volume_name(name, number)).settings
        assert np.allclose(np.mod(settings.angles_deg, 360), np.mod(7 + 15 * np.array(kept), 360))
        assert settings.lost_frames == 14 - len(kept) - len(flats)
        frames = {kind: series.frames[kind][some] for kind, some in (("projections", kept), ("flats", flats))}
        farm.check(Scan(volume_name(name, number), msgspec.to_builtins(settings), series.frames | frames))


def test_a_reader_of_a_volume_that_never_came_to_be_is_refused(farm, client):
    begin(farm, series := random_series(12, center=None, angle_step_deg=30))
    assert finish(farm, series, 0).ok
    farm.wait(series)
    with pytest.raises(Problem, match="0 is out of range"):
        client.volumes(series.name, [0], wait_s=2)


def test_each_call_takes_a_volume_or_says_why_not(farm, client, tmp_path):
    begin(farm, series := random_series(24, max_projections=24))
    send(farm, series, range(24))
    farm.wait(series)
    volume, swept = volume_name(series.name, 1), f"{series.name}-swept"
    for call in client.report, client.cancel, client.archive, client.delete, lambda it: client.rerun(it, "a", Rerun()):
        with pytest.raises(Problem, match=f"whole series. Name '{series.name}'"):
            call(volume)
    assert np.array_equal(client.frame(volume, "flats", 1, client.recipe(volume).settings), series.frames["flats"][1])
    succeeds("sweep", volume, "--width", 1, "--out", tmp_path / "out", "--keep-as", swept, "--cluster", farm.file)
    assert client.recipe(swept).settings.windowing.projections_of(0) == range(12, 24)


def test_a_series_without_its_own_manifest_gives_its_frames_and_slices(start_farm, tmp_path):
    farm = start_farm(archive_dir=(folder := tmp_path / "archive"), workers=1)
    begin(farm, series := random_series(24, max_projections=24))
    send(farm, series, range(24))
    farm.wait(series)
    paths = [f"{scan_path(series.name)}/{part}" for part in ("flats/1", "projections/13", "volumes/1/slices/2")]
    before, own = [farm.get(path).content for path in paths], farm.get(f"{scan_path(series.name)}/recipe").json()["id"]
    archived(farm, series)
    farm.drop_spare_manifests()
    farm.kill("coordinator-0")
    for file in list(folder.rglob(f"{own}/manifest.*")):
        file.unlink()
    farm.restart("coordinator-0")
    eventually(lambda: farm.ask("GET", "/v1/cluster").json()["admitting"])
    assert [farm.get(path).content for path in paths] == before
    eventually(lambda: farm.status(series)["lost"], 60)
    assert [farm.status(series)["lost"][kind] for kind in ("frames", "slices")] == [0, 0]


def test_a_series_warns_of_missing_projections_beside_missing_flats(farm, client):
    farm.open(series := random_series(24))
    farm.send(series, [("darks", 0), ("darks", 1), ("flats", 1)])
    send(farm, series, sorted(set(range(24)) - {15, 17}))
    client.cancel(series.name)
    status = client.wait(client.rerun(series.name, f"{series.name}-1", Rerun(incomplete=True)).name, 30)
    assert "2 of its projections" in status.warnings[0] and "1 of 2 flats" in status.warnings[1]
    intact = client.recipe(volume_name(status.name, 0)).warnings
    assert [text for text in intact if text.startswith("INCOMPLETE")] == status.warnings[1:2]


@pytest.mark.uncached
def test_a_rerun_is_exported_while_its_originals_archive_is_away(start_farm, tmp_path):
    farm = start_farm(archive_dir=(folder := tmp_path / "archive"), workers=1)
    (series := random_series(24, max_projections=24)).frames["projections"][14:17] = 0
    begin(farm, series)
    send(farm, series, range(24))
    farm.wait(series)
    with Client.from_file(farm.file, patience_s=10) as client:
        client.wait(name := client.rerun(series.name, "again", Rerun()).name, 30)
        before = export_slices(client, name, tmp_path / "before.npy").warnings
        client.archive(series.name)
        eventually(lambda: farm.status(series)["archive"] == "done")
        own = client.recipe(series.name).id
        eventually(lambda: own not in str(blobs_on(farm)))
        farm.kill("coordinator-0")
        away = folder.rename(tmp_path / "away")
        farm.restart("coordinator-0")
        eventually(lambda: farm.ask("GET", "/v1/cluster").json()["admitting"])
        assert "out of reach" in str(export_slices(client, name, tmp_path / "during.npy").warnings)
        assert np.array_equal(np.load(tmp_path / "during.npy"), np.load(tmp_path / "before.npy"))
        away.rename(folder)
        eventually(lambda: "nothing but zeros" in str(client.status(volume_name(name, 1)).warnings))
        assert export_slices(client, name, tmp_path / "after.npy").warnings == before


def test_a_rerun_that_ends_two_sweeps_makes_as_many_volumes_as_the_one_before_them(farm, client):
    begin(farm, series := random_series(48))
    send(farm, series, range(48))
    assert finish(farm, series, 48).ok
    name, sweep, counts = series.name, Rerun(sweep=Sweep(row=1, centers=(7, 8))), []
    for number, asked in enumerate([Rerun(volumes=3), sweep, sweep, Rerun(center=8)]):
        counts.append(client.wait(name := client.rerun(name, f"{series.name}-{number}", asked).name, 30).volumes)
    assert counts == [3, 1, 1, 3]


def test_a_sweep_of_a_later_volumes_tilt_has_the_centre_and_bytes_of_a_rerun_that_begins_there(farm, client):
    made = Made(rows=8, columns=96, angles=np.arange(240) * 1.5, shift_px=lambda time: 1.5 * (time > 0.5))
    series = random_series(240, 8, 96, 120, center=None, angle_start_deg=0, max_projections=240, flats=10, darks=5)
    series.frames.update(
        {kind: made.read_band(kind, range(made.settings.count(kind)), range(8)) for kind in series.frames}
    )
    begin(farm, series)
    send(farm, series, range(240))
    farm.wait(series)

    def rerun(suffix, **asked):
        client.wait(name := client.rerun(series.name, f"{series.name}-{suffix}", Rerun(**asked)).name, 30)
        return name

    swept = rerun("swept", first_projection=120, sweep=Sweep(row=4, setting="tilt_deg", values=(0, 0.5)))
    center, image = client.recipe(swept).search.by_value[1], client.slice(volume_name(swept, 0), 1)
    assert center == pytest.approx(made.center + 1.5, abs=0.3)
    later, whole = rerun("later", first_projection=120, tilt_deg=0.5), rerun("whole", tilt_deg=0.5, center=center)
    assert np.array_equal(client.slice(volume_name(later, 0), 4), image)
    assert np.array_equal(client.slice(volume_name(whole, 1), 4), image)
