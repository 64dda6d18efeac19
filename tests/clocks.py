"""For tests whose outcome must not depend on how promptly a busy machine runs them."""

import asyncio
import threading
import time

import pytest

from slicefarm.net.hedging import Hedger


@pytest.fixture
async def steady_clock(monkeypatch):
    """`time.monotonic` in the test's thread moves only when the loop has waited for a timer, and only just past it.

    So a stall of the process takes no time. Waiting for another thread or process still does.
    """
    selector, real, thread = asyncio.get_running_loop()._selector, time.monotonic, threading.get_ident()
    select, now_s = selector.select, real()

    def wait(timeout_s):
        nonlocal now_s
        if not (events := select(timeout_s)):
            now_s += (timeout_s or 0) + 1e-6  # After 194 days of uptime, a timer at exactly `now_s` is not yet due.
        return events

    monkeypatch.setattr(selector, "select", wait)
    monkeypatch.setattr(time, "monotonic", lambda: now_s if threading.get_ident() == thread else real())


@pytest.fixture
def patient_hedgers(monkeypatch):
    """A real disk may take longer than the usual 0.3 s, after which the copy would go to another store."""
    monkeypatch.setattr(Hedger, "delay_s", lambda *_: 60.0)
