"""Bringing a ledger of format 1 or 2 to the present one, before its first leader serves.

This builds the indexes. Audits move the scans' values to blobs afterwards. The format is marked last, and until then a
new leader starts over. Earlier releases refuse the ledger from the first write on, since that has a newer header.
"""

import logging
from collections import deque

import msgspec
from msgspec.structs import replace

from slicefarm.coordinator.core.catalog import FORMAT_MARK, Write, take_batch
from slicefarm.coordinator.core.indexes import Indexes
from slicefarm.coordinator.history import read_keys
from slicefarm.coordinator.leadership import Fence
from slicefarm.ledger.client import Ledger
from slicefarm.model.api import ScanStatus
from slicefarm.model.records import FORMAT, HEADERS_PREFIX, ScanKeys, headers_in

log = logging.getLogger(__name__)

_SCANS_A_STEP = 500


async def build_indexes(ledger: Ledger, fence: Fence) -> None:
    headers = list(headers_in(await fence.keep_during(ledger.read_prefix(HEADERS_PREFIX))).items())
    log.info("Indexing %d scans for format %d.", len(headers), FORMAT, extra={"event": "migrating"})
    indexes, writes = Indexes({}), deque[Write]()
    for first in range(0, len(headers), _SCANS_A_STEP):
        some = headers[first : first + _SCANS_A_STEP]
        summaries = await fence.keep_during(read_keys(ledger, [ScanKeys(h.id).summary for _, h in some]))
        for name, header in some:
            stored = summaries.get(ScanKeys(header.id).summary)
            told = msgspec.msgpack.decode(stored, type=ScanStatus) if stored else None
            summary = told and replace(told, archive=header.archive, slice_columns=told.columns)
            indexed = replace(header, format=FORMAT, number=header.order, summary=summary)
            writes.append(Write(*indexes.change(name, None, indexed)))
        while writes:
            await fence.commit(take_batch(writes))
    await fence.commit(Write(FORMAT_MARK))
