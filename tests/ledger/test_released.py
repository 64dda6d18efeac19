"""Ledgers and marks from before the lineage open whole. `write_released.py` made the fixtures."""

import asyncio
import contextlib
import subprocess
from pathlib import Path

import pytest

from slicefarm.ledger.etcd.layout import Contents
from slicefarm.ledger.files import read_file, write_file
from slicefarm.ledger.formats import stamp_folder
from slicefarm.ledger.lineage import Rank
from tests.ledger.rig import everything, running_rig, write_records
from tests.ledger.test_rollback import assert_refused, restart

RELEASES = ["0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0"]
RECORDS = {f"{name}{n}": f"value of {name}{n}".encode() for name in ("first", "second") for n in range(5)}


def unpack(rig, release, *names):
    file = Path(__file__).with_name("released") / f"{release}-{len(rig.members)}.tar.xz"
    subprocess.run(["tar", "--no-same-owner", "-xf", file, "-C", rig.folder, *names], check=True)


@contextlib.contextmanager
def stopped_rig(folder, members, release):
    with running_rig(folder, members, start=False) as rig:
        unpack(rig, release)
        yield rig


@pytest.mark.parametrize("members", [1, 3], ids=["sqlite", "etcd"])
@pytest.mark.parametrize("release", RELEASES)
async def test_it_opens_whole_after_an_interrupted_upgrade_and_again_after_a_restart(tmp_path, release, members):
    with stopped_rig(tmp_path, members, release) as rig:
        stamp_folder(rig.data_dir(0))  # As once it has had company. Until then it leaves an old folder alone.
        rig.start(0)
        await rig.until(0, lambda status: status.serving or status.disk)
        rig.kill(0)
        rig.start(*rig.members)
        await rig.until(0, lambda status: status.serving or status.cluster)
        await restart(rig)
        async with rig.caller() as ledger:
            assert await everything(ledger) == RECORDS
            records = RECORDS | await write_records(ledger, "upgraded", 1)
        await restart(rig)
        unpack(rig, release, "caller")  # Its mark from before the upgrade.
        async with rig.caller() as ledger:
            assert await everything(ledger) == records
        assert not any(map(rig.set_aside, rig.members))


async def test_a_disk_of_another_released_cluster_is_outvoted_at_the_upgrade(tmp_path):
    with stopped_rig(tmp_path, 3, "0.7.0") as rig:
        rig.wipe(0)
        unpack(rig, "0.6.0", "ledger-0")
        rig.start(*rig.members)
        await rig.serving()
        assert [len(rig.set_aside(member)) for member in rig.members] == [1, 0, 0]


@pytest.mark.parametrize("lead", [99, -1], ids=["ahead", "behind"])
async def test_a_salvaged_copy_that_names_no_cluster_neither_wins_nor_is_cleared(tmp_path, lead):
    with stopped_rig(tmp_path, 3, "0.7.0") as rig:
        stamp_folder(rig.data_dir(0))  # As once it has had company. Until then it leaves an old folder alone.
        rig.start(0)
        await rig.until(0, lambda status: status.disk)
        rig.kill(0)
        own = read_file(rig.data_dir(0) / "salvaged", Contents)
        rig.wipe(1)
        write_file(rig.data_dir(1) / "salvaged", own)
        stale = Contents(Rank(own.rank.generation, own.rank.writes + lead), {b"data/stale": b""}, {}, own.voters)
        rig.wipe(2)
        write_file(rig.data_dir(2) / "salvaged", stale)
        rig.start(*rig.members)
        await rig.serving()
        async with rig.caller() as ledger:
            assert await everything(ledger) == RECORDS
        assert [read_file(place / "salvaged", Contents) for place in rig.set_aside(2)] == [stale]


@pytest.mark.parametrize("members", [1, 3], ids=["sqlite", "etcd"])
async def test_a_released_ledger_that_is_put_back_after_the_upgrade_raises_the_alarm(tmp_path, members):
    with stopped_rig(tmp_path, members, "0.7.0") as rig:
        rig.start(*rig.members)
        async with rig.caller() as ledger, rig.caller("other") as other:
            await write_records(ledger, "upgraded", 1)
            await write_records(other, "other", 1)
            rig.kill(*rig.members)
            rig.wipe(*rig.members)
            unpack(rig, "0.7.0")
            rig.start(*rig.members)
            await asyncio.gather(assert_refused(ledger), assert_refused(other))
