"""One run of the workload: in the lab under seeded faults, or against a cluster that someone else hurts."""

import asyncio
import os
import secrets
from pathlib import Path

import msgspec

from checker.history import Audit, Call, Declared, History, Remains
from checker.judge.copies import no_orphans, two_copies
from checker.lab.cluster import REPAIR_WITHIN_S, Cluster
from checker.lab.faults import Saboteur
from checker.lab.plan import Plan
from checker.workload.client import Access, Client, connect
from checker.workload.mix import Workload

ROLLBACK_WATCH_S = 8.0


async def run_in_lab(seed: int, plan: Plan, cluster: Cluster, history: History) -> None:
    async with cluster.running(history) as client, asyncio.TaskGroup() as group:
        supervisor = group.create_task(cluster.supervise(history))
        workload, saboteur = Workload(client, seed), Saboteur(cluster, client, plan)
        await workload.run(saboteur.run)
        group.create_task(workload.add_references(at_once=2))
        await cluster.wait_for_repair(client, damaged={}, tidy=True)
        history.add(await _settled_audit(cluster, client, workload))
        if plan.rollback:
            async with saboteur.rollback(restart_everything=seed % 2 == 0):
                await workload.revisit(ROLLBACK_WATCH_S)
                # An old ledger does not know the newer blobs, and must not get them removed as orphans.
                history.add(Remains(copies=cluster.copies()))
                supervisor.cancel()
        supervisor.cancel()


async def _settled_audit(cluster: Cluster, client: Client, workload: Workload) -> Audit:
    """Scrubbing and clean-up run in the background, so look until the disks are right or time is up."""
    history = client.history
    deadline_s = history.now_s() + REPAIR_WITHIN_S
    while True:
        audit = Audit(at_s=history.now_s(), copies=cluster.copies())
        trial = History([*history.all(Declared), *history.all(Call), audit])
        if audit.at_s > deadline_s or not [*two_copies(trial), *no_orphans(trial)]:
            return audit
        await asyncio.sleep(1)
        await asyncio.gather(*(client.status(client.endpoints[0], scan.name) for scan in workload.scans))


async def run_against(cluster_file: Path, seed: int, seconds: float, history: History, history_file: Path) -> None:
    async with connect(msgspec.json.decode(cluster_file.read_bytes(), type=Access), history) as client:
        # A name is never used twice, so each run has a group of its own.
        workload = Workload(client, seed, group=f"check-{secrets.token_hex(3)}")
        await workload.run(lambda: asyncio.sleep(seconds))
        history.save(history_file)  # The references take a while, and the cluster's answers cannot be had again.
        await workload.add_references(at_once=len(os.sched_getaffinity(0)))
