"""A store's notes of refused projections."""

import pytest

from slicefarm.ledger.permissions import require_permitted
from slicefarm.ledger.protocol import Txn
from slicefarm.model.errors import Problem
from slicefarm.model.records import OPEN, ScanKeys
from slicefarm.store.receiving.conflicts import Conflicts
from tests.coordinator.memory_ledger import MemoryLedger

KEYS = ScanKeys("ab")


async def test_refusals_take_a_few_places_in_the_ledger_while_their_scan_is_open():
    conflicts = Conflicts(ledger := MemoryLedger({KEYS.open: OPEN}))
    for scan_id in "ab", "cd":
        await conflicts.note(scan_id, {}, [], [(None, f"projections/{index}") for index in range(100)])
    notes = await ledger.read_prefix(KEYS.refused)
    assert len(notes) == 16 and not await ledger.read_prefix("data/cd/")
    require_permitted("store", Txn(expect={KEYS.open: OPEN}, put=notes))


@pytest.mark.parametrize(
    ("key", "size"), [(KEYS.settings, 1), (KEYS.refused + "16", 1), (KEYS.refused + "0", 600), ("data/cd/refused/0", 1)]
)
def test_a_store_may_put_nothing_else(key, size):
    with pytest.raises(Problem, match="may not"):
        require_permitted("store", Txn(expect={KEYS.open: OPEN}, put={key: bytes(size)}))
