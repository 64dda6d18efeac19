"""Frames that are saved together, on a real disk and a ledger in memory."""

import asyncio
from types import SimpleNamespace

import pytest

from slicefarm.blobs.batches import MOST_BLOBS
from slicefarm.blobs.client import Stores
from slicefarm.blobs.sending import Frame
from slicefarm.ledger.protocol import MAX_ADDING_KEYS
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import OPEN, UNFOLDED, Record, ScanKeys
from slicefarm.net.loops import run_together
from slicefarm.net.threads import Threads
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.measuring.heartbeat import Outbox
from slicefarm.store.measuring.strain import Strain
from slicefarm.store.saving.commits import Commit, Committer
from slicefarm.store.saving.copies import CopyWriter
from slicefarm.store.saving.saver import Saver
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import HOLDERS, config
from tests.store.test_copies import no_drains


class RecordingPeers(Stores):
    def __init__(self, cluster):
        super().__init__(None, cluster, "tier")
        self.batches = []

    async def put_copy(self, store, scan_id, batch):
        if scan_id == "bad":
            raise unavailable("No room.")
        self.batches.append((store, scan_id, list(batch.blobs)))


class Store:
    def __init__(self, folder, pool):
        self.disk, self.peers = Disk(folder, lambda _: None, lambda _: None), RecordingPeers(cluster := config())
        self.ledger, self.outbox, self.strain = MemoryLedger(), Outbox(), Strain()
        self.committer = Committer(self.ledger, self.outbox, cluster.membership)
        self.saver = Saver(
            CopyWriter(cluster.stores[0], self.disk, self.peers, no_drains(), pool), self.committer.commit, self.strain
        )

    async def save(self, *frames):
        async def save(scan_id, index, digest):
            try:
                saved = await self.saver.save(scan_id, [Frame(slot := f"flats/{index}", digest, b"blob")])
            except Problem as problem:
                return problem
            return SimpleNamespace(
                first=saved.records.get(slot), created=saved.claim([slot]), scan_is_open=saved.scan_is_open
            )

        return await asyncio.gather(*(save(*frame) for frame in frames))

    async def records(self, scan_id):
        return RecordSet(scan_id).records_in(await self.ledger.read_prefix(RecordSet(scan_id).prefix))


@pytest.fixture
async def store(tmp_path):
    with Threads(2) as pool:
        store = Store(tmp_path, pool)
        await store.ledger.transact(put={ScanKeys(scan_id).open: OPEN for scan_id in ("5c", "6d", "bad")})
        running = asyncio.create_task(run_together(store.saver.run(), store.committer.run()))
        await asyncio.sleep(0)
        yield store
        running.cancel()


async def test_small_frames_share_batches_by_scan_and_each_is_on_both_holders_of_its_record(store):
    frames = [(scan_id, index, "abc") for index in range(70) for scan_id in ("5c", "6d", "bad")]
    outcomes = await store.save(*frames)
    assert {refusal.status for refusal in outcomes[2::3]} == {503} and not await store.records("bad")
    for (scan_id, index, _), saved in zip(frames, outcomes, strict=True):
        if scan_id != "bad":
            name, (here, there) = f"flats.{index}.abc", sorted(saved.first.holders)
            assert saved.created and (await store.records(scan_id))[f"flats/{index}"] == saved.first
            assert here == "s0" and name in store.disk.names(scan_id)
            assert any(batch[:2] == (there, scan_id) and name in batch[2] for batch in store.peers.batches)
    assert sorted(len(names) for _, _, names in store.peers.batches) == [6, 6, MOST_BLOBS, MOST_BLOBS]
    assert sum(len(saved.records) for saved in store.outbox.saved) == 140


async def test_frames_that_a_strained_store_takes_in_one_by_one_still_share_a_batch(store):
    for _ in range(100):
        store.strain.note(0.04)

    async def save(index):
        await asyncio.sleep(0.02 * index)
        await store.saver.save("5c", [Frame(f"flats/{index}", "aa", b"blob")])  # No task, which a stall would put last.

    await asyncio.gather(*map(save, range(4)))
    assert [len(names) for _, _, names in store.peers.batches] == [4]


async def test_the_first_record_wins_within_a_batch_and_against_an_earlier_one_and_spares_the_others(store):
    await store.save(("5c", 0, "aa"))
    outcomes = await store.save(("5c", 0, "bb"), ("5c", 1, "cc"), ("5c", 1, "dd"), ("5c", 1, "cc"), ("5c", 2, "ee"))
    answers = [(saved.first.digest, saved.created) for saved in outcomes]
    assert answers == [("aa", False), ("cc", True), ("cc", False), ("cc", False), ("ee", True)]
    assert [record.digest for _, record in sorted((await store.records("5c")).items())] == ["aa", "cc", "ee"]


