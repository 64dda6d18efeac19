"""Measures the link relay: `python -m tests.local.measure_link MB_S CONNECTIONS [--shared]`.

Every connection is kept full in both directions, while one more sends 200 bytes there and back.
"""

import multiprocessing
import select
import socket
import statistics
import tempfile
import time
from pathlib import Path

import psutil
import typer

from slicefarm.local.limits import raise_open_file_limit
from tests.local.link import running_link

WARM_UP_S = 2


def flood(sockets, end_s):
    by_descriptor, poll, block = {end.fileno(): end for end in sockets}, select.epoll(), bytes(1 << 20)
    send_buffer = min(2 << 20, (1 << 29) // len(sockets))  # Thousands must fit in the memory allowed for TCP.
    for end in sockets:
        end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, send_buffer)
        poll.register(end, select.EPOLLOUT)
    while time.monotonic() < end_s:
        for descriptor, _ in poll.poll(0.1):
            by_descriptor[descriptor].send(block)


def drain(sockets, start_s, end_s, results):
    by_descriptor, poll, block = {end.fileno(): end for end in sockets}, select.epoll(), bytearray(1 << 20)
    received = dict.fromkeys(by_descriptor, 0)
    for end in sockets:
        poll.register(end, select.EPOLLIN)
    while time.monotonic() < end_s:
        for descriptor, _ in poll.poll(0.1):
            size = by_descriptor[descriptor].recv_into(block)
            received[descriptor] += size if start_s <= time.monotonic() < end_s else 0
    results.put(list(received.values()))


def round_trips_ms(caller, callee, end_s):
    while (start_s := time.monotonic()) < end_s:
        for sender, receiver in ((caller, callee), (callee, caller)):
            sender.sendall(bytes(200))
            receiver.recv(200)
        yield (time.monotonic() - start_s) * 1000
        time.sleep(0.005)


def main(mb_s: float, connections: int, shared: bool = False, seconds: float = 5):
    raise_open_file_limit()
    fork = multiprocessing.get_context("fork")
    with tempfile.TemporaryDirectory() as folder, running_link(Path(folder), mb_s, shared) as link:
        control = link.connect()
        callers, callees = zip(*(link.connect() for _ in range(connections)), strict=True)
        start_s = time.monotonic() + WARM_UP_S
        end_s = start_s + seconds
        results = {"to the tier": fork.Queue(), "to the workers": fork.Queue()}
        loads = []
        for ends, queue in zip((callees, callers), results.values(), strict=True):
            loads.append(fork.Process(target=flood, args=(ends, end_s)))
            loads.append(fork.Process(target=drain, args=(ends, start_s, end_s, queue)))
        for load in loads:
            load.start()
        time.sleep(start_s - time.monotonic())
        relay = psutil.Process(link.pid)
        relay.cpu_percent()
        trips = sorted(round_trips_ms(*control, end_s))
        print(f"cap {mb_s:g} MB/s, {connections} connections: relay CPU {relay.cpu_percent():.0f}%")
        print(f"  round trip: median {statistics.median(trips):.1f} ms, p99 {trips[len(trips) * 99 // 100]:.1f} ms")
        for direction, queue in results.items():
            sizes = queue.get()
            mean = statistics.mean(sizes)
            spread = f"{min(sizes) / mean:.2f} to {max(sizes) / mean:.2f} of the mean"
            print(f"  {direction}: {sum(sizes) / seconds / 1e6:.2f} MB/s, each connection {spread}")
        for load in loads:
            load.join()


if __name__ == "__main__":
    typer.run(main)
