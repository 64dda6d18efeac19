"""A worker's part in measuring the link."""

import asyncio
from functools import partial

from slicefarm.blobs.client import Stores
from slicefarm.blobs.probing import timed
from slicefarm.model.messages.probes import LinkProbe, Probed


async def probe_link(order: LinkProbe, boot: str, stores: Stores) -> Probed:
    store = order.stores[boot]
    ways = [partial(stores.get_noise, store)] * order.fetching + [partial(stores.put_noise, store)] * order.returning
    results = await asyncio.gather(*(timed(order.probe, move) for move in ways))
    return Probed(sum(result.size_bytes for result in results), max(result.seconds for result in results))
