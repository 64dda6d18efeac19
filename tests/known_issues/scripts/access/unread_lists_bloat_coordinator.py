"""A coordinator keeps every answer that its caller does not read, with no limit on size or time.

Promise (G15; CHANGELOG 0.6.0): "Polls, connections, large bodies and long lists cannot stop" a coordinator.
Trigger: a group has 50 scans with the most notes that are allowed (50 of 1,000 characters, here Japanese). It asks for
its list on 150 connections, and does not read the answers, as a paused client would not. The script stops at that. A
coordinator keeps about 7,000 connections, which would take 50 GB.
Right: the coordinator's memory stays bounded, as when the answers are read (`--control`).
"""

import http.client
import socket
import time
from pathlib import Path
from urllib.parse import urlsplit

from small_farm import CONTROL, rod, running, verdict

CONNECTIONS, ALLOWED_MB = 150, 400


def resident_mb(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096 // 10**6


with running() as farm:
    token, pid, address = farm.token("g01"), farm.role("coordinator")[0]["pid"], urlsplit(farm.endpoints[0])
    settings, _ = rod(rows=1, columns=16, angles=4, notes=[f"{k:02}" + "試" * 998 for k in range(50)])
    for number in range(50):
        farm.declare(f"g01/s{number}", settings, token)
        farm.call("POST", f"/v1/scans/g01/s{number}/cancel", token)
    before_mb, kept = resident_mb(pid), []
    for _ in range(CONNECTIONS):
        kept.append(connection := socket.create_connection((address.hostname, address.port), timeout=20))
        connection.sendall(f"GET /v1/scans HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        connection.recv(1, socket.MSG_PEEK)
        if CONTROL:
            (answer := http.client.HTTPResponse(connection)).begin()
            answer.read()
    time.sleep(45)  # A store drops such a reader after 30 s.
    grown_mb = resident_mb(pid) - before_mb
verdict(
    grown_mb > ALLOWED_MB,
    f"45 s after {CONNECTIONS} lists, the coordinator has grown from {before_mb} MB by {grown_mb} MB",
)
