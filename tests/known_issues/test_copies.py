"""Copies, room and erasing."""

from msgspec.structs import replace

from checker.lab.copies import copies_in
from slicefarm.coordinator.core.upkeep.room import Purpose
from tests.coordinator.stage import Stage, settings
from tests.known_issues.expecting import open_bug, the_bug
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_drains import urls_of
from tests.system.test_rebuilding import lose_ledger
from tests.system.test_reviving import rebuild
from tests.system.test_tombstones import running
from tests.waiting import eventually


@open_bug
def test_a_store_that_is_nine_tenths_full_has_room_for_a_third_copy():
    stage = Stage(stores=6)
    stage.finish(scan := stage.accept("g/a", settings()))
    stage.free_gb = 0.05 * scan.size_bytes / 1e9
    stage.stores_report()
    for store in stage.farm.fleet.stores.values():
        store.report = replace(store.report, total_bytes=round(scan.size_bytes))
    room_bytes = stage.farm.upkeep.spaces()["s2"].room_bytes
    assert room_bytes[Purpose.REPLACE] > 0
    with the_bug():
        assert room_bytes[Purpose.MOVE] > 0


@open_bug
def test_a_rebuild_knows_a_frame_whose_rival_lies_only_on_a_store_that_was_down(tmp_path):
    scan = random_scan()
    with running(folder := tmp_path / "farm", stores=3) as farm:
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
    with running(folder, stores=3) as farm:
        left, reply = rebuild(farm)["left"], farm.ask("GET", path)
        assert reply.content == scan.frames["flats"][0].tobytes() if reply.ok else "flats/0" in str(left)
    with the_bug():
        assert reply.ok
