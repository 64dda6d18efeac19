"""Waiting for something that another process does."""

import time


def eventually(probe, patience_s=60):
    """Returns the first true value of `probe()`."""
    deadline = time.monotonic() + patience_s
    while not (value := probe()):
        assert time.monotonic() < deadline, f"still false after {patience_s} s"
        time.sleep(0.02)
    return value


def passes_eventually(check, patience_s=60):
    """Calls `check` until all its assertions hold at once. It must only look, and change nothing."""
    deadline = time.monotonic() + patience_s
    while True:
        try:
            return check()
        except AssertionError:
            if time.monotonic() > deadline:
                raise
        time.sleep(0.05)
