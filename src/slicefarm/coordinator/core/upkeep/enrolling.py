"""Nodes join, move and leave."""

from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.health.roll import RollCall
from slicefarm.coordinator.core.notes import Notes
from slicefarm.coordinator.core.upkeep.audits import Audits
from slicefarm.coordinator.core.writes import Write
from slicefarm.model.changes import MEMBERS_KEY, PLACES_KEY, Members, Nodes, place_of
from slicefarm.model.config import ClusterConfig, mistakes_in
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.nodes import Node


def take_over_members(catalog: Catalog, fleet: Fleet) -> None:
    """If most nodes have other addresses now, this may be a copy, and those who had joined are its original's."""
    fleet.members.change(catalog.changes, catalog.places.all)
    if (taken := fleet.members.changes) and taken != catalog.changes:
        catalog.changes = taken
        catalog.writes.append(Write({MEMBERS_KEY: msgspec.msgpack.encode(catalog.changes)}))
    if fleet.members.is_elsewhere_than([*catalog.places.all, *catalog.changes.former.all]):
        catalog.places = Nodes()  # A later copy may run on the machines that it has left.
    fleet.members_changed(catalog.changes)


@dataclass
class Enrolling:
    _config: ClusterConfig
    _catalog: Catalog
    _fleet: Fleet
    _audits: Audits
    _notes: Notes
    _unknown_stores: set[str]

    def members(self) -> Members:
        nodes = Nodes.of(self._config.nodes, self._catalog.changes.joined.relays | self._config.relays)
        return Members(nodes, sorted(self._catalog.changes.left))

    def entries_seen(self, entries: Sequence[Node]) -> None:
        """In some node's file. By the time of a join, the leader's own may have the new entry already."""
        known = {place_of(node): node for node in self._catalog.places.all}
        if new := [node for node in entries if place_of(node) not in known]:
            self._catalog.places = Nodes.of([*known.values(), *new])
            self._catalog.writes.append(Write({PLACES_KEY: msgspec.msgpack.encode(self._catalog.places)}))

    def joining_requested(self, new: Nodes, called: RollCall) -> None:
        """A node that is a member already takes the address and rack that are given."""
        present = {node.name: node for node in self._config.nodes}
        roles = {node.name: node.role for node in (*self._catalog.changes.former.all, *present.values())}
        for node in new.all:
            if roles.get(node.name, node.role) != node.role:
                raise _conflict(f"{node.name!r} is or was the name of a {roles[node.name]}. Choose another.")
            if node.uses_tls and not self._config.uses_tls:
                raise _conflict(f"{node.name} would be the first node with TLS. Stop the cluster to turn that on.")
        moved = [old for node in new.all if (old := present.get(node.name)) and place_of(old) != place_of(node)]
        # This leader's file may have a member's new entry, while the other members still call the old one.
        waiting, void = (
            {it.name: place_of(it) for it in new.ledgers if it.name not in called.ledgers},
            self._catalog.changes.has_replaced,
        )
        stale = [
            it
            for it in self._catalog.places.ledgers
            if waiting.get(it.name) not in (None, place_of(it)) and not void(it)
        ]
        self._check_ledgers(new, [*stale, *(node for node in moved if node.role == "ledger")], called)
        names = {node.name for node in new.all}
        self._change([*moved, *(node for node in self._catalog.places.all if node.name in names)], new)
        for node in new.all:
            self._unknown_stores.discard(node.name)
            if node.name not in present and node.name in self._catalog.draining:
                self._catalog.change_draining(node.name, False)
            self._notes.add("node_joined", f"{node.name} is a member, at {node.url}.")

    def leaving_requested(self, name: str, called: RollCall) -> None:
        """A store stays sealed, so that no record names it even if it never hears of this."""
        if not (node := next((node for node in self._config.nodes if node.name == name), None)):
            if name in self._catalog.changes.left:
                return
            raise Problem(404, "unknown_node", f"No store or coordinator is named {name!r}.")
        if node.role == "ledger":
            raise _conflict(f"{name} is a member of the ledger, which can move but not leave.")
        if node.role == "coordinator" and not self._successors(name, _proven(called)):
            raise Problem(
                409,
                "not_now",
                f"No coordinator but {name} could lead. Start another in reach of all nodes, and have it join.",
            )
        if node.role == "store" and (name not in self._catalog.sealed or self._fleet.stores[name].scans_to_move != []):
            raise Problem(409, "not_drained", f"{name} may still hold data. Drain it first.")
        self._change([node], Nodes())
        self._notes.add("node_left", f"{name} has left.")

    def _successors(self, name: str, called: RollCall) -> set[str]:
        """Without the standbys that a store, or every worker, has tried in vain."""
        fleet, able = self._fleet, called.coordinators_besides(name, self._config)
        stores = [it.report.reaches for it in fleet.tier_in_use() if it.report and it.report.reaches is not None]
        workers = [it.report.reaches for it in fleet.workers_in_use() if it.report.reaches is not None]
        reached = able.intersection(*stores, set[str]().union(*workers) if workers else able)
        return {each for each in able if each in reached or each not in called.greeted}

    def _check_ledgers(self, new: Nodes, moved: Sequence[Node], called: RollCall) -> None:
        names = {node.name for node in self._fleet.members.ledgers}
        if added := {node.name for node in new.ledgers} - names:
            raise _conflict(f"The ledger has no member {min(added)!r} to move. Stop the cluster to add members.")
        for node in moved:
            if node.name in (
                _proven(called).answering if node in self._fleet.members.ledgers else _proven(called).heard
            ):
                raise Problem(409, "not_now", f"{node.name} still answers at {node.url}. Stop it there first.")
            if len({it.name for it in moved}) > 1 or not names - {node.name} <= {*called.ledgers}:
                raise Problem(
                    409, "not_now", "A member of the ledger can move only while all the others stay and serve."
                )

    def _change(self, old: Sequence[Node], new: Nodes) -> None:
        changes, names = self._catalog.changes.replacing(old, new), {node.name for node in (*old, *new.all)}
        staying = [node for node in self._config.nodes if node.name not in names]
        nodes = Nodes.of([*staying, *new.all], changes.joined.relays | self._config.relays)
        try:
            config = ClusterConfig(**msgspec.structs.asdict(self._config) | msgspec.structs.asdict(nodes))
        except ValueError as error:
            raise invalid(f"{error}.") from error
        known = set(mistakes_in(self._config))
        if mistakes := [mistake for mistake in mistakes_in(config) if mistake not in known]:
            raise invalid(" ".join(mistakes))
        self._catalog.changes = changes
        self._catalog.writes.append(Write({MEMBERS_KEY: msgspec.msgpack.encode(changes)}))
        self._fleet.members_changed(changes)
        self._audits.survey_due = True


def _proven(called: RollCall) -> RollCall:
    if not (called.caller and called.asked_standbys):
        raise unavailable("This coordinator has just taken over, and has not heard from the others yet.")
    return called


def _conflict(detail: str) -> Problem:
    return Problem(409, "conflict", detail)
