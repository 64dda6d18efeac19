"""The ledger is lost while scans are unfinished."""

import json
import shutil
import signal

import h5py
import msgspec
import pytest

from checker.lab.copies import copies_in
from slicefarm.blobs.sidecars import pack_declaration
from slicefarm.model.records import Header
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sidecars import Declaration, is_sidecar
from slicefarm.store.keeping.disk import Disk
from tests.system import test_series as many
from tests.system import test_tombstones
from tests.system.commands import slicefarm, succeeds
from tests.system.farm import problem_code, scan_path
from tests.system.scans import Scan, random_scan
from tests.system.test_archive_faults import unmounted
from tests.system.test_drains import drain, urls_of
from tests.system.test_loss import copies_of
from tests.system.test_rebuilding import lose_ledger, running, told_of
from tests.system.test_retention import archive, archived
from tests.waiting import eventually

pytestmark = pytest.mark.uncached

with_and_without_a_backup = pytest.mark.parametrize("is_restored", [False, True], ids=["no backup", "a backup"])


def rebuild(farm):
    said = slicefarm("rebuild", "--json", "--cluster", farm.file)
    assert said.returncode == 0, said
    return json.loads(said.stdout)


def sidecars_in(folder):
    return [copy for store in folder.glob("store-?") for copy in copies_in(store) if is_sidecar(copy.name)]


def rerun(farm, name, as_name):
    return farm.ask("PUT", f"{scan_path(name)}/reruns/{as_name}", json={"incomplete": True})


def send_measured(farm, scan, indexes, angles):
    path = f"{scan_path(scan.name)}/projections/{','.join(map(str, indexes))}"
    headers = {"Slicefarm-Angles": ",".join(repr(angles[index]) for index in indexes)}
    return farm.ask("PUT", path, farm.ingest, data=scan.frames["projections"][[*indexes]].tobytes(), headers=headers)


@with_and_without_a_backup
def test_every_acknowledged_frame_returns_with_its_angle_and_no_refused_one_does(tmp_path, is_restored):
    whole, partial = random_scan("g/whole"), random_scan("g/partial", rows=6)
    measured = random_scan("g/measured", rows=3, angles=70, measured_angles=True)
    angles = [angle + index % 3 / 4 for index, angle in enumerate(measured.settings["angles_deg"])]
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        farm.open(whole)
        farm.send(whole, whole.slots[:5])
        farm.open(measured)
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        farm.open(partial)
        farm.kill("coordinator-0")  # So no audit drops the refused frames, and no scan ends.
        farm.send(whole, whole.slots[5:])
        farm.send(partial, partial.slots[:9])
        for index in range(3):
            other = partial.frames["projections"][index + 5].tobytes()
            assert problem_code(farm.put(partial, "projections", index, other), 409) == "conflict"
        farm.send(measured, measured.slots[:4])
        assert send_measured(farm, measured, range(64), angles).ok
        assert all(send_measured(farm, measured, [index], angles).ok for index in range(64, 70))
        assert problem_code(send_measured(farm, measured, [66], [1.0] * 70), 409) == "conflict"
    lose_ledger(folder, backup if is_restored else None)
    shutil.rmtree(folder / "store-0/blobs")  # The ledger's machine had a store too.
    with running(folder, coordinators=1) as farm:
        done = rebuild(farm)
        assert (done["returned"], done["left"]) == (3 - 2 * is_restored, {})
        assert farm.status(partial)["saved_frames"] == 9
        farm.ingest = farm.declare(partial).json()["ingest"]
        farm.send(partial, partial.slots[9:])
        as_declared = {key: value for key, value in measured.settings.items() if key != "measured_angles"}
        for scan in (whole, partial, Scan(measured.name, as_declared | {"angles_deg": angles}, measured.frames)):
            farm.check(scan)
        assert rebuild(farm) == done | {"returned": 0}
        eventually(lambda: not sidecars_in(folder) and farm.cluster()["health"]["level"] == "ok", patience_s=60)


