"""The leader's side of `model/epochs.py`: which scans the stores hold back until they are caught up."""

import asyncio
import contextlib
from typing import NoReturn

from slicefarm.coordinator.leadership import DeposedError
from slicefarm.coordinator.term import Term
from slicefarm.model.epochs import BEING_REVIVED, Epoch, caught_up_key
from slicefarm.model.errors import Problem
from slicefarm.model.records import LOSS_KEY, NAMES_PREFIX, Header, ScanKeys

_LOOK_EVERY_S, _NEXT_BEAT_S = 1.0, 0.25


async def keep_to_the_epoch(term: Term) -> NoReturn:
    """A running ledger can accept a loss too. The catalog must then be read again."""
    while True:
        await asyncio.sleep(_LOOK_EVERY_S)
        with contextlib.suppress(Problem):
            if not await is_in_the_epoch(term, _NEXT_BEAT_S):
                raise DeposedError("the ledger has accepted a loss")


async def is_in_the_epoch(term: Term, may_wait_s: float = 0) -> bool:
    found = (await term.ledger.transact(read=[LOSS_KEY], may_wait_s=may_wait_s)).values
    return Epoch.found_in(found).number == term.farm.catalog.indexes.epoch.number


async def hold_back(term: Term, scan_id: str) -> bool:
    """Before the ledger gets a scan that it had lost. False if it has that by now."""
    put = {caught_up_key(scan_id): BEING_REVIVED}
    return (await term.ledger.transact(expect={NAMES_PREFIX + scan_id: None}, put=put)).succeeded


async def is_held_back(term: Term, header: Header) -> bool:
    epoch, key = term.farm.catalog.indexes.epoch, caught_up_key(header.id)
    if header.epoch == epoch.number:
        return False
    return epoch.holds_back(header, (await term.ledger.transact(read=[key])).values.get(key))


async def let_go(term: Term, scan_id: str) -> None:
    """It has all that the stores know of it. Nothing is noted of one that takes no more frames."""
    await term.settle()
    key, epoch = ScanKeys(scan_id).open, term.farm.catalog.indexes.epoch
    while door := (await term.ledger.transact(read=[key])).values.get(key):
        if (await term.ledger.transact(expect={key: door}, put={caught_up_key(scan_id): epoch.encode()})).succeeded:
            return
