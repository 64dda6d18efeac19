"""The checker's packed reads must show the judge what its plain reads do."""

import asyncio

import msgspec

from checker.history import Call, History
from checker.workload.client import Access, connect
from tests.system.scans import random_scan


def test_each_blob_of_a_packed_read_is_recorded_like_a_plain_read(farm):
    farm.run(scan := random_scan(rows=8, angles=12))
    access, packed, plain = msgspec.json.decode(farm.file.read_bytes(), type=Access), History(), History()

    async def read():
        async with connect(access, packed) as client:
            for kind in ("slices", "projections"):
                await client.insist(client.packed, scan.name, kind, range(8))
        async with connect(access, plain) as client:
            for number in range(8):
                await client.insist(client.slice, scan.name, number)
                await client.insist(client.frame, scan.name, f"projections/{number}")

    def seen(history):
        return {(c.action, c.row, c.frame, c.pixels, c.file, c.ok) for c in history.all(Call) if not c.unknown}

    asyncio.run(read())
    assert len(seen(packed)) > 2 and seen(packed) <= seen(plain)
