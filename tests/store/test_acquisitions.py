"""A scan's first frame binds it, at the stores and in the ledger."""

import pytest

from slicefarm.ledger.permissions import require_permitted
from slicefarm.ledger.protocol import Txn
from slicefarm.model.acquisitions import PREFIX, name_in, prefix_of
from slicefarm.model.errors import Problem
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import OPEN, Record, ScanKeys
from slicefarm.model.segments import frame_home
from slicefarm.store.measuring.heartbeat import Outbox
from slicefarm.store.saving.commits import Commit, Committer
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import HOLDERS, config

SCAN = "ab" * 8
KEYS, RECORD = ScanKeys(SCAN), Record("digest", HOLDERS)
BLOCKS = RecordSet(SCAN).entries_of({"flats/0": RECORD})


def commit(index, acquisition):
    """Each is in another segment of a series."""
    return Commit(frame_home(SCAN, slot := f"projections/{index * 8192}"), {slot: RECORD}, acquisition=acquisition)


async def saved(ledger, *commits):
    outcomes = await Committer(ledger, Outbox(), config().membership)._commit_all(list(commits))
    return [(bool(each.records), each.acquisition) for each in outcomes]


async def test_the_first_named_frame_binds_all_segments_at_all_stores_and_nameless_ones_pass():
    ledger = MemoryLedger({KEYS.open: OPEN})
    assert await saved(ledger, commit(0, None)) == [(True, None)]
    assert await saved(ledger, commit(1, "a"), commit(2, "b")) == [(True, "a"), (False, "a")]
    later = await saved(ledger, commit(3, "b"), commit(4, None), commit(5, "a"))
    assert later == [(False, "a"), (True, "a"), (True, "a")]
    assert await saved(ledger, commit(6, "b")) == [(False, "a")]
    assert len([key for key in ledger.values if "/blocks/" in key]) == 4


async def test_a_frame_that_is_not_recorded_binds_nothing():
    ledger = MemoryLedger({KEYS.open: OPEN + b" 5 1"})
    assert await saved(ledger, commit(1, "a")) == [(False, None)]
    assert await saved(ledger, commit(0, "b")) == [(True, "b")]


def test_a_store_may_claim_the_scan_that_it_adds_to():
    require_permitted("store", Txn(expect={KEYS.open: OPEN}, add=BLOCKS, claim={KEYS.acquisition: b"a"}))


@pytest.mark.parametrize(
    "more",
    [
        {"claim": {KEYS.search: b"a"}},
        {"claim": {ScanKeys("cd").acquisition: b"a"}},
        {"claim": {KEYS.acquisition: bytes(801)}},
        {"put": {KEYS.acquisition: b"a"}},
        {"put": {KEYS.settings: b"a"}},
    ],
)
def test_a_store_may_write_nothing_else(more):
    with pytest.raises(Problem, match="may not"):
        require_permitted("store", Txn(expect={KEYS.open: OPEN}, add=BLOCKS, **more))


@pytest.mark.parametrize("name", ["a", "..", "a/b %2F?#", "Prüfung 試料", "\U0001f9b7" * 200])
def test_any_text_goes_into_a_path(name):
    assert name_in(PREFIX.match(f"{prefix_of(name)}/v1/scans")[1]) == name


@pytest.mark.parametrize("name", ["", "a" * 201, "\ud800", True, 7])
def test_nothing_else_does(name):
    with pytest.raises(Problem, match="is a text"):
        prefix_of(name)


@pytest.mark.parametrize("encoded", ["A", "_w", "ü", "YWFh" * 70])
def test_a_path_that_was_made_up_is_refused(encoded):
    with pytest.raises(Problem, match="names no acquisition"):
        name_in(encoded)
