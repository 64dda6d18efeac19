"""A detector drops what it has queued for a connection, so a bridge must not hang up while the link is busy."""

import contextlib
import socket
import subprocess

import pytest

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
