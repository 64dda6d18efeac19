"""Something else fills the ledger's disks to the last byte, and never frees them."""

import contextlib
import os
import shutil
import subprocess
from types import SimpleNamespace

import pytest

from checker.lab.system import why_impossible
from slicefarm.ledger.etcd.disk import Disk
from tests.ledger.rig import eventually, everything, running_rig, write_records


@pytest.fixture(params=[1, 3], ids=["sqlite", "etcd"])
async def rig(request, tmp_path):
    if reason := why_impossible("full"):
        pytest.skip(reason)
    with contextlib.ExitStack() as mounts:
        for member in range(request.param):
            (disk := tmp_path / f"ledger-{member}").mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=250m,mode=700", "none", disk], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", disk], check=True)
        with running_rig(tmp_path, request.param) as rig:
            await rig.serving()
            yield rig


async def fill(rig):
    for member in rig.members:
        disk = rig.data_dir(member)
        await rig.until(member, lambda _, disk=disk: (disk / "reserve/1").exists())
        with (disk / "filler").open("ab", buffering=0) as filler, contextlib.suppress(OSError):
            os.posix_fallocate(filler.fileno(), 0, max(1, shutil.disk_usage(disk).free - (17 << 20)))
            while True:
                filler.write(bytes(1 << 20))


async def test_the_ledger_writes_and_deletes_on_full_disks_and_restarts_on_them(rig):
    async with rig.caller() as ledger:
        await write_records(ledger, "gone", 3)
        clusters = [(await rig.status(member)).cluster for member in rig.members]
        await fill(rig)
        records = {f"large{number}": os.urandom(1 << 20) for number in range(4)}
        for key, value in records.items():
            await eventually(lambda key=key, value=value: ledger.transact(put={key: value}))
        await ledger.transact(delete_prefixes=["gone"])
        assert [(await rig.status(member)).cluster for member in rig.members] == clusters

        rig.kill(*rig.members)
        rig.start(*rig.members)
        records |= await write_records(ledger, "after", 3)
        await rig.serving()
        assert await everything(ledger) == records


async def test_a_young_log_grows_into_room_that_was_held_back_for_it(tmp_path, monkeypatch):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(total=10**12, free=10**12))
    (disk := Disk(tmp_path)).log.mkdir(parents=True)
    disk.database.parent.mkdir()
    disk.database.touch()
    pieces = []
    for number in range(3):
        (disk.log / f"{number}.wal").touch()
        await disk.keep_room(serving=True)
        pieces.append(len(list((tmp_path / "reserve").iterdir())))
    assert pieces == [9, 5, 5]