@pytest.mark.parametrize(("is_restored", "is_taken"), [(False, False), (True, False), (False, True)])
def test_a_finished_series_that_lacks_a_frame_returns_with_its_end_and_its_whole_segments(
    tmp_path, is_restored, is_taken
):
    count, late = many.EDGE + 40, many.EDGE + 30
    series = many.random_series(count + 1, rows=64, window=48)
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        many.begin(farm, series)
        many.send(farm, series, range(100))
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        many.send(farm, series, [index for index in range(100, count) if index != late])
        assert many.finish(farm, series, count).ok
        assert problem_code(many.put(farm, series, [count]), 409) == "finished"
        farm.wait(series, "stalled")
        eventually(lambda: not farm.cluster()["audits_pending"])
        before, published = farm.status(series), farm.publications(many.volume(series, 100))
        report = farm.get(f"{scan_path(series.name)}/report").json()
        assert report["projections"]
    lose_ledger(folder, backup if is_restored else None)
    with running(folder, coordinators=1) as farm:
        if is_taken:
            farm.open(series)
        done = rebuild(farm)
        assert done["left"] == {}
        assert not is_taken or farm.ask("DELETE", scan_path(series.name)).ok  # The namesake has a declaration too.
        (series.name,) = done["renamed"] if is_taken else [series.name]
        assert farm.get(f"{scan_path(series.name)}/report").json() == report
        assert farm.publications(many.volume(series, 100)) == published
        assert all(farm.status(series)[key] == before[key] for key in ("saved_frames", "projections", "accepted_at"))
        for index in (0, many.EDGE - 1, count - 1):
            pixels = farm.get(f"{scan_path(series.name)}/projections/{index}").content
            assert pixels == series.frames["projections"][index].tobytes()
        farm.ingest = farm.declare(series).json()["ingest"]
        other = series.frames["projections"][0].tobytes()
        assert problem_code(farm.put(series, "projections", 5000, other), 409) == "conflict"
        many.send(farm, series, [late])
        farm.wait(series)
        for number in (0, 127, 128, count // 48 - 1):
            farm.check(many.volume(series, number))
        eventually(lambda: not sidecars_in(folder) and farm.cluster()["health"]["level"] == "ok", patience_s=60)


def test_a_scan_of_an_earlier_release_is_declared_by_an_audit_and_returns_although_its_name_is_taken(tmp_path):
    first, second = random_scan("g/rock"), random_scan("g/rock", rows=4)
    measured = random_scan("g/measured", measured_angles=True)
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        farm.open(first)
        farm.open(measured)
        farm.kill("coordinator-0")
        farm.send(first, first.slots[:-1])
        assert send_measured(farm, measured, range(5), measured.settings["angles_deg"]).ok
    for sidecar in sidecars_in(folder):
        sidecar.unlink()
    with running(folder, coordinators=1) as farm:
        farm.wait(measured, "stalled")
        eventually(lambda: not farm.cluster()["audits_pending"] and rerun(farm, first.name, "early").ok)
        eventually(lambda: farm.get("/v1/scans/g/early").json()["state"] == "complete")
    lose_ledger(folder, None)
    with running(folder, coordinators=1) as farm:
        farm.run(second)
        ((first.name, had),) = rebuild(farm)["renamed"].items()
        assert had == second.name
        assert farm.status(measured)["saved_frames"] == 5
        farm.wait(first, "stalled")
        assert farm.get("/v1/scans/g/early").json()["rerun_of"] == first.name
        succeeds("export", "g/early", out := tmp_path / "early.h5", "--frames", "--cluster", farm.file)
        with h5py.File(out) as file:
            assert file["exchange/data"][0].tobytes() == first.frames["projections"][0].tobytes()
        assert rerun(farm, "g/early", "again").ok
        eventually(lambda: farm.get("/v1/scans/g/again").json()["state"] == "complete")
        assert farm.slice("g/again", 1).tobytes() == farm.slice("g/early", 1).tobytes()
        farm.send(first, first.slots[-1:])
        for scan in (first, second):
            farm.check(scan)


@pytest.mark.parametrize("second_store", ["store-0", "store-1"])
def test_a_frame_that_got_503_does_not_hide_the_one_that_was_acknowledged_in_its_place(tmp_path, second_store):
    folder = tmp_path / "farm"
    scan = random_scan()
    with running(folder, coordinators=1) as farm:
        farm.open(scan)
        (first,), farm.ingest = urls_of(farm, "store-0"), urls_of(farm, second_store)
        for node in ("coordinator-0", "store-1"):
            farm.kill(node)
        path = f"{scan_path(scan.name)}/flats/0"
        assert farm.http.put(first + path, scan.frames["flats"][1].tobytes()).status_code == 503
        eventually(lambda: any(copy.name.startswith("flats.0.") for copy in copies_in(folder / "store-0")))
        farm.kill("store-0")  # So only its disk knows of those pixels.
        for store in ("store-0", "store-1"):
            farm.restart(store)
        assert farm.put(scan, "flats", 0).ok
    lose_ledger(folder, None)
    with running(folder, coordinators=1) as farm:
        assert rebuild(farm)["left"] == {}
        assert farm.get(path).content == scan.frames["flats"][0].tobytes()


@pytest.mark.parametrize("rival_copies", [1, 2])
def test_a_rebuild_knows_a_frame_whose_rival_lies_only_on_stores_that_were_down(tmp_path, rival_copies):
    scan, stores = random_scan(), [f"store-{number}" for number in range(rival_copies + 2)]
    with test_tombstones.running(folder := tmp_path / "farm", stores=len(stores)) as farm:
        farm.open(scan)
        (first,), farm.ingest = urls_of(farm, stores[0]), urls_of(farm, stores[-1])
        assert farm.ask("PUT", f"{scan_path(scan.name)}/darks/0", [first], data=scan.frames["darks"][0].tobytes()).ok
        for node in (away := [*stores[-2:], *["ledger-0"] * (rival_copies == 2)]):
            farm.kill(node)
        path = f"{scan_path(scan.name)}/flats/0"
        assert farm.http.put(first + path, scan.frames["flats"][1].tobytes()).status_code == 503
        for node in away:
            farm.restart(node)
        assert farm.put(scan, "darks", 1).ok
        farm.kill("coordinator-0")
        for store in stores[:-2]:
            eventually(lambda at=folder / store: any(copy.name.startswith("flats.0.") for copy in copies_in(at)))
            farm.kill(store)
        assert farm.put(scan, "flats", 0).ok
        for store in stores[-2:]:
            farm.kill(store)
    lose_ledger(folder, None)
    with test_tombstones.running(folder, stores=len(stores)) as farm:
        assert rebuild(farm)["left"] == {}
        assert farm.get(path).content == scan.frames["flats"][0].tobytes()


def test_a_rebuild_knows_a_retaken_frame_although_the_store_that_acknowledged_it_was_lost_with_the_ledger(tmp_path):
    scan = random_scan()
    with test_tombstones.running(folder := tmp_path / "farm", stores=3) as farm:
        farm.open(scan)
        (first,), farm.ingest = urls_of(farm, "store-0"), urls_of(farm, "store-1")
        for node in ("coordinator-0", "store-1", "store-2"):
            farm.kill(node)
        path = f"{scan_path(scan.name)}/flats/0"
        assert farm.http.put(first + path, scan.frames["flats"][1].tobytes()).status_code == 503
        eventually(lambda: any(copy.name.startswith("flats.0.") for copy in copies_in(folder / "store-0")))
        farm.kill("store-0")
        for store in ("store-1", "store-2"):
            farm.restart(store)
        assert farm.put(scan, "flats", 0).ok
    lose_ledger(folder, None)
    shutil.rmtree(folder / "store-1")
    with test_tombstones.running(folder, stores=3) as farm:
        assert rebuild(farm)["left"] == {}
        assert farm.get(path).content == scan.frames["flats"][0].tobytes()


def test_a_rebuild_knows_a_retaken_frame_although_both_stores_with_its_receipt_have_been_drained(tmp_path):
    scan, first_two = random_scan(), ["store-1", "store-2"]
    with test_tombstones.running(folder := tmp_path / "farm", stores=5) as farm:
        farm.open(scan)
        (first,), farm.ingest = urls_of(farm, "store-0"), urls_of(farm, "store-1")
        for node in ("coordinator-0", *first_two, "store-3", "store-4"):
            farm.kill(node)
        path = f"{scan_path(scan.name)}/flats/0"
        assert farm.http.put(first + path, scan.frames["flats"][1].tobytes()).status_code == 503
        eventually(lambda: any(copy.name.startswith("flats.0.") for copy in copies_in(folder / "store-0")))
        farm.kill("store-0")
        for store in first_two:
            farm.restart(store)
        assert farm.put(scan, "flats", 0).ok
        for node in ("store-3", "store-4", "coordinator-0"):
            farm.restart(node)
        drain(farm, *first_two)
    lose_ledger(folder, None)
    for store in first_two:
        shutil.rmtree(folder / store)
    with test_tombstones.running(folder, stores=5) as farm:
        assert rebuild(farm)["left"] == {}
        assert farm.get(path).content == scan.frames["flats"][0].tobytes()


@pytest.mark.parametrize("is_early", [False, True])
def test_the_stores_have_a_series_end_once_its_finish_is_answered(tmp_path, is_early):
    series = many.random_series(30)
    with running(folder := tmp_path / "farm", coordinators=1, stores=3) as farm:
        farm.open(series)
        if is_early:
            assert many.finish(farm, series, 24).ok
            eventually(lambda: not farm.cluster()["audits_pending"])
        farm.send(series, [slot for slot in series.slots if slot[0] != "projections"])
        farm.kill("worker-0")
        many.send(farm, series, range(24))
        farm.signal("store-2", signal.SIGSTOP)  # Audits wait for it.
        assert is_early or many.finish(farm, series, 24).ok
        for node in ("coordinator-0", "store-2"):
            farm.kill(node)
    lose_ledger(folder, None)
    with running(folder, coordinators=1, stores=3) as farm:
        rebuild(farm)
        assert farm.status(series)["volumes"] == 2
        farm.check(many.volume(series, 1))
        eventually(lambda: farm.status(series)["state"] == "complete", patience_s=20)


def test_a_finish_that_no_store_takes_is_not_answered_as_done(tmp_path):
    series = many.random_series(30)
    with running(tmp_path / "farm", coordinators=1) as farm:
        many.begin(farm, series)
        many.send(farm, series, range(20))
        for store in ("store-0", "store-1"):
            farm.kill(store)
        url = f"{farm.endpoints[0]}{scan_path(series.name)}/finish"
        assert farm.http.post(url, json={"projections": 24}).status_code == 503
        farm.restart("store-1")
        assert many.finish(farm, series, 24).ok
        farm.kill("coordinator-0")
    lose_ledger(tmp_path / "farm", None)
    with running(tmp_path / "farm", coordinators=1) as farm:
        rebuild(farm)
        assert farm.status(series)["volumes"] == 2


@with_and_without_a_backup
def test_archiving_that_was_asked_for_goes_on_after_a_rebuild(tmp_path, is_restored):
    early, late = random_scan(), random_scan()
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        farm.run(late)
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        farm.run(early)
        assert archive(farm, early).ok
        eventually(lambda: farm.status(early)["archive"] == "done" and not farm.cluster()["audits_pending"])
        (folder / "archive").rename(tmp_path / "away")
        assert archive(farm, late).json()["archive"] == "asked"
    (tmp_path / "away").rename(folder / "archive")
    lose_ledger(folder, backup if is_restored else None)
    with running(folder, coordinators=1) as farm:
        eventually(lambda: "unknown_scans" in str(farm.cluster()["health"]))
        rebuild(farm)
        assert "unknown_scans" not in str(farm.cluster()["health"])
        eventually(lambda: farm.status(late)["archive"] == "done" and not sidecars_in(folder))
        farm.check(late)


def test_a_restored_series_that_was_old_enough_to_archive_is_whole_and_raises_no_alarm(tmp_path):
    count = many.EDGE + 408
    series, plan = many.random_series(count, rows=2, window=128), {"archive_after_s": 2.0}
    ends = ("projections/7", "projections/299", "volumes/1/slices/0", f"projections/{count - 1}")
    with test_tombstones.running(folder := tmp_path / "farm", 3, archive_dir=folder / "archive", **plan) as farm:
        many.begin(farm, series)
        many.send(farm, series, range(300))
        farm.wait(many.volume(series, 1))
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        many.send(farm, series, range(300, count))
        served = [farm.get(f"{scan_path(series.name)}/{end}").content for end in ends]
        farm.run(younger := random_scan())
        eventually(lambda: farm.status(younger)["archive"] == "done" and not farm.cluster()["audits_pending"], 120)
    lose_ledger(folder, backup)
    with test_tombstones.running(folder, 3, archive_dir=folder / "archive", **plan) as farm:
        assert rebuild(farm)["left"] == {}
        farm.ingest = farm.declare(series).json()["ingest"]
        many.send(farm, series, range(300, 1000))
        assert problem_code(many.finish(farm, series, 1000), 409) == "conflict"
        assert many.finish(farm, series, count).ok
        farm.wait(series)
        rebuild(farm)
        succeeds("ready", "--config", folder / "config.toml", "--patience-s", "45")
        assert [farm.get(f"{scan_path(series.name)}/{end}").content for end in ends] == served
        eventually(lambda: farm.status(series)["archive"] == "done", 300)
        assert [farm.get(f"{scan_path(series.name)}/{end}").content for end in ends] == served
        assert not any(farm.status(series)[key] for key in ("lost", "unreachable"))


@pytest.mark.parametrize("coordinators", [1, 2], ids=["SQLite", "etcd"])
def test_running_archived_and_deleted_series_are_as_they_were_after_a_restore(tmp_path, coordinators):
    going, kept, deleted = all_three = [many.random_series(36) for _ in range(3)]
    with running(folder := tmp_path / "farm", coordinators) as farm:
        for series in all_three:
            many.begin(farm, series)
            many.send(farm, series, range(6))
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        for series in all_three:
            many.send(farm, series, range(6, 30))
        assert many.finish(farm, kept, 30).ok
        farm.wait(kept)
        assert archive(farm, kept).ok
        eventually(lambda: farm.status(kept)["archive"] == "done")
        assert farm.ask("DELETE", scan_path(deleted.name)).ok
        before = told_of(farm, names := [many.volume(kept, number).name for number in range(2)])
    lose_ledger(folder, backup)
    with running(folder, coordinators) as farm:
        assert rebuild(farm)["left"] == {}
        assert told_of(farm, names) == before
        assert problem_code(farm.ask("GET", scan_path(deleted.name)), 410) == "deleted"
        farm.ingest = farm.declare(going).json()["ingest"]
        many.send(farm, going, range(30, 36))
        assert many.finish(farm, going, 36).ok
        for number in range(3):
            farm.check(many.volume(going, number))
        eventually(lambda: farm.cluster()["health"]["level"] == "ok", patience_s=60)


def test_a_following_rerun_keeps_its_report_if_its_restored_series_is_finished_before_the_rebuild(tmp_path):
    path = scan_path((series := many.random_series(24)).name)
    with running(folder := tmp_path / "farm", 1) as farm:
        many.begin(farm, series)
        many.send(farm, series, range(24))
        assert farm.ask("PUT", f"{path}/reruns/again", json={"filter": "hann", "deadline_s": 3000}).ok
        eventually(lambda: farm.get("/v1/scans/tests/again").json()["final_volumes"] == 2)
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        assert many.finish(farm, series, 24).ok
        farm.wait(series)
        eventually(lambda: farm.get("/v1/scans/tests/again").json()["state"] == "complete")
        before = farm.get("/v1/scans/tests/again/recipe").json()
    lose_ledger(folder, backup)
    with running(folder, 1) as farm:
        assert many.finish(farm, series, 24).ok
        eventually(lambda: farm.get("/v1/scans/tests/again").json()["volumes"] == 2)
        farm.run(random_scan())  # The leader has had its turns by then.
        assert farm.get("/v1/scans/tests/again").json()["state"] != "complete"
        rebuild(farm)
        eventually(lambda: farm.get("/v1/scans/tests/again").json()["state"] == "complete")
        assert farm.get("/v1/scans/tests/again/recipe").json() == before


def test_a_drain_that_only_the_backup_knows_of_excuses_no_store_from_a_rebuild(tmp_path):
    scan, path = random_scan(), "/v1/cluster/draining/"
    with running(folder := tmp_path / "farm", coordinators=1, stores=4) as farm:
        assert all(farm.ask("PUT", path + store).ok for store in ("store-2", "store-3"))
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        assert all(farm.ask("DELETE", path + store).ok for store in ("store-2", "store-3"))
        farm.open(scan)
        for store in ("store-0", "store-1"):
            farm.kill(store)
        farm.ingest = urls_of(farm, "store-2")
        farm.send(scan, scan.slots[:9])
    lose_ledger(folder, backup)
    with running(folder, coordinators=1, stores=4) as farm:
        for store in ("store-2", "store-3"):
            farm.kill(store)
        assert "no answer from store-2" in farm.http.post(farm.endpoints[0] + "/v1/cluster/rebuild").text
        farm.restart("store-2")
        assert farm.ask("PUT", path + "store-3").ok
        farm.kill("coordinator-0")
        farm.restart("coordinator-0")
        rebuild(farm)
        assert farm.status(scan)["saved_frames"] == 9


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_rerun_that_had_completed_is_never_called_cancelled(tmp_path, is_deleted):
    path = scan_path((series := many.random_series(24)).name)
    with running(folder := tmp_path / "farm", 1) as farm:
        many.begin(farm, series)
        many.send(farm, series, range(14))
        assert farm.ask("PUT", f"{path}/reruns/again", json={"filter": "hann", "deadline_s": 3000}).ok
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        many.send(farm, series, range(14, 24))
        assert many.finish(farm, series, 24).ok
        eventually(lambda: farm.get("/v1/scans/tests/again").json()["state"] == "complete")
        assert not is_deleted or farm.ask("DELETE", path).ok
    lose_ledger(folder, backup)
    with running(folder, 1) as farm:
        rebuild(farm)
        assert farm.get("/v1/scans/tests/again").json()["state"] == "complete"
    assert "scan_cancelled" not in (folder / "logs/coordinator-0.log").read_text()


def test_a_rebuild_without_its_archive_cancels_no_rerun_of_a_deleted_series(tmp_path):
    path = scan_path((series := many.random_series(24)).name)
    again = Scan("tests/again", series.settings, series.frames)
    with running(folder := tmp_path / "farm", 1) as farm:
        farm.begin_archive(folder / "archive")
        many.begin(farm, series)
        many.send(farm, series, range(14))
        assert farm.ask("PUT", f"{path}/reruns/again", json={"deadline_s": 3000}).ok
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        many.send(farm, series, range(14, 24))
        assert many.finish(farm, series, 24).ok
        farm.wait(again)
        assert archive(farm, again).ok
        eventually(lambda: farm.status(again)["archive"] == "done")
        test_tombstones.delete(farm, series)
    lose_ledger(folder, backup)
    with running(folder, 1) as farm:
        with unmounted(folder / "archive"):
            assert slicefarm("rebuild", "--cluster", farm.file).returncode == 1
            assert farm.status(again)["state"] not in ("cancelled", "failed")
        rebuild(farm)
        assert farm.status(again)["state"] == "complete"
        farm.check(many.volume(again, 1))
        assert problem_code(farm.ask("GET", path), 410) == "deleted"
    assert "scan_cancelled" not in (folder / "logs/coordinator-0.log").read_text()


def test_a_scan_that_is_found_in_the_archive_keeps_its_tail(tmp_path):
    scan = random_scan()
    with running(folder := tmp_path / "farm", 1) as farm:
        farm.run(first := random_scan())
        archived(farm, first)
        farm.open(scan)
        farm.send(scan, scan.slots[:9])
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        farm.send(scan, scan.slots[9:])
        farm.wait(scan)
        archived(farm, scan)
        before = farm.status(scan)
    lose_ledger(folder, backup)
    with running(folder, 1) as farm:
        farm.wait(scan)
        assert farm.status(scan) == before


def test_a_restored_ledger_makes_no_folder_for_a_scan_that_was_erased(tmp_path):
    with running(folder := tmp_path / "farm", 1) as farm:
        farm.open(scan := random_scan())
        farm.send(scan, scan.slots[:9])
        farm.wait(scan, "stalled")
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        test_tombstones.delete(farm, scan)
    lose_ledger(folder, backup)
    with running(folder, 1) as farm:
        eventually(lambda: farm.status(scan)["lost"] or farm.status(scan)["unreachable"])
        assert not sidecars_in(folder)


def declare_mixed(folder, scan, recipe):
    """On the stores' disks, as a leader of 0.10.0 did."""
    settings = msgspec.convert(scan.settings, ScanSettings)
    header = Header(recipe["id"], "stalled", 0, recipe["engine"], is_series=settings.is_series)
    sidecar = pack_declaration(Declaration(scan.name, header, settings, is_mixed=True), replacing="declaration.5")
    for store in folder.glob("store-?"):
        Disk(store, print, print).write(header.id, sidecar.blobs)


def test_a_stalled_mixture_still_fails_after_a_rebuild(tmp_path):
    with running(folder := tmp_path / "farm", 1) as farm:
        farm.open(scan := random_scan())
        farm.send(scan, scan.slots[:-1])
        recipe = farm.get(f"{scan_path(scan.name)}/recipe").json()
    declare_mixed(folder, scan, recipe)
    lose_ledger(folder, None)
    with running(folder, 1) as farm:
        rebuild(farm)
        farm.ingest = farm.declare(scan).json()["ingest"]
        farm.send(scan, scan.slots[-1:])
        eventually(lambda: farm.status(scan)["state"] in ("failed", "complete"))
        assert "two acquisitions" in str(farm.status(scan)["warnings"])


def test_a_rerun_leaves_its_sources_manifest_on_the_same_stores(tmp_path):
    def holders():
        farm.settle()
        return {copy.store for copy in copies_of(farm, scan, "manifest.")}

    with running(tmp_path / "farm", 1, stores=4) as farm:
        farm.run(scan := random_scan())
        before = holders()
        assert len(before) == 2
        for name in "abc":
            assert rerun(farm, scan.name, name).ok
            assert farm.get(f"/v1/scans/tests/{name}?wait=25").ok
            assert before & (before := holders())  # A slow store is passed over.


def test_a_mixed_series_that_is_still_sending_stays_stopped_after_a_rebuild(tmp_path):
    series = many.random_series(24)
    with test_tombstones.running(folder := tmp_path / "farm", stores=2, stall_after_s=600) as farm:
        many.begin(farm, series)
        many.send(farm, series, range(6))
        recipe = farm.get(f"{scan_path(series.name)}/recipe").json()
    declare_mixed(folder, series, recipe)
    lose_ledger(folder, None)
    with test_tombstones.running(folder, stores=2, stall_after_s=600) as farm:
        rebuild(farm)
        assert "two acquisitions" in str(farm.status(series)["warnings"])
