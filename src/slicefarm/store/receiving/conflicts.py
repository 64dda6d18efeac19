"""Telling the leader of refused projections that may be a second acquisition's.

A refusal is in the ledger before its sender hears of it. So the leader finds it, however late this store reports.
"""

import time
from collections import deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from weakref import WeakKeyDictionary

import msgspec

from slicefarm.blobs.sending import AS_STORED
from slicefarm.ledger.client import Ledger
from slicefarm.model.errors import Problem
from slicefarm.model.joining import MIXES_HEADER, NOTED_REFUSALS, REFUSED_RUN
from slicefarm.model.messages.stores import Conflict
from slicefarm.model.records import OPEN, ScanKeys
from slicefarm.net.connections import Connection
from slicefarm.store.measuring.heartbeat import Outbox


@dataclass
class _OldClient:
    """What one of its connections has done to the scan that it last sent to."""

    scan_id: str
    has_added: bool = False
    refused: deque[Conflict] = field(default_factory=lambda: deque(maxlen=REFUSED_RUN))


class Conflicts:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger, self.outbox = ledger, Outbox()
        self._old_clients = WeakKeyDictionary[Connection, _OldClient]()

    async def note(
        self,
        scan_id: str,
        headers: Mapping[str, str],
        adding: Iterable[Connection],
        refused: list[tuple[Connection, str]],
    ) -> None:
        """Of one request's projections: the connections that added some, and those that were refused a slot."""
        mixes, conflicts = headers.get(MIXES_HEADER), list[Conflict]()
        if mixes is None and headers.get("Content-Encoding") == AS_STORED:
            # The client of 0.9.0 compares by resending, so its refusals count only once it adds as well.
            clients = [self._old_client(connection, scan_id) for connection in set(adding)]
            for client in clients:
                client.has_added = True
            for connection, slot in refused:
                clients.append(client := self._old_client(connection, scan_id))
                client.refused.append(Conflict(scan_id, slot, self.outbox.now(), unix_s=time.time()))
            for client in (client for client in clients if client.has_added):
                conflicts += client.refused
                client.refused.clear()
        elif mixes != "0":
            conflicts = [Conflict(scan_id, slot, self.outbox.now(), mixes == "1", time.time()) for _, slot in refused]
        if conflicts:
            self.outbox.frames_refused(conflicts)
            keys = ScanKeys(scan_id)
            put = {f"{keys.refused}{it.index % NOTED_REFUSALS}": msgspec.msgpack.encode(it) for it in conflicts}
            try:
                await self._ledger.transact(expect={keys.open: OPEN}, put=put)
            except Problem as problem:
                if problem.status != 403:  # A ledger of 0.9.0 takes no such note.
                    raise

    def _old_client(self, connection: Connection, scan_id: str) -> _OldClient:
        if not (client := self._old_clients.get(connection)) or client.scan_id != scan_id:
            client = self._old_clients[connection] = _OldClient(scan_id)
        return client
