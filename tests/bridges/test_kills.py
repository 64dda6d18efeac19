"""What a bridge has taken outlasts a kill, with its place, although nothing of it was synced."""

import asyncio
import contextlib
import os
import re
import signal
import time

import msgspec
import numpy as np
import pytest
import tifffile

from slicefarm.bridges import bridge, buffer, frame_files
from slicefarm.bridges.assembly import Frame
from slicefarm.bridges.bridge import Intake
from slicefarm.bridges.report import Report
from slicefarm.bridges.spool import open_spool
from slicefarm.bridges.state import State, StateDrafts
from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.files import read_file
from slicefarm.net.loops import run_together
from tests.bridges.rig import CENTER, new_scan
from tests.bridges.test_dectris_bridge import messages, send
from tests.bridges.test_delivery import keep, run
from tests.bridges.test_spool import FRAME, PIXELS
from tests.waiting import eventually

NO_SYNC_RETURNS = "import os, threading; os.fsync = lambda _: threading.Event().wait()"


def has_drafted(spool, frames):
    with contextlib.suppress(OSError, DamagedError):
        for serial in range(1, frames + 1):
            frame_files.read_file(spool / "frames" / str(serial))
        return StateDrafts(spool).latest(read_file(spool / "state", State)).next_serial > frames
    return False


@pytest.mark.parametrize("cut", [6, 14, None], ids=["among the flats", "among the projections", "after the scan"])
def test_a_scan_is_whole_after_a_kill(farm, bridges, dectris, tmp_path, cut):
    (tmp_path / "sitecustomize.py").write_text(NO_SYNC_RETURNS)
    with open_spool(bridges.spool, 1):
        flags, scan = (farm, "dectris", dectris.address, "--center", CENTER), new_scan()
    bridge = bridges.connect(*flags, environment={"PYTHONPATH": str(tmp_path)})
    first, stores = messages(scan)[:cut], [name for name in farm.nodes if name.startswith("store")]
    with contextlib.ExitStack() as paused:
        for store in stores:
            farm.signal(store, signal.SIGSTOP)
            paused.callback(farm.signal, store, signal.SIGCONT)
        send(dectris, first)
        eventually(lambda: has_drafted(bridges.spool, sum(b"image_id" in message for message in first)))
        bridge.stops(-signal.SIGKILL, signal.SIGKILL)
    assert not bridges.held_files()

    successor = bridges.connect(*flags, "--scans", 1) if cut else bridges.start(farm, "deliver")
    send(dectris, messages(scan)[len(first) :])
    successor.exits(0)
    (scan.name,) = re.findall(r"(\S+): All 16 frames are saved", successor.log)
    farm.check(scan)
    assert not list(bridges.spool.glob("*/*"))


KILLED_AT_A_MESSAGE = """
import asyncio, itertools, os
from slicefarm.bridges import bridge, spool
from slicefarm.bridges.dectris import listener

bridge._MOST_BEHIND_S = bridge._SAVE_EVERY_S = 600
spool.Spool.keep_drafting = lambda _: asyncio.sleep(600)
count, decode = itertools.count(), listener.decode
listener.decode = lambda *arguments: os.kill(os.getpid(), 9) if next(count) == {} else decode(*arguments)
"""


@pytest.mark.parametrize(("cut", "lost"), [(6, 0), (14, 0), (21, 0), (14, 2)])
def test_a_kill_as_a_message_comes_takes_no_earlier_one(farm, bridges, dectris, tmp_path, cut, lost):
    """The state is as old as it can be. A detector drops what it had sent to the dead bridge: `lost` images."""
    (tmp_path / "sitecustomize.py").write_text(KILLED_AT_A_MESSAGE.format(cut))
    flags, scan = (farm, "dectris", dectris.address, "--center", CENTER), new_scan()
    bridge, stream = bridges.connect(*flags, environment={"PYTHONPATH": str(tmp_path)}), messages(scan)
    send(dectris, stream[: cut + 1])
    bridge.exits(-signal.SIGKILL)

    is_over = cut == len(stream) - 1
    successor = bridges.start(farm, "deliver") if is_over else bridges.connect(*flags, "--scans", 1)
    send(dectris, [] if is_over else stream[cut + lost :])
    successor.exits(3 if lost else 0)
    scan.name = re.search(rf"({bridges.group}/\S+):", successor.log)[1]
    if lost:
        assert "never came: projections 5-6." in successor.log and farm.status(scan)["final_slices"] == 0
    else:
        farm.check(scan)
    assert not list(bridges.spool.glob("*/*"))


@pytest.mark.parametrize("message", [b"", b"of a Dectris detector"])
async def test_a_frame_is_spooled_under_the_detectors_number_before_the_protocol_gets_it(
    tmp_path, monkeypatch, message
):
    """Only a Dectris detector keeps what has not been read, so only its frames are waited for."""
    monkeypatch.setattr(bridge, "_MOST_BEHIND_S", 600)

    async def hold(opened):
        serial = (await Intake(opened, Report(), 60).hold(FRAME, 507, message=message)).serial
        while not message and serial not in opened.buffer.kept:
            await asyncio.sleep(0.01)
        assert serial in opened.buffer.kept

    with open_spool(tmp_path, 10**6) as opened:
        await run_together(hold(opened), opened.buffer.keep_spilling())
    with open_spool(tmp_path, 10**6) as opened:
        opened.sort_out_strays()
        await opened.write_aside(*opened.state.assembly.aside)
    assert np.array_equal(tifffile.imread(tmp_path / "aside/crash/000507.tiff"), PIXELS)


