"""One group's half-sent frames hold several times its 512 MiB of a store, since each process has its own allowance.

Promise (G13; docs/access.md): "A store has 1 GiB of memory for the frames that are arriving", and a group that is alone
"gets 512 MiB: 64 frames of 8 MiB. Beyond that its frames get 503".
Trigger: the group's connections reach several of the store's processes. Here they are opened in a burst; a store that
is busy spreads them too. Each sends a frame of 8 MiB but for its last byte. It takes up to 3 GB, and 4 cores.
Right: at most 64 frames are asked for, as when the connections are opened slowly and all reach one process
(`--control`).
"""

import resource
import socket
import time
from pathlib import Path
from urllib.parse import urlsplit

from small_farm import CONTROL, running, verdict

CONNECTIONS, FRAME_BYTES = 3000, 8 << 20
resource.setrlimit(resource.RLIMIT_NOFILE, (hard := resource.getrlimit(resource.RLIMIT_NOFILE)[1], hard))


def resident_mb(pid: int) -> int:
    pids = [pid, *Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
    return sum(int(Path(f"/proc/{each}/statm").read_text().split()[1]) for each in pids) * 4096 >> 20


with running("--stores", "2") as farm:
    token = farm.token("g01")
    settings = {"rows": 2048, "columns": 2048, "angles_deg": list(range(20)), "flats": 1, "center": 1000}
    store = urlsplit(farm.declare("g01/slow", settings | {"fps": 0.01, "deadline_s": 86400}, token)[0])
    before_mb, senders = sum(resident_mb(node["pid"]) for node in farm.role("store")), []
    for _ in range(CONNECTIONS):
        senders.append(socket.create_connection((store.hostname, store.port), timeout=20))
        time.sleep(0.003) if CONTROL else None
    head = f"PUT /v1/scans/g01/slow/projections/0 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n"
    head += f"Expect: 100-continue\r\nConnection: processing\r\nContent-Length: {FRAME_BYTES}\r\n\r\n"
    for sender in senders:
        sender.sendall(head.encode())
        time.sleep(0.001) if CONTROL else None
    time.sleep(3)
    asked, body = [sender for sender in senders if b"HTTP/1.1 100 " in sender.recv(1 << 16)], b"\1" * (FRAME_BYTES - 1)
    for sender in asked[:350]:
        sender.sendall(body)
    time.sleep(1)
    grown_mb = sum(resident_mb(node["pid"]) for node in farm.role("store")) - before_mb
verdict(
    len(asked) > 64, f"the store asked one group for {len(asked)} frames of 8 MiB at once, and grew by {grown_mb} MiB"
)
