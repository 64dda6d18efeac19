"""Waiting for a cluster to settle, and reading its disks from outside. It may be real or simulated."""

import abc
import asyncio
from collections.abc import Sequence
from pathlib import Path

import msgspec

from checker.history import Archived, Audit, Call, Copy, Declared, Drained, Fault, History, Repair, Restart
from checker.judge.copies import archive_matches, no_orphans, stores_can_rebuild, two_copies
from checker.lab.copies import StoredCopy, contents_in, is_undescribed
from checker.lab.layout import Layout, Node
from checker.lab.slices import is_its_slice
from checker.workload.client import Client
from checker.workload.scans import digest

REPAIR_WITHIN_S = 60


class Inspected(abc.ABC):
    layout: Layout
    archive_dir: Path
    scrubbing_s = 0.0
    """How much longer damage may last, in a run with so many blobs that a store needs minutes to read them."""
    alarms: Sequence[str] = ()
    """The codes that health had at the last look of a wait for repair."""

    @abc.abstractmethod
    def members(self) -> dict[Node, Path]:
        """The nodes that should be running, with their data_dirs."""

    async def wait_for_repair(
        self, client: Client, damaged: dict[StoredCopy | Path, bytes], tidy: bool = False
    ) -> bool:
        """Until the damaged copies are gone, and the cluster has called itself whole (or `tidy`) for over a second."""
        start_s = unsettled_s = client.history.now_s()
        obstacle, is_settled, within_s = "", False, REPAIR_WITHIN_S + self.scrubbing_s * bool(damaged)
        # Time alone proves nothing: a checker that is short of CPU may sleep through all of it.
        while (now_s := client.history.now_s()) < start_s + within_s:
            if is_settled and now_s >= unsettled_s + 1.3:
                break
            unmended = [copy for copy, bad in damaged.items() if copy.read_bytes().startswith(bad)]
            if found := f"damage in {unmended[:3]}" if unmended else await self._why_unsettled(client, tidy):
                obstacle, unsettled_s = found, client.history.now_s() + 0.2
            is_settled = not found
            await asyncio.sleep(0.2)
        done = now_s < start_s + within_s
        client.history.add(Repair(start_s=start_s, end_s=now_s, done=done, obstacle=obstacle))
        return done

    def archived(self) -> list[Archived]:
        """A file counts only if its two copies agree. One that lacks its twin is listed as `single.NAME`."""
        trees, found = (self.archive_dir, self.archive_dir / "second-copies"), []
        for scan_id in sorted({folder.name for tree in trees for folder in tree.glob("[0-9a-f]*")}):
            first, second = ({file.name: digest(_read(file)) for file in _listed(tree / scan_id)} for tree in trees)
            files = {n if first.get(n) == second.get(n) else f"single.{n}": d for n, d in (second | first).items()}
            files.pop("scan.json", None)
            described = msgspec.json.decode(_read(trees[0] / scan_id / "scan.json") or b"{}")
            found.append(Archived(described.get("name", ""), files))
        return found

    def copies(self, without: str = "") -> list[Copy]:
        return [
            Copy(
                store.machine,
                copy.folder.name,
                copy.name,
                digest(content),
                is_its_slice(copy.name, content),
                is_undescribed(copy),
                store.name,
                store.rack,
            )
            for store, data_dir in self.members().items()
            if store.role == "store" and store.name != without
            for copy, content in contents_in(data_dir)
        ]

    async def _why_unsettled(self, client: Client, tidy: bool) -> str | None:
        status = await client.cluster()
        if status is None or not status.admitting:
            return "no coordinator is admitting"
        self.alarms = [alarm.code for alarm in status.health.alarms] if status.health else []
        healthy = {store.name for store in status.stores if store.healthy}
        healthy |= {worker.name for worker in status.workers if worker.healthy}
        if unhealthy := {node.name for node in self.members() if node.role in ("store", "worker")} - healthy:
            return f"{sorted(unhealthy)} are not healthy"
        if status.repairs_pending or (tidy and status.audits_pending):
            return f"{status.repairs_pending} repairs and {status.audits_pending} audits are pending"
        return None


async def drained(cluster: Inspected, client: Client, store: str) -> Drained:
    history, done = client.history, False
    deadline_s = history.now_s() + REPAIR_WITHIN_S
    # A drain of unknown outcome may have landed after its own undoing, and two at once would be refused.
    for node, draining in (await client.insist(client.nodes)).draining.items():
        if draining:
            await client.insist(client.drain, node, False)
    await client.insist(client.drain, store, True)
    while not done and history.now_s() < deadline_s:
        await asyncio.sleep(0.05)
        status = await client.cluster()
        done = bool(status and any(each.name == store and each.scans_to_move == 0 for each in status.stores))
    # A pack with no blob may still hold a draft. If it stays, the next audit shows it.
    copies = [copy for copy in cluster.copies(without=store) if copy.file not in ("pack", "index")]
    return Drained(store=store, at_s=history.now_s(), done=done, copies=copies)


async def settled_audit(cluster: Inspected, client: Client, series: Sequence[str] = (), series_id: str = "") -> Audit:
    """Scrubbing and clean-up run in the background, so look until the disks are right or time is up."""
    history = client.history
    scans = [scan for scan in history.all(Declared) if not scan.hoarded]
    deadline_s = history.now_s() + REPAIR_WITHIN_S
    while True:
        audit = Audit(
            at_s=history.now_s(),
            copies=cluster.copies(),
            archive=cluster.archived(),
            ended_copies=2 + cluster.layout.in_racks,
            series=list(series),
            series_id=series_id,
        )
        trial = History(
            [*(each for each in history.entries if isinstance(each, Declared | Call | Fault | Restart)), audit]
        )
        rules = two_copies, stores_can_rebuild, no_orphans, archive_matches
        if audit.at_s > deadline_s or not any(breach for rule in rules for breach in rule(trial)):
            return audit
        await asyncio.sleep(1)
        await asyncio.gather(*(client.status(client.endpoints[0], scan.scan) for scan in scans))


def _read(path: Path) -> bytes:
    """A running store may remove a file at any moment, and a disk without power cannot be read."""
    try:
        return path.read_bytes()
    except OSError:
        return b""


def _listed(folder: Path) -> list[Path]:
    try:
        return list(folder.iterdir())
    except FileNotFoundError:
        return []
