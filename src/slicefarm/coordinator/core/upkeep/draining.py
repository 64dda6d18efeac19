"""Whether a node can be spared."""

from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.model.errors import Problem


def check_drain(name: str, fleet: Fleet) -> None:
    if name not in fleet.stores:
        if not any(worker.report.name == name for worker in fleet.workers.values()):
            raise Problem(404, "unknown_node", f"No store or running worker is named {name!r}.")
        return
    staying = [store.node for store in fleet.stores.values() if store.node.name not in {name, *fleet.draining}]
    if len({node.failure_domain for node in staying if node.zone == "tier"}) < 2:
        raise Problem(
            409, "conflict", f"Without {name!r} the tier has no two machines for two copies. Add a store first."
        )
