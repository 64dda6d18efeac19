"""Building the indexes before a leader serves: of a ledger of format 1 or 2, or of one that was rescued from damage.

Audits move the scans' values to blobs afterwards. The ledger is marked last, and until then a new leader starts over.
Earlier releases refuse it from the first write on, since that has a newer header.
"""

import logging
from collections import deque
from typing import get_args

import msgspec
from msgspec.structs import replace

from slicefarm.coordinator.core.indexes import Indexes
from slicefarm.coordinator.core.writes import FORMAT_MARK, Write, take_batch
from slicefarm.coordinator.history import read_keys
from slicefarm.coordinator.leadership import Fence
from slicefarm.ledger.client import Ledger
from slicefarm.ledger.protocol import RESCUED_KEY
from slicefarm.model.old_formats import (
    headers_in,
    summary_key,
    with_summary,
)
from slicefarm.model.records import (
    ACTIVE_PREFIX,
    ENDED_PREFIX,
    FORMAT,
    HEADERS_PREFIX,
    LOST_PREFIX,
    NAMES_PREFIX,
    OPEN,
    STALLED_PREFIX,
    TOTALS_PREFIX,
    ListName,
    ScanKeys,
)

log = logging.getLogger(__name__)

_SCANS_A_STEP = 500


async def build_indexes(ledger: Ledger, fence: Fence) -> None:
    if is_rescued := await fence.keep_during(read_keys(ledger, [RESCUED_KEY])):
        await _clear_indexes(ledger, fence)
    headers = list(headers_in(await fence.keep_during(ledger.read_prefix(HEADERS_PREFIX))).items())
    log.info("Indexing %d scans for format %d.", len(headers), FORMAT, extra={"event": "migrating"})
    indexes, writes = Indexes({}), deque[Write]()
    for first in range(0, len(headers), _SCANS_A_STEP):
        some = headers[first : first + _SCANS_A_STEP]
        summaries = await fence.keep_during(read_keys(ledger, [summary_key(h) for _, h in some]))
        for name, header in some:
            indexed = with_summary(header, summaries.get(summary_key(header)))
            rechecked = replace(header, layout=None)  # So an audit loads it.
            writes.append(Write(*indexes.change(name, None, rechecked if header.number else indexed)))
            if is_rescued and not (header.ended or header.rerun_of):
                writes.append(Write({ScanKeys(header.id).open: OPEN}))
        while writes:
            await fence.commit(take_batch(writes))
    losses = await fence.keep_during(ledger.read_prefix(LOST_PREFIX))
    nameless = losses.keys() - {f"{LOST_PREFIX}{name}/" for name, _ in headers}
    await fence.commit(Write(FORMAT_MARK, [RESCUED_KEY, *sorted(nameless)]))


async def _clear_indexes(ledger: Ledger, fence: Fence) -> None:
    """Some of them have a copy of each header, which replaces one that is gone."""
    for index in (copies := [ACTIVE_PREFIX, STALLED_PREFIX, ENDED_PREFIX]):
        for name, header in headers_in(await fence.keep_during(ledger.read_prefix(index))).items():
            await fence.commit(Write({HEADERS_PREFIX + name: msgspec.msgpack.encode(header)}))
    lists = [f"{name}/" for name in get_args(ListName)]
    await fence.commit(Write({}, [*copies, *lists, NAMES_PREFIX, TOTALS_PREFIX]))
