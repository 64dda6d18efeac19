"""The ledger of a cluster on one machine: a SQLite file, synced before every answer.

SQLite's pages have no checksums, and a search through a damaged one just misses its key. So the whole file is checked
as it is read into SQLite's cache, which is never emptied, and no answer rests on a later read. A total of all records'
checksums, which each commit saves, shows pages that are sound but from different times.
"""

import asyncio
import contextlib
import logging
import secrets
import sqlite3
import struct
import time
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NoReturn

import msgspec
from aiohttp import web

from slicefarm.ledger.batching import Batcher
from slicefarm.ledger.checksums import DamagedError, checksum_in, seal, unseal
from slicefarm.ledger.files import place_aside, sync_directory, write_synced
from slicefarm.ledger.lineage import Lineage
from slicefarm.ledger.protocol import (
    ACCEPT_LOSS_FILE,
    ACCEPTER,
    MAX_BYTES,
    RESCUED_KEY,
    Applied,
    Reply,
    Request,
    Status,
    Superseded,
    Txn,
    key_range,
    loss_record,
    rolled_back,
)
from slicefarm.ledger.receipts import Receipt, is_put_back, next_receipt
from slicefarm.ledger.reserve import PIECE_BYTES, Reserve
from slicefarm.ledger.sqlite_rescue import sound_records
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.paths import exists
from slicefarm.model.records import LOSS_KEY
from slicefarm.net.loops import run_together

log = logging.getLogger(__name__)

_FILE = "ledger.sqlite"
_RESERVE_BYTES = 2 * PIECE_BYTES
_KEEP_ROOM_EVERY_S = 1.0
_TABLES = """
CREATE TABLE IF NOT EXISTS records (key BLOB PRIMARY KEY, sealed BLOB NOT NULL) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS callers (name TEXT PRIMARY KEY, stamp INTEGER NOT NULL, round INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS alarm (finder TEXT NOT NULL);
"""
_SETUP = f"""
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA cache_size = 1000000000;
{_TABLES}
"""
_REPLACE = "REPLACE INTO records VALUES (?, ?)"
_BETWEEN = "SELECT key, sealed FROM records WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
_CALLERS, _CALLER = b"\xff", struct.Struct("<QQ")
"""Each caller's stamp and round are a record beyond all keys. Up to 0.5.0 they were in `callers`, with no checksum."""
_LINEAGE, _TOTAL, _RECEIPT = 2 * _CALLERS, 3 * _CALLERS, 4 * _CALLERS
_DAMAGE = sqlite3.Error, DamagedError, UnicodeDecodeError


class _Database(sqlite3.Connection):
    data_dir: Path
    is_checked = False
    checksums = 0
    """The sum over all records but `_TOTAL`, as of the present transaction."""
    lineage = Lineage()
    """Of this run. It is saved with the run's first commit, so that a start needs no room."""
    is_lineage_saved = False
    last_stamp = 0


