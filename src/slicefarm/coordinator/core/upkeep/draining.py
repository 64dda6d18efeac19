"""Whether a node can be spared, and how a store gets rid of copies that nothing may drop."""

from collections.abc import Collection, Container, Mapping

from msgspec.structs import replace

from slicefarm.blobs.protocol import Listing
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.upkeep.targets import Copy, Targets
from slicefarm.model.errors import Problem
from slicefarm.model.placement import Offer, place


def check_drain(name: str, fleet: Fleet, workers: Container[str]) -> None:
    """`workers` has those that are away too."""
    if name not in fleet.stores:
        if name not in workers:
            raise Problem(404, "unknown_node", f"No store or worker is named {name!r}.")
        return
    fleet.members.require_two_machines_without([name], fleet.draining)


def is_needed_for_frames(name: str, fleet: Fleet) -> bool:
    """Whether this draining store takes frames, and fewer than two machines that stay do."""
    reports = (fleet.stores[store].report for store in fleet.running_tier())
    able = {report.name for report in reports if report and report.takes_writes and report.free_bytes}
    return name in able and fleet.members.machines(able - fleet.draining) < 2


def plan_hand_over(
    blobs: set[str], listings: Mapping[str, Listing], targets: Targets, draining: Collection[str]
) -> tuple[list[Copy], dict[str, str]]:
    """For blobs that have no sound copy, or no record. They stay where they are, but two other machines get them too.

    A damaged one is copied only from a draining store.

    Returns the copies to make, and the summary of each draining store that holds only what is handed over.
    """
    copies, done = list[Copy](), set[str]()
    for blob in sorted(blobs):
        sound = [store for store, listing in listings.items() if blob in listing.sound]
        holders = sound or [store for store, listing in listings.items() if blob in listing.damaged]
        staying = place(targets.members, 2, [Offer(store) for store in holders if store not in draining])
        if len(staying) >= 2:
            done.add(blob)
        # Two copies are seldom damaged in the same place, so each gets its turn.
        elif sources := sorted(store for store in holders if store in draining) or sound:
            planned = targets.next_copies([blob], sources[len(staying) % len(sources)], staying, listings)
            copies += [replace(copy, is_damaged=not sound) for copy in planned]
    held = {store: listings[store] for store in draining if store in listings}
    return copies, {store: it.summary for store, it in held.items() if done and it.sound | it.damaged <= done}
