"""What a takeover reads, and when."""

import asyncio
import math
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from slicefarm.coordinator.core.farm import Farm
from slicefarm.coordinator.core.writes import Write
from slicefarm.coordinator.leadership import DeposedError, Standby
from slicefarm.coordinator.loading import Loader
from slicefarm.coordinator.node import _Coordinator
from slicefarm.coordinator.term import Term
from slicefarm.model.errors import unavailable
from slicefarm.model.recipe import CenterSearch
from slicefarm.model.records import ACTIVE_PREFIX, LEADER_KEY, Record, ScanKeys
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import ENGINE, Stage, settings


class Takeover:
    """Coordinator "old" has accepted a scan and gone silent."""

    async def prepare(self):
        self.stage = Stage()
        self.scan = self.stage.accept("g/a", settings())
        self.stage.settle()
        self.ledger = MemoryLedger(self.stage.ledger)
        self.old = await Standby(self.ledger, "old", loader := Loader(self.ledger)).win()
        loader.abandon()  # Or its reads would count as the new leader's.
        self.loader = Loader(self.ledger)
        return self

    async def win(self):
        return await Standby(self.ledger, "new", self.loader).win()

    def after_first_headers(self, happen):
        async def read_prefix(prefix, may_wait_s=0):
            values = await MemoryLedger.read_prefix(self.ledger, prefix)
            if prefix == ACTIVE_PREFIX:
                del self.ledger.read_prefix
                await happen()
            return values

        self.ledger.read_prefix = read_prefix


@pytest.fixture
async def takeover():
    return await Takeover().prepare()


async def test_a_standby_has_the_catalog_when_it_wins_without_another_call(takeover):
    fence = await takeover.win()
    calls = len(takeover.ledger.history)
    assert list((await takeover.loader.finish(fence)).open) == [takeover.scan.id]
    assert len(takeover.ledger.history) == calls


async def test_settings_that_a_standby_has_read_ahead_are_not_read_again(takeover, monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.loading._READ_AHEAD_S", 0)
    reading, key = asyncio.create_task(takeover.loader.keep_reading_settings()), ScanKeys(takeover.scan.id).settings
    while key not in takeover.ledger.served:
        await asyncio.sleep(0)
    reading.cancel()
    takeover.ledger.served.clear()
    takeover.stage.farm.catalog.record_search(takeover.scan, search := CenterSearch(center=3, spread=0))
    takeover.stage.farm.catalog.publish(takeover.scan, {5: Record("d5", ("s0", "s1"))})
    takeover.stage.settle()
    (scan,) = (await takeover.loader.finish(await takeover.win())).open.values()
    assert (scan.declared, scan.search, scan.records) == (takeover.scan.declared, search, takeover.scan.records)
    assert key not in takeover.ledger.served


async def test_a_leaders_write_during_the_head_start_is_not_missed(takeover):
    async def accept_another():
        takeover.stage.accept("g/b", settings())
        takeover.stage.settle()
        await takeover.old.commit(Write({}))

    takeover.after_first_headers(accept_another)
    catalog = await takeover.loader.finish(await takeover.win())
    assert sorted(scan.name for scan in catalog.open.values()) == ["g/a", "g/b"]


async def test_a_head_start_that_failed_is_begun_again(takeover):
    async def fail():
        raise unavailable("The ledger cannot be reached.")

    takeover.after_first_headers(fail)
    assert list((await takeover.loader.finish(await takeover.win())).open) == [takeover.scan.id]


async def test_a_reading_that_outlasts_the_claim_must_be_proved_by_a_later_write(takeover):
    won = asyncio.Event()
    takeover.after_first_headers(won.wait)
    fence = await takeover.win()
    takeover.ledger.values[LEADER_KEY] = b"another"
    won.set()
    await takeover.loader.begin()
    with pytest.raises(DeposedError):
        await takeover.loader.finish(fence)


async def test_a_scan_leaves_memory_only_once_its_writes_have_landed(takeover, monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.core.catalog._IDLE_SCANS_IN_MEMORY", 0)
    monkeypatch.setattr("slicefarm.coordinator.term._BEAT_S", 60)  # So only `settle` writes.
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
    takeover.stage.finish(takeover.scan)
    takeover.stage.settle()
    fence = await takeover.win()
    farm = Farm(takeover.stage.config, await takeover.loader.finish(fence), ENGINE, fence.term)
    term = Term(farm, fence, takeover.ledger, None, takeover.loader.began_at)
    writing, calls = asyncio.create_task(term.keep_writing()), len(takeover.ledger.history)

    scan = await term.scan("g/a")
    assert not takeover.ledger.history[calls]["put"]
    farm.catalog.compact(scan)
    del scan
    await asyncio.to_thread(int)  # Only then has the one thread, which built the scan, surely let go of it.
    assert farm.catalog.in_memory(takeover.scan.id).compacted
    await term.settle()
    assert not farm.catalog.in_memory(takeover.scan.id)
    assert (await term.scan("g/a")).compacted
    writing.cancel()


async def test_a_standby_is_no_spare_until_it_has_read_the_running_scans_settings(takeover):
    config, go_on = takeover.stage.config, asyncio.Event()
    standby = _Coordinator(config, config.coordinators[0].name, None, takeover.ledger)
    standby._standby.heard_at = math.inf

    async def could_lead():
        await asyncio.sleep(0.01)
        return msgspec.msgpack.decode((await standby._roll_caller.route().handler(None)).body)["could_lead"]

    takeover.after_first_headers(go_on.wait)
    reading = asyncio.create_task(standby._loader.keep_reading_settings())
    assert not await could_lead()
    go_on.set()
    async with asyncio.timeout(10):
        while not await could_lead():
            pass
    reading.cancel()
    assert ScanKeys(takeover.scan.id).settings in takeover.ledger.served
