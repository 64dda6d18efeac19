"""Upgrading the ledger before a leader serves, if it has an earlier format or was rescued from damage.

Formats 1 and 2 get their indexes, and audits move the scans' values to blobs afterwards. Scans that still take frames
have their records folded into blocks. The ledger is marked last, and until then a new leader starts over.
"""

import asyncio
import logging
from collections import ChainMap, deque
from typing import get_args

import msgspec
from msgspec.structs import replace

from slicefarm.coordinator.core.indexes import Indexes
from slicefarm.coordinator.core.writes import FORMAT_MARK, Write, take_batch
from slicefarm.coordinator.history import read_keys
from slicefarm.coordinator.leadership import Fence
from slicefarm.ledger.client import Ledger
from slicefarm.ledger.protocol import RESCUED_KEY
from slicefarm.model.blocks import Block
from slicefarm.model.events import EVENTS_PREFIX
from slicefarm.model.old_formats import (
    headers_in,
    summary_key,
    with_summary,
)
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import (
    ACTIVE_PREFIX,
    ENDED_PREFIX,
    FORMAT,
    FORMAT_KEY,
    HEADERS_PREFIX,
    LOST_PREFIX,
    NAMES_PREFIX,
    OPEN,
    STALLED_PREFIX,
    TOTALS_PREFIX,
    UNFOLDED,
    ListName,
    ScanKeys,
    Totals,
)

log = logging.getLogger(__name__)

_SCANS_A_STEP, _FOLDED_A_STEP = 500, 8


async def upgrade(ledger: Ledger, fence: Fence) -> None:
    marks = await fence.keep_during(read_keys(ledger, [FORMAT_KEY, RESCUED_KEY]))
    if RESCUED_KEY in marks or FORMAT_KEY not in marks:
        await _build_indexes(ledger, fence, RESCUED_KEY in marks)
    for index in ACTIVE_PREFIX, STALLED_PREFIX:
        headers = list(headers_in(await fence.keep_during(ledger.read_prefix(index))).values())
        for first in range(0, len(headers), _FOLDED_A_STEP):
            reading = asyncio.gather(*(_folded(ledger, h.id) for h in headers[first : first + _FOLDED_A_STEP]))
            writes = deque(await fence.keep_during(reading))
            while writes:
                await fence.commit(take_batch(writes))
    await fence.commit(Write(FORMAT_MARK, [RESCUED_KEY]))


async def _folded(ledger: Ledger, scan_id: str) -> Write:
    """No store adds a frame until this write has landed, so a block that lacks a slot proves it free."""
    open_key, stored = ScanKeys(scan_id).open, RecordSet(scan_id)
    if await read_keys(ledger, [open_key]) != {open_key: UNFOLDED}:
        return Write({})
    parts = await asyncio.gather(*map(ledger.read_prefix, [stored.blocks, *stored.lone_frames]))

    def fold() -> dict[str, bytes]:
        frames = stored.records_in(ChainMap(*parts))
        return {key: Block(entries).encode() for key, entries in stored.entries_of(frames).items()}

    try:
        return Write(await asyncio.to_thread(fold) | {open_key: OPEN}, stored.lone_frames)
    except Exception:  # It would end this leader, and then each of the next.
        log.exception("The records of the scan with the id %s cannot be upgraded, so it takes no frames.", scan_id)
        return Write({})


async def _build_indexes(ledger: Ledger, fence: Fence, is_rescued: bool) -> None:
    if is_rescued:
        await _clear_indexes(ledger, fence)
    headers = list(headers_in(await fence.keep_during(ledger.read_prefix(HEADERS_PREFIX))).items())
    log.info("Indexing %d scans for format %d.", len(headers), FORMAT, extra={"event": "migrating"})
    indexes, writes = Indexes({}), deque[Write]()
    for key in sorted(await fence.keep_during(ledger.read_prefix(EVENTS_PREFIX))):  # The feed goes on where it was.
        _, _, group, seq = key.split("/")
        indexes.totals[group] = Totals(last_event=int(seq, 16))
    for first in range(0, len(headers), _SCANS_A_STEP):
        some = headers[first : first + _SCANS_A_STEP]
        summaries = await fence.keep_during(read_keys(ledger, [summary_key(h) for _, h in some]))
        for name, header in some:
            indexed = with_summary(header, summaries.get(summary_key(header)))
            rechecked = replace(header, layout=None)  # So an audit loads it.
            writes.append(Write(*indexes.index(name, None, rechecked if header.number else indexed)))
            if is_rescued and not (header.ended or header.rerun_of):
                writes.append(Write({ScanKeys(header.id).open: UNFOLDED}))
        while writes:
            await fence.commit(take_batch(writes))
    losses = await fence.keep_during(ledger.read_prefix(LOST_PREFIX))
    nameless = losses.keys() - {f"{LOST_PREFIX}{name}/" for name, _ in headers}
    await fence.commit(Write({}, sorted(nameless)))


async def _clear_indexes(ledger: Ledger, fence: Fence) -> None:
    """Some of them have a copy of each header, which replaces one that is gone."""
    for index in (copies := [ACTIVE_PREFIX, STALLED_PREFIX, ENDED_PREFIX]):
        for name, header in headers_in(await fence.keep_during(ledger.read_prefix(index))).items():
            await fence.commit(Write({HEADERS_PREFIX + name: msgspec.msgpack.encode(header)}))
    lists = [f"{name}/" for name in get_args(ListName)]
    await fence.commit(Write({}, [*copies, *lists, NAMES_PREFIX, TOTALS_PREFIX]))
