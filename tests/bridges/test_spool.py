"""Frames are let go only when something else has them, or when nothing makes room."""

import asyncio
import itertools
import os
import threading

import numpy as np
import pytest
import tifffile

from slicefarm.bridges import buffer, spool
from slicefarm.bridges.assembly import Aside, Frame, Geometry, References
from slicefarm.bridges.bridge import Intake
from slicefarm.bridges.pixels import Packed, Shape
from slicefarm.bridges.report import Report
from slicefarm.model.scan import ScanSettings
from slicefarm.net.loops import run_together

PIXELS = np.arange(100 * 100, dtype=np.uint16).reshape(100, 100)
FRAME = Packed(Shape(100, 100, "uint16"), "", memoryview(PIXELS.tobytes()))
FULL_DISK = 1 << 60


async def test_a_burst_waits_for_a_slower_cluster_when_the_disk_is_full(tmp_path, monkeypatch):
    monkeypatch.setattr(buffer, "KEEP_FREE_BYTES", FULL_DISK)
    held, serials = buffer.FrameBuffer(tmp_path, 10 * len(FRAME.data), next_serial=1), asyncio.Queue()

    async def burst():
        for _ in range(50):
            serial = await held.add(FRAME)
            assert serial
            serials.put_nowait(serial)

    async def deliver():
        while True:
            held.release(await serials.get(), "saved")
            await asyncio.sleep(0.01)

    await run_together(burst(), deliver(), held.keep_spilling())


async def on_disk(opened):
    serial = await opened.buffer.add(FRAME)
    await run_together(opened.buffer.keep_spilling(), opened.buffer.flush())
    return serial


@pytest.mark.parametrize("step", ["write_file", "sync_file", "erase_file"])
async def test_a_flush_waits_until_a_released_frames_file_is_gone(tmp_path, monkeypatch, step):
    held, real = buffer.FrameBuffer(tmp_path, 1, next_serial=1), getattr(buffer, step)
    began, may_go_on = threading.Event(), threading.Event()
    monkeypatch.setattr(buffer, step, lambda *arguments: began.set() or (may_go_on.wait() and real(*arguments)))

    async def release_and_flush():
        serial = await held.add(FRAME)
        await (held.flush() if step == "erase_file" else asyncio.to_thread(began.wait))
        held.release(serial, "saved")
        asyncio.get_running_loop().call_soon(may_go_on.set)
        await held.flush()
        assert may_go_on.is_set() and not list(tmp_path.iterdir()) and not held.released

    await run_together(release_and_flush(), held.keep_spilling())


async def test_a_frame_whose_sync_failed_is_written_again_before_it_leaves_memory(tmp_path, monkeypatch):
    def sync_file(file):
        monkeypatch.undo()
        file.with_suffix(".draft").write_bytes(b"What the disk took of it.")
        raise OSError(5, "Input/output error")

    held = buffer.FrameBuffer(tmp_path, 1, next_serial=1)
    monkeypatch.setattr(buffer, "sync_file", sync_file)

    async def hold():
        serial = await held.add(FRAME)
        while serial not in held.on_disk:
            await held.flush()
        assert await held.get(serial) == FRAME

    await run_together(hold(), held.keep_spilling())


async def test_a_frame_that_is_set_aside_is_synced_before_its_own_file_goes(tmp_path, monkeypatch):
    with spool.open_spool(tmp_path, 10**6) as opened:
        serial, synced = await on_disk(opened), set()
        monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
        assert await opened.write_aside(Aside("now/flats", 7, serial)) is None
    file = tmp_path / "aside/now/flats/000007.tiff"
    assert np.array_equal(tifffile.imread(file), PIXELS)
    assert {path.stat().st_ino for path in (file, *file.parents[:4])} <= synced


async def test_a_frame_that_cannot_be_set_aside_stays_in_the_spool(tmp_path, monkeypatch):
    with spool.open_spool(tmp_path, 10**6) as opened:
        serial, in_memory = await on_disk(opened), await opened.buffer.add(FRAME)
        monkeypatch.setattr(buffer, "KEEP_FREE_BYTES", FULL_DISK)
        for each in serial, in_memory:
            with pytest.raises(OSError, match="the disk is full"):
                await opened.write_aside(Aside("now", 7, each))
            assert await opened.buffer.get(each) == FRAME
    with spool.open_spool(tmp_path, 10**6) as opened:
        opened.sort_out_strays()
        assert opened.state.assembly.aside == [Aside("crash", serial, serial)]


async def test_a_damaged_file_is_kept_for_a_person_to_look_at(tmp_path):
    with spool.open_spool(tmp_path, 10**6) as opened:
        file = tmp_path / "frames" / str(serial := await on_disk(opened))
        file.write_bytes(damaged := file.read_bytes()[:-1])
        assert await opened.buffer.get(serial) is None
    assert (tmp_path / "aside/damaged" / file.name).read_bytes() == damaged


