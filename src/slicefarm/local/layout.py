"""Turns a plan, and the configuration that a folder had before, into the configuration to run with."""

import secrets
from pathlib import Path
from typing import Any

import msgspec
import psutil

from slicefarm.local.archive import choose_archive
from slicefarm.local.folder import has_an_original
from slicefarm.local.plan import LocalPlan
from slicefarm.local.ports import Ports
from slicefarm.model.config import ClusterConfig, WorkerSettings
from slicefarm.model.errors import invalid
from slicefarm.model.nodes import LedgerNode, Node, Placement, StoreNode
from slicefarm.net.cpus import usable_cores


def lay_out(directory: Path, plan: LocalPlan, previous: ClusterConfig | None, ports: Ports) -> ClusterConfig:
    """Reserves every port of the result in `ports`. Nodes keep their addresses where those are still free.

    A copy gets others, or its original's clients would reach it, with tokens that it takes.
    """
    if previous:
        _refuse_to_lose_data(directory, plan, previous)
    old, is_copy = (_ports_of(previous), has_an_original(directory, previous)) if previous else ({}, False)
    kept = {place: port for place, port in old.items() if not is_copy and ports.claim(port)}

    def port(name: str, field: str = "port") -> int:
        return kept.get((name, field)) or ports.claim_any(but=old.values())

    def place(name: str) -> dict[str, Any]:
        address = {"port": port(name), "tls": plan.tls or None}
        return {"name": name, "data_dir": str(directory / name), "rack": plan.rack_of(name)} | address

    if _needs_etcd(plan):
        ledgers = [LedgerNode(**place(name), peer_port=port(name, "peer_port")) for name in numbered("ledger", 3)]
    else:
        ledgers = [LedgerNode(**place("ledger-0"))]
    coordinators = [Node(**place(name)) for name in numbered("coordinator", plan.coordinators)]
    homes = _store_homes(plan)
    store_cores = plan.store_cores or max(1, usable_cores() // len(homes))
    shared: dict[str, Any] = {"disk_share": 1 / len(homes), "cores": store_cores, "view_cache_mb": plan.view_cache_mb}
    stores = [StoreNode(**place(name), machine=machine, zone=zone, **shared) for name, (machine, zone) in homes.items()]
    relayed = [*ledgers, *coordinators, *stores] if plan.link_mb_s else []
    archive_dir, s3_access = choose_archive(directory, plan, previous)
    config = ClusterConfig(
        secret=previous.secret if previous else secrets.token_hex(32),
        ledgers=ledgers,
        coordinators=coordinators,
        stores=stores,
        workers=_worker_settings(plan),
        placement=plan.placement,
        link_mb_s=plan.link_mb_s,
        link_shared=plan.shared_link,
        capacities=plan.capacities,
        task_rows=plan.task_rows,
        archive_dir=archive_dir,
        s3_access=s3_access,
        archive_after_s=plan.archive_after_s,
        delete_after_s=plan.delete_after_s,
        group_share=plan.group_share,
        relays={node.url: msgspec.structs.replace(node, port=port(node.name, "relay")).url for node in relayed},
    )
    return msgspec.structs.replace(config, stall_after_s=plan.stall_after_s or config.stall_after_s)


def numbered(prefix: str, count: int) -> list[str]:
    return [f"{prefix}-{index}" for index in range(count)]


def _needs_etcd(plan: LocalPlan) -> bool:
    return plan.coordinators > 1


def _store_homes(plan: LocalPlan) -> dict[str, tuple[str, Placement]]:
    """Each store's machine and zone. A worker finds the store beside it by its own name."""
    homes: dict[str, tuple[str, Placement]] = {name: (name, "tier") for name in numbered("store", plan.stores)}
    if plan.placement == "nodes":
        for index, worker in enumerate(numbered("worker", max(2, plan.workers))):
            homes[f"node-store-{index}"] = (worker, "nodes")
    return homes


def _worker_settings(plan: LocalPlan) -> WorkerSettings:
    """All workers together take the machine's cores, half its memory for sums and at most an eighth for staging."""
    share_mb = psutil.virtual_memory().total / 1e6 / plan.workers
    settings = plan.worker_settings or WorkerSettings(staging_mb=min(WorkerSettings().staging_mb, round(share_mb / 8)))
    return msgspec.structs.replace(
        settings,
        cores=plan.worker_cores or settings.cores or max(1, usable_cores() // plan.workers),
        memory_mb=settings.memory_mb or round(share_mb / 2),
        limit_share=0.5 / plan.workers,  # The other nodes are in the same container.
        reserve_mb=settings.reserve_mb or 0,  # The machine is shared with everything else, and scans on it are small.
        gups=plan.gups or settings.gups,
    )


def _refuse_to_lose_data(directory: Path, plan: LocalPlan, previous: ClusterConfig) -> None:
    if previous.uses_etcd != _needs_etcd(plan):
        kind, flag = ("etcd", "--coordinators 2 or more") if previous.uses_etcd else ("SQLite", "--coordinators 1")
        raise invalid(f"The scans in {directory} are recorded in {kind}. Reopen it with {flag}, or use a new folder.")
    wanted = _store_homes(plan)
    for store in previous.membership.values():
        if store.name not in wanted:
            flags = "--stores" if store.zone == "tier" else "--placement nodes --workers"
            count = sum(other.zone == store.zone for other in previous.membership.values())
            raise invalid(
                f"These flags leave out {store.name}, which may hold data. "
                f"Reopen {directory} with {flags} {count} or more, or use a new folder."
            )


def _ports_of(previous: ClusterConfig) -> dict[tuple[str, str], int]:
    """By node and field. Any may change, since the ledgers found etcd anew at a start."""
    old = {(node.name, "port"): node.port for node in previous.nodes}
    return old | {(node.name, "peer_port"): node.peer_port for node in previous.ledgers if node.peer_port}
