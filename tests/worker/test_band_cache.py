import time
from types import SimpleNamespace

import numpy as np
import pytest

from slicefarm.blobs.bands import pack_frame, unpack_bands
from slicefarm.engine.footprint import Footprint
from slicefarm.model.config import WorkerSettings
from slicefarm.model.messages.work import Task
from slicefarm.model.messages.workers import ScanNews, Windows, WorkerOrders
from slicefarm.model.records import Record
from slicefarm.worker import band_cache, cache_room
from slicefarm.worker.band_cache import BandCache
from slicefarm.worker.cache_room import CacheRoom
from slicefarm.worker.conveyor import Conveyor
from slicefarm.worker.known_scan import KnownScan
from tests.bands import cut_band
from tests.coordinator.stage import settings

SETTINGS = settings(rows=16, columns=40, angles=9)
FRAMES = np.random.default_rng(0).integers(0, 4000, (10, 16, 40), np.uint16)
RECORDS = [(position, Record(f"d{position}", ())) for position in range(10)]


def known(scan_id="a"):
    (scan := KnownScan(scan_id, SETTINGS)).take_frames(RECORDS)
    return scan


def keep(cache, scan, rows, positions=range(10)):
    for position in positions:
        blob = pack_frame(name := scan.blob_name(position), FRAMES[position].tobytes(), (40, 2))
        cache.put(scan, rows, scan.id, name, band := bytearray(cut_band(blob, rows)))
    return band


def test_any_rows_are_cut_and_joined_from_those_that_are_kept():
    cache, scan, shelves = BandCache(), known(), [range(4), range(2, 7), range(3, 5), range(7, 9), range(10, 16)]
    for rows in shelves:
        keep(cache, scan, rows)
    for rows in (range(start, stop) for start in range(16) for stop in range(start + 1, 17)):
        bands = cache.get(scan, rows, [3, 8])
        assert cache.holds(scan, rows, 3) == bool(bands) == (9 not in rows)
        if bands:
            pixels = unpack_bands([bands[3], bands[8]], range(len(rows)), SETTINGS)
            assert np.array_equal(pixels, FRAMES[[3, 8], rows.start : rows.stop])


def test_neither_a_rival_for_the_slot_nor_another_scan_gets_a_frames_rows():
    keep(cache := BandCache(), scan := known(), range(16))
    scan.frames[4] = Record("rival", ())
    assert cache.get(scan, range(16), [3, 4]).keys() == {3}
    assert not cache.get(known("b"), range(16), [3])


@pytest.mark.parametrize("rows", [range(16), range(14, 16)])
def test_a_band_that_was_damaged_in_memory_is_dropped(rows):
    band = keep(cache := BandCache(), scan := known(), range(16))
    band[-5] ^= 1
    assert cache.get(scan, rows, [8, 9]).keys() == {8}
    assert not cache.holds(scan, range(1), 9)


def test_the_longest_unused_go_first_and_a_scan_keeps_its_first_frames():
    cache, room = BandCache(lambda: room.size_bytes), SimpleNamespace()
    for name in "abc":
        keep(cache, known(name), range(8))
    cache.get(known("a"), range(8), [0])
    room.size_bytes = cache.size_bytes / 2
    cache.fit()
    assert cache.whole_rows() == {"a": [(0, 8)], "c": []}
    assert cache.holds(known("c"), range(8), 0) and not cache.holds(known("c"), range(8), 9)
    room.size_bytes = 0
    cache.fit()
    assert (cache.size_bytes, cache.whole_rows()) == (0, {})


def test_only_so_many_scans_are_kept_and_only_for_so_long(monkeypatch):
    cache = BandCache()
    for number in range(30):
        keep(cache, known(str(number)), range(2), [0])
    cache.forget_the_stale()
    assert list(cache.whole_rows()) == [str(number) for number in range(6, 30)]
    monkeypatch.setattr(band_cache, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + band_cache.KEPT_S))
    cache.forget_the_stale()
    assert not cache.size_bytes


class Rig:
    """It has all rows of scan `a`. The memory for sums holds those of one scan, and there is next to no staging."""

    def __init__(self, monkeypatch):
        self.free_bytes, size = 1e12, Footprint.of(SETTINGS)
        monkeypatch.setattr(cache_room, "free_bytes", lambda: self.free_bytes)
        monkeypatch.setattr(cache_room, "total_bytes", lambda: 1e9)
        self.cache, own = BandCache(lambda: self.room.size_bytes()), WorkerSettings(staging_mb=1e-6, chunk_angles=4)
        self.conveyor = Conveyor(own, is_kept=self.cache.holds)
        self.room = CacheRoom(self.cache, self.conveyor, own, 16 * size.row_bytes)
        keep(self.cache, known(), range(16))

    def order(self, scan_id, rows, gone=()):
        news = ScanNews(scan_id, SETTINGS, RECORDS, ("", 0), [], [], [], windows=Windows(0, 0))
        self.conveyor.orders_received(WorkerOrders("term", [Task(scan_id, 0, rows)], [news], []))
        self.room.orders_received(gone)


def test_it_gives_way_to_sums_before_they_begin(monkeypatch):
    (rig := Rig(monkeypatch)).order("b", 8)
    assert rig.cache.whole_rows() == {"a": [(0, 16)]}
    rig.order("b", 16)
    assert not rig.cache.size_bytes


def test_it_gives_way_to_other_programs(monkeypatch):
    (rig := Rig(monkeypatch)).free_bytes = 1e8
    rig.order("b", 1)
    assert not rig.cache.size_bytes


def test_a_leader_that_cannot_tell_of_deletions_leaves_only_what_is_in_use(monkeypatch):
    (rig := Rig(monkeypatch)).order("a", 1, gone=None)
    assert rig.cache.size_bytes
    rig.order("b", 1, gone=None)
    assert not rig.cache.size_bytes


def test_kept_frames_need_no_window_and_ask_for_none(monkeypatch):
    (rig := Rig(monkeypatch)).order("a", 8)
    assert not rig.conveyor.next_fetch(0)
    assert rig.conveyor.waiting_bytes()["a"][0] == 0
    chunks = iter(lambda: rig.conveyor.next_kept(0), None)
    assert [chunk.positions for chunk in chunks] == [[0, 1, 2, 3], [4, 5, 6, 7], [8, 9]]
