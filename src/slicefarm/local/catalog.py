"""Asking the ledger about its scans, while no coordinator runs."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

from slicefarm.ledger.client import open_ledger
from slicefarm.local.processes import Supervised
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem
from slicefarm.model.records import HEADERS_PREFIX, Header, headers_in

_TIMEOUT_S = 60


def archived_scans(config: ClusterConfig, ledgers: Supervised) -> dict[str, Header]:
    """By name. It waits for the ledgers to start."""
    deadline = time.monotonic() + _TIMEOUT_S
    with ThreadPoolExecutor(1) as thread:  # The caller may be inside an event loop already.
        while True:
            try:
                return thread.submit(asyncio.run, _read_archived(config)).result()
            except Problem as problem:
                ledgers.all_running()  # Raises with the log of one that has ended.
                if problem.code != "unavailable" or time.monotonic() > deadline:
                    raise


async def _read_archived(config: ClusterConfig) -> dict[str, Header]:
    async with open_ledger(config, config.coordinators[0]) as ledger:
        headers = headers_in(await ledger.read_prefix(HEADERS_PREFIX))
    return {name: each for name, each in headers.items() if each.in_archive}
