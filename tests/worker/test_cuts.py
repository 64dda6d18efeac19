"""When a worker cuts early layers, and how those rows then return."""

from msgspec.structs import replace

from slicefarm.model.config import WorkerSettings
from slicefarm.model.messages.work import Task
from slicefarm.model.messages.workers import WINDOW_S, ScanNews, Windows, WorkerOrders
from slicefarm.model.records import Record
from slicefarm.worker.conveyor import Conveyor
from tests.coordinator.stage import Stage, kestrel, settings
from tests.worker.test_conveyor import compute_all, fetch_all, pack

SETTINGS = kestrel(tolerance=2e-5)
SHARE = Windows(early=WINDOW_S * 1e9 / 64)


def hear_of(conveyor, frames, windows):
    saved = [(position, Record("d", ())) for position in range(frames)]
    news = ScanNews("a", SETTINGS, saved, 0, [], [], [], windows=windows)
    conveyor.orders_received(WorkerOrders("term", [Task("a", 0, 32)], [news], []))
    fetch_all(conveyor)
    compute_all(conveyor)


def cut_at(windows):
    """The frames that had come at each cut."""
    conveyor, cuts = Conveyor(WorkerSettings()), []
    for frames in range(1000, 3000, 25):
        hear_of(conveyor, frames, windows)
        while cut := conveyor.next_cut(cores=2):
            cut[0].cutting.clear()
            cuts.append(frames)
    return cuts


def test_rows_are_cut_in_turn_and_as_late_as_the_link_lets_them_all_cross():
    cuts = cut_at(SHARE)
    assert len(cuts) == len(set(cuts)) == 32
    assert 1650 <= cuts[0] <= 1750 and 2875 <= cuts[-1] <= 2950


def test_nothing_is_cut_without_a_window_or_before_an_estimate_pays():
    assert cut_at(Windows()) == []
    assert cut_at(Windows(early=SHARE.early / 4))[0] > 1500


def test_a_row_whose_layer_is_still_on_its_way_returns_last():
    conveyor = Conveyor(WorkerSettings())
    hear_of(conveyor, 2900, SHARE)
    job, row = conveyor.next_cut(cores=2)
    hear_of(conveyor, 3001, SHARE)
    job.cut_rows.add(0)
    job.cutting = {0}
    rows = [batch.rows[0] for batch in iter(lambda: pack(conveyor), None)]
    assert rows[0] == row and sorted(rows) == list(range(1, 32))
    job.cutting.clear()
    assert pack(conveyor).rows == [0]


def test_only_a_large_live_scan_near_its_end_gets_a_window_for_layers_and_only_of_an_idle_link():
    def early(scan_settings, projections, others_wait_bytes=0):
        stage = Stage(workers=64, link_mb_s=1000)
        other, scan = stage.accept("g/other", settings()), stage.accept("g/a", scan_settings)
        stage.save(scan, list(scan.unsaved)[:projections])
        stage.workers = {name: {"waiting_bytes": {other.id: (0, others_wait_bytes)}} for name in stage.workers}
        stage.wait(0.2)
        return stage.farm.fleet.windows_of(scan).early

    assert early(SETTINGS, 2200) > 0
    assert early(SETTINGS, 500) == early(SETTINGS, 2200, others_wait_bytes=1e8) == 0
    assert early(kestrel(tolerance=0), 2200) == early(replace(SETTINGS, rows=64), 2990) == 0


def test_no_layers_are_cut_where_only_the_disks_are_short():
    stage = Stage(workers=64, link_mb_s=100_000)
    scan = stage.accept("g/a", SETTINGS)
    stage.farm.fleet.meters.disks_probed(600e6)
    stage.save(scan, list(scan.unsaved)[:2200])
    stage.wait(0.2)
    assert stage.farm.fleet.windows_of(scan).early == 0
