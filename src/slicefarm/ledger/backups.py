"""What an operator asks of the ledger's members themselves: a backup, and to serve without a node that is gone."""

import asyncio
import tempfile
import time
from pathlib import Path
from typing import TypeVar

import aiohttp

from slicefarm.ledger.files import sync_directory, write_synced
from slicefarm.ledger.formats import stamp_folder
from slicefarm.ledger.protocol import EXCUSED, Request, Txn
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.nodes import LedgerNode
from slicefarm.model.paths import exists
from slicefarm.net.calls import call, greet, handshake_of, node_session

T = TypeVar("T")

BACKUP_PATH, WITHOUT_PATH = "/backup", "/without"
_BACKUP_S, _ANSWER_S = 600.0, 5.0
_STARTING_S, _AGAIN_S = 120.0, 0.25

Files = dict[str, bytes]
"""Those of a data_dir, by name."""


async def back_up(config: ClusterConfig, folder: Path) -> None:
    """The folder appears whole or not at all, and can be used as any member's data_dir."""
    if exists(folder):
        raise invalid(f"{folder} exists already. Give each backup a new folder.")
    async with node_session(config) as session:
        files = await _ask_any(session, config.ledgers, BACKUP_PATH, None, Files, _BACKUP_S)
        folder.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=folder.parent, prefix=f".{folder.name}-") as scratch:
            (draft := Path(scratch, "draft")).mkdir(mode=0o700)
            for name, content in files.items():
                write_synced(draft / Path(name).name, content)
            stamp_folder(draft, handshake_of(session).version)
            draft.rename(folder)
    sync_directory(folder.parent)


async def serve_without(config: ClusterConfig, names: list[str]) -> None:
    """Members, stores or coordinators. It waits for the other members to start and read their disks."""
    give_up_at = time.monotonic() + _STARTING_S
    others = [member for member in config.ledgers if member.name not in names]
    members = [member.name for member in config.ledgers if member.name in names]

    async def ask(path: str, asked: object) -> None:
        while True:
            try:
                await _ask_any(session, others, path, asked, object, _ANSWER_S)
                return
            except Problem as problem:
                if problem.code != "unavailable" or time.monotonic() > give_up_at:
                    raise
            await asyncio.sleep(_AGAIN_S)

    async with node_session(config) as session:
        if members:
            await ask(WITHOUT_PATH, members)
        for name in sorted({*names} - {*members}):
            await ask("/txn", Request(caller=EXCUSED + name, floor=0, round=0, txn=Txn()))


async def _ask_any(
    session: aiohttp.ClientSession, members: list[LedgerNode], path: str, asked: object, kind: type[T], within_s: float
) -> T:
    failure = invalid("No member of the ledger is left to ask.")
    for member in members:
        try:
            await greet(session, member.url, _ANSWER_S)
            return await call(session, member.url + path, asked, kind, within_s)
        except Problem as problem:
            if (failure := problem).status != 503:
                break
    raise failure
