"""What the ledger does not yet get through."""

import asyncio
import copy

import pytest

from tests.known_issues.expecting import open_bug, the_bug
from tests.ledger.rig import running_rig
from tests.ledger.test_attendance import lived


@open_bug
@pytest.mark.parametrize("was_cut_off", [False, True])
async def test_a_snapshot_serves_nobody_while_the_nodes_that_know_better_are_down(was_cut_off):
    cluster = await lived(0, stores=4)
    await cluster.settle()
    snapshot, later = copy.deepcopy(cluster.disk), ["coordinator-0", "store-0", *["store-1"] * was_cut_off]
    assert await cluster.run(later) == {*later}
    cluster.disk, others = snapshot, [name for name in cluster.marks if name not in later]
    cluster.restart_ledger()
    served = await cluster.run(others, fresh=others[was_cut_off:])
    with the_bug():
        assert not served


@open_bug
async def test_five_members_serve_again_once_two_of_three_that_died_together_are_back(tmp_path):
    with running_rig(tmp_path, 5) as rig:
        await rig.serving()
        rig.kill(0, 1, 4)
        rig.start(0, 1)
        done, _ = await asyncio.wait([serving := asyncio.create_task(rig.serving(0, 1))], timeout=20)
        serving.cancel()
        await asyncio.wait([serving])
    with the_bug():
        assert done
