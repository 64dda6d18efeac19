"""Groups whose connections take all that a store will give them, and then crawl."""

import contextlib
import selectors
import socket
from urllib.parse import urlsplit

import pytest

from tests.access.test_groups import member
from tests.system.farm import scan_path
from tests.system.scans import random_scan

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
                assert (answers[0], answers[-1]) == (b"HTTP/1.1 200", b"HTTP/1.1 307")
        for row in range(scan.rows):
            assert other.http.get(f"{farm.endpoints[0]}{scan_path(scan.name)}/slices/{row}", timeout=20).ok
