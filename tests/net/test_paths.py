import asyncio
import time

import pytest

from slicefarm.net.hedging import Hedger
from slicefarm.net.paths import Paths


class Network:
    """Transfers take 10 ms, unless `took_s` says otherwise."""

    def __init__(self):
        self.hedger, self.took_s, self.asked = Hedger(), {}, []

    async def transfer(self, order=None, size_bytes=1 << 19):
        async def attempt(peer):
            self.asked.append(peer)
            await asyncio.sleep(self.took_s.get(peer, 0.01))

        began_s = time.monotonic()
        await self.hedger.ask(order or self.hedger.best_first("abc"), attempt, size_bytes)
        return time.monotonic() - began_s

    async def stream(self, seconds):
        """Of 50 transfers a second. Returns how long the slowest took."""
        self.asked, transfers = [], []
        for _ in range(50 * seconds):
            transfers.append(asyncio.create_task(self.transfer()))
            await asyncio.sleep(0.02)
        return max(await asyncio.gather(*transfers))


@pytest.fixture
async def network():
    await (network := Network()).stream(2)
    return network


async def test_a_path_that_trickles_gets_only_a_few_trials_and_is_named_until_it_recovers(network):
    network.took_s["a"] = 20
    assert await network.stream(5) < 0.5 and network.hedger.paths.lagging == {"a"}
    assert await network.stream(10) < 0.5 and 1 < network.asked.count("a") < 4
    network.took_s.clear()
    await network.stream(5)
    await network.stream(3)
    assert network.asked.count("a") == pytest.approx(50, abs=2) and not network.hedger.paths.lagging


async def test_all_that_waits_on_an_outrun_path_goes_elsewhere_whatever_the_budget(network):
    network.took_s["a"] = 20
    assert max(await asyncio.gather(*(network.transfer("ab") for _ in range(100)))) < 0.5


async def test_a_sick_path_is_left_at_once_after_all_paths_have_been_held_up(network):
    network.took_s = dict.fromkeys("abc", 2)
    await network.stream(3)
    network.took_s = {"a": 20}
    assert await network.stream(2) < 2


@pytest.mark.parametrize("took_s", [(1, 1, 1), (1, 1, 2)])
async def test_overload_earns_no_strike_and_few_repeats(network, took_s):
    network.took_s = dict(zip("abc", took_s, strict=True))
    await network.stream(10)
    assert len(network.asked) < 510 and not any(map(network.hedger.paths.strikes, "abc"))


async def test_other_kinds_of_transfer_go_by_a_strike_and_small_ones_do_not_clear_it(network):
    network.took_s["a"] = 20
    await network.transfer("ab")
    assert Hedger(network.hedger.paths).suspects("a")
    network.took_s.clear()
    for _ in range(5):
        await network.transfer("ab", size_bytes=100)
    assert network.hedger.paths.strikes("a") == 1


async def test_a_peer_that_was_down_comes_back_with_no_strikes():
    paths = Paths((down := set()).__contains__)
    down.add("a")
    paths.strike("a", time.monotonic(), 1)
    assert paths.is_shunned("a")
    down.clear()
    assert not paths.comes_last("a")