async def test_a_scan_that_has_ended_gets_no_record(store):
    await store.save(("5c", 0, "aa"))
    await store.ledger.transact(delete_prefixes=[ScanKeys("5c").open])
    old, new = await store.save(("5c", 0, "aa"), ("5c", 1, "bb"))
    assert not (old.created or old.scan_is_open or new.first or new.scan_is_open)
    assert list(await store.records("5c")) == ["flats/0"]


async def test_commits_that_share_a_transaction_do_not_suffer_from_each_other(store):
    await store.save(("6d", 0, "aa"))
    asked = [("5c", 0, "bb"), ("6d", 0, "cc"), ("5c", 0, "dd"), ("ended", 0, "ee"), ("6d", 1, "ff")]
    commits = [Commit(scan_id, {f"flats/{index}": Record(digest, HOLDERS)}) for scan_id, index, digest in asked]
    outcomes = await asyncio.gather(*map(store.committer.commit, commits))
    found = [[record.digest for record in saved.records.values()] for saved in outcomes]
    winner = (await store.records("5c"))["flats/0"].digest
    assert found == [[winner], ["aa"], [winner], [], ["ff"]]
    assert sum(len(saved.created) for saved in outcomes) == 2
    assert [saved.scan_is_open for saved in outcomes] == [True, True, True, False, True]


async def test_resent_frames_cost_a_batch_no_more_calls_however_many_they_are(store):
    await store.save(*(("5c", index, "aa") for index in range(0, 40, 2)))
    calls, commits = len(store.ledger.history), [Commit("5c", {f"flats/{n}": Record("bb", HOLDERS)}) for n in range(40)]
    outcomes = await asyncio.gather(*map(store.committer.commit, commits))
    assert len(store.ledger.history) - calls == 1
    answers = [(*(record.digest for record in saved.records.values()), len(saved.created)) for saved in outcomes]
    assert answers == [("aa", 0), ("bb", 1)] * 20


async def test_a_frames_turn_ends_when_it_has_two_copies_and_it_is_saved_only_with_its_record(store):
    seen = []

    def written():
        seen.append((len(store.peers.batches), store.disk.names("5c"), list(store.outbox.saved)))

    saved = await store.saver.save("5c", [Frame("flats/0", "abc", b"blob")], written)
    assert [(copies, len(names), records) for copies, names, records in seen] == [(1, 1, [])]
    assert saved.records == await store.records("5c") != {}


def test_only_the_frames_of_a_scan_near_its_end_are_reported_at_once():
    outbox = Outbox()
    outbox.unhurried = frozenset(["long"])
    outbox.frames_saved("long", {"flats/0": Record("aa", HOLDERS)})
    assert not outbox.has_news.is_set()
    outbox.frames_saved("ending", {"flats/0": Record("aa", HOLDERS)})
    assert outbox.has_news.is_set()
    assert len(outbox.saved) == 2


async def test_a_scan_whose_records_are_not_in_blocks_yet_takes_no_frame_and_is_not_called_ended(store):
    await store.ledger.transact(put={ScanKeys("5c").open: UNFOLDED})
    waiting, other = await store.save(("5c", 0, "aa"), ("6d", 0, "aa"))
    assert (waiting.status, other.created, await store.records("5c")) == (503, True, {})


async def test_frames_from_more_blocks_than_a_transaction_holds_are_all_recorded(store):
    add, sizes = store.ledger.add, []
    store.ledger.add = lambda entries, expect, *_: sizes.append(len(entries) + len(expect)) or add(entries, expect)
    commits = [Commit("5c", {f"projections/{64 * n}": Record("aa", HOLDERS)}) for n in range(1200)]
    assert all(saved.created for saved in await asyncio.gather(*map(store.committer.commit, commits)))
    assert len(await store.records("5c")) == 1200 and max(sizes) <= MAX_ADDING_KEYS


def test_a_report_stays_small_however_long_no_coordinator_leads():
    outbox = Outbox()
    for first in range(0, 100_000, 5000):
        outbox.frames_saved("5c", {f"projections/{first + n}": Record("aa", HOLDERS) for n in range(5000)})
    saved = outbox.take_saved()
    assert len(saved) == 4 and "projections/99999" in saved[-1].records and not outbox.take_saved()


async def test_a_store_writes_only_so_far_ahead_of_a_ledger_that_does_not_answer(store, monkeypatch):
    monkeypatch.setattr("slicefarm.store.saving.saver._MOST_UNRECORDED", 2 * MOST_BLOBS)
    answers, add = asyncio.Event(), store.ledger.add

    async def slow_add(*arguments):
        await answers.wait()
        return await add(*arguments)

    store.ledger.add = slow_add
    saving = asyncio.create_task(store.save(*[("5c", index, "abc") for index in range(5 * MOST_BLOBS)]))
    await asyncio.sleep(5)
    assert sum(len(names) for _, _, names in store.peers.batches) == 2 * MOST_BLOBS
    answers.set()
    assert all(saved.created for saved in await saving)
