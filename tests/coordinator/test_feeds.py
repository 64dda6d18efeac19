"""A worker hears of every frame, however often the leader loads the scan."""

import gc

import msgspec

from slicefarm.model.config import WorkerSettings
from slicefarm.model.old_formats import (
    headers_in,
)
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import HEADERS_PREFIX, ScanKeys
from slicefarm.worker.conveyor import Conveyor
from tests.coordinator.stage import Stage, load, settings, under, worker_report


def exchange(stage, conveyor):
    cursors, tasks = {each.id: each.cursor for each in conveyor.scans.values()}, [(task, 0) for task in conveyor.jobs]
    report = worker_report("w0", term=conveyor.term, cursors=cursors, tasks=tasks)
    conveyor.orders_received(stage.farm.orders_for(stage.farm.worker_reported(report)))


def stored(scan):
    return {RecordSet(scan.id).prefix + place: msgspec.msgpack.encode(each) for place, each in scan.records.items()}


def test_a_worker_that_was_away_while_its_scan_stalled_and_left_memory_hears_of_all_frames(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.core.catalog._IDLE_SCANS_IN_MEMORY", 0)
    stage, conveyor = Stage(workers=1), Conveyor(WorkerSettings())
    scan, catalog = stage.accept("g/a", settings(angles=120)), stage.farm.catalog
    scan_id = scan.id
    stage.save(scan, list(scan.unsaved)[:50])
    exchange(stage, conveyor)
    assert len(conveyor.scans[scan_id].frames) == 50
    stage.workers = {}
    stage.wait(stage.config.stall_after_s + 1)
    stage.settle()
    assert scan.state == "stalled"
    twin = (other := Stage()).accept("g/a", scan.declared)
    other.save(twin)
    stage.ledger.update(sorted(stored(twin).items()))
    del scan
    gc.collect()
    assert not catalog.in_memory(scan_id)

    header = headers_in(under(stage.ledger, HEADERS_PREFIX))["g/a"]
    scan = load(catalog, "g/a", header, under(stage.ledger, ScanKeys(scan_id).everything))
    exchange(stage, conveyor)
    assert len(conveyor.scans[scan_id].frames) == scan.settings.frames
