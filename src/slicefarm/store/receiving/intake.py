"""A store's way in: the guard, the gate, and the routes by which frames, copies and slices come."""

import contextlib
from collections.abc import Awaitable, Callable, Iterable

from aiohttp import web

from slicefarm.access.guard import Guard
from slicefarm.access.proofs import Proofs
from slicefarm.access.register import Register
from slicefarm.blobs.client import Stores
from slicefarm.ledger.client import Ledger
from slicefarm.model.config import ClusterConfig
from slicefarm.model.messages.stores import StoreOrders
from slicefarm.model.nodes import StoreNode
from slicefarm.net.accepting import most_open_files
from slicefarm.net.crowd import MOST_CLIENTS, Crowd
from slicefarm.net.front import Front
from slicefarm.net.keys import keys_of
from slicefarm.net.loops import run_together
from slicefarm.net.metrics import Meter
from slicefarm.net.openssl import answering
from slicefarm.net.server import checks, greeting_route
from slicefarm.net.threads import Threads, is_calm
from slicefarm.store.measuring.strain import Strain
from slicefarm.store.measuring.tally import Tally
from slicefarm.store.receiving.ingest import Ingest, TellPending
from slicefarm.store.receiving.lanes import Lanes
from slicefarm.store.receiving.receiver import Receiver
from slicefarm.store.receiving.urgency import Urgency
from slicefarm.store.saving.commits import Commit, Saved
from slicefarm.store.saving.copies import CopyWriter
from slicefarm.store.saving.drains import Marks
from slicefarm.store.saving.saver import Saver

_PACKER_THREADS = 16
"""They never touch the disk, so a store whose disk hangs still passes frames on."""
_FEW_CORES = 3
_PART_OF_THE_FILES = 1 / 2
"""For clients' connections."""


class Intake:
    def __init__(
        self,
        config: ClusterConfig,
        node: StoreNode,
        stores: Stores,
        ledger: Ledger,
        writer: CopyWriter,
        commit: Callable[[Commit], Awaitable[Saved]],
        meter: Meter,
        cores: int = 1,
        tell_pending: TellPending = lambda *_: None,
    ) -> None:
        self._stores, self.writer, self.meter = stores, writer, meter
        self.urgency, self.tally = Urgency(), Tally()
        self.strain = Strain(lambda: cores > _FEW_CORES and not is_calm())  # A late loop that is calm gets no core.
        meter.add(self.tally)
        self._lanes = lanes = Lanes(self.urgency, self.tally, self.strain)
        self.gate, self._saver = lanes.usual.gate, Saver(writer, commit, self.strain)
        self._packers, self._register, keys = Threads(_PACKER_THREADS), Register(ledger), keys_of(config, node)
        self._guard = Guard(keys, self._register, Proofs(ledger, keys.links).holder_of, stores.handshake)
        self.ingest = Ingest(ledger, self._saver, lanes, self.urgency, self.tally, self._packers, stores, tell_pending)
        self.receiver = Receiver(lanes, self.tally, writer, self._packers)
        self._crowd = Crowd(min(MOST_CLIENTS, int(_PART_OF_THE_FILES * most_open_files())))
        self.context = answering(node, keys) if node.uses_tls else None

    def front(self, more_routes: Iterable[web.RouteDef]) -> Front:
        routes = [*self.ingest.routes(), *self.receiver.routes(), greeting_route(), *more_routes]
        return Front(routes, [self.meter.measure, *checks(self._guard)], self._crowd)

    def obey(self, orders: StoreOrders) -> None:
        self._stores.members.change(orders.members)
        self._stores.down, self._stores.crowded = set(orders.stores_down), orders.crowding
        self.urgency.hear(orders.order)
        self.writer.drains.hear(Marks(orders.draining, orders.sealed), orders.asked_s)

    async def run(self) -> None:
        with self._packers:
            async with contextlib.aclosing(self._register):
                await run_together(self._saver.run(), self._lanes.run())
