"""Changes to etcd's members, each announced in the ledger itself before it is made.

So every copy of the ledger names all who could have voted for the next write, and two removals cannot both count on
the seat that the other takes away.
"""

import logging
from collections.abc import Mapping

import msgspec

from slicefarm.ledger.etcd import gateway as etcd
from slicefarm.ledger.etcd import rules
from slicefarm.ledger.etcd.gateway import Gateway, only
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.layout import ROSTER, Roster, roster_in, sealed_put
from slicefarm.ledger.protocol import Seat
from slicefarm.model.errors import unavailable

log = logging.getLogger(__name__)


class Membership:
    def __init__(self, gateway: Gateway, owners: Mapping[str, str]) -> None:
        self._gateway, self._keyspace, self._owners = gateway, Keyspace(gateway), owners

    async def add_learner(self, peer_url: str) -> None:
        self._owner_of(peer_url)
        await self._gateway.add_learner(peer_url)

    async def enrol(self, seat_id: int) -> None:
        """A seat may be promoted only after this has returned."""
        roster, seats, unchanged = await self._read()
        names = {seat.id: self._owner_of(seat.peer_url) for seat in seats if seat.id == seat_id}
        if not names:
            raise unavailable("The seat has been removed.")
        await self._write(Roster(roster.names | names, roster.leaving, _voting(seats)), unchanged)

    async def promote(self, seat_id: int) -> None:
        await self._gateway.promote(seat_id)

    async def remove(self, seat_id: int) -> None:
        roster, seats, unchanged = await self._read()
        if seat_id not in roster.leaving:
            if not rules.may_remove(seat_id, seats, roster.leaving):
                raise unavailable("Too few voters would be left.")
            await self._write(Roster(roster.names, roster.leaving | {seat_id}, _voting(seats)), unchanged)
        await self._gateway.remove(seat_id)

    async def finish_removals(self) -> None:
        """Removes the seats that were announced, and takes those that are gone off the roster."""
        if not roster_in((await self._gateway.read_own_copy(only(ROSTER))).kvs).leaving:
            return
        roster, seats, unchanged = await self._read()
        for seat in seats:
            if seat.id in roster.leaving:
                await self._gateway.remove(seat.id)
        names = {seat_id: name for seat_id, name in roster.names.items() if seat_id not in roster.leaving}
        await self._write(Roster(names, voting=roster.voting - roster.leaving), unchanged)
        log.info("The voters are now %s.", ", ".join(sorted(names.values())))

    def _owner_of(self, peer_url: str) -> str:
        if peer_url not in self._owners:
            raise unavailable(f"Another member's configuration lists no ledger at {peer_url}. Give all the same one.")
        return self._owners[peer_url]

    async def _read(self) -> tuple[Roster, list[Seat], etcd.Json]:
        """The roster, seats that are no older than it, and the condition that it is still the same."""
        records = (await self._keyspace.commit([etcd.get(only(ROSTER))])).records
        unchanged = etcd.modified(only(ROSTER), "LESS", 1 + (records[0].mod_revision if records else 0))
        return roster_in(records), await self._gateway.seats(), unchanged

    async def _write(self, roster: Roster, unchanged: etcd.Json) -> None:
        step = etcd.nest([unchanged], [sealed_put(ROSTER, msgspec.msgpack.encode(roster))])
        if not (await self._keyspace.commit_durably([step])).nested[0].succeeded:
            raise unavailable("Another change of members came first.")


def _voting(seats: list[Seat]) -> frozenset[int]:
    return frozenset(seat.id for seat in seats if seat.votes)
