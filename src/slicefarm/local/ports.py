"""Loopback ports that stay a cluster's own, even while the node on one is down."""

import contextlib
import errno
import random
import socket
from collections.abc import Container

from slicefarm.model.errors import unavailable

HOST = "127.0.0.1"
PORTS = range(10_240, 32_768)
"""Below the range from which the kernel gives ports to outgoing connections."""


class Ports(contextlib.ExitStack):
    """Reservations, which last until it is closed or the process ends.

    Two sockets hold each port. A TCP one is bound and never listens: a node can still listen there, since both set
    SO_REUSEADDR, but the kernel hands the port to nobody. That does not keep other clusters away, so a UDP socket on
    the same number is the lock between them.
    """

    def claim(self, port: int) -> bool:
        with contextlib.ExitStack() as attempt:
            lock = attempt.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            placeholder = attempt.enter_context(socket.socket())
            placeholder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            try:
                lock.bind((HOST, port))
                placeholder.bind((HOST, port))
            except OSError as error:
                if error.errno not in (errno.EADDRINUSE, errno.EACCES):
                    raise
                return False
            self.enter_context(attempt.pop_all())
        return True

    def claim_any(self, but: Container[int] = ()) -> int:
        # At random, so that the ports of a stopped cluster are most likely still free when it is reopened.
        for port in random.SystemRandom().sample(PORTS, 200):
            if port not in but and self.claim(port):
                return port
        raise unavailable(f"Found no free port from {PORTS[0]} to {PORTS[-1]} on {HOST}.")
