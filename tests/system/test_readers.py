"""Readers who are in no hurry."""

import contextlib
from http.client import HTTPConnection
from urllib.parse import urlsplit

from tests.system.farm import scan_path
from tests.system.scans import random_scan

STUCK_READERS = 48
"""More than its two holders have threads."""


def test_readers_who_stop_reading_hold_up_neither_a_scan_nor_other_readers(farm):
    wide = random_scan(rows=1, columns=2048, angles=4)  # Its slice is far larger than a socket's buffers.
    farm.run(wide)
    path = f"{scan_path(wide.name)}/slices/0"
    with contextlib.ExitStack() as stack:
        stuck = [stack.enter_context(farm.ask("GET", path, stream=True)) for _ in range(STUCK_READERS)]
        farm.run(random_scan())
        file = farm.get(path).content
        # A store drops a silent reader in the end. Had the scan needed that, these would be cut short.
        assert all(reply.raw.read() == file for reply in stuck)


def test_a_store_keeps_a_readers_connection_for_the_next_slice(farm):
    farm.run(scan := random_scan())
    link = urlsplit((reply := farm.get(f"{scan_path(scan.name)}/slices/0")).url)
    with contextlib.closing(HTTPConnection(link.netloc)) as connection:
        for _ in range(3):
            connection.request("GET", f"{link.path}?{link.query}")
            assert connection.getresponse().read() == reply.content
