"""The receipts of the frames that this store has seen recorded, which it syncs before it acknowledges them.

Other pixels for the same slot may lie on stores that it knows nothing of, from a request that got no answer. If the
ledger is then lost, only a receipt tells which had won. Audits soon drop such rivals, so only the latest are kept.
"""

import asyncio
import contextlib
import logging
import os
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NoReturn

from aiohttp import web

from slicefarm.ledger.files import sync_directory
from slicefarm.model.errors import unavailable
from slicefarm.model.sidecars import RECEIPT_BYTES, receipt_of
from slicefarm.net.complaints import Complaints
from slicefarm.net.loops import wait_until_set
from slicefarm.net.server import message_response, read_message
from slicefarm.store.saving.commits import Commit, Saved

_FILE_BYTES = 4 << 20
_DISK_HANGS_AFTER_S = 0.5


class Receipts:
    def __init__(self, data_dir: Path, commit: Callable[[Commit], Awaitable[Saved]]) -> None:
        self._path, self._older, self._commit = data_dir / "receipts", data_dir / "receipts.old", commit
        self._unwritten, self._is_due, self._next_sync = bytearray(), asyncio.Event(), asyncio.Event()
        self._is_stuck = False

    def routes(self) -> list[web.RouteDef]:
        return [web.post("/receipts", self._look_up)]

    async def commit(self, commit: Commit) -> Saved:
        """A store whose disk fails or hangs still passes frames on, so it does without their receipts."""
        saved = await self._commit(commit)
        if saved.records and len(self._unwritten) < _FILE_BYTES:
            for slot, record in saved.records.items():
                self._unwritten += receipt_of(commit.scan_id, slot, record.digest, record.angle_deg)
            self._is_due.set()
            if not self._is_stuck:
                await wait_until_set(synced := self._next_sync, _DISK_HANGS_AFTER_S)
                self._is_stuck = not synced.is_set()
        return saved

    async def run(self) -> NoReturn:
        complaints = Complaints(logging.getLogger(__name__))
        while True:
            await self._is_due.wait()
            self._is_due.clear()
            receipts, self._unwritten = self._unwritten, bytearray()
            synced, self._next_sync = self._next_sync, asyncio.Event()
            with complaints.noting(f"Cannot save {self._path}", OSError):
                await asyncio.to_thread(self._append, receipts)
            self._is_stuck = False
            synced.set()

    def _append(self, receipts: bytearray) -> None:
        with contextlib.suppress(FileNotFoundError):
            if self._path.stat().st_size >= _FILE_BYTES:
                self._path.replace(self._older)
        with self._path.open("ab") as file:
            size_bytes = file.tell()
            file.write(bytes(-size_bytes % RECEIPT_BYTES) + receipts)  # The last may be torn.
            file.flush()
            os.fdatasync(file)
        if not size_bytes:
            sync_directory(self._path.parent)

    async def _look_up(self, request: web.Request) -> web.Response:
        try:
            return message_response(await asyncio.to_thread(self.among, await read_message(request, set[bytes])))
        except OSError as error:
            raise unavailable(f"Cannot read {self._path}: {error.strerror}.") from error

    def among(self, sought: set[bytes]) -> set[bytes]:
        found = set[bytes]()
        for path in (self._path, self._older):
            with contextlib.suppress(FileNotFoundError):
                kept = path.read_bytes()
                found |= sought.intersection(kept[at : at + RECEIPT_BYTES] for at in range(0, len(kept), RECEIPT_BYTES))
        return found
