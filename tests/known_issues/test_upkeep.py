"""What health and drains make of stores that are down or have just restarted, or whose files have another owner."""

import asyncio
from unittest.mock import AsyncMock

from slicefarm.blobs.manifests import MANIFEST_MISSING
from slicefarm.coordinator.callbacks import keep_asking_for_archive
from slicefarm.coordinator.core.health.verdict import judge
from slicefarm.coordinator.reconciler import Reconciler
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.greeter import Greeter
from tests.coordinator.stage import settings
from tests.coordinator.test_health import Watched
from tests.coordinator.test_upkeep import Term, Upkeep, ended
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
async def test_a_store_that_may_open_the_archive_but_not_its_scans_is_in_trouble():
    stage = Watched(archive_dir="/archive")
    stage.finish(scan := stage.accept("g/a", settings()))
    stage.farm.catalog.archive_claimed("identity-1")
    stage.farm.scan_archived(scan)

    async def list_archived_blobs(_, scan_id):
        if scan_id == scan.id:
            raise unavailable("Permission denied.")

    stores = AsyncMock(list_archived_blobs=list_archived_blobs)
    asking = asyncio.create_task(keep_asking_for_archive(stage.farm, stores, "s0"))
    await asyncio.sleep(0)
    asking.cancel()
    with the_bug():
        assert "store_trouble" in stage.codes()


@open_bug
async def test_a_restarted_store_is_unproven_until_the_workers_have_reached_it():
    stage = Watched()
    greeter = Greeter(["s0", "s1", "s2"], AsyncMock(side_effect=unavailable("Cut off.")), "s2".__eq__)
    greeter.reached.remove("s2")
    greeting = asyncio.create_task(greeter.keep_greeting(["s2"]))
    for _ in range(3):
        await asyncio.sleep(0)
    greeting.cancel()
    stage.workers["w0"] = {"reaches": frozenset(greeter.reached)}
    stage.wait(1)
    with the_bug():
        assert judge(stage.farm, "coordinator").unproven == ["s2"]


@open_bug
async def test_a_manifest_that_becomes_readable_during_its_audit_is_not_called_lost():
    stage = await ended()
    stage.term.scan = AsyncMock(side_effect=Problem(503, MANIFEST_MISSING, "No holder could read it."))
    await stage.auditor._load("g/a")
    assert len(stage.holders("manifest")) == 2
    with the_bug():
        assert not stage.farm.losses.lost


@open_bug
async def test_a_forgotten_folder_still_counts_after_a_takeover_while_its_store_is_down(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.reconciler._LOOK_AT_DRAINS_S", 0)
    monkeypatch.setattr("slicefarm.coordinator.reconciler.Reliance.scans", relying := AsyncMock(return_value={}))
    stage = Upkeep()
    stage.disks.scan_id, stage.disks.blobs["s0"] = "f0f0", {"flats.0.abc"}
    stage.farm.draining_requested("s0", True)

    async def drain_until(is_over):
        draining = asyncio.create_task(Reconciler(Term(stage.farm, stage.disks), stage.disks)._keep_draining())
        async with asyncio.timeout(20):
            while not is_over():
                await asyncio.sleep(0)
        draining.cancel()

    await drain_until(lambda: stage.farm.fleet.stores["s0"].scans_to_move)
    stage.settle()
    stage.fail_over()
    stage.tick(0.1)
    stage.give_up_on("s0")
    await drain_until(lambda: relying.await_count >= 5)
    assert "s0" in stage.farm.fleet.draining
    with the_bug():
        assert stage.farm.fleet.stores["s0"].scans_to_move != []
