from slicefarm.model.messages.stores import StoreReport
from slicefarm.net.reach import Abridger
from tests.coordinator.stage import Stage, worker_report

MANY = frozenset(f"s{number}" for number in range(100))


def listed(abridger, names=MANY, term="first", version=8):
    return abridger.abridged(worker_report("w0", reaches=names, answering=names), term, version).reaches is not None


def test_long_lists_are_told_when_they_change_to_each_leader_and_now_and_then():
    abridger = Abridger()
    assert [listed(abridger) for _ in range(13)] == [True, *[False] * 10, True, False]
    assert [listed(abridger, MANY - {"s1"}) for _ in range(2)] == [True, False]
    assert [listed(abridger, MANY - {"s1"}, "second") for _ in range(2)] == [True, False]


def test_short_lists_and_those_for_an_earlier_release_are_always_told():
    few, earlier = Abridger(), Abridger()
    assert all(listed(few, frozenset({"s0"})) and listed(earlier, version=7) for _ in range(3))


def test_the_leader_keeps_the_lists_that_a_report_leaves_out():
    farm, lists = Stage().farm, {"reaches": MANY, "answering": MANY - {"s1"}}
    for fields in lists, {"is_abridged": True}:
        worker = farm.worker_reported(worker_report("w0", **fields))
        farm.store_reported(StoreReport(name="s0", boot="1", free_bytes=1, **fields))
    for report in worker.report, farm.fleet.stores["s0"].report:
        assert (report.reaches, report.answering) == (MANY, MANY - {"s1"})
