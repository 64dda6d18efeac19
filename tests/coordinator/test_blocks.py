"""How a leader reads the blocks of frames' records, and makes them from an earlier format's keys."""

import asyncio
import contextlib
import itertools

import msgspec
import pytest

from slicefarm.coordinator.leadership import DeposedError, Fence
from slicefarm.ledger.protocol import RESCUED_KEY
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import FORMAT_KEY, UNFOLDED, Record, ScanKeys
from slicefarm.store.measuring.heartbeat import Outbox
from slicefarm.store.saving.commits import Commit, Committer
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import HOLDERS, Stage, record_frames, settings, under
from tests.coordinator.terms import next_term
from tests.coordinator.test_series_admission import series


def projections(indexes, digest="old"):
    return {f"projections/{index}": Record(digest, HOLDERS) for index in indexes}


async def resent(stage, scan, index):
    (outcome,) = await Committer(MemoryLedger(stage.ledger), Outbox(), stage.config.membership)._commit_all(
        [Commit(scan.id, projections([index], "new"))]
    )
    return getattr(outcome, "status", None) or outcome.records[f"projections/{index}"].digest


async def test_a_look_finds_every_unreported_frame_and_reads_no_block_that_is_whole():
    stage = Stage()
    scan = stage.accept("g/a", settings(2, 16, 3000))
    stage.settle()
    record_frames(stage.ledger, scan.id, projections(set(range(2000)) - {70}))
    async with next_term(stage) as term:
        record_frames(stage.ledger, scan.id, projections([70, 2000, 2999]) | {"flats/0": Record("f", HOLDERS)})
        term.ledger.served.clear()
        await term.look_for_frames(scan := await term.scan("g/a"))
    assert list(scan.unsaved) == list(projections(range(2001, 2999)))
    assert len([key for key in term.ledger.served if key.startswith(RecordSet(scan.id).prefix)]) == 4


@pytest.mark.parametrize("cancelled", ["before the look", "during it"])
async def test_a_series_is_wound_up_only_with_the_flats_that_came_until_its_cancellation_landed(cancelled):
    stage = Stage(workers=4)
    stage.accept("g/a", series(1, rows=2, columns=16))
    stage.settle()
    async with next_term(stage) as term:
        scan, read_prefix, commit = await term.scan("g/a"), term.ledger.read_prefix, term.fence.commit

        async def read_and_cancel(*arguments):
            found = await read_prefix(*arguments)
            term.farm.lifecycle.scan_cancelled(scan)
            return found

        async def commit_behind_a_flat(*arguments):
            if scan.header.ended and ScanKeys(scan.id).open in stage.ledger:
                for _ in range(20):  # Any read that does not wait for this write overtakes it.
                    await asyncio.sleep(0)
                record_frames(stage.ledger, scan.id, {"flats/0": Record("f", HOLDERS)})
            return await commit(*arguments)

        term.ledger.read_prefix, term.fence.commit = read_and_cancel, commit_behind_a_flat
        if cancelled == "before the look":
            term.farm.lifecycle.scan_cancelled(scan)
        await term.look_for_frames(scan)
    assert scan.is_wound_up and "flats/0" in scan.records


async def test_copies_that_repair_has_moved_are_known_after_a_takeover_although_their_block_has_grown():
    stage = Stage()
    scan = stage.accept("g/a", settings())
    record_frames(stage.ledger, scan.id, projections([0]))
    stage.farm.upkeep.copies_moved(scan, moved := {"projections/0": Record("old", ("s1", "s2"))}, False, False)
    stage.farm.upkeep.holders_found(scan, moved, knows_all=False)
    stage.settle()
    assert [await resent(stage, scan, index) for index in (0, 1)] == ["old", "new"]
    async with next_term(stage) as term:
        assert (await term.scan("g/a")).records == moved | projections([1], "new")


@pytest.mark.parametrize("writes_until_deposed", range(4))
async def test_scans_that_ran_under_format_4_keep_every_winner_however_the_upgrade_is_cut_short(
    monkeypatch, writes_until_deposed
):
    stage = Stage(stall_after_s=1)
    scans = [stage.accept("g/stalled", settings())]
    stage.wait(2)
    scans.append(stage.accept("g/active", settings()))
    broken = stage.accept("g/broken", settings())
    stage.settle()
    for scan in *scans, broken:
        stage.ledger |= RecordSet(scan.id).values_of(projections(range(70))) | {ScanKeys(scan.id).open: UNFOLDED}
    stage.ledger |= {FORMAT_KEY: msgspec.msgpack.encode(4), RecordSet(broken.id).prefix + "flats/0": b"\xc1"}
    commit, turns = Fence.commit, iter(range(writes_until_deposed))

    async def commit_a_few(fence, write):
        if write.put and next(turns, None) is None:
            raise DeposedError
        await commit(fence, write)

    with monkeypatch.context() as patched, contextlib.suppress(DeposedError):
        patched.setattr(Fence, "commit", commit_a_few)
        async with next_term(stage):
            pass
    assert {await resent(stage, scan, 69) for scan in scans} <= {503, "old"}
    async with next_term(stage) as term:
        for scan in scans:
            assert [await resent(stage, scan, index) for index in (0, 69, 70)] == ["old", "old", "new"]
            await term.look_for_frames(loaded := await term.scan(scan.name))
            assert loaded.records == projections(range(70)) | projections([70], "new")
        assert await resent(stage, broken, 0) == 503


async def test_a_frame_whose_block_went_with_a_damaged_ledger_keeps_its_slot_if_repair_had_recorded_it():
    stage = Stage()
    scan = stage.accept("g/a", settings())
    stage.settle()
    stage.ledger |= RecordSet(scan.id).values_of(projections([3])) | {RESCUED_KEY: b""}
    record_frames(stage.ledger, scan.id, projections([64]))
    async with next_term(stage):
        assert [await resent(stage, scan, index) for index in (3, 4, 64)] == ["old", "new", "old"]


def test_the_slices_of_one_write_share_a_key_for_each_scan_and_keep_their_order():
    stage = Stage()
    scans = [stage.accept(f"g/{name}", settings(6, 16)) for name in "abc"]
    for scan in scans:
        stage.save(scan)
    for rows in [4, 1, 5], [0, 3]:
        for row, scan in itertools.product(rows, scans):
            stage.result("w0", scan, row, digest=f"d{row}")
        if 0 in rows:
            stage.farm.lifecycle.scan_deleted(scans[2])
        stage.settle()
    assert [len(under(stage.ledger, RecordSet(scan.id).prefix)) for scan in scans] == [2, 2, 0]
    stage.fail_over()
    for scan in scans[:2]:
        loaded = stage.farm.catalog.open[scan.id]
        assert loaded.publications == scan.publications and [it.row for it in scan.publications] == [4, 1, 5, 0, 3]
