"""A farm with a dictionary for a ledger, on which tests play out stories with no sockets and no sleeps."""

import math

from slicefarm.blobs.manifests import pack_manifest
from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.farm import Farm
from slicefarm.coordinator.core.scan_values import build_scan, compacted_values, link_rerun
from slicefarm.coordinator.core.writes import take_batch
from slicefarm.model.blocks import Block, add_entries
from slicefarm.model.config import ClusterConfig
from slicefarm.model.messages.probes import Rates
from slicefarm.model.messages.stores import StoreReport
from slicefarm.model.messages.work import Progress, Result
from slicefarm.model.messages.workers import WorkerReport
from slicefarm.model.nodes import LedgerNode, Node, StoreNode
from slicefarm.model.old_formats import (
    headers_in,
)
from slicefarm.model.recipe import Rerun
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import ACTIVE_PREFIX, HEADERS_PREFIX, Record, ScanKeys
from slicefarm.model.scan import ScanSettings
from slicefarm.model.speed import Speed

ENGINE = "engine-1"
HOLDERS = ("s0", "s1")


def config(stores=3, racks=0, **fields):
    return ClusterConfig(
        secret="x" * 32,
        ledgers=[LedgerNode(name="ledger", port=1, data_dir="ledger")],
        coordinators=[Node(name="coordinator", port=2, data_dir="coordinator")],
        stores=[
            StoreNode(
                name=f"s{n}", machine=f"m{n}", rack=f"r{n % racks}" if racks else None, port=10 + n, data_dir=f"s{n}"
            )
            for n in range(stores)
        ],
        **fields,
    )


def settings(rows=64, columns=2048, angles=100, **fields):
    angles_deg = tuple(180 * k / angles for k in range(angles))
    return ScanSettings(
        **{"rows": rows, "columns": columns, "angles_deg": angles_deg, "center": 1, "flats": 1} | fields
    )


def kestrel(**fields):
    return settings(2048, 2048, 3000, **fields)


def worker_report(name, gups=50, memory_gb=8, tasks=(), **fields):
    """A task may also be given with just its number of projections."""
    fields["tasks"] = [each if isinstance(each, Progress) else Progress(*each, fetched=each[1]) for each in tasks]
    report = {"engine": ENGINE, "cores": 2, "memory_bytes": memory_gb * 1e9, "speed": Speed(1e12, gups * 1e9)}
    return WorkerReport(name=name, **report | {"boot": name} | fields)


def apply(ledger, write):
    assert not any(key.startswith(tuple(write.delete_prefixes)) for key in write.put), "etcd refuses this"
    for key in [key for key in ledger if key.startswith(tuple(write.delete_prefixes))]:
        del ledger[key]
    ledger.update(write.put)


def add_to_blocks(ledger, entries, at=None):
    taken = {}
    for key, more in entries.items():
        block = Block.decode(ledger.get(key))
        taken[key], ledger[key] = add_entries(block.entries, more), Block(block.entries, None, at or {}).encode()
    return taken


def record_frames(ledger, scan_id, records, at=None):
    add_to_blocks(ledger, RecordSet(scan_id).entries_of(records), at)


def under(ledger, prefix):
    return {key: value for key, value in ledger.items() if key.startswith(prefix)}


def values_of(ledger, header):
    """Manifests lie beside the ledger's keys here."""
    return (
        ledger[f"blobs/{header.manifest.digest}"] if header.manifest else under(ledger, ScanKeys(header.id).everything)
    )


def move_out(catalog, ledger, scan):
    if catalog.may_move_out(scan):
        digest, _ = pack_manifest(values := compacted_values(scan))
        ledger[f"blobs/{digest}"] = values
        catalog.moved_out(scan, Record(digest, HOLDERS))


def load(catalog, name, header, values):
    entry = catalog.enter(name, header)
    return catalog.take_in(entry, build_scan(name, catalog.header(name), values))


