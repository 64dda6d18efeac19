"""Timing a batch of scans, from which the overload check takes the weight of its rush."""

import asyncio

import pytest

from checker import overload
from checker.history import Call, Declared, History
from tests.checker.histories import status


class OneAtATime(History):
    """A cluster that saves a scan's two frames in 4 s, after idling for 10 s. It has its own clock."""

    def __init__(self, refuses):
        super().__init__([Call(action="put", scan="before", start_s=-5, end_s=-1, status=201)])
        self.at_s, self.refuses, self.is_busy, self.saved = 0, refuses, False, []

    def now_s(self):
        return self.at_s

    async def send(self, name):
        if self.is_busy and self.refuses:
            return False
        self.is_busy = True
        await asyncio.sleep(0)
        for start_s, end_s in (11, 14), (10, 13):
            self.add(Call(action="put", scan=name, start_s=self.at_s + start_s, end_s=self.at_s + end_s, status=201))
        self.at_s, self.is_busy = self.at_s + 14, False
        self.saved.append(name)
        return True

    def time(self, must_fit):
        return asyncio.run(overload.time_batch(self, self.send, 9, must_fit))


@pytest.mark.parametrize("must_fit", [True, False])
def test_a_batch_that_is_accepted_is_timed_from_end_to_end(must_fit):
    assert OneAtATime(refuses=False).time(must_fit) == 9 * 14


def test_refusing_a_batch_that_must_fit_fails_the_run():
    with pytest.raises(RuntimeError, match="refused some of a batch"):
        OneAtATime(refuses=True).time(must_fit=True)


def test_refused_scans_all_run_and_the_gaps_between_them_do_not_count(monkeypatch):
    monkeypatch.setattr(overload, "AGAIN_S", 0)
    cluster = OneAtATime(refuses=True)
    assert cluster.time(must_fit=False) == 9 * 4
    assert sorted(name.split("-")[1] for name in cluster.saved) == list("012345678")


def test_a_scan_s_turn_leaves_out_the_time_that_its_batch_took_to_begin():
    history = History()
    for name, end_s in {"batch1-0": 1, "batch3-0": 5, "batch3-1": 7, "batch3-2": 6}.items():
        history.add(Declared(scan=f"load/{name}", rows=2, frames=[]))
        history.add(status(end_s, "complete", scan=f"load/{name}"))
    assert overload.turn_s(history, 3) == pytest.approx(1)
