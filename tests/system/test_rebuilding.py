"""The ledger is backed up, lost, restored and rebuilt."""

import contextlib
import json
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.lab.copies import copies_in
from slicefarm.blobs.protocol import archive_identity
from slicefarm.ledger.protocol import ACCEPT_LOSS_FILE, MARK_FILE
from slicefarm.local.cluster import local_cluster
from slicefarm.local.ports import Ports
from slicefarm.model.config import load_config
from tests.plans import steady_plan
from tests.system.commands import refusal, slicefarm, succeeds
from tests.system.farm import Farm, problem_code, scan_path
from tests.system.scans import random_scan
from tests.system.test_archive_faults import unmounted
from tests.system.test_members import Growing
from tests.system.test_retention import archive, archived
from tests.system.test_series import random_series, send
from tests.waiting import eventually

pytestmark = pytest.mark.uncached


@contextlib.contextmanager
def running(folder, coordinators, stores=2):
    plan = steady_plan(
        workers=1,
        stores=stores,
        store_cores=1,
        stall_after_s=3,
        coordinators=coordinators,
        archive_dir=folder / "archive",
    )
    with local_cluster(folder, plan) as file, contextlib.closing(Farm(file)) as farm:
        yield farm


def told_of(farm, names):
    paths = [f"/v1/scans/{name}{part}" for name in names for part in ("", "/recipe", "/publications", "/slices/1")]
    return {path: farm.get(path).content for path in paths}


def lose_ledger(folder, backup):
    for member in folder.glob("ledger-*"):
        shutil.rmtree(member)
        shutil.copytree(backup, member) if backup else member.mkdir(0o700)
    (folder / "ledger-0" / ACCEPT_LOSS_FILE).touch()
    for mark in folder.glob(f"*/{MARK_FILE}"):
        mark.unlink()


@pytest.mark.parametrize(("coordinators", "is_restored"), [(1, False), (1, True), (2, True)])
@pytest.mark.long
def test_every_ended_scan_returns_and_no_deleted_one_does(tmp_path, coordinators, is_restored):
    old, deleted, new, cancelled, unfinished = (random_scan(f"g/{number}") for number in range(5))
    with running(folder := tmp_path / "farm", coordinators) as farm:
        farm.run(old)
        archived(farm, old)
        farm.run(deleted)
        shutil.copytree(folder / "store-0/blobs", tmp_path / "stale")
        farm.open(new)
        farm.send(new, new.slots[:5])
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        assert "exists already" in refusal("backup", "--config", folder / "config.toml", "--out", backup)
        farm.send(new, new.slots[5:])
        farm.check(new)
        assert farm.ask("PUT", f"{scan_path(new.name)}/reruns/again", json={"bin": 2}).ok
        flags = "--rows 4 --columns 32 --angles 16 --projections 48 --window 16"
        succeeds("simulate", "--cluster", farm.file, "--scan", "g/series", *flags.split())
        for scan in (cancelled, unfinished):
            farm.open(scan)
            farm.send(scan, scan.slots[:5])
        assert farm.ask("POST", f"{scan_path(cancelled.name)}/cancel").ok
        eventually(lambda: farm.get("/v1/scans/g/again").json()["state"] == "complete")
        before = told_of(farm, names := [old.name, new.name, "g/again", "g/series/volumes/2"])
        assert farm.ask("DELETE", scan_path(deleted.name)).ok

    shutil.copytree(tmp_path / "stale", folder / "store-0/blobs", dirs_exist_ok=True)
    lose_ledger(folder, backup if is_restored else None)
    with running(folder, coordinators) as farm:
        assert farm.ask("GET", scan_path(old.name)).ok == is_restored
        said = slicefarm("rebuild", "--cluster", farm.file)
        assert f"back: {6 - is_restored}." in said.stdout and "is left" not in said.stdout, said
        assert told_of(farm, names) == before
        assert farm.status(cancelled)["saved_frames"] == farm.status(unfinished)["saved_frames"] == 5
        assert problem_code(farm.ask("GET", scan_path(deleted.name)), 410) == "deleted"
        assert "back: 0." in slicefarm("rebuild", "--cluster", farm.file).stdout
        eventually(lambda: not farm.cluster()["audits_pending"])
        assert told_of(farm, names) == before


