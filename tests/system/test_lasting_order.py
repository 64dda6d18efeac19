"""The ledger is lost after readers have been given the publications of scans that are still running."""

import resource
import shutil
import signal

import pytest

from tests.system import test_series as many
from tests.system import test_tombstones
from tests.system.commands import succeeds
from tests.system.farm import scan_path
from tests.system.scans import Scan, random_scan
from tests.system.test_rebuilding import lose_ledger, running
from tests.system.test_reviving import rebuild, sidecars_in
from tests.waiting import eventually


def listed(farm, series, volumes):
    """Once those volumes are final."""
    for number in volumes:
        farm.wait(many.volume(series, number))
    return [farm.publications(many.volume(series, number)) for number in volumes]


@pytest.mark.parametrize("way", ["no backup", "a backup", "no rebuild"])
@pytest.mark.uncached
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


def test_a_half_published_scan_goes_on_after_its_last_publication(tmp_path):
    def shared_scan():
        """A worker that is late at the declaration gets no rows."""
        farm.open(scan := random_scan(rows=256, columns=64, angles=90))
        farm.send(scan, scan.slots[:-1])
        eventually(lambda: farm.total("leased_rows") >= scan.rows)
        if all(worker["leased_rows"] for worker in farm.workers().values()):
            return scan
        farm.ask("DELETE", scan_path(scan.name))
        eventually(lambda: not farm.total("leased_rows"))
        return None

    with test_tombstones.running(folder := tmp_path / "farm", stores=2, workers=2) as farm:
        scan = eventually(shared_scan)
        farm.signal("worker-0", signal.SIGSTOP)
        farm.send(scan, scan.slots[-1:])
        eventually(lambda: farm.publications(scan))
        for worker in ("worker-1", "worker-0"):
            farm.kill(worker)
        before = farm.publications(scan)
    lose_ledger(folder, None)
    with test_tombstones.running(folder, stores=2, workers=2) as farm:
        for worker in ("worker-1", "worker-0"):
            farm.kill(worker)
        assert rebuild(farm)["left"] == {}
        assert farm.publications(scan) == before
        farm.restart("worker-0")
        farm.check(scan)
        assert farm.publications(scan)[: len(before)] == before


def limit_files(farm, most_bytes):
    for store in ("store-0", "store-1"):
        resource.prlimit(farm.nodes[store]["pid"], resource.RLIMIT_FSIZE, (most_bytes, -1))


def listed_while_no_store_writes(farm, series):
    many.begin(farm, series)
    many.send(farm, series, range(18))
    farm.wait(many.volume(series, 0))
    farm.wait(series, "stalled")
    limit_files(farm, 0)
    before = listed(farm, series, [0])
    assert not copies_of_lists(farm)
    return before


def copies_of_lists(farm):
    return sum(copy.name.startswith("listed") for copy in sidecars_in(farm.file.parent))


def listed_after_a_rebuild(folder, series):
    lose_ledger(folder, None)
    with running(folder, coordinators=1) as farm:
        farm.kill("worker-0")
        rebuild(farm)
        return [farm.publications(many.volume(series, 0))]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_what_was_listed_while_no_store_could_write_is_saved_once_one_can(tmp_path, is_restarted):
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        before = listed_while_no_store_writes(farm, series := many.random_series(48, rows=40))
        if is_restarted:
            farm.kill("coordinator-0")
            farm.restart("coordinator-0")
        limit_files(farm, -1)
        eventually(lambda: copies_of_lists(farm) >= 2)
    assert listed_after_a_rebuild(folder, series) == before


def test_slices_that_were_listed_keep_their_frames_although_others_are_sent_before_the_rebuild(tmp_path):
    series = many.random_series(12)
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        many.begin(farm, series)
        many.send(farm, series, range(6))
        farm.wait(series, "stalled")
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        many.send(farm, series, range(6, 12))
        before = listed(farm, series, [0])
    lose_ledger(folder, backup)
    with running(folder, coordinators=1) as farm:
        farm.ingest = farm.declare(series).json()["ingest"]
        other = (series.frames["projections"][6] + 50).tobytes()
        assert farm.put(series, "projections", 6, other).status_code == 409
        rebuild(farm)
        assert listed(farm, series, [0]) == before
        farm.check(many.volume(series, 0))


@pytest.mark.uncached
def test_whole_segments_keep_their_order_without_a_rebuild(tmp_path):
    series = many.random_series(12 * 17, rows=512)
    again, path = Scan("tests/again", series.settings, series.frames), "/v1/scans/tests/again/report"
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        many.begin(farm, series)
        many.send(farm, series, range(6))
        assert farm.ask("PUT", f"{scan_path(series.name)}/reruns/again", json={"deadline_s": 3000}).ok
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        many.send(farm, series, range(6, 12 * 17))
        before, report = [listed(farm, each, range(17)) for each in (series, again)], farm.get(path).json()
    lose_ledger(folder, backup)
    with running(folder, coordinators=1) as farm:
        farm.kill("worker-0")
        assert [listed(farm, each, range(17)) for each in (series, again)] == before
        assert farm.get(path).json() == report
