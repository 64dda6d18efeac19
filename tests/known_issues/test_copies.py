"""Copies and rebuilds."""

import math
import shutil

from checker.lab.copies import copies_in
from tests.coordinator.test_room import filled
from tests.known_issues.expecting import open_bug, the_bug
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_drains import urls_of
from tests.system.test_rebuilding import lose_ledger
from tests.system.test_reviving import rebuild
from tests.system.test_tombstones import running
from tests.waiting import eventually


@open_bug
async def test_stores_that_are_nine_tenths_full_take_the_third_copies_that_fit():
    stage = await filled(6, 0.7)
    stage.farm.audits.survey_due = False
    while scan_id := stage.farm.audits.begin_next(math.inf):
        await stage.caretaker.take(scan_id, stage.caretaker.on_stores)
    stage.farm.upkeep.look_for_room()
    await stage.audit_all()
    with the_bug():
        assert max(stage.fills()) > 0.905


@open_bug
def test_a_rebuild_knows_a_retaken_frame_although_its_receipt_was_lost_with_the_ledger(tmp_path):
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
    shutil.rmtree(folder / "store-1")
    with running(folder, stores=3) as farm:
        left, reply = rebuild(farm)["left"], farm.ask("GET", path)
        assert reply.content == scan.frames["flats"][0].tobytes() if reply.ok else "flats/0" in str(left)
    with the_bug():
        assert reply.ok