@pytest.mark.parametrize("are_late", [False, True])
def test_stores_that_had_left_at_the_backup_are_taken_back_if_they_hold_data(tmp_path, are_late):
    old, new, rejoined = random_scan("g/old"), random_scan("g/new"), ["store-2", "store-3"]
    with running(folder := tmp_path / "farm", coordinators=1, stores=5) as farm:
        farm.run(old)
        succeeds("leave", *rejoined, "store-4", "--cluster", farm.file)
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        succeeds("join", *rejoined, "--config", folder / "config.toml")
        farm.run(new)
        succeeds("leave", "store-0", "store-1", "--cluster", farm.file)  # So the other two have every copy.
    lose_ledger(folder, backup)
    with running(folder, coordinators=1, stores=5) as farm:
        if are_late:
            for store in rejoined:
                farm.kill(store)
            said = slicefarm("rebuild", "--json", "--cluster", farm.file)
            assert said.returncode == 1 and json.loads(said.stdout)["lacking"] == rejoined, said
            for store in rejoined:
                farm.restart(store)
        said = slicefarm("rebuild", "--cluster", farm.file)
        assert said.returncode == 0 and "back: 1." in said.stdout, said
        assert "members again: store-2, store-3." in said.stdout and "store-4 is left as it is" in said.stdout, said
        assert farm.get("/v1/cluster/members").json()["left"] == ["store-4"]
        assert not any(store["draining"] for store in farm.cluster()["stores"])
        for scan in (old, new):
            farm.check(scan)
            assert farm.get(f"{scan_path(scan.name)}/flats/1").content == scan.frames["flats"][1].tobytes()
        eventually(lambda: not (farm.cluster()["audits_pending"] or farm.cluster()["lost_scans"]))


def test_a_rebuild_lacks_a_store_that_the_leader_does_not_know_for_as_long_as_it_runs_unjoined(tmp_path):
    def lacking():
        return json.loads(slicefarm("rebuild", "--json", "--cluster", farm.file).stdout)["lacking"]

    with (
        running(tmp_path / "farm", coordinators=1) as first,
        Ports() as ports,
        contextlib.closing(Growing(first.file, ports)) as farm,
    ):
        for store in (unknown := ["store-7", "store-8"]):
            farm.start(store)
        eventually(lambda: lacking() == unknown)
        farm.join("store-7")
        farm.kill("store-8")
        eventually(lambda: not lacking())


def test_what_cannot_be_read_is_named_and_costs_only_itself(tmp_path):
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        farm.run(shelved := random_scan("g/shelved"))
        archived(farm, shelved)
        for scan in (scans := [random_scan("g/half-hidden"), random_scan("g/hidden")]):
            farm.run(scan)
        eventually(lambda: not farm.cluster()["audits_pending"])
        ids = [farm.get(f"{scan_path(scan.name)}/recipe").json()["id"] for scan in scans]
    lose_ledger(folder, None)
    hidden = [folder / "store-0/blobs" / ids[0], *folder.glob(f"store-*/blobs/{ids[1]}")]
    for number, path in enumerate(hidden):
        path.rename(tmp_path / str(number))
        path.symlink_to(path)  # Unlike a mode, that stops root too.
    with running(folder, coordinators=1) as farm:
        with unmounted(folder / "archive"):
            said = slicefarm("rebuild", "--json", "--cluster", farm.file)
        assert said.returncode == 1 and json.loads(said.stdout)["lacking"] == ["the archive", ids[1]], said
        farm.check(scans[0])
        for number in (1, 2):
            hidden[number].unlink()
            (tmp_path / str(number)).rename(hidden[number])
        succeeds("rebuild", "--cluster", farm.file)
        for scan in (*scans, shelved):
            farm.check(scan)
        assert [each["event"] for each in farm.get("/v1/events").json()["events"]] == ["complete"] * 3


def test_a_slow_scan_and_an_archived_series_without_flats_return_as_they_ended(tmp_path):
    slow, series = random_scan("g/slow", fps=0.02), random_series(30, flats=0, darks=0, flat_value=9000)
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        farm.open(slow)
        farm.send(slow, slow.slots[:3])
        farm.open(series)
        send(farm, series, range(5))
        assert farm.ask("POST", f"{scan_path(series.name)}/cancel").ok
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        farm.send(slow, slow.slots[3:])
        farm.wait(slow)
        archive(farm, series)
        eventually(lambda: farm.status(series)["archive"] == "done" and not farm.cluster()["audits_pending"])
    lose_ledger(folder, backup)
    with running(folder, coordinators=1) as farm:
        succeeds("rebuild", "--cluster", farm.file)
        assert farm.status(slow)["state"] == "complete" and farm.status(series)["archive"]
        farm.check(slow)
        eventually(lambda: farm.status(series)["archive"] == "done")


