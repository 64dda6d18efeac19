"""Ending etcd's connections to a machine that has gone silent.

etcd applies nothing while it removes a member, and first waits for its writes to that member to time out. It has no
setting for that, so the launcher borrows its child's sockets.
"""

import contextlib
import ctypes
import os
import socket
import struct

import psutil

_PIDFD_OPEN, _PIDFD_GETFD = 434, 438
"""Python has no function for the second, and conda-forge's has none for the first."""
_TCP_INFO = struct.Struct("2xBB52xI")
"""Unanswered retransmissions, unanswered probes, and the milliseconds since the last acknowledgement."""
_SILENT_MS = 1500


def hang_up_on_the_silent(pid: int) -> None:
    """Does nothing where the kernel lends no sockets: before Linux 5.6, or if that is not permitted."""
    syscall = ctypes.CDLL(None).syscall
    if (process := syscall(_PIDFD_OPEN, pid, 0)) < 0:
        return
    with contextlib.suppress(OSError, psutil.Error), contextlib.ExitStack() as stack:
        stack.callback(os.close, process)
        for connection in psutil.Process(pid).net_connections("tcp"):
            if connection.raddr and (borrowed := syscall(_PIDFD_GETFD, process, connection.fd, 0)) >= 0:
                stack.callback(os.close, borrowed)
                stack.callback((link := socket.socket(fileno=borrowed)).detach)
                info = link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
                retransmissions, probes, silent_ms = _TCP_INFO.unpack(info)
                if retransmissions + probes > 1 and silent_ms > _SILENT_MS:
                    link.shutdown(socket.SHUT_RDWR)
