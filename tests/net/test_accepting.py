import asyncio
import contextlib
import itertools
import socket
import ssl

import pytest

from slicefarm.local.ports import Ports
from slicefarm.model.credentials import Credentials
from slicefarm.model.nodes import Node
from slicefarm.net import accepting
from slicefarm.net.calls import NODE_MARK
from slicefarm.net.certificates import authority_pem
from slicefarm.net.tls import trusting


@pytest.fixture
async def dial(monkeypatch):
    """Connects and sends without letting the server run. `dial.served` has what it then hears, in order."""
    monkeypatch.setattr(accepting, "MOST_CLIENTS", 24)
    transports, opening = [], []

    class Listener(asyncio.Protocol):
        connection_made = transports.append

        def data_received(self, data):
            dial.served.append(data)

    def let_in(caller):
        opening.append(asyncio.create_task(asyncio.get_running_loop().connect_accepted_socket(Listener, caller.socket)))

    def dial(first_bytes):
        caller = closing.enter_context(socket.create_connection(("127.0.0.1", node.port)))
        caller.sendall(first_bytes)
        return caller

    async def until_served(count):
        async with asyncio.timeout(20):
            while len(dial.served) < count:
                await asyncio.sleep(0.001)

    dial.served, dial.until_served = [], until_served
    with Ports() as ports, contextlib.ExitStack() as closing:
        node = Node(name="n", port=ports.claim_any(), data_dir="")
        with accepting.accepting_in_turn(node, let_in):
            yield dial
        for transport in transports:
            transport.close()
        await asyncio.sleep(0)


def is_open(caller):
    with contextlib.suppress(BlockingIOError):
        return bool(caller.recv(1, socket.MSG_DONTWAIT))
    return True


async def test_after_a_stall_nodes_go_first_then_the_newest_clients_and_those_who_left_cost_nothing(dial):
    hello = ssl.MemoryBIO()
    context = trusting(authority_pem(Credentials("s" * 32)).decode(), NODE_MARK)
    with pytest.raises(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="n").do_handshake()
    dial(from_a_node := hello.read())
    dial(b"old")
    dial(b"new")
    dial(b"gone").close()
    await dial.until_served(3)
    assert dial.served == [from_a_node, b"new", b"old"]


async def test_too_many_clients_close_the_oldest_of_their_own_connections_and_no_node_s(dial):
    callers = []
    for first_bytes in [NODE_MARK.encode(), *[b"client"] * 40]:
        callers.append(dial(first_bytes))
        await dial.until_served(len(callers))

    node, *clients = map(is_open, callers)
    assert node and clients == sorted(clients) and 16 <= sum(clients) <= 18


async def test_a_crowd_of_nodes_is_let_in_over_many_turns_of_the_loop_and_the_newest_first(dial):
    for number in range(40):
        dial(f"{NODE_MARK} {number}".encode())
    counts = [0]
    while counts[-1] < 40:
        await asyncio.sleep(0)
        counts.append(len(dial.served))
    assert max(after - before for before, after in itertools.pairwise(counts)) <= 8
    assert dial.served.index(f"{NODE_MARK} 0".encode()) > dial.served.index(f"{NODE_MARK} 30".encode())


async def test_callers_who_only_say_that_they_are_nodes_are_bounded_too(dial):
    callers = []
    for first_bytes in [b"client", *[NODE_MARK.encode()] * 40]:
        callers.append(dial(first_bytes))
        await dial.until_served(len(callers))
    client, *others = map(is_open, callers)
    assert client and others == sorted(others) and sum(others) <= 18
