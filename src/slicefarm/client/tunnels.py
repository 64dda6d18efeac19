"""TLS connections that other processes decrypt.

Python reads TLS 16 kB a call, and gives up the interpreter's lock for each. So one process gets under 1 GB/s from
any number of threads. This file is also those processes' program, and imports nothing that would slow their start.
"""

import contextlib
import itertools
import os
import selectors
import socket
import ssl
import subprocess
import sys
import threading
from urllib.parse import urlsplit

_MOST_PROCESSES = 4
_PIECE_BYTES = 1 << 20
_CONNECT_S = 5.0
_VARIABLE_CHARACTERS = 100_000


class Tunnels:
    """The processes start when they are first needed, and end with this one."""

    def __init__(self, authority: str | None) -> None:
        self._authority = authority or ""
        self._started: dict[int, tuple[subprocess.Popen[bytes], socket.socket]] = {}
        self._turns = itertools.cycle(range(min(_MOST_PROCESSES, len(os.sched_getaffinity(0)))))

    def open(self, server: str) -> socket.socket | None:
        """Returns the plain end, if the server has TLS. It is closed if the server cannot be reached or verified."""
        if (url := urlsplit(server)).scheme != "https":
            return None
        if (turn := next(self._turns)) in self._started and self._started[turn][0].poll() is not None:
            self._started.pop(turn)[1].close()  # Someone has killed it.
        if turn not in self._started:
            self._started[turn] = self._start()
        near, far = socket.socketpair()
        with far:
            socket.send_fds(self._started[turn][1], [f"{url.hostname} {url.port or 443}".encode()], [far.fileno()])
        return near

    def close(self) -> None:
        for process, orders in self._started.values():
            orders.close()
            process.kill()
        for process, _ in self._started.values():
            process.wait()

    def _start(self) -> tuple[subprocess.Popen[bytes], socket.socket]:
        near, far = socket.socketpair(type=socket.SOCK_SEQPACKET)
        # A variable holds only 128 KiB, which a bundle of authorities can exceed.
        starts = range(0, len(self._authority), _VARIABLE_CHARACTERS)
        pieces = {f"AUTHORITY_{start}": self._authority[start : start + _VARIABLE_CHARACTERS] for start in starts}
        with far:  # In a session of its own, Ctrl-C reaches only the client.
            command = [sys.executable, "-I", "-S", __file__, *pieces]
            process = subprocess.Popen(command, stdin=far.fileno(), env=os.environ | pieces, start_new_session=True)
        return process, near


def _serve() -> None:
    context = ssl.create_default_context(cadata="".join(os.environ[name] for name in sys.argv[1:]) or None)
    with socket.socket(fileno=sys.stdin.fileno()) as orders:
        while (order := socket.recv_fds(orders, 1024, 1))[0]:
            (host, port), plain = order[0].decode().split(), socket.socket(fileno=order[1][0])
            threading.Thread(target=_carry, args=(plain, host, int(port), context), daemon=True).start()


def _carry(plain: socket.socket, host: str, port: int, context: ssl.SSLContext) -> None:
    """Until either side hangs up."""
    piece = memoryview(bytearray(_PIECE_BYTES))
    with (
        plain,
        contextlib.suppress(OSError),
        context.wrap_socket(socket.create_connection((host, port), _CONNECT_S), server_hostname=host) as secure,
        selectors.PollSelector() as readable,
    ):
        secure.setblocking(False)  # Requests are too small to fill its buffer.
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _PIECE_BYTES)
        readable.register(plain, selectors.EVENT_READ, lambda: _pass_request(plain, secure))
        readable.register(secure, selectors.EVENT_READ, lambda: _pass_answer(secure, plain, piece))
        while all(key.data() for key, _ in readable.select()):
            pass


def _pass_request(plain: socket.socket, secure: ssl.SSLSocket) -> bool:
    secure.sendall(request := plain.recv(4096))
    return bool(request)


def _pass_answer(secure: ssl.SSLSocket, plain: socket.socket, piece: memoryview) -> bool:
    """Passes on all that has come, in large pieces. Returns whether more may come."""
    size = 0
    try:
        while count := secure.recv_into(piece[size:]):
            if (size := size + count) == len(piece):
                plain.sendall(piece)
                size = 0
    except ssl.SSLWantReadError:
        return True
    finally:
        plain.sendall(piece[:size])
    return False


if __name__ == "__main__":
    _serve()
    os._exit(0)  # An orderly exit would free OpenSSL's memory under the threads that still use it.
