import asyncio

import pytest
from bluesky import RunEngine

from slicefarm import Client


@pytest.fixture
def engine():
    engine = RunEngine(loop=asyncio.new_event_loop(), context_managers=[])
    yield engine
    engine.loop.call_soon_threadsafe(engine.loop.stop)
    engine._th.join()
    engine.loop.close()


@pytest.fixture
def client(cluster_file):
    with Client.from_file(cluster_file) as opened:
        yield opened
