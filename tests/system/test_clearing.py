"""What becomes of a scan that a backup of the ledger caught on its way, before the rebuild."""

import signal

import pytest

from tests.system import test_series as many
from tests.system.commands import succeeds
from tests.system.farm import problem_code, scan_path
from tests.system.scans import random_scan
from tests.system.test_drains import urls_of
from tests.system.test_rebuilding import lose_ledger, running
from tests.system.test_retention import archived
from tests.waiting import eventually


def test_a_scan_that_was_cancelled_after_the_backup_gets_no_slice(tmp_path):
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        farm.open(scan := random_scan())
        farm.signal("worker-0", signal.SIGSTOP)
        farm.send(scan, scan.slots)
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        assert farm.ask("POST", f"{scan_path(scan.name)}/cancel").ok
        eventually(lambda: not farm.cluster()["audits_pending"])

    lose_ledger(folder, backup)
    with running(folder, coordinators=1) as farm:
        for number in range(3):
            farm.run(random_scan(f"g/behind-it-{number}"))
        succeeds("rebuild", "--cluster", farm.file)
        assert (status := farm.status(scan))["state"] == "cancelled" and not status["final_slices"]


def test_after_a_rebuild_an_unfinished_scan_needs_the_archive_no_more(tmp_path):
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        farm.open(scan := random_scan())
        farm.send(scan, scan.slots[:-1])
        farm.wait(scan, "stalled")
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")

    lose_ledger(folder, backup)
    with running(folder, coordinators=1) as farm:
        succeeds("rebuild", "--cluster", farm.file)
        (folder / "archive").rename(tmp_path / "unmounted")
        farm.kill("coordinator-0")
        farm.restart("coordinator-0")
        farm.open(scan)
        farm.send(scan, scan.slots[-1:])
        farm.check(scan)


def at_rest(farm):
    eventually(lambda: not farm.cluster()["audits_pending"])


def has_projection(farm, scan, index):
    reply = farm.ask("GET", f"{scan_path(scan.name)}/projections/{index}")
    return reply.content == scan.frames["projections"][index].tobytes()


@pytest.mark.parametrize("ending", ["cancel a scan", "cancel a series", "finish"])
def test_ending_it_costs_no_frame_that_was_saved_after_the_backup(tmp_path, ending):
    scan = random_scan(angles=40) if ending == "cancel a scan" else many.random_series(40)
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        many.begin(farm, scan)
        many.send(farm, scan, range(12))
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        many.send(farm, scan, range(12, 30))

    lose_ledger(folder, backup)
    with running(folder, coordinators=1) as farm:
        if ending == "finish":
            assert problem_code(many.finish(farm, scan, 12), 409) == "conflict"
        else:
            farm.kill("store-1")
            assert farm.http.post(f"{farm.endpoints[0]}{scan_path(scan.name)}/cancel").status_code in (200, 503)
            farm.restart("store-1")
            assert farm.ask("POST", f"{scan_path(scan.name)}/cancel").json()["state"] == "cancelled"
        at_rest(farm)
        succeeds("rebuild", "--cluster", farm.file)
        assert all(has_projection(farm, scan, index) for index in range(30))


def test_it_is_not_cancelled_while_stores_that_the_ledger_shuts_out_have_its_frames(tmp_path):
    scan, rejoined = random_scan(angles=40), ["store-2", "store-3"]
    with running(folder := tmp_path / "farm", coordinators=1, stores=4) as farm:
        many.begin(farm, scan)
        succeeds("leave", *rejoined, "--cluster", farm.file)
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        succeeds("join", *rejoined, "--config", folder / "config.toml")
        farm.ingest = urls_of(farm, *rejoined)
        for store in ("store-0", "store-1"):
            farm.kill(store)
        many.send(farm, scan, range(5))

    lose_ledger(folder, backup)
    with running(folder, coordinators=1, stores=4) as farm:
        assert farm.http.post(f"{farm.endpoints[0]}{scan_path(scan.name)}/cancel").status_code == 503
        succeeds("rebuild", "--cluster", farm.file)
        assert farm.ask("POST", f"{scan_path(scan.name)}/cancel").ok
        assert all(has_projection(farm, scan, index) for index in range(5))


def test_a_series_that_was_archived_after_the_backup_is_not_cut_short_while_the_archive_is_away(tmp_path):
    series = many.random_series(24)
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        many.begin(farm, series)
        many.send(farm, series, range(12))
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        many.send(farm, series, range(12, 24))
        assert many.finish(farm, series, 24).ok
        farm.wait(series)
        archived(farm, series)

    lose_ledger(folder, backup)
    with running(folder, coordinators=1) as farm:
        (folder / "archive").rename(away := tmp_path / "unmounted")
        url = f"{farm.endpoints[0]}{scan_path(series.name)}/finish"
        assert farm.http.post(url, json={"projections": 12}).status_code == 503
        away.rename(folder / "archive")
        assert problem_code(many.finish(farm, series, 12), 409) == "conflict"
        farm.check(many.volume(series, 1))


@pytest.mark.uncached
def test_reruns_that_followed_their_series_at_the_backup_go_on_with_the_later_frames(tmp_path):
    sources = [many.random_series(36) for _ in range(4)]
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        for number, series in enumerate(sources):
            many.begin(farm, series)
            many.send(farm, series, range(6))
            assert farm.ask("PUT", f"{scan_path(series.name)}/reruns/again-{number}", json={}).ok
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        farm.kill("worker-0")
        for series in sources:
            many.send(farm, series, range(6, 36))
            assert farm.ask("POST", f"{scan_path(series.name)}/cancel").ok

    lose_ledger(folder, backup)
    with running(folder, coordinators=1) as farm:
        succeeds("rebuild", "--cluster", farm.file)
        for number, series in enumerate(sources):
            series.name = f"tests/again-{number}"
            assert farm.get(f"{scan_path(series.name)}?wait=30").json()["state"] != "failed"
            farm.wait(series)
            for volume in range(3):
                farm.check(many.volume(series, volume))


@pytest.mark.parametrize("is_rebuilt_between", [False, True])
def test_a_series_cannot_go_past_the_end_that_it_got_after_the_backup(tmp_path, is_rebuilt_between):
    series = many.random_series(40)
    with running(folder := tmp_path / "farm", coordinators=1) as farm:
        many.begin(farm, series)
        many.send(farm, series, range(1, 12))
        farm.wait(series, "stalled")
        succeeds("backup", "--config", folder / "config.toml", "--out", backup := tmp_path / "backup")
        assert many.finish(farm, series, 12).ok
        at_rest(farm)

    lose_ledger(folder, backup)
    with running(folder, coordinators=1) as farm:
        farm.ingest = farm.declare(series).json()["ingest"]
        assert problem_code(many.put(farm, series, range(12, 30)), 409) == "finished"
        if is_rebuilt_between:
            succeeds("rebuild", "--cluster", farm.file)
        at_rest(farm)

    lose_ledger(folder, None)
    with running(folder, coordinators=1) as farm:
        succeeds("rebuild", "--cluster", farm.file)
        assert all(has_projection(farm, series, index) for index in range(1, 12))
        assert farm.status(series)["projections"] == 12
