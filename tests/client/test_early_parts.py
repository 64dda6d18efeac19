import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from slicefarm.blobs.batches import LABEL_HEADER
from slicefarm.blobs.slices import pack_sectors
from slicefarm.client.early import EarlyParts
from slicefarm.client.packed import Fetcher
from slicefarm.model.api import PartLink, PartLinks
from slicefarm.model.errors import unavailable

ROWS, PARTS = 20, 3


@pytest.mark.parametrize("fault", [None, "lacks one", "silent"])
async def test_a_reader_gets_many_parts_to_a_request_and_never_waits_for_one(fault):
    async def listed(after):
        return PartLinks(links[after:])

    async def ask(_, url, headers):
        asked.append(url)
        await asyncio.sleep(60 * (fault == "silent"))
        if not (names := [name for name in [url.split("/")[-1], *headers[LABEL_HEADER].split(",")] if name in blobs]):
            raise unavailable("None is here.")
        return SimpleNamespace(headers={LABEL_HEADER: ",".join(names)}, body=b"".join(map(blobs.get, names)))

    links, blobs, asked, digests = [], {}, [], {row: [""] for row in range(ROWS)}
    for row in [*range(ROWS)] * PARTS:
        part = pack_sectors(f"layers/{row}", [bytes([row] * 99)], 8, digests[row][-1])
        links.append(PartLink(row, part.digest, digests[row][-1], f"http://store-{row % 2}/{part.name}"))
        digests[row].append(part.digest)
        blobs[part.name] = part.blob
    expected = ["" if fault == "silent" else each[-1] for each in digests.values()]
    if fault == "lacks one":
        del blobs[f"layers.0.{digests[0][2]}"]
        expected[0] = digests[0][1]
    early = EarlyParts(listed, SimpleNamespace(ask=ask))
    with contextlib.closing(Fetcher(None, "g/a", "slices", 1)) as fetcher, contextlib.closing(early):
        early.follow(set(range(ROWS)), fetcher)
        await asyncio.sleep(0.6)
        assert [early.take(row).digest for row in range(ROWS)] == expected
    await asyncio.wait([early._task])
    assert len(asked) < ROWS
