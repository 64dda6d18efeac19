"""The ledger of a cluster on one machine: a SQLite file, synced before every answer."""

import asyncio
import contextlib
import itertools
import logging
import sqlite3
import struct
from collections.abc import Iterable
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
_FROM_KEY = "SELECT key, sealed FROM records WHERE key >= ? ORDER BY key LIMIT ?"
_BEFORE_KEY = "SELECT key, sealed FROM records WHERE key < ? ORDER BY key DESC LIMIT ?"
_CALLERS, _CALLER = b"\xff", struct.Struct("<QQ")
"""Each caller's stamp and round are a record beyond all keys. Up to 0.5.0 they were in `callers`, with no checksum."""


class _Database(sqlite3.Connection):
    loss_accepted = False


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


def _open(data_dir: Path) -> _Database:
    path = data_dir / "ledger.sqlite"
    try:
        with contextlib.ExitStack() as on_failure:
            data_dir.mkdir(parents=True, exist_ok=True)
            sync_directory(data_dir.parent)
            database = sqlite3.connect(path, isolation_level=None, check_same_thread=False, factory=_Database)
            on_failure.callback(database.close)
            database.executescript(_SETUP)
            if (verdict := database.execute("PRAGMA quick_check(1)").fetchone()[0]) != "ok":
                raise sqlite3.DatabaseError(verdict)
            _seal_callers(database)
            if exists(data_dir / ACCEPT_LOSS_FILE):
                database.loss_accepted = True
                _forget_damaged_callers(database)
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


def _seal_callers(database: _Database) -> None:
    with database:
        database.execute("BEGIN IMMEDIATE")
        callers = database.execute("SELECT name, stamp, round FROM callers").fetchall()
        _put(database, {_CALLERS + name.encode(): _CALLER.pack(*numbers) for name, *numbers in callers})
        database.execute("DELETE FROM callers WHERE name IS NOT NULL")


def _forget_damaged_callers(database: _Database) -> None:
    for key, sealed in database.execute(_FROM_KEY, [_CALLERS, -1]).fetchall():
        try:
            unseal(key, sealed)
        except DamagedError:
            database.execute("DELETE FROM records WHERE key = ?", [key])


def _audit(database: _Database) -> None:
    """Damage is reported at once, while there may still be a backup, and not when it is next read."""
    for key, sealed in database.execute("SELECT * FROM records"):
        if not (isinstance(key, bytes) and isinstance(sealed, bytes)):
            raise DamagedError("A record is of the wrong type.")
        unseal(key, sealed)
    # Only a request meets a damaged name of a column, or a header that forbids writing.
    database.execute("BEGIN IMMEDIATE")
    _answer(database, Request(caller="", floor=0, round=0, txn=Txn(read=["any"])))
    database.execute("ROLLBACK")


def _commit(database: _Database, requests: list[Request]) -> list[Reply | Problem]:
    try:
        with database:
            database.execute("BEGIN IMMEDIATE")
            return [_answer(database, request) for request in requests]
    except sqlite3.Error as error:
        log.error("The ledger cannot commit: %s", error)
        return [unavailable(f"The ledger cannot commit: {error}.")] * len(requests)


def _answer(database: _Database, request: Request) -> Reply | Problem:
    if alarm := database.execute("SELECT finder FROM alarm").fetchone():
        return rolled_back(alarm[0])
    try:
        known = _find(database, [caller := _CALLERS + request.caller.encode()]).get(caller)
        stamp, latest_round = _CALLER.unpack(known) if known else (0, 0)
        if stamp < request.floor:
            database.execute("INSERT INTO alarm VALUES (?)", [request.caller])
            return rolled_back(request.caller)
        if request.round < latest_round:
            return Superseded(latest_round)
        _put(database, {caller: _CALLER.pack(stamp + 1, request.round)})
        return Applied(stamp + 1, *_apply(database, request.txn))
    except DamagedError as error:
        log.error("%s Restore the ledger's data_dir.", error)
        return Problem(503, "ledger_damaged", f"The ledger's disk is damaged. {error}")


def _apply(database: _Database, txn: Txn) -> tuple[bool, dict[str, bytes]]:
    ranges = [key_range(prefix.encode()) for prefix in txn.delete_prefixes]
    named = map(str.encode, {*txn.expect, *txn.put, *txn.read})
    found = _find(database, itertools.chain(named, *ranges))
    if succeeded := all(found.get(key.encode()) == value for key, value in txn.expect.items()):
        database.executemany("DELETE FROM records WHERE key >= ? AND key < ?", ranges)
        _put(database, records := {key.encode(): value for key, value in txn.put.items()})
        found = _find(database, map(str.encode, txn.read)) if ranges else found | records
    values = {key: found[key.encode()] for key in txn.read if key.encode() in found}
    if txn.page:
        start, end = txn.page.start.encode(), key_range(txn.page.prefix.encode())[1]
        _find(database, [start])
        for key, sealed in database.execute(_FROM_KEY, [start, PAGE_KEYS]):
            if key >= end:
                _check_neighbour(database, key, sealed)  # A damaged key can look like the end.
                break
            values[key.decode()] = unseal(key, sealed)
    return succeeded, values


def _put(database: _Database, records: dict[bytes, bytes]) -> None:
    database.executemany("REPLACE INTO records VALUES (?, ?)", [(k, seal(k, value)) for k, value in records.items()])


def _find(database: _Database, keys: Iterable[bytes]) -> dict[bytes, bytes]:
    """A damaged key can lead a search astray. It has not, if the records on both sides of where it ends are sound.

    The other keys that lie between those two then need no search.
    """
    found, absent_until = {}, b""
    for key in sorted(keys):
        if key >= absent_until:
            following = database.execute(_FROM_KEY, [key, 1]).fetchall()
            absent_until = following[0][0] if following else b"\xff\xff"
            if absent_until == key:
                found[key] = unseal(*following[0])
            else:
                for neighbour in following + database.execute(_BEFORE_KEY, [key, 1]).fetchall():
                    _check_neighbour(database, *neighbour)
    return found


def _check_neighbour(database: _Database, key: bytes, sealed: bytes) -> None:
    if not database.loss_accepted:
        unseal(key, sealed)
