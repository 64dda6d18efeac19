"""A detector drops what it has queued for a connection, so a bridge must not hang up while the link is busy."""

import asyncio
import contextlib
import socket
import subprocess
from unittest.mock import AsyncMock, Mock

import pytest
import zmq.asyncio

from slicefarm.bridges.assembly import Assembly, Frame
from slicefarm.bridges.dectris import listener
from slicefarm.bridges.dectris.series import SeriesOptions
from tests.bridges.rig import new_scan
from tests.bridges.test_dectris_bridge import HANDSHAKE, series

IMAGES = 1000
AHEAD_BYTES = 1000


@pytest.fixture
def busy(farm, bridges):
    """A bridge that is past its time to stop. Every write ends within an image, so the link never looks idle."""
    start, *images, end = series(1, new_scan(rows=16, columns=64).frames["flats"][[0] * IMAGES], "flat")
    framed = [b"\x02" + len(message).to_bytes(8) + message for message in (start, *images)]
    stream = b"".join(framed) + bytes([0, len(end)]) + end
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(60)
        bridge = bridges.start(farm, "dectris", f"127.0.0.1:{server.getsockname()[1]}", "--drain-s", 0)
        with server.accept()[0] as peer:
            peer.sendall(HANDSHAKE)
            bridge.says("Connected to")
            peer.sendall(stream[: (sent := len(framed[0]) + AHEAD_BYTES)])
            bridge.process.terminate()
            peer.settimeout(0.02)
            for image in framed[1:-1]:
                peer.sendall(stream[sent : (sent := sent + len(image))])
                with contextlib.suppress(TimeoutError):
                    assert peer.recv(4096), "It hung up."
                if "Reading on" in bridge.log:
                    break
            peer.settimeout(60)
            yield bridge, peer, stream[sent:]


def test_a_stop_reads_on_for_as_long_as_the_link_is_never_idle(bridges, busy):
    bridge, peer, rest = busy
    peer.sendall(rest)
    bridge.exits(4)
    assert len(bridges.held_files()) == IMAGES and "may drop images" not in bridge.log


def test_a_second_signal_stops_a_bridge_on_a_busy_link_with_a_warning(busy):
    bridge, peer, rest = busy
    bridge.process.terminate()
    for byte in rest[:AHEAD_BYTES]:
        with contextlib.suppress(OSError):
            peer.sendall(bytes([byte]))
        with contextlib.suppress(subprocess.TimeoutExpired):
            bridge.process.wait(0.05)
    bridge.exits(4)
    assert "may drop images" in bridge.log


async def test_the_pauses_between_series_are_no_gaps_between_images(monkeypatch):
    monkeypatch.setattr(listener, "_LOOK_UP_S", 60)  # However late this test runs, the detector has not fallen quiet.
    intake = Mock(assembly=Assembly("g01/scan"), is_past_last_call=True, is_hurried=False, recall=lambda _: None)
    intake.hold = AsyncMock(side_effect=lambda pixels, number, message: Frame(number, number, pixels.shape))
    intake.note = AsyncMock()
    frames = new_scan().frames["flats"][[0] * 100]
    start, *images, _ = series(2, frames, "flat")
    with zmq.asyncio.Context() as context, context.socket(zmq.PUSH) as push, context.socket(zmq.PULL) as pull:
        push.bind("inproc://detector")
        pull.connect("inproc://detector")
        for message in series(1, frames[:1], "flat"):
            await push.send(message)
        reading = asyncio.create_task(listener.Listener("127.0.0.1", None, SeriesOptions(), intake)._read(pull))
        for message in (start, *images):
            if (await asyncio.wait([reading], timeout=0.1))[0]:
                break
            await push.send(message)
        await asyncio.wait_for(reading, 10)
    assert intake.hold.await_count >= 1 + 3, "Two gaps take three images of the second series."