def take_over(cluster, ledger, term):
    """Loads the active scans as a leader does, and then the others as if they were asked for."""
    catalog, headers = Catalog(ledger), headers_in(under(ledger, HEADERS_PREFIX))
    active = headers_in(under(ledger, ACTIVE_PREFIX))
    needed = active | {each.rerun_of: headers[each.rerun_of] for each in active.values() if each.rerun_of}
    scans = {name: load(catalog, name, it, under(ledger, ScanKeys(it.id).everything)) for name, it in needed.items()}
    for scan in scans.values():
        link_rerun(scan, scans)
    for name, header in headers.items():
        if header.phase != "deleted":
            load(catalog, name, header, values_of(ledger, header))
    return Farm(cluster, catalog, ENGINE, term)


class Stage:
    def __init__(self, workers=2, free_gb=1e4, measured=True, store_speed=100, **fields):
        self.config, self.ledger, self.free_gb = config(**fields), {}, free_gb
        self.farm = take_over(self.config, self.ledger, "first")
        self.workers = {f"w{n}": {} for n in range(workers)}
        """Those that keep reporting, each with the fields of its report that differ from the usual."""
        self.names = {}
        """By boot, where that is not the worker's name too."""
        self.progress, self.stores = {}, {}
        """The second has the fields of the stores' reports that differ from the usual."""
        link = None if self.config.link_mb_s else 1e12
        self.rates = Rates((link, link, 1e12, 1, store_speed), False, self.config.link_mb_s) if measured else None
        """By default, an earlier leader found the stores and any link that is not stated to be ample."""
        self.wait(1)

    def wait(self, seconds):
        for _ in range(round(seconds * 10)):
            self.stores_report()
            for name in self.workers:
                self.report(name, [(task, self.progress.get(name, 0)) for task in self.tasks(name)])
            self.tick(0.1)

    def tick(self, seconds):
        self.farm.unix_s += seconds
        self.farm.time_passed(seconds)
        assert not self.farm.notes.errors, [note.fields for note in self.farm.notes if note.level > 30]

    def stores_report(self):
        for store in self.config.stores:
            fields = {"free_bytes": int(self.free_gb * 1e9), "rates": self.rates} | self.stores
            self.farm.store_reported(StoreReport(name=store.name, boot="1", **fields))

    def report(self, name, tasks):
        report = worker_report(self.names.get(name, name), tasks=tasks, **{"boot": name} | self.workers.get(name, {}))
        return self.farm.orders_for(self.farm.worker_reported(report))

    def tasks(self, name):
        worker = self.farm.fleet.workers.get(name)
        return list(worker.leases) if worker else []

    def rows(self, name):
        return sorted(row for task in self.tasks(name) for row in task.rows)

    def accept(self, name, scan_settings):
        self.farm.accepting.scan_requested(name, scan_settings, scan_id := name.encode().hex().ljust(16, "0"))
        return self.farm.catalog.open[scan_id]

    def accept_first(self, name, scan_settings):
        """As if it had lost all that it may to later scans, so that no more can pass it."""
        (scan := self.accept(name, scan_settings)).delayed_s = math.inf
        return scan

    def rerun(self, name, source, **asked):
        self.farm.accepting.rerun_requested(name, source, Rerun(**asked), scan_id := name.encode().hex().ljust(16, "0"))
        return self.farm.catalog.open[scan_id]

    def finish(self, scan):
        self.save(scan)
        for row in sorted(scan.unpublished):
            self.result("w0", scan, row)

    def save(self, scan, slots=None):
        slots = list(scan.unsaved) if slots is None else slots
        self.farm.frames.looked_for(scan, {}, 0)
        self.farm.frames.seen(scan, {slot: Record(slot.encode().hex(), HOLDERS) for slot in slots})

    def result(self, name, scan, row, digest="d1", holders=HOLDERS, **fields):
        fields = {"inputs": scan.inputs or "", "engine": ENGINE} | fields
        self.farm.publishing.result_stored(scan, Result(name, scan.id, row, record=Record(digest, holders), **fields))

    def settle(self):
        self.farm.tails.endings_settled(self.farm.tails.ending.copy())
        self.land_writes()
        self.farm.accepting.reruns_settled(self.farm.catalog.unsettled_reruns.copy())

    def land_writes(self):
        while self.farm.catalog.writes:
            apply(self.ledger, take_batch(self.farm.catalog.writes))

    def fail_over(self, ahead_s=0):
        unix_s, self.farm = self.farm.unix_s, take_over(self.config, self.ledger, "second")
        self.farm.took_over(unix_s + ahead_s)
