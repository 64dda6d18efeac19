"""A saved frame's file is erased at once, so a kill can leave the cluster as the only one that knows of the frame."""

import contextlib
import signal

import pytest

from slicefarm.bridges import frame_files
from slicefarm.bridges.assembly import NOT_HELD
from slicefarm.bridges.spool import open_spool
from slicefarm.ledger.checksums import DamagedError
from tests.bridges.rig import CENTER, new_scan
from tests.bridges.test_dectris_bridge import messages, saved_frames, send, series
from tests.bridges.test_delivery import run
from tests.bridges.test_kills import KILLED_AT_A_MESSAGE, NO_SYNC_RETURNS
from tests.waiting import eventually

FIRST = 9
"""The message of projection 0. Four darks and flats come before it."""
SENDS_ONLY_SOME = """
from slicefarm.bridges.uploader import Uploader
put = Uploader._put
Uploader._put = lambda *arguments: put(*arguments) if arguments[3] < {} else asyncio.sleep(600)
"""
NO_FRAME_IS_SYNCED = """
from slicefarm.bridges import buffer
buffer.SPILL_AFTER_S = 600
"""
"""A frame whose answer takes a second is synced, and its file is erased only once that returns."""


def holds_only(spool, serials):
    with contextlib.suppress(OSError, DamagedError):
        whole = [frame_files.read_file(spool / "frames" / str(serial)) for serial in serials]
        return len(list(spool.glob("frames/*"))) == len(whole)
    return False


@pytest.fixture
def kill(farm, bridges, dectris, tmp_path):
    """Leaves a state that knows of one projection, when `came` had come and the first `saved` were erased."""

    def kill(scan, stream, came, saved, *flags, fault=""):
        script = KILLED_AT_A_MESSAGE.format(FIRST + came) + SENDS_ONLY_SOME.format(saved) + fault
        (tmp_path / "sitecustomize.py").write_text(script)
        with open_spool(bridges.spool, 1):
            flags = farm, "dectris", dectris.address, "--center", CENTER, *flags
        bridge = bridges.connect(*flags, environment={"PYTHONPATH": str(tmp_path)})
        send(dectris, stream[: FIRST + 1])
        bridge.name(scan)
        send(dectris, stream[FIRST + 1 : FIRST + came])
        eventually(lambda: saved_frames(farm, scan) == 4 + saved)
        eventually(lambda: holds_only(bridges.spool, range(5 + saved, 5 + came)))
        send(dectris, [stream[FIRST + came]])
        bridge.exits(-signal.SIGKILL)
        return flags

    return kill


@pytest.mark.parametrize("fault", ["", NO_FRAME_IS_SYNCED + NO_SYNC_RETURNS], ids=["a sound disk", "no sync returns"])
@pytest.mark.parametrize("saved", [9, 12])
def test_deliver_completes_a_scan_whose_saved_frames_left_no_trace(farm, bridges, kill, saved, fault):
    kill(scan := new_scan(), messages(scan), 12, saved, fault=fault)
    (successor := bridges.start(farm, "deliver")).exits(0)
    assert f"{scan.name}: All 16 frames are saved" in successor.log and not list(bridges.spool.glob("*/*"))
    farm.check(scan)


@pytest.mark.parametrize("only_delivers", [True, False])
def test_a_start_in_mid_scan_lists_only_what_is_still_to_come(farm, bridges, dectris, kill, only_delivers):
    flags = kill(scan := new_scan(), stream := messages(scan), 8, 6)
    if only_delivers:
        (successor := bridges.start(farm, "deliver")).exits(4)
    else:
        (successor := bridges.connect(*flags, "--drain-s", 60)).stops(4)
    assert "had not come when the bridge stopped: projections 8-11." in successor.log
    successor = bridges.connect(*flags, "--scans", 1)
    send(dectris, stream[FIRST + 8 :])
    successor.exits(0)
    farm.check(scan)


async def test_only_frames_that_the_cluster_lacks_too_are_lost(farm, bridges, kill):
    kill(scan := new_scan(), messages(scan), 8, 6)
    with open_spool(bridges.spool, 10**6) as opened:
        await opened.save()
    (bridges.spool / "frames/11").unlink()
    (successor := bridges.start(farm, "deliver")).exits(3)
    assert "These could not be held: projections 6." in successor.log


async def test_a_frame_that_was_given_up_while_the_cluster_was_away_is_found_again(farm, bridges, kill):
    kill(scan := new_scan(), messages(scan), 8, 8)
    with open_spool(bridges.spool, 10**6) as opened:
        for kind, index, _ in opened.state.assembly.open.unsaved():
            opened.state.assembly.open.lose(NOT_HELD, kind, index)
        await opened.save()
    assert await run(farm, bridges) == 4


@pytest.mark.parametrize("has_ended", [False, True])
async def test_the_last_projections_of_a_series_are_found(farm, bridges, kill, has_ended):
    stream = messages(scan := new_scan(24))[: FIRST - 1] + series(3, scan.frames["projections"], step=15.0)
    kill(scan, stream, 24, 24, "--window", 12)
    if has_ended:
        with open_spool(bridges.spool, 10**6) as opened:
            opened.state.assembly.end()
            await opened.save()
    (successor := bridges.start(farm, "deliver")).exits(0)
    assert "All 28 frames are saved" in successor.log
