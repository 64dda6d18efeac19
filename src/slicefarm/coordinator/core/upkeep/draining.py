"""Whether a node can be spared, and how a store gets rid of copies that nothing may drop."""

from collections.abc import Collection, Container, Mapping
from dataclasses import replace

from slicefarm.blobs.protocol import Listing
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.upkeep.repair import Copy, Targets
from slicefarm.model.config import one_a_machine
from slicefarm.model.errors import Problem


def check_drain(name: str, fleet: Fleet, workers: Container[str]) -> None:
    """`workers` has those that are away too."""
    if name not in fleet.stores:
        if name not in workers:
            raise Problem(404, "unknown_node", f"No store or worker is named {name!r}.")
        return
    staying = [store.node for store in fleet.stores.values() if store.node.name not in {name, *fleet.draining}]
    if len({node.failure_domain for node in staying if node.zone == "tier"}) < 2:
        raise Problem(
            409, "conflict", f"Without {name!r} the tier has no two machines for two copies. Add a store first."
        )


def is_needed_for_frames(name: str, fleet: Fleet) -> bool:
    """Whether this draining store takes frames, and fewer than two machines that stay do."""
    able = [
        store.node
        for each, store in fleet.stores.items()
        if store.node.zone == "tier"
        and fleet.is_up(each)
        and (it := store.report)
        and it.takes_writes
        and it.free_bytes
    ]
    staying = {node.failure_domain for node in able if node.name not in fleet.draining}
    return len(staying) < 2 and fleet.stores[name].node in able


def plan_hand_over(
    blobs: set[str], listings: Mapping[str, Listing], targets: Targets, draining: Collection[str]
) -> tuple[list[Copy], dict[str, str]]:
    """For blobs that have no sound copy, or no record. They stay where they are, but two other machines get them too.

    A damaged one is copied only from a draining store.

    Returns the copies to make, and the summary of each draining store that holds only what is handed over.
    """
    copies, done, stores = list[Copy](), set[str](), targets.stores
    for blob in sorted(blobs):
        sound = [store for store, listing in listings.items() if blob in listing.sound]
        holders = sound or [store for store, listing in listings.items() if blob in listing.damaged]
        staying = one_a_machine([store for store in holders if store not in draining], stores)
        if len(staying) >= 2:
            done.add(blob)
        # Two copies are seldom damaged in the same place, so each gets its turn.
        elif (sources := sorted(store for store in holders if store in draining) or sound) and (
            copy := targets.next_copy(blob, sources[len(staying) % len(sources)], staying, listings)
        ):
            copies.append(replace(copy, is_damaged=not sound))
    held = {store: listings[store] for store in draining if store in listings}
    return copies, {store: it.summary for store, it in held.items() if done and it.sound | it.damaged <= done}
