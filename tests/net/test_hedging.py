import asyncio
import itertools
import random
import types
from collections import Counter

import pytest

from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.net import hedging
from slicefarm.net.hedging import ON_UPLOAD, Hedger
from slicefarm.net.paths import Paths


class Peers:
    """Each behaves as its name says. "late" refuses once."""

    def __init__(self):
        self.asked, self.cancelled = [], []

    async def ask(self, peer):
        self.asked.append(peer)
        if peer == "paused":
            try:
                await asyncio.Future()
            finally:
                self.cancelled.append(peer)
        if peer == "dead" or (peer == "late" and self.asked.count(peer) == 1):
            raise unavailable(peer)
        if peer == "strict":
            raise invalid(peer)
        return peer.upper()


async def test_only_as_many_peers_are_asked_as_are_needed():
    peers = Peers()
    assert await Hedger(least_delay_s=60).ask(["a", "b", "c"], peers.ask, 1, need=2) == {"a": "A", "b": "B"}
    assert peers.asked == ["a", "b"]


async def test_dead_and_paused_peers_are_passed_over_and_then_asked_last():
    hedger, peers = Hedger(), Peers()
    assert await hedger.ask(["paused", "dead", "a"], peers.ask, 1) == {"a": "A"}
    assert peers.cancelled == ["paused"]
    assert hedger.best_first(["paused", "dead", "a"])[0] == "a"


async def test_a_peer_known_to_be_down_is_not_waited_for():
    hedger = Hedger(Paths(is_down=lambda peer: peer == "paused"), least_delay_s=3600)
    assert await hedger.ask(["paused", "a"], Peers().ask, 1) == {"a": "A"}


async def test_a_peer_that_refused_is_asked_again_while_another_is_silent():
    assert await Hedger().ask(["paused", "late"], Peers().ask, 1) == {"late": "LATE"}


@pytest.mark.parametrize(("names", "status"), [(["dead", "a"], 503), (["strict", "a", "b"], 422)])
async def test_too_few_answers_and_outright_refusals_are_raised(names, status):
    with pytest.raises(Problem) as raised:
        await Hedger().ask(names, Peers().ask, 1, need=2)
    assert raised.value.status == status


async def test_a_slow_path_gets_few_turns_until_it_recovers_and_a_quick_one_no_more_than_its_share(monkeypatch):
    clock = types.SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(hedging, "time", clock)
    hedger, took_s = Hedger(), {"quick": 0.01, "a": 0.1, "b": 0.1, "c": 0.1, "slow": 0.4}

    async def send(peer):
        clock.now_s += took_s[peer]

    async def turns(count):
        return Counter(
            [(await hedger.ask(hedger.best_first(took_s), send, 8 << 20)).popitem()[0] for _ in range(count)]
        )

    shares = await turns(400)
    assert 1 < shares["slow"] < 6
    assert shares["quick"] == pytest.approx(shares["a"], abs=2)
    took_s["slow"] = 0.1
    await turns(400)
    assert (await turns(100))["slow"] == pytest.approx(20, abs=2)


async def test_peers_that_are_all_slow_get_only_a_few_second_requests():
    hedger, asked, answer = Hedger(least_delay_s=0.1), [], asyncio.Event()

    async def slow(peer):
        asked.append(peer)
        await answer.wait()

    asking = asyncio.gather(*(hedger.ask(["a", "b"], slow, 1) for _ in range(100)))
    while "b" not in asked:
        await asyncio.sleep(0.01)
    answer.set()
    await asking
    assert Counter(asked) == {"a": 100, "b": 4}


async def test_a_crowded_peer_gets_few_turns_and_does_not_make_up_for_them_later():
    crowded = {"a": 2}
    hedger, peers = Hedger(Paths(crowding=lambda peer: crowded.get(peer, 1))), Peers()
    for _ in range(1000):
        await hedger.ask(hedger.best_first("abcd"), peers.ask, 1)
    assert 10 < peers.asked.count("a") < 100  # One turn in eight is 40.
    firsts = Counter()
    for _ in range(200):
        hedger, crowded["a"] = Hedger(Paths(crowding=lambda peer: crowded.get(peer, 1))), 100
        for _ in range(random.randrange(10, 20)):
            await hedger.ask(hedger.best_first("abcd"), peers.ask, 1)
        crowded.clear()
        firsts[hedger.best_first("abcd")[0]] += 1
    assert firsts["a"] < 100


async def test_a_size_that_is_new_is_judged_by_its_neighbours():
    hedger = Hedger(least_delay_s=0.1, first_guess_bytes_per_s=1)
    for _ in range(4):
        await hedger.ask(["a"], Peers().ask, 1500)
    assert [hedger.delay_s(size_bytes) for size_bytes in (700, 3000)] == [0.1, 0.1]
    assert hedger.delay_s(1_000_000) > 1000


async def test_peers_that_each_fail_slowly_do_not_take_turns_for_ever():
    asked = []

    async def fails_once_the_other_is_asked(peer):
        asked.append(peer)
        count = len(asked)
        for _ in range(100):
            if len(asked) == count:
                await asyncio.sleep(0.01)
        raise unavailable("Silence.")

    with pytest.raises(Problem, match="Silence"):
        async with asyncio.timeout(30):
            await Hedger(least_delay_s=0.001).ask(["a", "b"], fails_once_the_other_is_asked, 1, patience_s=0.3)


@pytest.mark.parametrize("order", list(itertools.permutations(["paused", "neighbour", "other"])))
async def test_the_neighbour_of_a_silent_peer_is_asked_if_no_other_machine_is_left(order):
    hedger = Hedger(least_delay_s=0.001, machine_of=lambda peer: "b" if peer == "other" else "a")
    assert set(await hedger.ask(order, Peers().ask, 1, need=2)) == {"neighbour", "other"}


async def test_a_silent_machine_with_many_peers_does_not_use_up_the_spare_attempts():
    asked = []

    async def ask(peer):
        asked.append(peer)
        if peer != "b1":
            await asyncio.Future()

    hedger = Hedger(least_delay_s=0.001, machine_of=lambda peer: peer[0])
    assert await hedger.ask(["a1", "a2", "a3", "a4", "b1"], ask, 1) == {"b1": None}
    assert asked[:2] == ["a1", "b1"]


async def test_two_answers_that_come_at_once_from_one_machine_count_as_one():
    second_asked = asyncio.Event()

    async def ask(peer):
        if peer == "a2":
            second_asked.set()
        await second_asked.wait()
        if peer == "b1":
            raise unavailable("Its disk is full.")

    with pytest.raises(Problem, match="full"):
        await Hedger(least_delay_s=0.001, machine_of=lambda peer: peer[0]).ask(["a1", "a2", "b1"], ask, 1, need=2)


@pytest.mark.parametrize(("moves", "other_is_quick", "winner"), [(1, 0, "a"), (0, 0, "b"), (1, 1, "b")])
async def test_behind_one_link_a_moving_upload_is_hedged_only_once_another_way_is_quick(moves, other_is_quick, winner):
    async def upload(peer):
        for _ in range(100 if peer == "a" else 1):
            await asyncio.sleep(0.01)
            if moves:
                ON_UPLOAD.get()()

    hedger = Hedger(least_delay_s=0.05, shares_a_link=True)
    asking = asyncio.create_task(hedger.ask(["a", "b"], upload, 1000))
    await asyncio.sleep(0.2)
    if other_is_quick:
        await hedger.ask(["b"], upload, 1000)
    assert list(await asking) == [winner]
