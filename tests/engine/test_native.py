"""The native module checks its arguments itself, so a mistake in Python cannot corrupt memory."""

import sys
import threading
import time

import numpy as np
import pytest

from slicefarm.engine import _native

PLAN = {
    "columns": 16,
    "axis": 8.5,
    "angles": np.array([[1.0, 0, 1], [0, 1, 1]]).tobytes(),
    "twiddles": bytes(8 * 8),
    "response": bytes(16 * 16),
}


def floats(*shape):
    return np.zeros(shape, np.float32)


def add_arguments(**changes):
    arguments = {
        "team": _native.new_team(2),
        "instruction_set": "portable",
        "plan": _native.new_plan(*PLAN.values()),
        "first_angle": 0,
        "frames": floats(2, 3, 16),
        "dark": floats(3, 16),
        "gain": floats(3, 16),
        "sums": floats(3, 256),
    }
    return (arguments | changes).values()


@pytest.mark.parametrize(
    "changes",
    [
        {"columns": 1, "axis": 1.0},
        {"columns": 17},
        {"columns": 2**20, "axis": 2.0**19},
        {"axis": 7.9},
        {"axis": 9.1},
        {"axis": np.nan},
        {"angles": b""},
        {"angles": np.array([1.0, 1, 1]).tobytes()},
        {"angles": np.array([np.nan, 0, 1]).tobytes()},
        {"twiddles": bytes(8 * 7)},
        {"response": bytes(16 * 15)},
        {"twiddles": bytes(8 * 12), "response": bytes(16 * 24)},
    ],
)
def test_tables_that_do_not_fit_are_refused(changes):
    with pytest.raises(ValueError, match=r"columns|axis|angle"):
        _native.new_plan(*(PLAN | changes).values())


@pytest.mark.parametrize(
    "changes",
    [
        {"team": None},
        {"plan": _native.new_team(1)},
        {"instruction_set": "neon512"},
        {"first_angle": -1},
        {"first_angle": 1},
        {"first_angle": 2**31 - 1},
        {"frames": floats(0, 3, 16)},
        {"frames": floats(3, 3, 16)},
        {"frames": floats(2, 4, 16)},
        {"frames": floats(2, 3, 15)},
        {"frames": floats(3, 16)},
        {"frames": floats(2, 3, 16)[..., ::-1]},
        {"frames": np.zeros((2, 3, 16), np.float64)},
        {"frames": np.frombuffer(bytes(385), np.float32, offset=1).reshape(2, 3, 16)},
        {"dark": floats(2, 16)},
        {"gain": floats(3, 15)},
        {"sums": floats(3, 255)},
        {"sums": floats(3, 512)[:, ::2]},
        {"sums": bytes(3 * 256 * 4)},
    ],
)
def test_buffers_that_do_not_fit_are_refused(changes):
    _native.add(*add_arguments())
    with pytest.raises((ValueError, TypeError)):
        _native.add(*add_arguments(**changes))


@pytest.mark.parametrize(("tiled_sum", "image"), [(floats(255), floats(16, 16)), (floats(256), floats(15, 16))])
def test_a_slice_is_only_unpacked_between_buffers_that_fit(tiled_sum, image):
    with pytest.raises(ValueError, match="must fit"):
        _native.unpack(_native.new_plan(*PLAN.values()), tiled_sum, 1.0, image)


@pytest.mark.parametrize(
    ("function", "arguments"),
    [
        (_native.add, add_arguments()),
        (_native.unpack, (_native.new_plan(*PLAN.values()), floats(256), 1.0, floats(16, 16))),
    ],
    ids=["add", "unpack"],
)
def test_other_threads_run_during_a_native_call(function, arguments):
    noticed, deadline = threading.Event(), time.monotonic() + 20

    def call_until_noticed():
        while not noticed.is_set() and time.monotonic() < deadline:
            function(*arguments)

    calling = threading.Thread(target=call_until_noticed)
    interval = sys.getswitchinterval()
    sys.setswitchinterval(1000)  # Now a thread runs until it gives up the GIL by itself.
    try:
        calling.start()
        assert time.monotonic() < deadline
    finally:
        noticed.set()
        calling.join()
        sys.setswitchinterval(interval)
