"""The receipts of recorded frames, which a store has two machines sync before it acknowledges those frames.

Other pixels for the same slot may lie on stores that it knows nothing of, from a request that got no answer. If the
ledger is then lost, only a receipt tells which had won. Only the latest are kept, since the leader soon turns them
into lists of winners, which last and move with the frames. A store tells a rebuild if it has dropped any.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from pathlib import Path
from typing import Any

from aiohttp import web

from slicefarm.blobs.client import Stores
from slicefarm.ledger.batching import Batcher
from slicefarm.ledger.files import appending
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.nodes import StoreNode
from slicefarm.model.paths import exists
from slicefarm.model.segments import outer_id
from slicefarm.model.sidecars import LEAST_KEPT_RECEIPTS, RECEIPT_BYTES, SOME_ARE_DROPPED, binding_receipt, receipt_of
from slicefarm.model.versions import SECOND_RECEIPTS
from slicefarm.net.complaints import Complaints
from slicefarm.net.hedging import Hedger
from slicefarm.net.loops import run_together
from slicefarm.net.paths import Paths
from slicefarm.net.server import message_response, read_message
from slicefarm.net.tasks import all_of
from slicefarm.store.saving.commits import Commit, Saved
from slicefarm.store.saving.copies import CopyWriter

_FILE_BYTES = LEAST_KEPT_RECEIPTS * RECEIPT_BYTES


class Receipts:
    def __init__(
        self,
        node: StoreNode,
        writer: CopyWriter,
        stores: Stores,
        commit: Callable[[Commit], Awaitable[Saved]],
        keep_mark: Callable[[], Coroutine[Any, Any, None]],
    ) -> None:
        self._keep_mark = keep_mark
        self._name, self._writer, self._stores, self._commit = node.name, writer, stores, commit
        self._path, self._older = Path(node.data_dir, "receipts"), Path(node.data_dir, "receipts.old")
        self._saves, self._appends = Batcher(self._save_all, overtake_after_s=0), Batcher(self._append_all)
        self._complaints = Complaints(logging.getLogger(__name__))
        self._hedger = Hedger(Paths(writer.suspects))  # What it learns has no say in where frames go.

    def routes(self) -> list[web.RouteDef]:
        return [web.post("/receipts", self._look_up), web.post("/second-receipts", self._keep_for_peer)]

    async def commit(self, commit: Commit) -> Saved:
        """Raises a 503 unless the receipts and the mark are saved. A resend has only those left to do."""
        saved = await self._commit(commit)
        each = [receipt_of(commit.scan_id, slot, it.digest, it.angle_deg) for slot, it in saved.records.items()]
        if commit.is_offer and saved.acquisition:  # Whoever has won, this store may list no more of its frames.
            each.append(binding_receipt(outer_id(commit.scan_id), saved.acquisition))
        if each:
            peer = min({*next(iter(commit.records.values())).holders} - {self._name})
            await all_of([self._saves.submit((b"".join(each), peer)), self._keep_mark()])
        return saved

    async def run(self) -> None:
        await run_together(self._saves.run(), self._appends.run())

    async def _save_all(self, batch: list[tuple[bytes, str]]) -> Sequence[Problem | None]:
        with self._complaints.noting("Cannot save the receipts of frames"):
            await self._save(b"".join(receipts for receipts, _ in batch), peer=batch[-1][1])
            return [None] * len(batch)
        return [unavailable("The frame's receipt could not be saved. Send it again.") for _ in batch]

    async def _save(self, receipts: bytes, peer: str) -> None:
        async def write(store: str) -> None:
            is_here = store == self._name
            await (self._appends.submit(receipts) if is_here else self._stores.keep_receipts(store, receipts))

        if self._stores.handshake.version < SECOND_RECEIPTS:
            await write(self._name)
        else:
            await self._writer.on_two(write, len(receipts), peer, self._hedger)

    async def _keep_for_peer(self, request: web.Request) -> web.Response:
        if len(receipts := await read_message(request, bytes)) % RECEIPT_BYTES:
            raise invalid(f"A receipt has {RECEIPT_BYTES} bytes.")
        await self._appends.submit(receipts)
        return message_response(None)

    async def _append_all(self, batch: list[bytes]) -> Sequence[Problem | None]:
        with self._complaints.noting(f"Cannot save {self._path}", OSError):
            await asyncio.to_thread(self._append, b"".join(batch))
            return [None] * len(batch)
        return [unavailable(f"Cannot save {self._path}.") for _ in batch]

    def _append(self, receipts: bytes) -> None:
        with contextlib.suppress(FileNotFoundError):
            if self._path.stat().st_size >= _FILE_BYTES:
                self._path.replace(self._older)
        with appending(self._path) as file:
            file.write(bytes(-file.tell() % RECEIPT_BYTES) + receipts)  # The last may be torn.

    async def _look_up(self, request: web.Request) -> web.Response:
        try:
            return message_response(await asyncio.to_thread(self.among, await read_message(request, set[bytes])))
        except OSError as error:
            raise unavailable(f"Cannot read {self._path}: {error.strerror}.") from error

    def among(self, sought: set[bytes]) -> set[bytes]:
        found = sought & {SOME_ARE_DROPPED} if exists(self._older) else set()
        for path in (self._path, self._older):
            with contextlib.suppress(FileNotFoundError):
                kept = path.read_bytes()
                found |= sought.intersection(kept[at : at + RECEIPT_BYTES] for at in range(0, len(kept), RECEIPT_BYTES))
        return found