def test_an_archive_from_before_a_new_secret_returns_once_its_identity_file_has_the_name_that_rebuild_gives(tmp_path):
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        farm.run(shelved := random_scan("g/shelved"))
        archived(farm, shelved)
        farm.run(stored := random_scan("g/stored", rows=7))
        eventually(lambda: not farm.cluster()["audits_pending"])
    (file := folder / "config.toml").write_text(file.read_text().replace(load_config(file).secret, "n" * 32))
    lose_ledger(folder, None)
    with running(folder, coordinators=1) as farm:
        (name,) = re.findall("identity-[0-9a-f]+", slicefarm("rebuild", "--cluster", farm.file).stdout)
        (identity,) = folder.glob("archive/identity-*")
        identity.rename(identity.with_name(name))
        succeeds("rebuild", "--cluster", farm.file)
        for scan in (shelved, stored):
            farm.check(scan)


def test_reruns_that_the_backup_caught_on_their_way_return_whole(tmp_path):
    reruns = {"g/raw": "best", "g/series": "kept", "g/other": "shelved"}
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        farm.run(random_scan("g/raw"))
        for name in ("g/series", "g/other"):
            flags = "--rows 4 --columns 32 --angles 16 --projections 48 --window 16"
            succeeds("simulate", "--cluster", farm.file, "--scan", name, *flags.split())
        farm.signal("worker-0", signal.SIGSTOP)
        for original, rerun in reruns.items():
            assert farm.ask("PUT", f"{scan_path(original)}/reruns/{rerun}", json={"filter": "hann"}).ok
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        farm.signal("worker-0", signal.SIGCONT)
        eventually(lambda: {farm.get(f"/v1/scans/g/{it}").json()["state"] for it in reruns.values()} == {"complete"})
        succeeds("archive", "g/shelved", "--cluster", farm.file)
        eventually(lambda: farm.get("/v1/scans/g/shelved").json()["archive"] == "done")
        assert farm.ask("DELETE", scan_path("g/raw")).ok and farm.ask("DELETE", scan_path("g/series")).ok
        eventually(lambda: not farm.cluster()["audits_pending"])
        before = told_of(farm, names := ["g/best", "g/kept/volumes/2", "g/shelved/volumes/2"])

    lose_ledger(folder, backup)
    with running(folder, coordinators=1) as farm:
        assert farm.ask("POST", "/v1/scans/g/best/cancel").ok
        eventually(lambda: "slicefarm rebuild" in "".join(log.read_text() for log in folder.rglob("coordinator*.log")))
        succeeds("rebuild", "--cluster", farm.file)
        eventually(lambda: not farm.cluster()["audits_pending"])
        assert told_of(farm, names) == before and not farm.cluster()["lost_scans"]


def test_after_a_power_cut_two_members_serve_on_the_operator_s_word_and_tokens_keep_working(tmp_path):
    with running(folder := tmp_path / "farm", coordinators=2) as farm:
        farm.run(scan := random_scan("g/a"))
        token = slicefarm("token", "g", "--cluster", farm.file).stdout.strip()
        succeeds("ready", "--config", folder / "config.toml")
        for member in ("ledger-0", "ledger-1", "ledger-2"):
            farm.signal(member, signal.SIGSTOP)
        for member in ("ledger-0", "ledger-1", "ledger-2"):
            farm.kill(member)
        nodes = [f"{url}/healthz" for url in (*farm.endpoints, *farm.ingest)]

        def health():
            return {farm.http.get(url, headers={"Authorization": None}, timeout=30).status_code for url in nodes}

        with ThreadPoolExecutor(1) as operator:  # It does not wait for the members to start.
            word = operator.submit(succeeds, "serve-without", "ledger-2", "--config", folder / "config.toml")
            farm.restart("ledger-0")
            eventually(lambda: health() == {503})
            farm.restart("ledger-1")
            word.result()
        farm.check(scan)
        assert farm.ask("GET", scan_path(scan.name), headers={"Authorization": f"Bearer {token}"}).ok
        eventually(lambda: health() == {200})
        farm.restart("ledger-2")
        succeeds("ready", "--config", folder / "config.toml")


