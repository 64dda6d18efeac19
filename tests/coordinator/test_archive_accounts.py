"""What the leader makes of files in the archive that the stores may not read or erase."""

from unittest.mock import AsyncMock

import pytest

from slicefarm.blobs.protocol import ArchiveCheck
from slicefarm.coordinator.core.health.verdict import judge
from slicefarm.model.errors import unavailable
from slicefarm.model.records import MANIFEST_SLOT, Record, blob_name
from tests.coordinator.test_upkeep import ended


async def archived():
    stage = await ended(archive_dir="/archive")
    stage.farm.upkeep.archiving_requested(stage.scan)
    stage.farm.upkeep.scan_archived(stage.scan)
    stage.farm.catalog.moved_out(stage.scan, Record("d", ()))
    return stage


async def test_health_tells_of_an_erasure_that_keeps_failing_and_not_of_one_that_fails_in_passing():
    stage = await archived()
    stage.farm.lifecycle.scan_deleted(stage.scan)
    stage.term.history.named = AsyncMock(return_value={"g/a": stage.scan.header})

    async def warning_after(seconds):
        stage.wait(seconds)
        await stage.turn()
        return "".join(it.detail for it in judge(stage.farm, "c").alarms if it.code == "deletions_held_up")

    stage.disks.erase_from_archive = AsyncMock(side_effect=unavailable("Permission denied."))
    assert not await warning_after(0) and not await warning_after(10)
    assert f"{stage.scan.id}. Permission denied." in await warning_after(25)
    stage.disks.erase_from_archive = AsyncMock()
    assert not await warning_after(1)


@pytest.mark.parametrize("is_the_manifest", [False, True])
async def test_a_blob_that_may_not_be_read_is_unreachable_and_not_lost_and_holds_up_no_other(is_the_manifest):
    stage, checked = await archived(), set()
    blobs = {blob_name(slot, record.digest) for slot, record in stage.scan.records.items()}
    manifest = blob_name(MANIFEST_SLOT, stage.scan.header.manifest.digest)
    forbidden = {manifest if is_the_manifest else min(blobs): "Cannot read it."}

    async def check_archive(_, request):
        checked.add(blob := request.blobs[0])
        return ArchiveCheck({blob: 0}, forbidden=dict(forbidden)) if blob in forbidden else ArchiveCheck({blob: 2})

    stage.disks.check_archive, losses = check_archive, stage.farm.losses
    assert not await stage.caretaker.scrubber._try("g/a")
    assert checked == ({manifest} if is_the_manifest else {manifest, *blobs})
    assert losses.unreachable["g/a"].note == "Cannot read it." and not losses.lost
    forbidden.clear()
    assert await stage.caretaker.scrubber._try("g/a") and not losses.unreachable


async def test_a_copy_of_the_manifest_that_may_not_be_read_gets_a_warning():
    stage = await archived()
    manifest = blob_name(MANIFEST_SLOT, stage.scan.header.manifest.digest)

    async def check_archive(_, request):
        copies = {blob: 1 if blob == manifest else 2 for blob in request.blobs}
        return ArchiveCheck(copies, trouble="Cannot read it." if manifest in copies else "")

    stage.disks.check_archive = check_archive
    assert await stage.caretaker.scrubber._try("g/a")
    assert stage.farm.upkeep.archive_troubles.get(stage.scan.id) == "Cannot read it."
