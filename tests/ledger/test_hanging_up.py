"""A write that waits for a silent machine is ended from outside, and no other."""

import os
import socket
import subprocess
import sys
import threading

import pytest

from slicefarm.ledger.etcd.hanging_up import hang_up_on_the_silent


def write_to_a_silent_machine():
    """In a network of its own."""

    def write():
        with pytest.raises(BrokenPipeError):
            silent.sendall(bytes(50 << 20))

    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with socket.create_server(("127.0.0.1", 0)) as server:
        silent, idle = (socket.create_connection(server.getsockname()) for _ in range(2))
        subprocess.run(["ip", "link", "set", "lo", "down"], check=True)
        (writer := threading.Thread(target=write, daemon=True)).start()
        while writer.is_alive():
            hang_up_on_the_silent(os.getpid())
            writer.join(0.2)
        idle.sendall(b"still open")


@pytest.mark.slow
@pytest.mark.skipif(os.geteuid() != 0, reason="It needs root, for a network namespace.")
def test_a_write_to_a_silent_machine_ends_long_before_the_kernel_gives_up():
    program = f"from {__name__} import write_to_a_silent_machine as run; run()"
    assert not subprocess.run(
        ["unshare", "--net", sys.executable, "-c", program], capture_output=True, timeout=60
    ).stderr