def test_a_rerun_that_the_backup_caught_is_not_computed_again_however_late_the_rebuild_comes(tmp_path):
    def status():
        return farm.get("/v1/scans/g/shelved").json()

    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        flags = "--rows 4 --columns 32 --angles 16 --projections 48 --window 16"
        succeeds("simulate", "--cluster", farm.file, "--scan", "g/series", *flags.split())
        farm.signal("worker-0", signal.SIGSTOP)
        assert farm.ask("PUT", "/v1/scans/g/series/reruns/shelved", json={"filter": "hann"}).ok
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        farm.signal("worker-0", signal.SIGCONT)
        eventually(lambda: status()["state"] == "complete")
        assert farm.ask("POST", "/v1/scans/g/shelved/archive").ok
        eventually(lambda: status()["archive"] == "done" and not farm.cluster()["audits_pending"])
        before = farm.get(path := "/v1/scans/g/shelved/volumes/2/slices/1").content

    lose_ledger(folder, backup)
    (folder / "archive").rename(tmp_path / "unmounted")  # So no audit gets there before the worker.
    with running(folder, coordinators=1) as farm:
        farm.run(random_scan("g/behind-it"))
        shutil.rmtree(folder / "archive", ignore_errors=True)
        (tmp_path / "unmounted").rename(folder / "archive")
        farm.run(random_scan("g/further-behind"))
        assert farm.ask("GET", path).status_code == 409 and "slicefarm rebuild" in status()["warnings"][0]
        succeeds("rebuild", "--cluster", farm.file)
        assert status()["archive"]
        eventually(lambda: status()["archive"] == "done" and not farm.cluster()["audits_pending"])
        assert farm.get(path).content == before and not farm.cluster()["lost_scans"]


def test_of_two_scans_that_the_backup_caught_only_the_one_that_has_ended_waits_for_the_rebuild(tmp_path):
    ended, unfinished = random_scan("g/ended"), random_scan("g/unfinished")
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        farm.signal("worker-0", signal.SIGSTOP)
        farm.open(ended)
        farm.send(ended, ended.slots)
        farm.open(unfinished)
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        farm.signal("worker-0", signal.SIGCONT)
        farm.check(ended)
        before = farm.get(path := f"{scan_path(ended.name)}/publications").json()
    lose_ledger(folder, backup)
    with running(folder, coordinators=1) as farm:
        farm.run(random_scan("g/new"))
        farm.ingest = farm.declare(unfinished).json()["ingest"]
        farm.send(unfinished, unfinished.slots)
        farm.check(unfinished)
        assert farm.get(path).json()["publications"] == []
        succeeds("rebuild", "--cluster", farm.file)
        assert farm.get(path).json() == before


def test_a_rebuild_lacks_an_unmounted_second_tree_and_takes_its_old_identity_file_for_no_other_cluster(tmp_path):
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        farm.run(shelved := random_scan("g/shelved"))
        archived(farm, shelved)
        eventually(lambda: not farm.cluster()["audits_pending"])
    (file := folder / "config.toml").write_text(file.read_text().replace(load_config(file).secret, secret := "n" * 32))
    ((identity,), name) = folder.glob("archive/identity-*"), archive_identity(secret)
    (folder / "archive/second-copies" / identity.name).touch()
    identity.rename(identity.with_name(name))
    identity.with_name(name.replace("identity", "two-file-systems")).touch()
    lose_ledger(folder, None)
    with running(folder, coordinators=1) as farm:
        said = slicefarm("rebuild", "--cluster", farm.file)
        assert said.returncode == 1 and "second file system" in said.stdout and "back: 1." in said.stdout, said
        (folder / "archive/second-copies" / name).touch()
        succeeds("rebuild", "--cluster", farm.file)


def test_an_empty_folder_in_the_archive_does_not_contradict_a_tombstone_that_was_handed_on(tmp_path):
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        (folder / "archive/5c").mkdir()  # A bucket with versions lists an erased scan for ever.
        (folder / "store-0/tombstones").write_text('["5c", "g/gone", null]')
        succeeds("rebuild", "--cluster", farm.file)
        assert problem_code(farm.ask("GET", scan_path("g/gone")), 410) == "deleted"


def test_an_ended_scan_survives_two_lost_disks_that_had_ledger_members_too(tmp_path):
    with running(folder := tmp_path / "farm", coordinators=2, stores=6) as farm:
        farm.run(scan := random_scan())
        eventually(lambda: not farm.cluster()["audits_pending"])
        before = told_of(farm, [scan.name])
        fullest = sorted((store.name for store in folder.glob("store-?")), key=lambda it: -len(copies_in(folder / it)))
        for node in (lost := [*fullest[:2], "ledger-1", "ledger-2"]):
            farm.kill(node)
            shutil.rmtree(folder / node)
        for node in lost:
            farm.restart(node)
        (folder / "ledger-0" / ACCEPT_LOSS_FILE).touch()
        assert told_of(farm, [scan.name]) == before
        farm.check(scan)
        for kind, index in scan.slots:
            assert farm.get(f"{scan_path(scan.name)}/{kind}/{index}").content == scan.frames[kind][index].tobytes()
