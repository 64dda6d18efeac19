import asyncio

import pytest

from slicefarm.blobs.probing import timed
from slicefarm.model.messages.probes import Probe


@pytest.mark.parametrize(
    ("bytes_per_s", "latency_s", "least_share"),
    [(1e5, 0, 0.99), (1e7, 0.001, 0.95), (1e9, 1e-4, 0.95), (1e8, 0.05, 0.4)],
)
def test_a_probe_finds_the_rate_of_slow_and_fast_paths_within_its_bounds(bytes_per_s, latency_s, least_share):
    probe, sizes = Probe(seconds=0.5, most_bytes=16 << 20), []

    async def move(size_bytes):
        sizes.append(size_bytes)

    def clock():
        return len(sizes) * latency_s + sum(sizes) / bytes_per_s

    probed = asyncio.run(timed(probe, move, clock))
    assert least_share <= probed.size_bytes / probed.seconds / bytes_per_s < 1.001
    assert clock() < 1.6 * probe.seconds
    assert sum(sizes) < 1.25 * probe.most_bytes