async def test_a_disk_that_takes_no_draft_does_not_hold_the_stream_up(tmp_path, monkeypatch):
    monkeypatch.setattr(buffer.FrameBuffer, "_for_each", lambda *_: asyncio.sleep(600))

    async def stream(intake):
        began_s = time.monotonic()
        for number in range(50):
            assert (await intake.hold(FRAME, number)).serial
            intake.caught_up()
        assert time.monotonic() - began_s < 0.5

    with open_spool(tmp_path, 10**7) as opened:
        await run_together(stream(Intake(opened, Report(), 60)), opened.buffer.keep_spilling())


async def test_a_leading_flat_that_a_power_cut_took_is_left_out_of_a_scan_that_had_not_begun(farm, bridges):
    await keep(farm, bridges, [scan := new_scan()])
    serial = read_file(bridges.spool / "state", State).assembly.scans[0].placed["flats"][0]
    (bridges.spool / "frames" / str(serial)).unlink()
    assert await run(farm, bridges) == 3
    scan.frames["flats"], scan.settings["flats"] = scan.frames["flats"][1:], 1
    farm.check(scan)


@pytest.mark.parametrize("size", [0, 5, 100, -1])
def test_a_draft_that_was_cut_short_is_no_frame(tmp_path, size):
    with open_spool(tmp_path, 10**6):
        frame_files.write_file(tmp_path / "frames/1", FRAME)
    (tmp_path / "frames/1.draft").write_bytes((tmp_path / "frames/1.draft").read_bytes()[:size])
    with open_spool(tmp_path, 10**6) as opened:
        assert not opened.buffer.kept and not list(tmp_path.glob("frames/*"))


async def test_a_draft_is_read_where_it_is_if_its_disk_has_turned_read_only(tmp_path, monkeypatch):
    def fsync(_):
        raise OSError(30, "Read-only file system")

    with open_spool(tmp_path, 10**6):
        frame_files.write_file(tmp_path / "frames/1", FRAME)
    monkeypatch.setattr(os, "fsync", fsync)
    with open_spool(tmp_path, 10**6) as opened:
        assert opened.buffer.kept == {1} and await opened.buffer.get(1) == FRAME
        assert await opened.buffer.add(FRAME) == 2


async def test_a_frame_that_no_restart_can_place_is_set_aside_under_the_detectors_number(tmp_path):
    with open_spool(tmp_path, 10**6) as opened:
        frame_files.write_file(tmp_path / "frames/1", FRAME)
        opened.protocol_memory = lambda: (b"", [Frame(1, 507, FRAME.shape)])
        await opened.save()
    with open_spool(tmp_path, 10**6) as opened:
        opened.sort_out_strays()
        assert [remark.is_loss for remark in opened.state.assembly.remarks] == [True]
        await opened.write_aside(*opened.state.assembly.aside)
    assert np.array_equal(tifffile.imread(tmp_path / "aside/crash/000507.tiff"), PIXELS)


def draft(drafts, generation, next_serial):
    drafts.write(msgspec.msgpack.encode(State(generation=generation, next_serial=next_serial)))


@pytest.mark.parametrize(
    ("synced", "expected"), [(4, 30), (5, 30), (6, 1), (0, 1)], ids=["older", "as old", "newer", "of an old release"]
)
def test_a_start_takes_the_latest_state(tmp_path, synced, expected):
    drafts = StateDrafts(tmp_path)
    for next_serial in 10, 20, 30:
        draft(drafts, 5, next_serial)
    state = StateDrafts(tmp_path).latest(State(generation=synced))
    assert state.next_serial == expected and state.generation > max(5, synced)


@pytest.mark.parametrize("written", [1, 2])
def test_a_kill_in_the_middle_of_a_starts_first_draft_leaves_the_last_one(tmp_path, monkeypatch, written):
    drafts = StateDrafts(tmp_path)
    for count in range(1, written + 1):
        draft(drafts, 5, 10 * count)
    (drafts := StateDrafts(tmp_path)).latest(State(generation=5))
    monkeypatch.setattr("slicefarm.bridges.state.write_sealed", lambda file, *_: file.write_bytes(b"torn"))
    draft(drafts, 6, 99)
    assert StateDrafts(tmp_path).latest(State(generation=5)).next_serial == 10 * written


async def test_a_draft_stands_in_for_a_damaged_state(farm, bridges):
    await keep(farm, bridges, [scan := new_scan()])
    with open_spool(bridges.spool, 10**6) as opened:
        await opened.draft_now(60)
    state = bytearray((bridges.spool / "state").read_bytes())
    state[len(state) // 2] ^= 1
    (bridges.spool / "state").write_bytes(state)
    assert await run(farm, bridges) == 0
    farm.check(scan)
