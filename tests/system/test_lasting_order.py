"""The ledger is lost after readers have been given the publications of scans that are still running."""

import shutil

import pytest

from tests.system import test_series as many
from tests.system.commands import succeeds
from tests.system.farm import scan_path
from tests.system.scans import Scan
from tests.system.test_rebuilding import lose_ledger, running
from tests.system.test_reviving import rebuild, sidecars_in
from tests.waiting import eventually


def listed(farm, series, volumes):
    """Once those volumes are final."""
    for number in volumes:
        farm.wait(many.volume(series, number))
    return [farm.publications(many.volume(series, number)) for number in volumes]


@pytest.mark.parametrize("way", ["no backup", "a backup", "no rebuild"])
def test_a_running_series_has_the_same_publications_without_any_worker(tmp_path, way):
    series = many.random_series(48, rows=40)
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        many.begin(farm, series)
        many.send(farm, series, range(6))
        again = Scan("tests/again", series.settings, series.frames)
        assert farm.ask("PUT", f"{scan_path(series.name)}/reruns/again", json={"deadline_s": 3000}).ok
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        many.send(farm, series, range(6, 30))
        before = {each.name: listed(farm, each, range(2)) for each in (series, again)}
        report = farm.get(f"{scan_path(series.name)}/report").json()
    lose_ledger(folder, None if way == "no backup" else backup)
    shutil.rmtree(folder / "store-0/blobs")  # The ledger's machine had a store too.
    with running(folder, coordinators=1) as farm:
        farm.kill("worker-0")
        if way != "no rebuild":
            rebuild(farm)
        for each in (back := [series] if way == "no backup" else [series, again]):
            eventually(lambda each=each: farm.status(each)["final_volumes"] == 2)
            assert listed(farm, each, range(2)) == before[each.name]
        assert farm.get(f"{scan_path(series.name)}/report").json() == report
        farm.restart("worker-0")
        farm.ingest = farm.declare(series).json()["ingest"]
        many.send(farm, series, range(30, 36))
        assert many.finish(farm, series, 36).ok
        for each in back:
            farm.wait(each)
            for number in range(3):
                farm.check(many.volume(each, number))
        if way != "no backup":
            eventually(lambda: not sidecars_in(folder) and farm.cluster()["health"]["level"] == "ok", patience_s=60)