class SqliteLedger:
    def __init__(self, data_dir: Path) -> None:
        self._data_dir = data_dir
        self._commits: Batcher[Request, Reply] | None = None
        self._database: _Database | None = None
        self._thread, self._commits_s = ThreadPoolExecutor(1), deque[float](maxlen=4)

    def routes(self) -> list[web.RouteDef]:
        return []

    async def status(self, is_fresh: bool = False) -> Status:
        return Status(
            serving=self._commits is not None,
            commits=self._commits is not None,
            sync_s=min(self._commits_s, default=None),
        )

    async def apply(self, request: Request) -> Reply:
        if self._commits is None:
            raise unavailable("The ledger is starting.")
        return await self._commits.submit(request, request.may_wait_s)

    def lineage(self) -> Lineage:
        return self._opened().lineage

    async def stamps(self) -> dict[str, int]:
        return await asyncio.get_running_loop().run_in_executor(self._thread, _stamps_unless_alarmed, self._opened())

    async def backup(self) -> dict[str, bytes]:
        return {_FILE: await asyncio.get_running_loop().run_in_executor(self._thread, self._opened().serialize)}

    def _opened(self) -> _Database:
        if self._database is None:
            raise unavailable("The ledger is starting.")
        return self._database

    async def run(self) -> None:
        loop, reserve = asyncio.get_running_loop(), Reserve(self._data_dir)

        def commit(requests: list[Request]) -> list[Reply | Problem]:
            began, replies = time.monotonic(), _commit(database, requests)
            self._commits_s.append(time.monotonic() - began)
            if isinstance(replies[0], Problem):
                reserve.make_room(MAX_BYTES)  # In case that was the cause. The callers try again.
            return replies

        async def keep_room() -> NoReturn:
            while True:
                await reserve.tend(lambda: reserve.keep(_RESERVE_BYTES))
                await asyncio.sleep(_KEEP_ROOM_EVERY_S)
                await loop.run_in_executor(thread, _heed_operator, database)

        reserve.make_room(MAX_BYTES)
        # The thread is joined before the database is closed.
        with contextlib.closing(_open(self._data_dir)) as database, self._thread as thread:
            self._commits = Batcher(lambda requests: loop.run_in_executor(thread, commit, requests))
            self._database = database
            try:
                await run_together(self._commits.run(), keep_room())
            finally:
                self._database = None


def _open(data_dir: Path) -> _Database:
    path = data_dir / _FILE
    try:
        with contextlib.ExitStack() as on_failure:
            data_dir.mkdir(parents=True, exist_ok=True)
            sync_directory(data_dir.parent)
            if loss_accepted := exists(data_dir / ACCEPT_LOSS_FILE):
                _rescue_if_damaged(path)
            database = on_failure.enter_context(_connected(path))
            _prove_usable(database)
            _seal_callers(database)
            _begin_generation(database, data_dir)
            if loss_accepted:
                _accept_loss(database)
            on_failure.pop_all()
    except (OSError, *_DAMAGE) as error:
        # SQLite's message quotes a damaged schema, which need not be text any more.
        message = error.object.decode(errors="replace") if isinstance(error, UnicodeDecodeError) else str(error)
        advice = "Make room on its disk, or restore it into an empty data_dir."
        raise invalid(f"Cannot use the ledger {path}: {message.rstrip('.')}. {advice}") from error
    return database


def _connected(path: Path) -> contextlib.closing[_Database]:
    return contextlib.closing(sqlite3.connect(path, isolation_level=None, check_same_thread=False, factory=_Database))


def _prove_usable(database: _Database) -> None:
    database.executescript(_SETUP)
    # Only a request meets a damaged name of a column, or a header that forbids writing.
    database.execute("BEGIN IMMEDIATE")
    _answer(database, Request(caller="", floor=0, round=0, txn=Txn(read=["any"])))
    database.execute("ROLLBACK")
    _check(database)


def _rescue_if_damaged(path: Path) -> None:
    """Puts a file with the sound records in its place, and sets the damaged one aside."""
    with _connected(path) as damaged:
        with contextlib.suppress(*_DAMAGE):
            _prove_usable(damaged)
            return
        damaged.rollback()
        if not (records := sound_records(damaged)):
            raise DamagedError("None of its records can be read")
    records.pop(_TOTAL, None)
    records[RESCUED_KEY.encode()] = b""
    (draft := path.with_suffix(".draft")).unlink(missing_ok=True)
    with _connected(draft) as database:
        database.executescript(_TABLES)
        with _writing(database):
            _put(database, records)
    write_synced((place := place_aside(path.parent)) / path.name, path.read_bytes())
    if exists(wal := path.with_name(f"{path.name}-wal")):
        wal.rename(place / wal.name)
    sync_directory(place)
    sync_directory(path.parent)
    draft.replace(path)
    sync_directory(path.parent)
    log.warning("Kept %d sound records of a damaged ledger, which is set aside in %s.", len(records), place)


