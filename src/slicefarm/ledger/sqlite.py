"""The ledger of a cluster on one machine: a SQLite file, synced before every answer."""

import asyncio
import contextlib
import logging
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NoReturn

from aiohttp import web

from slicefarm.ledger.batching import Batcher
from slicefarm.ledger.checksums import DamagedError, seal, unseal
from slicefarm.ledger.files import sync_directory
from slicefarm.ledger.protocol import (
    ACCEPT_LOSS_FILE,
    MAX_BYTES,
    PAGE_KEYS,
    Applied,
    Reply,
    Request,
    Status,
    Superseded,
    Txn,
    key_range,
    rolled_back,
)
from slicefarm.ledger.reserve import PIECE_BYTES, Reserve
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.paths import exists
from slicefarm.net.loops import run_together

log = logging.getLogger(__name__)

_RESERVE_BYTES = 2 * PIECE_BYTES
_KEEP_ROOM_EVERY_S = 1.0
_SETUP = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS records (key BLOB PRIMARY KEY, sealed BLOB NOT NULL) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS callers (name TEXT PRIMARY KEY, stamp INTEGER NOT NULL, round INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS alarm (finder TEXT NOT NULL);
"""


class SqliteLedger:
    def __init__(self, data_dir: Path) -> None:
        self._data_dir = data_dir
        self._commits: Batcher[Request, Reply] | None = None

    def routes(self) -> list[web.RouteDef]:
        return []

    async def status(self) -> Status:
        return Status(serving=self._commits is not None)

    async def apply(self, request: Request) -> Reply:
        if self._commits is None:
            raise unavailable("The ledger is starting.")
        return await self._commits.submit(request)

    async def run(self) -> None:
        loop, reserve = asyncio.get_running_loop(), Reserve(self._data_dir)

        def commit(requests: list[Request]) -> list[Reply | Problem]:
            replies = _commit(database, requests)
            if isinstance(replies[0], Problem):
                reserve.make_room(MAX_BYTES)  # In case that was the cause. The callers try again.
            return replies

        async def keep_room() -> NoReturn:
            while True:
                await reserve.tend(lambda: reserve.keep(_RESERVE_BYTES))
                await asyncio.sleep(_KEEP_ROOM_EVERY_S)

        reserve.make_room(MAX_BYTES)
        # The thread is joined before the database is closed.
        with contextlib.closing(_open(self._data_dir)) as database, ThreadPoolExecutor(1) as thread:
            self._commits = Batcher(lambda requests: loop.run_in_executor(thread, commit, requests))
            await run_together(self._commits.run(), keep_room())


def _open(data_dir: Path) -> sqlite3.Connection:
    path = data_dir / "ledger.sqlite"
    try:
        with contextlib.ExitStack() as on_failure:
            data_dir.mkdir(parents=True, exist_ok=True)
            sync_directory(data_dir.parent)
            database = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
            on_failure.callback(database.close)
            database.executescript(_SETUP)
            if (verdict := database.execute("PRAGMA quick_check(1)").fetchone()[0]) != "ok":
                raise sqlite3.DatabaseError(verdict)
            if exists(data_dir / ACCEPT_LOSS_FILE):
                database.execute("DELETE FROM alarm")
                (data_dir / ACCEPT_LOSS_FILE).unlink()
                log.warning("The operator has accepted any loss of data.")
            else:
                _audit(database)
            on_failure.pop_all()
    except (OSError, sqlite3.Error, DamagedError, UnicodeDecodeError) as error:
        # SQLite's message quotes a damaged schema, which need not be text any more.
        message = error.object.decode(errors="replace") if isinstance(error, UnicodeDecodeError) else str(error)
        cause = message.rstrip(".")
        raise invalid(f"Cannot use the ledger {path}: {cause}. Make room on its disk, or restore it.") from error
    return database


def _audit(database: sqlite3.Connection) -> None:
    """A record whose key is damaged is never found, so no later read would meet its checksum."""
    for key, sealed in database.execute("SELECT * FROM records"):
        if not (isinstance(key, bytes) and isinstance(sealed, bytes)):
            raise DamagedError("A record is of the wrong type.")
        unseal(key, sealed)
    # Only a request meets a damaged name of a column, or a header that forbids writing.
    database.execute("BEGIN IMMEDIATE")
    _answer(database, Request(caller="", floor=0, round=0, txn=Txn(read=["any"])))
    database.execute("ROLLBACK")


def _commit(database: sqlite3.Connection, requests: list[Request]) -> list[Reply | Problem]:
    try:
        with database:
            database.execute("BEGIN IMMEDIATE")
            return [_answer(database, request) for request in requests]
    except sqlite3.Error as error:
        log.error("The ledger cannot commit: %s", error)
        return [unavailable(f"The ledger cannot commit: {error}.")] * len(requests)


def _answer(database: sqlite3.Connection, request: Request) -> Reply | Problem:
    if alarm := database.execute("SELECT finder FROM alarm").fetchone():
        return rolled_back(alarm[0])
    known = database.execute("SELECT stamp, round FROM callers WHERE name = ?", [request.caller]).fetchone()
    stamp, latest_round = known or (0, 0)
    if stamp < request.floor:
        database.execute("INSERT INTO alarm VALUES (?)", [request.caller])
        return rolled_back(request.caller)
    if request.round < latest_round:
        return Superseded(latest_round)
    database.execute("REPLACE INTO callers VALUES (?, ?, ?)", [request.caller, stamp + 1, request.round])
    try:
        succeeded = _write(database, request.txn)
        return Applied(stamp + 1, succeeded, _read(database, request.txn))
    except DamagedError as error:
        log.error("%s Restore the ledger's data_dir.", error)
        return Problem(503, "ledger_damaged", f"The ledger's disk is damaged. {error}")


def _write(database: sqlite3.Connection, txn: Txn) -> bool:
    if any(_get(database, key) != value for key, value in txn.expect.items()):
        return False
    ranges = [key_range(prefix.encode()) for prefix in txn.delete_prefixes]
    database.executemany("DELETE FROM records WHERE key >= ? AND key < ?", ranges)
    records = [(key.encode(), seal(key.encode(), value)) for key, value in txn.put.items()]
    database.executemany("REPLACE INTO records VALUES (?, ?)", records)
    return True


def _read(database: sqlite3.Connection, txn: Txn) -> dict[str, bytes]:
    values = {key: value for key in txn.read if (value := _get(database, key)) is not None}
    if txn.page:
        bounds = [txn.page.start.encode(), key_range(txn.page.prefix.encode())[1], PAGE_KEYS]
        for key, sealed in database.execute(
            "SELECT * FROM records WHERE key >= ? AND key < ? ORDER BY key LIMIT ?", bounds
        ):
            values[key.decode()] = unseal(key, sealed)
    return values


def _get(database: sqlite3.Connection, key: str) -> bytes | None:
    row = database.execute("SELECT sealed FROM records WHERE key = ?", [key.encode()]).fetchone()
    return unseal(key.encode(), row[0]) if row else None
