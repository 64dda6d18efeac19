"""A leader's work and memory do not grow with the scans that it has behind it."""

import asyncio
import contextlib
import gc
import json
from unittest.mock import AsyncMock

import msgspec
import pytest
from aiohttp.test_utils import make_mocked_request

from slicefarm.coordinator.api.listing import list_scans
from slicefarm.coordinator.api.public import delete_scan
from slicefarm.coordinator.core.farm import Farm
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.leadership import DeposedError, Standby
from slicefarm.coordinator.loading import Loader
from slicefarm.coordinator.term import Term
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.messages.stores import SavedFrames, StoreReport
from slicefarm.model.records import FORMAT, FORMAT_KEY, HEADERS_PREFIX, Header, Record, ScanKeys
from slicefarm.net.server import GROUP
from tests.coordinator import terms
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import ENGINE, HOLDERS, Stage, move_out, record_frames, settings

TINY = settings(rows=1, columns=8, angles=2)


@pytest.fixture(autouse=True)
def short_pages(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.core.indexes.NUMBERS_A_PAGE", 7)


def with_history(complete=0, stalled=0):
    """Its scans are named a/0, b/1, c/2, a/3 and so on, the stalled ones last."""
    stage = Stage()
    for number in range(complete + stalled):
        scan = stage.accept(f"{'abc'[number % 3]}/{number}", TINY)
        if number < complete:
            stage.finish(scan)
            stage.farm.catalog.compact(scan)
            move_out(stage.farm.catalog, stage.ledger, scan)
    stage.farm.time_passed(16)
    stage.wait(1)
    stage.settle()
    return stage


@contextlib.asynccontextmanager
async def leading(stage, ledger=None):
    ledger = ledger or MemoryLedger(stage.ledger)
    fence = await Standby(ledger, "coordinator", loader := Loader(ledger)).win()
    term = Term(Farm(stage.config, await loader.finish(fence), ENGINE, fence.term), fence, ledger, None, 0)
    loops = [asyncio.create_task(loop()) for loop in (term.keep_writing, term.keep_waking_stalled_scans)]
    try:
        yield term
    finally:
        for loop in loops:
            loop.cancel()


async def listed(term, query="", group=None):
    request = make_mocked_request("GET", f"/?{query}")
    request[GROUP] = group
    answer = json.loads((await list_scans(term, request)).body)
    return [status["name"] for status in answer["scans"]], answer["more"]


async def until(condition):
    async with asyncio.timeout(10):
        while not condition():
            await asyncio.sleep(0.01)


async def test_a_takeover_reads_nothing_of_stalled_and_ended_scans():
    stage = with_history(complete=30, stalled=30)
    running, stored_bytes = stage.accept("a/running", TINY), stage.farm.catalog.stored_bytes()
    stage.settle()
    async with leading(stage, ledger := MemoryLedger(stage.ledger)) as term:
        assert list(term.farm.catalog.open) == [running.id]
        assert term.farm.catalog.stored_bytes() == stored_bytes
        assert [term.farm.catalog.indexes.count(phase) for phase in ("complete", "stalled")] == [30, 30]
        assert all(running.id in key or "running" in key for key in ledger.served if key.count("/") > 1)


def test_memory_holds_only_a_few_scans_that_are_not_active():
    stage = with_history(complete=100, stalled=70)
    gc.collect()
    mine = [each for each in gc.get_objects() if isinstance(each, Scan) and each.settings is TINY]
    assert 0 < sum(stage.farm.catalog.in_memory(scan.id) is scan for scan in mine) < 60


async def test_lists_page_through_the_ledger_and_leave_out_deleted_scans(
    monkeypatch,
):
    monkeypatch.setattr("slicefarm.coordinator.upkeep.eraser.bury", AsyncMock())
    async with leading(with_history(complete=25, stalled=5)) as term:
        assert await listed(term, "match=13") == (["b/13"], False)
        for name in ("a/0", "b/13", "c/29"):
            group, _, number = name.partition("/")
            await delete_scan(term, make_mocked_request("DELETE", "/", match_info={"group": group, "name": number}))
        names = [f"{'abc'[n % 3]}/{n}" for n in reversed(range(30)) if n not in (0, 13, 29)]
        for group in (None, "b", "nobody"):
            for text in ("", "1", "B/2"):
                wanted = [name for name in names if group in (None, name[0]) and text.lower() in name]
                for skip, limit in ((0, 50), (0, 0), (3, 4), (6, 9), (26, 1), (40, 5)):
                    expected = wanted[skip : skip + limit], len(wanted) > skip + limit
                    assert await listed(term, f"skip={skip}&limit={limit}&match={text}", group) == expected
        assert not any(map(term.farm.catalog.entry, names))


async def test_a_survey_passes_over_archived_scans_without_reading_them():
    stage = with_history(complete=20)
    for number in range(1, 19):
        stage.farm.upkeep.scan_archived(
            stage.farm.catalog.in_memory(stage.farm.catalog.header(f"{'abc'[number % 3]}/{number}").id)
        )
    stage.settle()
    async with leading(stage, ledger := MemoryLedger(stage.ledger)) as term:
        assert [name async for name, _ in term.history.newest_first()] == ["b/19", "a/0"]
        assert {key for key in ledger.served if key.startswith(HEADERS_PREFIX)} == {"scans/b/19", "scans/a/0"}


@pytest.mark.parametrize("reported", [True, False])
async def test_a_stalled_scan_that_is_not_in_memory_resumes_when_a_frame_arrives(reported):
    stage = with_history(stalled=5)
    scan_id, record = stage.farm.catalog.header("b/1").id, Record("d", HOLDERS)
    async with leading(stage) as term:
        record_frames(stage.ledger, scan_id, {"flats/0": record})
        if reported:
            saved = [SavedFrames(scan_id, {"flats/0": record})]
            term.farm.store_reported(StoreReport(name="s0", boot="1", free_bytes=0, saved=saved))
        looking = asyncio.create_task(asyncio.sleep(0) if reported else term.keep_looking_at_stalled_scans())
        await until(lambda: term.farm.catalog.open)
        looking.cancel()
        assert [(scan.name, scan.status().saved_frames) for scan in term.farm.catalog.active()] == [("b/1", 1)]


async def test_a_list_calls_no_scan_stalled_that_has_a_new_frame_and_waits_to_be_loaded():
    stage, records = with_history(stalled=3), {"flats/0": Record("d", HOLDERS)}
    resumed, resent = (stage.farm.catalog.header(name).id for name in ("a/0", "b/1"))
    async with terms.next_term(stage) as term:
        saved = [SavedFrames(resumed, records, {"store": 1.0}), SavedFrames(resent, records)]
        term.farm.store_reported(StoreReport(name="s0", boot="1", free_bytes=0, saved=saved))
        states = {name: status["state"] for name, status in (await terms.listed(term)).items()}
    assert states == {"a/0": "acquiring", "b/1": "stalled", "c/2": "stalled"}


def test_a_group_with_too_many_stalled_scans_is_refused_until_it_ends_one(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.core.admitting.admission.MAX_STALLED_SCANS", 2)
    stage = with_history(stalled=4)
    with pytest.raises(Problem, match="'a' has 2 stalled scans"):
        stage.accept("a/more", TINY)
    stage.accept("b/more", TINY)
    stage.farm.lifecycle.scan_cancelled(stage.farm.catalog.in_memory(stage.farm.catalog.header("a/0").id))
    stage.accept("a/more", TINY)


async def test_a_migration_that_is_cut_short_is_begun_again(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.migration._SCANS_A_STEP", 4)
    stage, names = Stage(), [f"g/{number}" for number in range(10)]
    for number, name in enumerate(names):
        header = Header(f"{number:x}", "stalled", number + 1, ENGINE, format=2, size_bytes=100)
        stage.ledger[HEADERS_PREFIX + name] = msgspec.msgpack.encode(header)
        stage.ledger[ScanKeys(header.id).settings] = msgspec.msgpack.encode(TINY)

    class Failing(MemoryLedger):
        async def transact(self, **txn):
            if HEADERS_PREFIX + "g/6" in (txn.get("put") or {}):
                raise DeposedError
            return await super().transact(**txn)

    with pytest.raises(DeposedError):
        await leading(stage, Failing(stage.ledger)).__aenter__()
    assert msgspec.msgpack.decode(stage.ledger[HEADERS_PREFIX + "g/0"])["format"] == FORMAT  # 0.4.0 refuses this.
    async with leading(stage) as term:
        assert term.farm.catalog.stored_bytes() == {"g": 1000}
        assert await listed(term) == (names[::-1], False)


async def test_a_ledger_of_a_later_format_is_refused():
    stage = with_history(complete=1)
    stage.ledger[FORMAT_KEY] = msgspec.msgpack.encode(FORMAT + 1)
    with pytest.raises(Problem, match="Upgrade slicefarm"):
        await leading(stage).__aenter__()


async def test_readers_of_a_manifest_that_is_out_of_reach_share_one_attempt(monkeypatch):
    attempts = []

    async def read(_, scan_id, *__):
        attempts.append(scan_id)
        await asyncio.sleep(0.05)
        raise unavailable("No answer.")

    monkeypatch.setattr("slicefarm.blobs.manifests.ManifestReader.read", read)
    async with leading(with_history(complete=1)) as term:
        outcomes = await asyncio.gather(*(term.scan("a/0") for _ in range(20)), return_exceptions=True)
    assert [outcome.status for outcome in outcomes] == [503] * 20
    assert len(attempts) == 1


async def test_names_that_many_await_are_read_once_together_and_are_no_longer_free_once_taken():
    stage = with_history()
    async with leading(stage) as term:
        reads, headers = [], term.history.headers

        async def counted(names):
            reads.append(sorted(names))
            await asyncio.sleep(0)
            return await headers(names)

        term.history.headers = counted
        for _ in range(2):
            assert await asyncio.gather(*map(term.entry, 40 * ["a/soon", "b/soon"])) == [None] * 80
        assert reads == [["a/soon", "b/soon"]]
        term.farm.catalog.accept(Stage().accept("a/soon", TINY))
        assert "a/soon" not in term.farm.catalog.free_names and await term.entry("a/soon")