@contextlib.contextmanager
def _writing(database: _Database) -> Iterator[None]:
    with database:
        database.execute("BEGIN IMMEDIATE")
        yield
        database.execute(_REPLACE, [_TOTAL, seal(_TOTAL, _total(database.checksums))])


def _total(checksums: int) -> bytes:
    return (checksums % 2**64).to_bytes(8)


def _seal_callers(database: _Database) -> None:
    if callers := database.execute("SELECT name, stamp, round FROM callers").fetchall():
        with _writing(database):
            _put(database, {_CALLERS + name.encode(): _CALLER.pack(*numbers) for name, *numbers in callers})
            database.execute("DELETE FROM callers WHERE name IS NOT NULL")


def _begin_generation(database: _Database, data_dir: Path) -> None:
    callers = _stamps(database)
    database.last_stamp = max(callers.values(), default=0)
    saved, token = _find(database, [_LINEAGE]).get(_LINEAGE), secrets.token_hex(8)
    previous = msgspec.msgpack.decode(saved, type=Lineage) if saved else Lineage()
    lineage = previous.continued(token, database.last_stamp) if saved or callers else Lineage(token)
    if (receipt := _saved_receipt(database)) and is_put_back(data_dir, receipt):
        lineage = lineage.from_disks_put_back()
    database.data_dir, database.lineage = data_dir, lineage


def _saved_receipt(database: _Database) -> Receipt | None:
    saved = _find(database, [_RECEIPT]).get(_RECEIPT)
    return msgspec.msgpack.decode(saved, type=Receipt) if saved else None


def _renew_receipt(database: _Database) -> None:
    with contextlib.suppress(OSError):  # The last one stands.
        _put(database, {_RECEIPT: msgspec.msgpack.encode(next_receipt(database.data_dir, _saved_receipt(database)))})


def _accept_loss(database: _Database) -> None:
    with _writing(database):
        _save_lineage(database)
        _renew_receipt(database)
        accepted = _CALLER.pack(database.last_stamp + 1, 0)
        _put(database, {LOSS_KEY.encode(): loss_record(), _CALLERS + ACCEPTER.encode(): accepted})
        database.execute("DELETE FROM alarm")
    (database.data_dir / ACCEPT_LOSS_FILE).unlink()
    log.warning("The operator has accepted any loss of data.")


def _heed_operator(database: _Database) -> None:
    """Only a start can rescue a damaged file, so the operator's word is then kept for that."""
    with contextlib.suppress(OSError, *_DAMAGE):
        if exists(database.data_dir / ACCEPT_LOSS_FILE):
            database.is_checked = False
            _check(database)
            try:
                _accept_loss(database)
            finally:
                database.is_checked = False  # A rollback leaves its sum of checksums wrong.


def _save_lineage(database: _Database) -> None:
    _put(database, {_LINEAGE: msgspec.msgpack.encode(database.lineage)})


def _check(database: _Database) -> None:
    if (verdict := database.execute("PRAGMA quick_check(1)").fetchone()[0]) != "ok":
        raise DamagedError(verdict)
    database.checksums = 0
    for key, sealed in database.execute("SELECT * FROM records"):
        if not (isinstance(key, bytes) and isinstance(sealed, bytes)):
            raise DamagedError("A record is of the wrong type.")
        unseal(key, sealed)
        database.checksums += checksum_in(sealed) * (key != _TOTAL)
    saved = _find(database, [_LINEAGE, _TOTAL])  # Up to 0.7.0, there were neither.
    if saved and saved.get(_TOTAL) != _total(database.checksums):
        raise DamagedError("Its pages are from different times, as when a backup is copied over a later `-wal` file.")
    database.is_checked = True


