import pytest

from slicefarm.model.messages import Usage
from tests.coordinator.stage import Stage, settings
from tests.worker.test_conveyor import compute_all, conveyor_with, fetch_all


@pytest.mark.parametrize(
    ("first_waits_mb", "flow_mb_s", "held"),
    [(100, 100, [False, True, True]), (10, 100, [False, False, True]), (100, 10, [False] * 3)],
)
def test_later_scans_wait_only_while_the_link_is_full_and_earlier_ones_can_keep_it_so(first_waits_mb, flow_mb_s, held):
    stage = Stage(workers=2, link_mb_s=100)
    scans = [stage.accept(f"g/{n}", settings(columns=256, angles=1000)) for n in range(3)]
    for tick in range(60):
        waiting = {scans[0].id: (first_waits_mb * 1e6, 0), scans[1].id: (1e9, 0)}
        stage.workers["w0"] = {"waiting_bytes": waiting, "usage": Usage(fetched_bytes=int(tick * flow_mb_s * 1e5))}
        stage.wait(0.1)
    assert [scan.held_on_link for scan in scans] == [(fetching, False) for fetching in held]


@pytest.mark.parametrize(("others_wait_mb", "held"), [(100, True), (10, False)])
def test_a_worker_that_still_has_frames_to_fetch_returns_nothing_while_others_can_fill_the_link(others_wait_mb, held):
    stage = Stage(workers=2, link_mb_s=100)
    stage.save(scan := stage.accept("g/a", settings()))
    for tick in range(30):
        usage = Usage(returned_bytes=int(tick * 1e7))
        stage.workers["w0"] = {"waiting_bytes": {scan.id: (0, others_wait_mb * 1e6)}, "usage": usage}
        stage.workers["w1"] = {"waiting_bytes": {scan.id: (1e8, 1e8)}}
        stage.progress = {"w0": 100, "w1": tick}
        stage.wait(0.1)
    assert [stage.report(name, []).scans[0].held for name in ("w0", "w1")] == [(False, False), (False, held)]


def test_a_worker_obeys_a_hold_except_for_a_slice_that_a_reader_waits_for():
    conveyor = conveyor_with({"a": range(41), "b": range(41)}, awaited=[3])
    conveyor.scans["a"].fetching_held = conveyor.scans["b"].returning_held = True
    assert {scan for scan, _ in fetch_all(conveyor)} == {"b"}
    compute_all(conveyor)
    assert conveyor.next_return()[1] == 3 and conveyor.next_return() is None
    (a_fetching, a_returning), (b_fetching, b_returning) = conveyor.waiting_bytes().values()
    assert a_fetching > 0 == a_returning and b_returning > 0 == b_fetching
