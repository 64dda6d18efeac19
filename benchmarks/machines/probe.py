"""Measures what the machines' network and disks can do with no slicefarm in the way: bare sockets and synced files.

Give every machine this same command, apart from --me.
"""

import argparse
import asyncio
import contextlib
import os
import socket
import socketserver
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import uvloop

from benchmarks.flags import chosen, parser_for, run
from benchmarks.machines.layout import Layout
from benchmarks.machines.meeting import Meeting

_SECONDS = 6.0
_BLOB = os.urandom(11_000_000)
"""The size of a packed Kestrel slice."""


class _Sink(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        buffer = bytearray(len(_BLOB))
        while self.request.recv_into(buffer, len(buffer), socket.MSG_WAITALL):
            self.request.send(b"!")


def _send(address: tuple[str, int]) -> float:
    with socket.create_connection(address) as connection:
        began, blobs = time.monotonic(), 0
        while time.monotonic() - began < _SECONDS:
            connection.sendall(_BLOB)
            blobs += len(connection.recv(1))
        return blobs * len(_BLOB)


def _write(folder: Path) -> float:
    folder.mkdir(parents=True, exist_ok=True)
    began, blobs = time.monotonic(), 0
    while time.monotonic() - began < _SECONDS and blobs < 100:
        with (folder / str(blobs)).open("wb") as file:
            file.write(_BLOB)
            os.fsync(file.fileno())
        blobs += 1
    return blobs * len(_BLOB)


def _stream(layout: Layout, sources: tuple[str, ...], sinks: tuple[str, ...], streams: int) -> float:
    first = sources.index(layout.me) * streams + 1
    others = [host for host in sinks if host != layout.me]
    with ThreadPoolExecutor(streams) as pool:
        return sum(pool.map(_send, [(others[(first + n) % len(others)], layout.port) for n in range(streams)]))


async def _probe(layout: Layout) -> str:
    meeting, lines = Meeting(layout), []
    workers, stores = layout.workers, layout.stores
    trials = {
        "One stream": (workers[:1], stores, 1),
        "One worker to the tier": (workers[:1], stores, 8),
        "Workers to the tier": (workers, stores, 3),
        "The tier to workers": (stores, workers, 6),
        "Senders to the tier": (layout.senders, stores, 8),
        "Workers to workers": (workers, workers, 8),
        "Synced files": ((*stores, *workers), (), 4),
    }
    async with meeting.hosted():
        for number, (title, (sources, sinks, streams)) in enumerate(trials.items()):
            await meeting.meet(f"ready-{number}")
            moved, began = 0.0, time.monotonic()
            if layout.me in sources and sinks:
                moved = await asyncio.to_thread(_stream, layout, sources, sinks, streams)
            elif layout.me in sources:
                writes = (asyncio.to_thread(_write, layout.data_dir / str(n)) for n in range(streams))
                moved = sum(await asyncio.gather(*writes))
            await meeting.meet(f"done-{number}", (moved / 1e6, time.monotonic() - began))
            if parts := [part for part in meeting.handed_in[f"done-{number}"].values() if part[0]]:
                rates = sorted(mb / seconds for mb, seconds in parts)
                total = sum(mb for mb, _ in parts) / max(seconds for _, seconds in parts)
                each = f"least {rates[0]:.0f}, median {statistics.median(rates):.0f}, most {rates[-1]:.0f}"
                lines.append(f"{title}: {total:.0f} MB/s in all; a machine with {streams} streams: {each}")
    return "\n".join(lines)


def _measure(flags: argparse.Namespace) -> str:
    layout = chosen(Layout, flags)
    socketserver.ThreadingTCPServer.allow_reuse_address = True
    socketserver.ThreadingTCPServer.request_queue_size = 128
    with socketserver.ThreadingTCPServer((layout.me, layout.port), _Sink) as sink, contextlib.ExitStack() as stack:
        threading.Thread(target=sink.serve_forever).start()
        stack.callback(sink.shutdown)
        return uvloop.run(_probe(layout))


if __name__ == "__main__":
    run(parser_for(__doc__, Layout), _measure)
