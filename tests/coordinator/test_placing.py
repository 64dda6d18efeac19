"""Which stores a scan gets."""

from collections import Counter

import pytest

from slicefarm.model.messages.stores import StoreReport
from slicefarm.model.placement import pairs_of, partners_of
from slicefarm.model.records import Record
from tests.coordinator.stage import Stage, config, settings


class Facility(Stage):
    def __init__(self, stores, free_tb=lambda _: 1, **fields):
        self.stopped, self._free_tb = set(), free_tb
        super().__init__(stores=stores, racks=3, **fields)

    def stores_report(self):
        for name in self.config.membership.keys() - self.stopped:
            free_bytes = int(self._free_tb(int(name[1:])) * 1e12)
            self.farm.store_reported(StoreReport(name=name, boot="1", free_bytes=free_bytes, rates=self.rates))

    def listed(self, scan):
        accepted, names = self.farm.placing.ingest(scan), {it.url: it.name for it in self.config.membership.values()}
        stores = [names[url] for url in accepted.ingest]
        return stores[: accepted.preferred], stores


@pytest.mark.parametrize(("stores", "racks"), [(5, 0), (6, 2), (7, 2), (7, 3), (12, 3), (101, 4)])
def test_every_store_has_a_mate_in_another_rack_which_is_the_first_that_it_writes_to(stores, racks):
    members = config(stores, racks).membership
    for scan_id in map(str, range(20)):
        pairs = pairs_of(members, scan_id)
        assert {store for pair in pairs for store in pair} == {*members}
        assert {members.racks(pair) for pair in pairs} == {2}
        assert len(pairs) <= stores // 2 + 2
        for store in members:
            assert {store, partners_of(members, scan_id, store)[0]} in list(map(set, pairs))


@pytest.mark.parametrize("stores", [6, 24, 96])
def test_a_small_scan_gets_one_pair_and_hears_of_four_stores_however_many_there_are(stores):
    stage = Facility(stores)
    homes, listed = stage.listed(scan := stage.accept("g/a", settings(16, 256)))
    assert (len(homes), len(listed), stage.config.membership.racks(homes)) == (2, 4, 2)
    stage.wait(0.5)
    assert {scan.id: homes} in [stage.report(name, []).homes for name in stage.workers]


def test_quick_scans_get_more_pairs_and_keep_out_of_each_other_s_way():
    stage = Facility(96)
    first, second = (
        stage.listed(stage.accept(name, settings(256, angles=1000, fps=200)))[0] for name in ("g/a", "g/b")
    )
    assert 4 < len(first) == len(second) < 24
    assert not {*first} & {*second}


def test_stores_with_more_free_space_get_more_scans():
    stage, used = Facility(24, free_tb=lambda number: 1 + 2 * (number % 2)), Counter()
    for number in range(300):
        homes, _ = stage.listed(scan := stage.accept(f"g/{number}", settings(2, 16, 4)))
        used.update(int(name[1:]) % 2 for name in homes)
        stage.farm.lifecycle.scan_cancelled(scan)
        stage.wait(0.1)
    assert 2 < used[1] / used[0] < 4


def test_a_scan_keeps_its_homes_through_a_takeover_and_gets_others_for_a_lost_rack():
    stage = Facility(12)
    homes, _ = stage.listed(scan := stage.accept("g/a", settings(16, 256)))
    stage.farm.frames.seen(scan, {"projections/0": Record("d1", tuple(homes))})
    stage.farm.catalog.save_records(scan, ["projections/0"])
    stage.settle()
    stage.fail_over()
    stage.wait(1)
    scan = stage.farm.catalog.open[scan.id]
    assert stage.listed(scan)[0] == homes
    members = stage.config.membership
    stage.stopped = {name for name in members if members.rack_of(name) == members.rack_of(homes[0])}
    stage.wait(1.5)
    assert members.racks(stage.farm.fleet.homes[scan.id]) == 2
    assert stage.stopped.isdisjoint(stage.listed(scan)[1])


def test_admission_counts_on_the_workers_of_all_racks_but_one():
    def forecast_s(workers, racks):
        stage = Stage()
        stage.workers = {f"w{n}": {"rack": f"r{n % racks}"} for n in range(workers)}
        stage.wait(1)
        return stage.farm.accepting.dry_run_requested("g/a", settings(512, angles=3000, fps=3000, deadline_s=1e4))

    assert forecast_s(12, racks=2) < forecast_s(12, racks=3) == pytest.approx(forecast_s(9, racks=1))
