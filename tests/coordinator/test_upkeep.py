"""Audits and the checks that ask for them, on stores that are sets of names."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from slicefarm.blobs.client import Stores
from slicefarm.blobs.manifests import MANIFEST_MISSING, pack_manifest
from slicefarm.blobs.protocol import (
    ARCHIVE_DESCRIPTION,
    NO_COPY,
    TARGET_FAILED,
    UNREADABLE,
    Listing,
)
from slicefarm.coordinator.core.scan_values import compacted_values
from slicefarm.coordinator.core.upkeep.archiving import described
from slicefarm.coordinator.core.upkeep.targets import Copy
from slicefarm.coordinator.salvage import Salvage
from slicefarm.coordinator.upkeep.caretaker import Caretaker
from slicefarm.coordinator.upkeep.copier import Copier
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.records import Record, blob_name
from slicefarm.model.versions import KNOWN
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import Stage, config, settings
from tests.coordinator.test_auditor import SettledTerm


class SetsOfNames(Stores):
    """They hold one scan."""

    handshake = SimpleNamespace(version=KNOWN.newest)

    def __init__(self, cluster):
        super().__init__(None, cluster, "tier")
        self.blobs, self.marked = ({store: set() for store in self.members} for _ in range(2))
        self.unreadable, self.silent, self.archive, self.manifests, self.scan_id = set(), set(), set(), {}, ""

    def reach(self, store):
        if store in self.silent:
            raise unavailable("No answer.")

    async def list_scans(self, store):
        self.reach(store)
        return [self.scan_id] * bool(self.blobs[store])

    async def summarise(self, store, scan_ids):
        self.reach(store)
        if store in self.unreadable:
            return dict.fromkeys(scan_ids, UNREADABLE)
        return dict.fromkeys(scan_ids, (await self.list_blobs(store, self.scan_id)).summary)

    async def list_blobs(self, store, scan_id):
        self.reach(store)
        if store in self.unreadable:
            raise Problem(503, UNREADABLE, "Input/output error.")
        return Listing(self.blobs[store] - self.marked[store], set(self.marked[store]), "ticket")

    async def verify(self, store, scan_id, blobs, largest_bytes=0):
        self.marked[store].difference_update(blobs)
        return blobs

    async def drop(self, store, request):
        self.blobs[store].difference_update(request.blobs)

    async def erase(self, store, scan_id):
        self.blobs[store].clear()

    async def copy(self, store, request):
        self.blobs[request.to].update(request.blobs)
        return len(request.blobs)

    async def put_copy(self, store, scan_id, batch):
        self.blobs[store].update(batch.blobs)

    async def read_manifest(self, store, request, size_bytes):
        return self.manifests.get(request.blob)

    async def list_archived_blobs(self, store, scan_id):
        if self.archive is None:
            raise unavailable("It is not mounted.")
        return self.archive

    async def find_in_archive(self, store, scan_id):
        return await self.list_archived_blobs(store, scan_id)

    async def write_to_archive(self, store, request):
        self.archive |= self.blobs[store].intersection(request.blobs)

    async def rescue(self, store, request):
        for held in (self.blobs, self.marked):
            held[store].add(request.blob.blob)


class Term(SettledTerm):
    async def sources_of(self, scan):
        return scan, None


class Upkeep(Stage):
    def __init__(self, **fields):
        super().__init__(**fields)
        self.disks = SetsOfNames(self.config)
        self.term = Term(self.farm, self.disks)
        self.term.salvage = Salvage(self.farm.fleet, self.disks, MemoryLedger(self.ledger))
        self.caretaker, self.farm.audits.survey_due = Caretaker(self.term), False
        self.scan = self.accept("g/a", settings(rows=4, columns=64, angles=4))
        self.disks.scan_id = self.scan.id

    def write(self):
        for slot, record in self.scan.records.items():
            for store in record.holders:
                self.disks.blobs[store].add(blob_name(slot, record.digest))

    def holders(self, prefix):
        return sorted(store for store, blobs in self.disks.blobs.items() for blob in blobs if blob.startswith(prefix))

    async def turn(self):
        if scan_id := self.farm.audits.begin_next(1e9):
            await self.caretaker.take(scan_id, self.caretaker.on_stores)
        if scan_id := self.farm.audits.begin_in_archive(1e9):
            await self.caretaker.take(scan_id, self.caretaker.in_archive)

    async def audit(self, asked=True):
        if asked:
            self.farm.audits.add(self.scan.id)
        for _ in range(10):
            await self.turn()
        assert not self.farm.audits.pending

    def give_up_on(self, store):
        self.farm.fleet.stores[store].heard_s -= 10
        self.tick(0.1)
        self.farm.audits.survey_due = False


async def ended(**fields):
    stage = Upkeep(**fields)
    stage.finish(stage.scan)
    stage.write()
    await stage.audit()
    assert stage.scan.header.manifest and len(stage.holders("manifest")) == 2
    return stage


async def test_a_frame_that_is_committed_on_a_store_that_was_given_up_on_is_a_repair_at_once():
    (stage := Upkeep()).give_up_on("s0")
    stage.save(stage.scan, ["flats/0"])
    stage.write()
    assert stage.farm.upkeep.repairs_pending == 1
    await stage.audit(asked=False)
    assert set(stage.scan.records["flats/0"].holders) == {"s1", "s2"}


async def test_a_running_scan_that_lacks_a_copy_is_repaired_with_no_event():
    stage = Upkeep()
    stage.save(stage.scan, ["flats/0"])
    stage.write()
    await stage.caretaker.surveyor.look_at_running_scans()
    assert not stage.farm.audits.pending
    stage.disks.blobs["s1"].clear()
    await stage.caretaker.surveyor.look_at_running_scans()
    assert stage.farm.upkeep.repairs_pending == 1
    await stage.audit(asked=False)
    assert len(stage.holders("flats")) == 2


async def test_a_store_that_reports_but_cannot_be_asked_is_excused_only_for_a_moment():
    stage = Upkeep()
    stage.save(stage.scan, ["flats/0"])
    stage.write()
    stage.disks.silent.add("s0")
    for pending in (0, 1):
        await stage.caretaker.surveyor.look_at_running_scans()
        assert stage.farm.upkeep.repairs_pending == pending
        stage.wait(4)


async def test_a_resend_mends_a_running_scan_whose_holders_are_gone():
    stage = Upkeep(stores=4)
    stage.save(stage.scan, ["flats/0"])
    for store in ("s0", "s1"):
        stage.give_up_on(store)
    await stage.audit()
    assert "g/a" in stage.farm.losses.unreachable
    for store in ("s2", "s3"):
        stage.disks.blobs[store].add(blob_name("flats/0", stage.scan.records["flats/0"].digest))
    await stage.caretaker.surveyor.look_at_running_scans()
    await stage.audit(asked=False)
    assert "g/a" not in stage.farm.losses and stage.scan.records["flats/0"].holders == ("s2", "s3")


async def test_a_repair_that_waits_for_a_store_is_still_pending_when_that_is_drained():
    (stage := await ended()).give_up_on("s0")
    await stage.audit()
    stage.farm.upkeep.draining_requested("s0", True)
    assert stage.farm.upkeep.repairs_pending


async def test_copies_that_are_marked_as_damaged_are_read_before_they_are_called_lost():
    stage = await ended()
    for store in ("s0", "s1"):
        stage.disks.marked[store] = {blob for blob in stage.disks.blobs[store] if blob.startswith("flats")}
    await stage.caretaker.auditor.audit("g/a")
    assert "g/a" not in stage.farm.losses and not any(stage.disks.marked.values())


async def test_a_folder_that_cannot_be_read_is_repaired_and_then_holds_up_no_drain():
    stage = await ended()
    stage.disks.unreadable.add("s0")
    stage.farm.upkeep.draining_requested("s0", True)
    assert list(await stage.caretaker.drainer._held_by("s0")) == ["g/a"]
    await stage.audit()
    assert set(stage.scan.records["flats/0"].holders) == {"s1", "s2"}
    assert not await stage.caretaker.drainer._held_by("s0") and not stage.farm.upkeep.repairs_pending


async def test_folders_that_cannot_be_read_make_data_unreachable_and_not_lost():
    stage = await ended()
    stage.disks.unreadable |= {"s0", "s1"}
    stage.farm.audits.add(stage.scan.id)
    await stage.turn()
    assert list(stage.farm.losses.unreachable) == ["g/a"] and not stage.farm.losses.lost


@pytest.mark.parametrize("had_a_manifest", [True, False])
async def test_the_stores_keep_a_manifest_during_a_rerun_and_its_drain(had_a_manifest):
    stage = await ended() if had_a_manifest else Upkeep()
    stage.finish(stage.scan)
    stage.write()
    rerun = stage.rerun("g/again", stage.scan)
    await stage.audit()
    holders = stage.holders("manifest")
    assert not stage.scan.header.manifest and len(holders) == 2
    (spare,) = (blob for blob in stage.disks.blobs[holders[0]] if blob.startswith("manifest"))
    stage.farm.upkeep.draining_requested(holders[0], True)
    await stage.audit()
    assert stage.holders(spare) == sorted({"s0", "s1", "s2"} - {holders[0]})
    stage.farm.catalog.change_phase(rerun, "cancelled")
    await stage.audit()
    assert stage.holders("manifest") == stage.holders(f"manifest.0.{stage.scan.header.manifest.digest}") != []


async def test_a_scan_that_was_archived_after_the_ledgers_backup_is_found_there_and_never_called_lost():
    stage = await ended(archive_dir="/archive")
    archived, stage.disks.archive = {ARCHIVE_DESCRIPTION, *stage.disks.blobs["s0"]}, None
    for blobs in stage.disks.blobs.values():
        blobs.clear()
    await stage.audit()
    assert list(stage.farm.losses.unreachable) == ["g/a"] and not stage.farm.losses.lost
    stage.disks.archive = archived
    await stage.caretaker.auditor.audit("g/a")
    assert stage.scan.header.in_archive and not stage.farm.losses.lost
    assert {record.holders for record in stage.scan.records.values()} == {()}


async def test_an_earlier_manifest_is_found_in_the_archive():
    stage = Upkeep(archive_dir="/archive")
    _, batch = pack_manifest(values := {"settings": b"of an earlier release"})
    stage.disks.archive, stage.disks.manifests = set(batch.blobs), batch.blobs
    assert await stage.term.salvage.other_manifest(stage.scan.header) == values


async def test_a_scan_that_the_ledger_has_forgotten_is_kept_and_named_once():
    stage = Upkeep()
    stage.disks.scan_id, stage.disks.blobs["s0"] = "f0f0", {"flats.0.abc"}
    for _ in range(2):
        await stage.caretaker.surveyor.look_at_folders()
    assert sum("f0f0" in note.text for note in stage.farm.notes) == 1 and not stage.farm.audits.is_pending("f0f0")


async def test_full_stores_are_freed_of_an_archived_scan_before_its_manifest_needs_room_on_one():
    stage = await ended(archive_dir="/archive")
    stage.farm.upkeep.scan_archived(stage.scan)
    stage.caretaker.scrubber.vouches_for = AsyncMock(return_value=True)
    stage.disks.put_copy = AsyncMock(side_effect=unavailable("It is full."))
    stage.farm.audits.add(stage.scan.id)
    await stage.turn()
    assert not stage.holders("") and stage.farm.audits.waits_for_archive(stage.scan.id)


async def test_an_error_in_one_audit_ends_no_term_and_the_repair_stays_pending(caplog):
    stage = Upkeep()
    stage.scan.records["flats/0"] = "no record"
    stage.farm.audits.add(stage.scan.id, repair=True)
    await stage.turn()
    assert stage.farm.upkeep.repairs_pending == 1 and "Traceback" in caplog.text


async def test_archived_scans_are_unreachable_while_the_configuration_names_no_archive():
    stage = await ended()
    stage.farm.upkeep.scan_archived(stage.scan)

    async def shuffled(_):
        yield "g/a", stage.scan.header

    stage.term.history.shuffled = shuffled
    scrubbing = asyncio.create_task(stage.caretaker.scrubber.run())
    await asyncio.sleep(0)
    scrubbing.cancel()
    assert "archive_dir" in stage.farm.losses.unreachable["g/a"].note


@pytest.mark.parametrize(("code", "made", "shunned"), [(NO_COPY, 3, []), (TARGET_FAILED, 2, ["s1"]), ("other", 1, [])])
async def test_a_copy_that_fails_holds_up_only_those_that_must_fail_too(monkeypatch, code, made, shunned):
    async def copy(store, request):
        if request.blobs == ["bad"]:
            raise Problem(503, code, "It failed.")
        return 1

    (stores := SetsOfNames(config())).copy = copy
    monkeypatch.setattr("slicefarm.coordinator.core.upkeep.pacing.STREAMS", 1)
    copies = [
        Copy("bad", "s0", "s1", size_bytes=1),
        Copy("a", "s0", "s1"),
        Copy("b", "s0", "s2"),
        Copy("c", "s1", "s2"),
    ]
    copier = Copier(stores, Stage().farm)
    assert (await copier.take_a_round("5c", copies), list(copier.shunned)) == (made, shunned)


async def test_copies_that_share_a_slow_link_get_the_time_that_they_need(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.upkeep.copier._USUAL_S", 0.01)
    (stores := SetsOfNames(config())).copy = lambda *_: asyncio.sleep(0.05, 1)
    copier = Copier(stores, Stage().farm)
    assert any([await copier.take_a_round("5c", [Copy("a", "s0", "s1")]) for _ in range(6)])


async def test_a_target_that_has_failed_is_chosen_last():
    stage = await ended(stores=4)
    tried = []

    async def copy(store, request):
        tried.append(request.to)
        if request.to == "s1":
            raise Problem(503, TARGET_FAILED, "Read-only file system.")
        stage.disks.blobs[request.to].update(request.blobs)
        return len(request.blobs)

    stage.disks.copy = copy
    stage.disks.blobs["s1"].clear()
    await stage.audit()
    assert tried.count("s1") <= 4 and len(stage.holders("flats")) == 2


def restored_while_running(frames, complete=True):
    """The ledger knows of the first `frames`. The archive has the scan as it ended later, and the stores nothing."""
    stage, later = Upkeep(archive_dir="/archive"), Upkeep()
    later.scan.header = stage.scan.header
    slots = list(stage.scan.unsaved)
    stage.save(stage.scan, slots[:frames])
    later.save(later.scan, slots if complete else slots[:-1])
    for row in range(4 * complete):
        later.scan.remember(f"slices/{row}", Record("d1", (), seq=row + 1))
    _, batch = pack_manifest(compacted_values(later.scan))
    blobs = {blob_name(slot, record.digest) for slot, record in later.scan.records.items()}
    stage.disks.archive, stage.disks.manifests = {ARCHIVE_DESCRIPTION, *blobs, *batch.blobs}, batch.blobs
    return stage, later.scan


async def take_turns_until_archived(stage):
    for _ in range(4):
        if not stage.scan.header.in_archive:
            stage.farm.audits.add(stage.scan.id)
            await stage.turn()
            assert not stage.farm.losses.lost


@pytest.mark.parametrize("ending", ["complete", "cancelled before", "cancelled after the restore"])
async def test_a_scan_that_was_running_in_the_ledgers_backup_is_taken_whole_from_the_archive(ending):
    stage, archived = restored_while_running(2, complete=ending != "cancelled before")
    if ending == "cancelled after the restore":
        stage.farm.lifecycle.scan_cancelled(stage.scan)
    await take_turns_until_archived(stage)
    assert stage.scan.header.in_archive and stage.scan.state == ending.split()[0]
    assert described(stage.scan) == described(archived) and stage.scan.publications == archived.publications


async def test_a_scan_with_no_frame_in_the_ledgers_backup_is_found_by_the_search_of_the_archive():
    stage, archived = restored_while_running(0)
    stage.disks.list_archive = AsyncMock(return_value=[stage.scan.id])
    await stage.caretaker.surveyor.look_at_archive()
    await stage.turn()
    assert stage.scan.state == "complete" and described(stage.scan) == described(archived)


@pytest.mark.parametrize("trouble", ["other bytes", "no manifest"])
async def test_a_scan_that_cannot_be_taken_from_the_archive_is_not_lost_and_the_archive_stays_as_it_is(trouble):
    stage, _ = restored_while_running(2)
    if trouble == "other bytes":
        stage.farm.frames.seen(stage.scan, {"projections/3": Record("0bad", ("s0", "s1"))})
    else:
        stage.disks.manifests = {}
    stage.farm.lifecycle.scan_cancelled(stage.scan)
    await take_turns_until_archived(stage)
    assert not stage.scan.header.archive and "g/a" in stage.farm.losses.unreachable


async def test_archiving_never_replaces_a_description_that_names_more_than_the_ledger_knows():
    stage, _ = restored_while_running(0)
    stage.farm.lifecycle.scan_cancelled(stage.scan)
    stage.disks.check_archive = AsyncMock(return_value=Mock(trouble=""))
    assert not await stage.caretaker.archiver.take_a_round(stage.scan)
    stage.disks.check_archive.assert_not_awaited()


def test_a_takeover_does_not_restart_the_wait_for_a_silent_store_and_its_return_does():
    stage = Stage(repair_after_s=20)
    reports = {name: store.report for name, store in stage.farm.fleet.stores.items()}

    def without(silent, for_s):
        stage.stores_report = lambda: [stage.farm.store_reported(reports[name]) for name in reports.keys() - {silent}]
        stage.wait(for_s)
        excused = stage.farm.fleet.excused_stores()
        stage.settle()
        stage.fail_over()
        return excused

    assert [without("s0", 8) for _ in range(4)] == [{"s0"}, {"s0"}, set(), set()]
    assert (without(None, 2), without("s0", 15)) == (set(), {"s0"})


def lose(stage, prefix):
    for blobs in stage.disks.blobs.values():
        blobs -= {blob for blob in blobs if blob.startswith(prefix)}


async def test_a_slice_that_a_silent_store_may_have_is_recomputed_but_not_called_lost():
    stage = await ended(stores=4)
    lose(stage, "slices.1.")
    stage.give_up_on("s3")
    stage.farm.audits.add(stage.scan.id)
    await stage.turn()
    assert not stage.farm.losses.lost and stage.farm.losses.unreachable["g/a"].slices == 1
    assert stage.farm.catalog.restoring[stage.scan.id].unpublished == {1}


async def test_an_audit_counts_as_a_repair_while_it_makes_its_first_copies():
    stage, pending = await ended(), []
    copy = stage.disks.copy
    stage.disks.copy = lambda *asked: pending.append(stage.farm.upkeep.repairs_pending) or copy(*asked)
    stage.disks.blobs["s0"].clear()
    await stage.audit()
    assert pending and all(pending)


async def test_a_complete_scan_whose_record_went_with_a_damaged_ledger_keeps_that_blob():
    (stage := Upkeep()).finish(stage.scan)
    stage.write()
    stage.settle()
    del stage.ledger[f"data/{stage.scan.id}/records/runs/0"]
    stage.fail_over()
    stage.stores_report()
    await Caretaker(Term(stage.farm, stage.disks)).auditor.audit("g/a")
    assert len(stage.holders("slices.0")) == 2


async def test_a_scan_that_got_more_since_a_restore_is_not_called_archived_before_the_archive_has_that():
    stage, _ = restored_while_running(0, complete=False)
    stage.finish(stage.scan)
    stage.write()
    stage.farm.findings.ended_in_archive.add(stage.scan.id)
    await take_turns_until_archived(stage)
    assert stage.scan.header.in_archive
    assert {blob_name(slot, record.digest) for slot, record in stage.scan.records.items()} <= stage.disks.archive


async def test_a_manifest_of_another_history_does_not_stand_in_for_a_missing_one():
    stage, _ = restored_while_running(2, complete=False)
    stage.finish(stage.scan)
    stage.farm.catalog.compact(stage.scan)
    assert await stage.term.salvage.archived_manifest(stage.scan.header, stage.disks.archive)
    assert not await stage.term.salvage.other_manifest(stage.scan.header)


async def test_a_torn_write_of_a_running_scan_holds_up_no_drain():
    stage = Upkeep()
    stage.disks.blobs["s0"], stage.disks.marked["s0"] = {"flats.0.ab"}, {"flats.0.ab"}
    stage.farm.upkeep.draining_requested("s0", True)
    await stage.audit()
    assert stage.holders("flats") == ["s0", "s1", "s2"] and not stage.farm.losses.lost
    assert not await stage.caretaker.drainer._held_by("s0")


async def test_new_trouble_at_a_store_is_a_pending_repair_until_its_copies_have_been_compared():
    stage = await ended()
    audits = stage.farm.audits
    for fields, is_due in (({}, False), ({"trouble": "EIO"}, True), ({}, False), ({"takes_writes": False}, True)):
        stage.stores, audits.survey_due = stage.stores | fields, False
        stage.stores_report()
        stage.tick(0.1)
        assert bool(stage.farm.upkeep.repairs_pending) == is_due


async def test_a_drain_takes_along_the_leftovers_of_an_archived_scan_that_has_lost_a_frame():
    stage = await ended(archive_dir="/archive")
    stage.farm.upkeep.scan_archived(stage.scan)
    stage.farm.losses.found(stage.scan, ["flats/0"], [])
    stage.disks.blobs["s1"].clear()
    leftovers = set(stage.disks.blobs["s0"])
    stage.farm.upkeep.draining_requested("s0", True)
    assert list(await stage.caretaker.drainer._held_by("s0")) == ["g/a"]
    for _ in range(3):
        await stage.audit()
    assert not await stage.caretaker.drainer._held_by("s0")
    assert all(leftovers <= blobs for blobs in stage.disks.blobs.values())


async def test_a_scrub_that_has_waited_for_an_hour_does_not_rest_from_that(monkeypatch):
    stage = await ended()
    monkeypatch.setattr("slicefarm.coordinator.upkeep.scrubber.time", clock := Mock(**{"monotonic.return_value": 0}))
    monkeypatch.setattr(
        "slicefarm.coordinator.upkeep.scrubber.asyncio", Mock(sleep=(sleep := AsyncMock(side_effect=EOFError)))
    )

    async def shuffled(_):
        clock.monotonic.return_value += 3600
        yield "g/a", stage.scan.header

    stage.term.history.shuffled = shuffled
    with pytest.raises(EOFError):
        await stage.caretaker.scrubber._keep_scrubbing()
    assert sleep.await_args.args[0] < 20


async def test_a_scan_that_has_left_memory_still_says_that_its_archiving_is_held_up():
    stage = await ended()
    stage.farm.upkeep.archiving_tried(stage.scan.id, "It is full.")
    stage.farm.catalog.in_memory = lambda _: None
    assert "Archiving is held up. It is full." in stage.farm.statuses.stored(stage.scan.header).warnings


@pytest.mark.parametrize("absent", [(["flats/0"], []), ([], ["flats/0"])])
async def test_a_dead_store_may_have_the_last_copy_of_what_an_archived_scan_lacks(absent):
    stage = await ended(archive_dir="/archive")
    stage.farm.upkeep.scan_archived(stage.scan)
    stage.give_up_on("s0")
    stage.farm.upkeep.draining_requested("s0", True)
    for slots, relying in ((([], []), []), (absent, ["g/a"]), (([], []), [])):
        stage.farm.losses.found(stage.scan, *slots)
        while (found := await stage.caretaker.drainer._relying_on("s0")) is None:
            await stage.caretaker.surveyor.survey()
        assert list(found) == relying


async def test_a_new_leader_tries_the_stores_on_a_scan_that_it_finds_archived():
    stage = await ended(archive_dir="/archive")
    stage.farm.catalog.mark_archived(stage.scan)
    stage.disks.list_archive = AsyncMock(return_value={stage.scan.id, "f0f0"})
    await stage.caretaker.surveyor.look_at_archive()
    assert stage.farm.findings.archived_id == stage.scan.id


@pytest.mark.parametrize(
    ("is_marked", "second_read", "is_lost"),
    [(False, "works", False), (True, "works", False), (True, "gets no answer", False), (True, "fails", True)],
)
async def test_a_manifest_that_becomes_readable_during_its_audit_is_not_called_lost(is_marked, second_read, is_lost):
    stage = await ended()
    stage.term.scan = AsyncMock(side_effect=Problem(503, MANIFEST_MISSING, "No holder could read it."))
    for store in stage.holders("manifest") * is_marked:
        stage.disks.marked[store].add(blob_name("manifest/0", stage.scan.header.manifest.digest))
    if second_read != "works":
        stage.disks.verify = AsyncMock(return_value=[], side_effect=None if is_lost else unavailable("No answer."))
    await stage.caretaker.auditor.audit("g/a")
    assert len(stage.holders("manifest")) == 2
    assert list(stage.farm.losses.lost) == ["g/a"] * is_lost


async def test_a_scan_that_is_deleted_during_its_audit_is_not_taken_for_one_from_a_backup(caplog):
    stage = await ended()
    stage.disks.blobs["s0"].add("flats.7.abc")
    listed, stage.term.salvage.went_further = stage.disks.list_blobs, AsyncMock(return_value=True)

    async def delete_and_list(*asked):
        if stage.scan.header.phase != "deleted":
            stage.farm.lifecycle.scan_deleted(stage.scan)
        return await listed(*asked)

    stage.disks.list_blobs = delete_and_list
    await stage.caretaker.auditor.audit("g/a")
    assert stage.scan.header.phase == "deleted" and "from a backup" not in caplog.text


async def test_a_scan_that_is_deleted_while_it_is_archived_is_not_taken_for_one_from_a_backup(caplog):
    stage = await ended()
    stage.term.salvage.went_further = AsyncMock(return_value=True)
    stage.caretaker.archiver._checked[stage.scan.id] = {*stage.scan.records}
    stage.farm.lifecycle.scan_deleted(stage.scan)
    await stage.caretaker.archiver.take_a_round(stage.scan)
    assert "from a backup" not in caplog.text and not stage.disks.archive


@pytest.mark.parametrize("is_named", [False, True])
async def test_a_manifest_that_was_written_while_the_tail_was_open_is_replaced(is_named):
    (stage := Upkeep()).finish(scan := stage.scan)
    stage.write()
    scan.header = replace(scan.header, tail_s=None)
    await (stage.audit() if is_named else stage.term.manifests.require_first(scan))
    first = {blob for blob in stage.disks.blobs["s0"] | stage.disks.blobs["s1"] if blob.startswith("manifest")}
    stage.farm.tails._close(scan, 6, 6)
    await stage.audit()
    assert first and blob_name("manifest/0", scan.header.manifest.digest) not in first
    assert len(stage.holders("manifest")) == 2


@pytest.mark.parametrize("stores", [2, 3])
async def test_frames_that_are_copied_to_a_replaced_disk_are_described_anew(stores):
    stage = Upkeep(stores=stores)
    stage.save(stage.scan, ["flats/0"])
    stage.write()
    stage.disks.blobs["s1"].clear()
    await stage.audit()
    assert len(stage.holders("flats")) == len(stage.holders("winners")) == 2
