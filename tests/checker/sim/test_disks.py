"""The simulated disks keep what was synced, and may lose all else."""

import asyncio
import errno
import os
import time

import pytest

from checker.sim import disks
from checker.sim.cluster import run_on
from checker.sim.kernel import kernel
from slicefarm.ledger.files import append_lines, read_lines, sync_directory, write_synced
from tests.simulated import simulated

OLD, NEW = b"o" * 8192, b"n" * 8192


def fresh_disk():
    (disk := disks.at("machine/node")).put_back({"file": OLD})
    return disk


def outcomes_of_power_cuts(change):
    for _ in range(200):
        change((disk := fresh_disk()).root)
        disk.cut_power()
        yield disk.contents()


async def as_a_node(work):
    async def main():
        return work()

    return await run_on("machine", "node", main)


@simulated()
async def test_bytes_that_were_not_synced_are_kept_lost_or_torn():
    found = {it["file"] for it in outcomes_of_power_cuts(lambda root: (root / "file").write_bytes(NEW))}
    assert {OLD, NEW, OLD[:4096] + NEW[4096:]} < found
    assert {it["file"] for it in outcomes_of_power_cuts(lambda root: write_synced(root / "file", NEW))} == {NEW}


@simulated()
async def test_a_name_lasts_only_once_its_folder_is_synced():
    def replace(root):
        write_synced(root / "draft", NEW)
        (root / "draft").replace(root / "file")

    assert {it["file"] for it in outcomes_of_power_cuts(replace)} == {OLD, NEW}
    for found in outcomes_of_power_cuts(lambda root: (replace(root), sync_directory(root))):
        assert found == {"file": NEW}


@simulated()
async def test_a_removed_file_may_come_back():
    assert {it.get("file") for it in outcomes_of_power_cuts(lambda root: (root / "file").unlink())} == {OLD, None}


@simulated()
async def test_a_sync_that_never_ended_has_saved_nothing():
    found = set()
    for _ in range(30):
        with (disk := fresh_disk()).hanging("write"), pytest.raises(TimeoutError):
            async with asyncio.timeout(1):
                await as_a_node(lambda: write_synced(disk.root / "file", NEW))
        disk.cut_power()
        found.add(disk.contents()["file"])
    assert OLD in found


@simulated()
async def test_lines_outlast_a_power_cut_although_the_first_append_failed():
    for _ in range(30):
        disk = fresh_disk()
        disk.write_error, file = errno.EIO, disk.root / "lines"
        with pytest.raises(OSError, match="Input/output"):
            await as_a_node(lambda: append_lines(file, [1]))  # noqa: B023
        disk.write_error = 0
        await as_a_node(lambda: append_lines(file, [2]))  # noqa: B023
        disk.cut_power()
        assert 2 in read_lines(file, int)


@simulated()
async def test_a_bad_page_fails_only_the_reads_that_touch_it():
    (disk := fresh_disk()).spoil(disk.root / "file", 5000)
    with (disk.root / "file").open("rb") as file:
        assert os.pread(file.fileno(), 4096, 0) == OLD[:4096]
        with pytest.raises(OSError, match="Input/output"):
            os.pread(file.fileno(), 2, 4095)


@simulated()
async def test_every_change_shows_in_a_file_s_time_and_nothing_else_does():
    file = fresh_disk().root / "file"
    before = file.stat()
    kernel.sleep(5)
    assert file.read_bytes() == OLD and file.stat().st_mtime_ns == before.st_mtime_ns
    file.write_bytes(NEW)
    assert file.stat().st_mtime == pytest.approx(time.time(), abs=0.01) and file.stat().st_ino == before.st_ino
