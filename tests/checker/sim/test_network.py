"""The simulated network does to a connection what a real one would."""

import asyncio
import contextlib
import random
import socket

import pytest

from checker.sim.cluster import run_on
from checker.sim.kernel import Process, kernel
from checker.sim.network import Fault, network
from tests.simulated import simulated

PORTS = 80, 81


def start_echoing():
    """Returns the server's process, and what it has heard."""
    heard = bytearray()

    async def echo(reader, writer):
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                heard.extend(data)
                writer.write(data)

    async def listen(port):
        loop, listener = asyncio.get_running_loop(), socket.create_server(("", port))
        async with asyncio.TaskGroup() as tasks:
            while True:
                tasks.create_task(echo(*await asyncio.open_connection(sock=(await loop.sock_accept(listener))[0])))

    async def serve():
        await asyncio.gather(*map(listen, PORTS))

    (process := Process("server", network.machine("server"))).start(lambda: asyncio.run(serve()))
    return process, heard


async def dial(port=PORTS[0]):
    await asyncio.sleep(0.1)
    return await asyncio.open_connection(network.machine("server").host, port)


async def echoed(connection, data=b"ping", within_s=1):
    """How long that took, or None."""
    (reader, writer), began = connection, kernel.now
    writer.write(data)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(within_s):
            assert await reader.readexactly(len(data)) == data
            return kernel.now - began


@simulated(seeds=range(4))
async def test_bytes_come_whole_and_in_order_but_late():
    start_echoing()
    connection = await dial()
    assert await echoed(connection) < 0.05
    delay = network.add(Fault(sources={"server"}, delay_s=0.3))
    assert 0.3 < await echoed(connection, b"x") < 0.35
    network.remove(delay)
    trickle = network.add(Fault(targets={"server"}, bytes_per_s=1000))
    assert 5 < await echoed(connection, random.randbytes(5000), 10) < 6
    network.remove(trickle)
    network.add(Fault(loss=0.1))
    assert sum([await echoed(connection, random.randbytes(300_000), 1000) for _ in range(30)]) > 0.2


@simulated()
async def test_a_cut_can_be_one_way_and_by_port():
    _, heard = start_echoing()
    cut, spared = await dial(PORTS[0]), await dial(PORTS[1])
    network.add(Fault(sources={"server"}, port=PORTS[0], is_cut=True))
    assert not await echoed(cut, b"cut", within_s=7) and heard == b"cut"
    assert await echoed(spared)
    with pytest.raises(TimeoutError):
        async with asyncio.timeout(0.5):
            await dial(PORTS[0])
    network.heal()
    healed_at = kernel.now
    assert await cut[0].readexactly(3) == b"cut"
    assert 4 < kernel.now - healed_at < 6, "TCP's waits have doubled meanwhile."


@simulated()
async def test_a_connection_gives_up_after_its_user_timeout():
    start_echoing()
    _, writer = connection = await dial()
    writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1500)
    network.add(Fault(is_cut=True))
    began = kernel.now
    writer.write(b"ping")
    with pytest.raises(TimeoutError):
        await connection[0].read()
    assert 1.5 < kernel.now - began < 1.6


@simulated()
async def test_connections_are_clogged_freed_and_reset_one_by_one():
    _, heard = start_echoing()
    one, other = await dial(), await dial()
    for connection in (connections := network.connections("server")):
        connection.clog()
    assert not await echoed(one, b"1") and not await echoed(other, b"2")
    for connection in reversed(connections):
        connection.free()
        await asyncio.sleep(0.1)
    assert heard == b"21"
    connections[0].reset()
    await asyncio.sleep(0.1)
    with pytest.raises(ConnectionResetError):
        await one[0].read()
    assert await other[0].read(1) == b"2"


@simulated()
async def test_a_paused_process_takes_bytes_only_until_the_buffers_are_full():
    server, _ = start_echoing()
    reader, writer = connection = await dial()
    server.pause()
    assert not await echoed(connection, data := random.randbytes(20_000_000), within_s=5)
    assert writer.transport.get_write_buffer_size() > 10_000_000
    server.resume()
    assert await reader.readexactly(len(data)) == data


@simulated()
async def test_a_death_closes_connections_and_a_power_cut_tells_nobody():
    server, _ = start_echoing()
    reader, _ = connection = await dial()
    assert await echoed(connection)
    server.kill()
    assert await reader.read() == b""
    with pytest.raises(ConnectionRefusedError):
        await dial()
    server, _ = start_echoing()
    connection = await dial()
    server.machine.power_off()
    assert not await echoed(connection, within_s=30)
    server.machine.power_on()
    with pytest.raises(ConnectionResetError):
        await connection[0].read()


@simulated()
async def test_a_client_can_run_on_another_machine():
    async def call():
        return await echoed(await dial())

    start_echoing()
    network.add(Fault(sources={"client"}, is_cut=True))
    assert await run_on("detector", "sender", call)