def _commit(database: _Database, requests: list[Request]) -> list[Reply | Problem]:
    try:
        if not database.is_checked:
            _check(database)
        with _writing(database):
            if not database.is_lineage_saved:
                _save_lineage(database)
            _renew_receipt(database)
            replies = [_answer(database, request) for request in requests]
        database.is_lineage_saved = True
        return replies
    except DamagedError as error:
        return [_damaged(error)] * len(requests)
    except sqlite3.Error as error:
        database.is_checked = False  # A rollback drops pages from the cache.
        log.error("The ledger cannot commit: %s", error)
        return [unavailable(f"The ledger cannot commit: {error}.")] * len(requests)


def _alarm(database: _Database) -> Problem | None:
    found = database.execute("SELECT finder FROM alarm").fetchone()
    return rolled_back(found[0]) if found else None


def _stamps(database: _Database) -> dict[str, int]:
    callers = database.execute(_BETWEEN, [_CALLERS, _LINEAGE, -1])
    return {key.removeprefix(_CALLERS).decode(): _CALLER.unpack(unseal(key, sealed))[0] for key, sealed in callers}


def _stamps_unless_alarmed(database: _Database) -> dict[str, int]:
    try:
        if alarm := _alarm(database):
            raise alarm
        return _stamps(database)
    except (DamagedError, sqlite3.Error) as error:
        raise unavailable(f"The ledger cannot be read: {error}") from error


def _answer(database: _Database, request: Request) -> Reply | Problem:
    if alarm := _alarm(database):
        return alarm
    try:
        known = _find(database, [caller := _CALLERS + request.caller.encode()]).get(caller)
        stamp, latest_round = _CALLER.unpack(known) if known else (0, 0)
        if stamp < request.floor:
            database.execute("INSERT INTO alarm VALUES (?)", [request.caller])
            return rolled_back(request.caller)
        if request.round < latest_round:
            return Superseded(latest_round)
        database.last_stamp += 1
        _put(database, {caller: _CALLER.pack(database.last_stamp, request.round)})
        return Applied(database.last_stamp, database.lineage.token, *_apply(database, request.txn))
    except DamagedError as error:
        return _damaged(error)


def _damaged(error: DamagedError) -> Problem:
    log.error("%s Restore the ledger's data_dir.", error)
    return Problem(503, "ledger_damaged", f"The ledger's disk is damaged. {error}")


def _apply(database: _Database, txn: Txn) -> tuple[bool, dict[str, bytes]]:
    found = _find(database, map(str.encode, txn.expect))
    if succeeded := all(found.get(key.encode()) == value for key, value in txn.expect.items()):
        for bounds in (key_range(prefix.encode()) for prefix in txn.delete_prefixes):
            database.checksums -= sum(checksum_in(sealed) for _, sealed in database.execute(_BETWEEN, [*bounds, -1]))
            database.execute("DELETE FROM records WHERE key >= ? AND key < ?", bounds)
        _put(database, {key.encode(): value for key, value in txn.put.items()})
    values = _find(database, map(str.encode, txn.read))
    if txn.page:
        bounds = txn.page.start.encode(), key_range(txn.page.prefix.encode())[1]
        values |= {key: unseal(key, sealed) for key, sealed in database.execute(_BETWEEN, [*bounds, txn.page.limit])}
    return succeeded, {key.decode(): value for key, value in values.items()}


def _put(database: _Database, records: dict[bytes, bytes]) -> None:
    rows = [(key, seal(key, value)) for key, value in records.items()]
    database.checksums += sum(checksum_in(new) for _, new in rows)
    database.checksums -= sum(checksum_in(old) for _, old in _rows(database, records))
    database.executemany(_REPLACE, rows)


def _find(database: _Database, keys: Iterable[bytes]) -> dict[bytes, bytes]:
    return {key: unseal(key, sealed) for key, sealed in _rows(database, keys)}


def _rows(database: _Database, keys: Iterable[bytes]) -> Iterator[tuple[bytes, bytes]]:
    return (row for key in keys for row in database.execute("SELECT key, sealed FROM records WHERE key = ?", [key]))
