"""Deletes the scans that have expired."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator
from typing import NoReturn

from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.eraser import delete
from slicefarm.model.records import Header
from slicefarm.net.complaints import Complaints

log = logging.getLogger(__name__)

_REST_FACTOR = 20
"""A round rests so many times as long as it took."""
_LOOKS_A_LIFETIME, _LONGEST_GAP_S = 20, 600.0
_AGREED_WITHIN_S = 1.0


def is_due(term: Term, header: Header, after_s: float | None) -> bool:
    if not after_s:
        return False
    return term.farm.catalog.service.left_s(header, after_s) <= 0 and not term.farm.planner.is_in_use(header)


async def due(term: Term, after_s: float, group: str | None = None) -> AsyncIterator[tuple[str, Header]]:
    async for name, header in term.history.oldest_first(group):
        if is_due(term, header, after_s):
            yield name, header


async def keep_expiring(term: Term) -> NoReturn:
    complaints, agreement = Complaints(log), term.farm.catalog.retention

    def is_still_due(header: Header) -> bool:
        return is_due(term, header, agreement.in_force.delete_after_s)

    while True:
        while not (after_s := agreement.in_force.delete_after_s):
            await asyncio.sleep(_AGREED_WITHIN_S)
        began_s, names = time.monotonic(), list[str]()
        with complaints.noting("Cannot look for expired scans just now", Exception):
            names = [name async for name, _ in due(term, after_s)]
        rest_s = max(_REST_FACTOR * (time.monotonic() - began_s), min(after_s / _LOOKS_A_LIFETIME, _LONGEST_GAP_S))
        for name in names:
            with complaints.noting("Cannot delete an expired scan just now", Exception):
                await delete(term, name, "delete_after_s", only_if=is_still_due)
        await asyncio.sleep(rest_s)
