import msgspec
import pytest

from slicefarm.coordinator.packing import Packer
from slicefarm.model.messages.workers import WorkerOrders
from slicefarm.model.records import Record
from tests.coordinator.stage import Stage, settings, worker_report


@pytest.fixture
def stage():
    return Stage(workers=1)


@pytest.fixture
def frames_heard(stage):
    """How many frames the worker hears of after a cursor. Packing must change nothing in its orders."""
    packer = Packer()

    def hear(scan, cursor):
        report = worker_report("w0", cursors={} if cursor is None else {scan.id: (scan.feed_id, cursor)})
        orders = stage.farm.orders_for(stage.farm.worker_reported(report))
        sent = msgspec.msgpack.encode(packer.pack(orders, stage.farm.catalog.open))
        assert msgspec.msgpack.decode(sent, type=WorkerOrders) == orders
        return next(len(news.frames) for news in orders.scans if news.scan_id == scan.id)

    return hear


def test_packed_orders_say_the_same_from_any_cursor_as_the_feed_grows(stage, frames_heard):
    scan, other = stage.accept("g/a", settings()), stage.accept("g/b", settings(angles=7))
    assert frames_heard(scan, None) == 0
    stage.save(scan, ["projections/5", "flats/0", "projections/0"])
    stage.save(other, ["projections/1"])
    assert [frames_heard(scan, cursor) for cursor in (2, None, 0, 3, 9)] == [1, 3, 3, 0, 0]
    stage.save(scan)
    assert [frames_heard(scan, cursor) for cursor in (3, None)] == [98, 101]


def test_a_packed_rerun_hears_only_of_its_own_frames_and_of_their_moves(stage, frames_heard):
    source = stage.accept("g/a", settings())
    stage.save(source, [place for place in source.unsaved if place != "projections/3"])
    stage.farm.lifecycle.scan_cancelled(source)
    rerun = stage.rerun("g/b", source, incomplete=True)
    stage.settle()
    assert frames_heard(rerun, None) == 100
    for place in ("projections/2", "projections/3"):
        source.remember(place, Record(place.encode().hex(), ("s1", "s2")))
    assert [frames_heard(rerun, cursor) for cursor in (100, 101, 0)] == [1, 0, 101]
