"""Whether a node can be spared."""

from collections.abc import Container

from slicefarm.coordinator.core.fleet import Fleet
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
