"""What each group has used, and who did what."""

import asyncio
import datetime

import pytest

from checker.lab.layout import Layout
from checker.sim.smoke import Scan
from slicefarm.client import AsyncClient
from slicefarm.model.recipe import Rerun
from tests.simulated import simulated, started


async def member_of(cluster, operator, group):
    issued = await operator.issue_token(group)
    return AsyncClient(cluster.access.endpoints, issued.token), issued.id


@simulated(seeds=range(2))
async def test_usage_outlasts_deletions_and_takeovers_and_agrees_with_the_workers():
    cluster = await started(Layout(workers=1))  # Another would repeat some of its work.
    cluster.machines["worker-0"].samples_per_s = 10_000
    async with cluster.client() as client:
        small, large = Scan("small/a"), Scan("large/a", angles=96)
        await asyncio.gather(small.send(client), large.send(client))
        await asyncio.gather(small.check(client), large.check(client))
        written_bytes = (await client.scans("large")).size_bytes["large/a"]
        await client.delete("large/a")
        cluster.kill(leader := (await client.cluster()).leader)  # It has not saved the last seconds of computing.
        await client.rerun("small/a", "b", Rerun(center=15.0))
        await client.wait("small/b")
        await asyncio.sleep(11)
        cluster.start(leader)
        cluster.kill((await client.cluster()).leader)
        await asyncio.sleep(5)

        used, counted_s = (await client.usage()).groups, sum(w.compute_s for w in (await client.cluster()).workers)
        assert {name: (it.scans, it.reruns) for name, it in used.items()} == {"large": (1, 0), "small": (1, 1)}
        assert (used["large"].written_bytes, used["large"].stored_bytes) == (written_bytes, 0)
        assert used["small"].written_bytes == used["small"].stored_bytes > 0
        assert counted_s > 1 and sum(it.compute_s for it in used.values()) == pytest.approx(counted_s, rel=0.01)
        assert used["large"].compute_s == pytest.approx(2 * used["small"].compute_s, rel=0.2), used
        assert not any(it.scans for it in (await client.usage(datetime.date(2200, 1, 1))).groups.values())

        async with (await member_of(cluster, client, "small"))[0] as member:
            assert (await member.usage()).groups == {"small": used["small"]}


@simulated()
async def test_each_event_names_the_token_that_caused_it():
    cluster = await started()
    async with cluster.client() as client:
        (first, first_id), (second, second_id) = [await member_of(cluster, client, "g") for _ in range(2)]
        async with first, second:
            await (scan := Scan("g/a")).send(first)
            await scan.check(second)
            await first.open("g/b", scan.settings)
            await second.cancel("g/b")
            await client.delete("g/a")
        assert [(it.scan, it.event, it.token) for it in await client.events()] == [
            ("g/a", "accepted", first_id),
            ("g/a", "complete", first_id),
            ("g/b", "accepted", first_id),
            ("g/b", "cancelled", second_id),
            ("g/a", "deleted", "operator"),
        ]
