"""What a node's memory does over time."""

import contextlib
import socket
import ssl
from urllib.parse import urlsplit

import psutil


def test_the_buffers_of_connections_that_come_and_go_stay_out_of_a_coordinator_s_heap(start_farm):
    def heap_bytes_with(count):
        with contextlib.ExitStack() as stack:
            for _ in range(count):
                stack.enter_context(context.wrap_socket(socket.create_connection((url.hostname, url.port))))
            return sum(each.size for each in process.memory_maps() if each.path == "[heap]")

    farm, context = start_farm(coordinators=1, stores=2, workers=1, tls=True), ssl._create_unverified_context()
    url, process = urlsplit(farm.endpoints[0]), psutil.Process(farm.nodes["coordinator-0"]["pid"])
    before = heap_bytes_with(1)
    assert heap_bytes_with(200) - before < 200 * (128 << 10)
