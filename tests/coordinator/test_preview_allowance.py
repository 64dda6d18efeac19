import pytest

from slicefarm.coordinator.core.previews import Allowance
from tests.coordinator.stage import Stage, settings


@pytest.mark.parametrize(("used", "share"), [(0, 1), (6e6, 0.4), (10e6, 0.1), (12e6, 0.1)])
def test_eager_readers_get_what_is_spare_of_the_link_and_at_least_a_tenth(used, share):
    allowance, taken = Allowance(), 0
    for _ in range(2000):
        allowance.time_passed(0.1, 10e6, used)
        while allowance.take(250):
            taken += 4 * 250**2
    assert taken / 200 == pytest.approx(share * 10e6, rel=0.05)


def test_a_preview_larger_than_the_burst_is_made_and_then_paid_for():
    allowance = Allowance()
    allowance.time_passed(0.1, 1e6, 0)
    assert [allowance.take(2048), allowance.take(8)] == [True, False]
    allowance.time_passed(17, 1e6, 0)
    assert allowance.take(8)


def test_a_scan_that_a_worker_only_previews_has_its_place_in_the_orders():
    stage = Stage(workers=1)
    stage.save(first := stage.accept("g/first", settings()))
    stalled = stage.accept("g/stalled", settings())
    stage.save(stalled, list(stalled.unsaved)[:20])
    stage.wait(16)
    stage.save(last := stage.accept("g/last", settings()))
    stage.wait(1)
    assert stage.farm.previewing.previews_requested(stalled, [0], 32)
    assert [news.scan_id for news in stage.report("w0", []).scans] == [first.id, stalled.id, last.id]