async def test_leading_darks_that_a_crash_took_are_reported_and_done_without(tmp_path):
    with spool.open_spool(tmp_path, 10**6) as opened:
        kept, taken = await on_disk(opened), await opened.buffer.add(FRAME)
        darks = {index: Frame(serial, index, FRAME.shape) for index, serial in enumerate([taken, kept])}
        opened.protocol_memory = lambda: (b"waiting", list(darks.values()))
        await opened.save()
    with spool.open_spool(tmp_path, 10**6) as opened:
        opened.sort_out_strays()
        assembly = opened.state.assembly
        assert [remark.is_loss for remark in assembly.remarks] == [True]
        assembly.begin("scan", "", FRAME.shape, Geometry(angles_deg=(0, 90)), {"darks": References(2, darks)})
        assert assembly.open.counts["darks"] == 1 and assembly.open.unsaved() == [("darks", 0, kept)]


async def test_a_crash_is_remembered_through_a_clean_stop(tmp_path):
    for is_first in True, False:
        with spool.open_spool(tmp_path, 10**6) as opened:
            if is_first:
                opened.state.assembly.begin("scan", "", FRAME.shape, Geometry(angles_deg=(0, 90)), {})
            await opened.save()
    with spool.open_spool(tmp_path, 10**6) as opened:
        assert opened.state.assembly.scans[0].is_unsure


async def test_frames_that_waited_for_a_warning_in_a_spool_of_0_4_0_are_set_aside(tmp_path):
    with spool.open_spool(tmp_path, 10 * len(FRAME.data)) as opened:
        assembly, serial = opened.state.assembly, await on_disk(opened)
        assembly.begin("scan", "", FRAME.shape, Geometry(angles_deg=(0, 90)), {})
        assembly.place("projections", 1, Frame(serial, 7, FRAME.shape))
        assembly.scans[0].settings = ScanSettings(rows=100, columns=100, angles_deg=(0, 90), flats=1)
        assembly.scans[0].doubt = "They may be live view."
        await opened.save()
    with spool.open_spool(tmp_path, 1) as reopened:
        reopened.sort_out_strays()
        assert reopened.state.assembly.scans[0].unsaved() == []
        assert [aside.serial for aside in reopened.state.assembly.aside] == [serial]


async def test_a_held_frame_that_cannot_be_read_is_reported_with_its_cause(tmp_path, caplog):
    with spool.open_spool(tmp_path, 10 * len(FRAME.data)) as opened:
        serial = await on_disk(opened)
        (tmp_path / "frames" / str(serial)).unlink()
        assert await opened.buffer.get(serial) is None
    assert "No such file" in caplog.text


async def test_no_wait_for_room_lets_a_backlog_outgrow_the_memory_limit(tmp_path):
    frame = Packed(Shape(512, 1024, "uint16"), "", memoryview(bytes(1 << 20)))
    with spool.open_spool(tmp_path, 100 * 10**6) as opened:
        intake, backlog = Intake(opened, Report(), silence_s=60), itertools.count(step=len(frame.data))
        held = [await intake.hold(frame, number, lambda: next(backlog)) for number in range(100)]
    assert held[0].serial and not held[-1].serial
    assert next(backlog) < 50 * len(frame.data), "it gave up once 32 MiB had queued up"


async def test_the_copy_of_a_spooled_frame_is_on_disk_before_it_is_used(tmp_path, monkeypatch):
    monkeypatch.setattr(buffer, "_DISK_TIMEOUT_S", 600)
    monkeypatch.setattr(buffer, "SPILL_AFTER_S", 600)
    held = buffer.FrameBuffer(tmp_path, 10**6, next_serial=1)

    async def copy():
        assert await held.copy([await held.add(FRAME)]) == [2]
        assert await buffer.FrameBuffer(tmp_path, 10**6, next_serial=1).get(2) == FRAME
        monkeypatch.setattr(buffer, "KEEP_FREE_BYTES", FULL_DISK)
        assert await held.copy([2]) == [3], "A full disk holds nothing up."

    await run_together(copy(), held.keep_spilling())


async def test_large_frames_are_written_over_saved_ones_which_never_pass_for_them(tmp_path):
    def frame(rows):
        return Packed(Shape(rows, 512, "uint16"), "", memoryview(np.full((rows, 512), rows, "u2").tobytes()))

    async def story():
        held.release(await held.add(frame(600), draft_s=1), "saved")
        await asyncio.sleep(0.1)
        (spare,) = tmp_path.iterdir()
        inode, stale = spare.stat().st_ino, spare.read_bytes()
        serial = await held.add(frame(500), draft_s=1)
        assert [file.stat().st_ino for file in tmp_path.iterdir()] == [inode]
        held.release(await held.add(frame(400), draft_s=1), "saved")
        await asyncio.sleep(1)
        assert len(list(tmp_path.iterdir())) == 1
        for name in "8.draft", "9.spare":  # As a kill leaves them, before or after the spare is taken.
            (tmp_path / name).write_bytes(stale)
        restarted = buffer.FrameBuffer(tmp_path, 1 << 30, next_serial=1)
        assert [file.name for file in tmp_path.iterdir()] == [str(serial)] and await restarted.get(serial) == frame(500)

    held = buffer.FrameBuffer(tmp_path, 1 << 30, next_serial=1)
    await run_together(story(), held.keep_spilling())
