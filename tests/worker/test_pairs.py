"""A row's parts are given up only when its stores lack them or stay away. Its slice then goes whole."""

import time
from types import SimpleNamespace

import pytest

from slicefarm.blobs.parts import NO_DRAFT
from slicefarm.blobs.protocol import Priority
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.messages.workers import Usage
from slicefarm.model.records import Record
from slicefarm.net.paths import Paths
from slicefarm.worker import pairs
from slicefarm.worker.pairs import Pairs

PART, PAIR = SimpleNamespace(name="layers.0.0", digest="0", blob=b""), ("a", "b")
AWAY, LACKING = unavailable("Connection refused."), Problem(503, NO_DRAFT, "No draft.")


class FakeStores:
    """For so long they answer with these problems. The leader's list of those that are down never changes."""

    members = SimpleNamespace(in_zone=lambda _: "abcd")

    def __init__(self, down="", for_s=1e9, **problems):
        self.is_down, self._problems, self._until = down.__contains__, problems, time.monotonic() + for_s
        self.paths = Paths(self.is_down)

    def crowding(self, store):
        return 1

    async def join_parts(self, store, peer, scan_id, parts, priority):
        if store in self._problems and time.monotonic() < self._until:
            raise self._problems[store]
        return [PAIR]

    put_parts = join_parts


@pytest.fixture(autouse=True)
def _ten_times_as_quick(monkeypatch):
    monkeypatch.setattr(pairs, "_RESTS_S", [rest_s / 10 for rest_s in pairs._RESTS_S])


async def join(stores):
    return await Pairs(stores, Usage()).join("0a", [PART], PAIR, Priority.BULK)


@pytest.mark.parametrize(
    "trouble",
    [
        {"down": "ab"},
        {"a": AWAY, "b": AWAY, "for_s": 0.2},
        {"a": AWAY, "b": LACKING, "for_s": 0.2, "down": "a"},
        {"a": AWAY, "b": AWAY, "for_s": 1, "down": "abc"},
    ],
)
async def test_stores_that_restart_get_their_last_parts(trouble):
    assert await join(FakeStores(**trouble)) == [Record("0", PAIR)]


@pytest.mark.parametrize(("problem", "most_s"), [(invalid("'b' is no peer."), 0.02), (LACKING, 0.02), (AWAY, 0.4)])
async def test_a_slice_whose_last_part_is_refused_for_good_goes_whole(problem, most_s):
    began = time.monotonic()
    assert await join(FakeStores(a=problem, b=problem)) is None
    assert time.monotonic() - began < most_s


async def test_an_early_part_is_lost_only_if_both_stores_say_so():
    assert await Pairs(FakeStores(a=LACKING, b=LACKING), Usage()).put("0a", [PART], PAIR) == [()]
    with pytest.raises(Problem):
        await Pairs(FakeStores(a=AWAY, b=LACKING), Usage()).put("0a", [PART], PAIR)
