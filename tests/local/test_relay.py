"""The relay, with real sockets. A busy machine can only slow it, so these tests bound its speed from above."""

import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from slicefarm.local.lane import DELAY_S
from tests.local.link import running_link
from tests.waiting import eventually


@pytest.fixture
def link(tmp_path):
    with running_link(tmp_path, mb_s=200) as link:
        yield link


def read_to_end(end):
    with end.makefile("rb") as stream:
        return stream.read()


def send_and_finish(end, data):
    end.sendall(data)
    end.shutdown(socket.SHUT_WR)


def seconds_to_carry(routes, size):
    """Sends other bytes along each (sender, receiver) at once, and checks what arrives."""
    payloads = [random.Random(seed).randbytes(size) for seed in range(len(routes))]
    start_s = time.monotonic()
    with ThreadPoolExecutor(2 * len(routes)) as pool:
        sending = pool.map(send_and_finish, [sender for sender, _ in routes], payloads)
        assert list(pool.map(read_to_end, [receiver for _, receiver in routes])) == payloads
        list(sending)
    return time.monotonic() - start_s


def test_many_connections_carry_their_own_bytes_both_ways(link):
    pairs = [link.connect() for _ in range(20)]
    assert seconds_to_carry(pairs + [pair[::-1] for pair in pairs], 1_000_000) > 0.08


def test_the_cap_is_on_the_sum_of_all_that_leaves_the_workers_side(tmp_path):
    with running_link(tmp_path, mb_s=4) as link:
        routes = [link.connect("store-0"), link.connect("store-1"), link.connect("node-store-0")[::-1]]
        assert seconds_to_carry(routes, 1_000_000) > 0.72


def test_a_shared_link_counts_both_directions_against_one_cap(tmp_path):
    with running_link(tmp_path, mb_s=4, shared=True) as link:
        pair = link.connect()
        assert seconds_to_carry([pair, pair[::-1]], 1_000_000) > 0.47


def test_a_receiver_that_stops_reading_holds_up_nobody_and_loses_nothing(link):
    caller, callee = link.connect()
    data = random.Random(0).randbytes(40_000_000)
    with ThreadPoolExecutor(1) as pool:
        sending = pool.submit(send_and_finish, caller, data)
        seconds_to_carry([link.connect()], 40_000_000)
        assert not sending.done()
        assert read_to_end(callee) == data


def test_an_answer_can_follow_the_end_of_a_request(link):
    caller, callee = link.connect()
    send_and_finish(caller, b"request")
    assert read_to_end(callee) == b"request"
    send_and_finish(callee, b"answer")
    assert read_to_end(caller) == b"answer"


def test_every_round_trip_takes_the_delay_twice(link):
    caller, callee = link.connect()
    start_s = time.monotonic()
    for sender, receiver in [(caller, callee), (callee, caller)] * 50:
        sender.sendall(b"!")
        assert receiver.recv(1) == b"!"
    assert time.monotonic() - start_s > 100 * DELAY_S


def test_a_node_that_is_down_resets_the_caller(link):
    with pytest.raises(ConnectionResetError):
        link.dial("store-1").recv(1)


def test_a_sender_learns_that_its_receiver_has_gone(link):
    caller, callee = link.connect()
    callee.close()
    with pytest.raises(ConnectionError):
        caller.sendall(bytes(100_000_000))
    seconds_to_carry([link.connect()], 1000)  # Nothing of the lost bytes reaches the next connection.


def test_ended_connections_leave_no_descriptor_open(link):
    relay = psutil.Process(link.pid)
    seconds_to_carry([link.connect()], 1)
    before = relay.num_fds()
    for index in range(100):
        ends = link.connect()
        ends[index % 2].sendall(bytes(index * 1000))
        for end in ends:
            end.close()
    eventually(lambda: relay.num_fds() <= before)
