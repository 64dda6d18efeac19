"""Small frames that a store handles together."""

import asyncio
from collections import Counter

import aiohttp

from slicefarm.client.access import load_access
from tests.system.farm import scan_path
from tests.system.scans import random_scan


def test_new_frames_beside_one_that_conflicts_are_each_called_new(farm):
    async def put(http, index, frame):
        async with http.put(f"{url}/projections/{index}", data=frame.tobytes()) as reply:
            return reply.status, reply.content_type, (await reply.json(content_type=None)).get("code")

    async def send():
        async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {load_access(farm.file).token}"}) as http:
            for first in range(1, 91, 9):
                await asyncio.gather(*(put(http, 0, frames[0]) for _ in range(10)))
                new = (put(http, index, frames[index]) for index in range(first, first + 9))
                answers.update(await asyncio.gather(*new, put(http, 0, frames[1])))

    farm.open(scan := random_scan(angles=100))
    frames, answers, url = scan.frames["projections"], Counter(), farm.ingest[0] + scan_path(scan.name)
    farm.ask("PUT", f"{scan_path(scan.name)}/projections/0", farm.ingest, data=frames[0].tobytes())
    asyncio.run(send())
    farm.ask("DELETE", scan_path(scan.name))
    given = {each for each in answers if each[0] != 503}
    assert given == {(201, "application/json", None), (409, "application/problem+json", "conflict")}
    assert answers[409, "application/problem+json", "conflict"] <= 10
