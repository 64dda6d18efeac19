"""Groups whose connections take all that a store will give them, and then crawl."""

import contextlib
import selectors
import signal
import socket
from urllib.parse import urlsplit

import pytest

from tests.access.test_groups import member
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually

SLOW_GROUPS = 3


@pytest.fixture
def small_farm(start_farm):
    return start_farm(workers=1, worker_cores=1, stores=2)


def dial(stack, url, head):
    address = urlsplit(url)
    connection = stack.enter_context(socket.socket())
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.settimeout(60)
    connection.connect((address.hostname, address.port))
    connection.sendall(f"{head}\r\nHost: store\r\n\r\n".encode())
    return connection


def test_groups_that_never_finish_their_frames_do_not_stop_another(small_farm):
    farm, rows, columns = small_farm, 4096, 256
    settings = {"rows": rows, "columns": columns, "dtype": "uint32", "angles_deg": [0, 90], "flats": 1, "center": 100}
    with contextlib.ExitStack() as stack:
        other = stack.enter_context(member(farm))
        other.open(scan := random_scan(f"{other.group}/scan"))
        for _ in range(SLOW_GROUPS):
            slow = stack.enter_context(member(farm))
            path = scan_path(f"{slow.group}/big")
            reply = slow.ask("PUT", path, json=settings | {"deadline_s": 3600})
            assert reply.status_code == 201, reply.text
            head = f"PUT {path}/flats/0 HTTP/1.1\r\nAuthorization: Bearer {slow.token}\r\n"
            head += f"Content-Length: {4 * rows * columns}"
            for url in reply.json()["ingest"]:
                with selectors.DefaultSelector() as answers:
                    for _ in range(200):
                        answers.register(dial(stack, url, head), selectors.EVENT_READ)
                    assert answers.select(60)[0][0].fileobj.recv(12) == b"HTTP/1.1 503"
        for kind, index in scan.slots:
            url = f"{other.ingest[index % 2]}{scan_path(scan.name)}/{kind}/{index}"
            assert other.http.put(url, data=scan.frames[kind][index].tobytes(), timeout=20).status_code == 201


def test_groups_that_stop_reading_do_not_stop_another(small_farm):
    farm = small_farm
    with contextlib.ExitStack() as stack:
        other = stack.enter_context(member(farm))
        other.run(scan := random_scan(f"{other.group}/scan"))
        links = []
        for _ in range(SLOW_GROUPS):
            slow = stack.enter_context(member(farm))
            slow.run(wide := random_scan(f"{slow.group}/wide", rows=1, columns=2048, angles=4))
            links.append(slow.ask("GET", f"{scan_path(wide.name)}/slices/0?size=2000", allow_redirects=False))
        for link in links:
            for url in other.ingest:
                head = f"GET {urlsplit(link.headers['Location']).path} HTTP/1.1"
                answers = [dial(stack, url, head).recv(12) for _ in range(40)]
                assert (answers[0], set(answers)) == (b"HTTP/1.1 200", {b"HTTP/1.1 200", b"HTTP/1.1 307"})
        for row in range(scan.rows):
            assert other.http.get(f"{farm.endpoints[0]}{scan_path(scan.name)}/slices/{row}", timeout=20).ok


def test_a_groups_idle_connections_shut_no_other_group_out(start_farm):
    farm, files = start_farm(workers=1, worker_cores=1, stores=2), 512
    for store in ("store-0", "store-1"):
        farm.kill(store)
        farm.nodes[store]["argv"] = ["prlimit", f"--nofile={files}", *farm.nodes[store]["argv"]]
        farm.restart(store)
    with contextlib.ExitStack() as stack:
        leaky, other = stack.enter_context(member(farm)), stack.enter_context(member(farm))
        scan = random_scan(f"{other.group}/scan")
        other.ingest = eventually(lambda: other.declare(scan).json().get("ingest"))
        head = f"GET /v1/scans/{leaky.group} HTTP/1.1\r\nAuthorization: Bearer {leaky.token}"
        for url in other.ingest:
            assert farm.ask("GET", "/metrics", [url]).ok
            assert {dial(stack, url, head).recv(12) for _ in range(files)} <= {b"HTTP/1.1 404", b"HTTP/1.1 405"}
        other.send(scan, scan.slots)
        other.check(scan)


def test_a_groups_allowance_is_that_of_the_whole_store(small_farm):
    """A burst of connections is spread over its processes."""
    settings = {"rows": 2048, "columns": 2048, "angles_deg": [0, 90], "flats": 1, "center": 1000, "deadline_s": 86400}
    with contextlib.ExitStack() as stack:
        slow = stack.enter_context(member(small_farm))
        path = scan_path(f"{slow.group}/big")
        address = urlsplit(eventually(lambda: slow.ask("PUT", path, json=settings).json().get("ingest"))[0])
        small_farm.signal("store-0", signal.SIGSTOP)
        small_farm.signal("store-1", signal.SIGSTOP)
        senders = [
            stack.enter_context(socket.create_connection((address.hostname, address.port), 60)) for _ in range(800)
        ]
        head = f"PUT {path}/flats/0 HTTP/1.1\r\nAuthorization: Bearer {slow.token}\r\nExpect: 100-continue\r\n"
        for sender in senders:
            sender.sendall(f"{head}Content-Length: {8 << 20}\r\n\r\n".encode())
        small_farm.signal("store-0", signal.SIGCONT)
        small_farm.signal("store-1", signal.SIGCONT)
        assert 0 < [sender.recv(12) for sender in senders].count(b"HTTP/1.1 100") <= 64
