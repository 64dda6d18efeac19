"""Asking the ledger about its scans, while no coordinator runs."""

import asyncio
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import msgspec

from slicefarm.ledger.client import open_ledger
from slicefarm.local.processes import Supervised
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem
from slicefarm.model.nodes import Node
from slicefarm.model.old_formats import (
    headers_in,
)
from slicefarm.model.records import ARCHIVE_KEY, HEADERS_PREFIX, Header

_TIMEOUT_S = 60


class Archived(NamedTuple):
    scans: dict[str, Header]
    identity: str | None
    """The name of the archive's identity file, which outlives a change of the secret."""


def ask_for_archived(config: ClusterConfig, ledgers: Supervised) -> Archived:
    """It waits for the ledgers to start."""
    deadline = time.monotonic() + _TIMEOUT_S
    with ThreadPoolExecutor(1) as thread:  # The caller may be inside an event loop already.
        while True:
            try:
                return thread.submit(asyncio.run, _read_archived(config)).result()
            except Problem as problem:
                ledgers.all_running()  # Raises with the log of one that has ended.
                if problem.code != "unavailable" or time.monotonic() > deadline:
                    raise


async def _read_archived(config: ClusterConfig) -> Archived:
    """Under a node's name, it would be kept waiting for the other nodes."""
    with tempfile.TemporaryDirectory() as folder:
        async with open_ledger(config, Node(name="up", port=1, data_dir=folder)) as ledger:
            headers = headers_in(await ledger.read_prefix(HEADERS_PREFIX))
            identity = (await ledger.transact(read=[ARCHIVE_KEY])).values.get(ARCHIVE_KEY)
    scans = {name: each for name, each in headers.items() if each.in_archive}
    return Archived(scans, msgspec.msgpack.decode(identity, type=str) if identity else None)
