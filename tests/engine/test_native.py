"""The native module checks its arguments itself, so a mistake in Python cannot corrupt memory."""

import sys
import threading
import time

import numpy as np
import pytest

from slicefarm.engine import _native
from slicefarm.engine.sums_memory import aligned
from slicefarm.engine.verdicts import HISTORY, READING

ONE = 1 << 32
RAY = np.dtype("i8, i8, f4, f4, f8")
PLAN = {
    "columns": 16,
    "slice_columns": 16,
    "ray_origin": -2.5,
    "rays": np.array([(ONE // 2, 0, 1, 1, 0), (0, -ONE // 2, 1, 1, 1)], RAY).tobytes(),
    "tiles": np.array([-8, -32], np.int32).tobytes(),
    "line_twiddles": bytes(32 * 8),
    "grid_twiddles": bytes(40 * 8),
    "kernel": bytes(129 * 16 * 4),
    "unblur": bytes(10 * 4),
}
SUM_FLOATS = 72 * 72 * 2


def floats(*shape):
    return np.zeros(shape, np.float32)


def workspace(extra=0, misalignment=0):
    count = _native.workspace_floats(_native.new_plan(*PLAN.values())) + extra
    (floats := aligned(count + misalignment)).fill(0)
    return floats[misalignment:]


def invert_arguments(**changes):
    arguments = {
        "instruction_set": "portable",
        "plan": _native.new_plan(*PLAN.values()),
        "grid": floats(SUM_FLOATS),
        "scale": 1.0,
        "image": floats(16, 16),
        "workspace": workspace(),
    }
    return (arguments | changes).values()


def retrieve_arguments(**changes):
    arguments = {
        "instruction_set": "portable",
        "frames": floats(2, 3, 16),
        "dark": floats(3, 16),
        "gain": floats(3, 16),
        "ceiling": floats(3),
        "twiddles": bytes(32 * 8),
        "counts": np.full(17, 2, np.int32).tobytes(),
        "weights": bytes(34 * 4),
        "first_row": 1,
        "readings": np.zeros((2, 2), READING),
        "lines": floats(2, 2, 16),
    }
    return (arguments | changes).values()


def add_arguments(**changes):
    arguments = {
        "team": _native.new_team(2),
        "instruction_set": "portable",
        "plan": _native.new_plan(*PLAN.values()),
        "first_angle": 0,
        "frames": floats(2, 3, 16),
        "dark": floats(3, 16),
        "gain": floats(3, 16),
        "ceiling": floats(3),
        "response": floats(32, 4),
        "shares": floats(16),
        "weights": floats(2, 3),
        "histories": np.zeros(3, HISTORY),
        "readings": np.zeros((2, 3), READING),
        "sums": floats(3, SUM_FLOATS),
    }
    return (arguments | changes).values()


@pytest.mark.parametrize(
    "changes",
    [
        {"columns": 1, "unblur": bytes(2 * 4)},
        {"columns": 18},
        {"columns": 33, "unblur": bytes(18 * 4)},
        {"columns": 2**20},
        {"ray_origin": -9.0},
        {"ray_origin": 1e30},
        {"ray_origin": np.nan},
        {"rays": b""},
        {"rays": bytes(25)},
        {"rays": np.array([(ONE + 1, 0, 1, 1, 0)], RAY).tobytes()},
        {"rays": np.array([(0, -(2**63), 1, 1, 0)], RAY).tobytes()},
        {"tiles": b""},
        {"tiles": np.array([-9, 0], np.int32).tobytes()},
        {"tiles": np.array([0, 2**31 - 1], np.int32).tobytes()},
        {"line_twiddles": bytes(30 * 8)},
        {"line_twiddles": bytes(35 * 8)},
        {"line_twiddles": b""},
        {"grid_twiddles": bytes(36 * 8)},
        {"grid_twiddles": bytes(44 * 8)},
        {"kernel": bytes(128 * 16 * 4)},
        {"unblur": bytes(9 * 4)},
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
        {"response": floats(31, 4)},
        {"response": floats(3, 32, 4)},
        {"shares": floats(3, 16)},
        {"shares": floats(2, 16), "response": floats(2, 32, 4)},
        {"shares": floats(0), "response": floats(0)},
        {"ceiling": floats(2)},
        {"weights": floats(3)},
        {"histories": np.zeros(2, HISTORY)},
        {"readings": np.zeros(5, READING)},
        {"readings": np.zeros(6 * READING.itemsize + 1, np.uint8)[1:]},
        {"sums": floats(3, SUM_FLOATS - 1)},
        {"sums": floats(3, 2 * SUM_FLOATS)[:, ::2]},
        {"sums": bytes(3 * SUM_FLOATS * 4)},
    ],
)
def test_buffers_that_do_not_fit_are_refused(changes):
    _native.add(*add_arguments())
    with pytest.raises((ValueError, TypeError)):
        _native.add(*add_arguments(**changes))


@pytest.mark.parametrize(
    "changes",
    [
        {"grid": floats(SUM_FLOATS - 1)},
        {"image": floats(15, 16)},
        {"workspace": workspace(extra=-1)},
        {"workspace": workspace(misalignment=4)},
    ],
)
def test_a_grid_is_only_inverted_between_buffers_that_fit(changes):
    _native.invert(*invert_arguments())
    with pytest.raises(ValueError, match="must fit"):
        _native.invert(*invert_arguments(**changes))


@pytest.mark.parametrize(
    ("function", "arguments"),
    [(_native.add, add_arguments()), (_native.invert, invert_arguments())],
    ids=["add", "invert"],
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


@pytest.mark.parametrize(
    "changes",
    [
        {"twiddles": bytes(31 * 8)},
        {"frames": floats(2, 3, 66), "dark": floats(3, 66), "gain": floats(3, 66), "lines": floats(2, 2, 66)},
        {"counts": np.array([1, 3] + [2] * 15, np.int32).tobytes()},
        {"counts": np.array([5, -1] + [2] * 15, np.int32).tobytes()},
        {"weights": bytes(33 * 4)},
        {"first_row": -1},
        {"first_row": 2},
        {"lines": floats(2, 1, 16)},
        {"readings": np.zeros(5, READING)},
    ],
)
def test_phase_is_only_retrieved_with_tables_and_buffers_that_fit(changes):
    _native.retrieve(*retrieve_arguments())
    with pytest.raises(ValueError, match=r"fit|must"):
        _native.retrieve(*retrieve_arguments(**changes))


def bundle_arguments(side=0, kernel=(6, -1.7, PLAN["kernel"]), slots=0, scratch=1000, **changes):
    team, plan = _native.new_team(2), _native.new_plan(*PLAN.values())
    sheet = team, "portable", plan, kernel, 1, side, np.array([slots], np.int32), floats(SUM_FLOATS)
    bundle = {"sheets": (sheet,), "factors": floats(32, 2), "kept": floats(2, 8), "is_again": False}
    bundle |= {"parts": bytes([0, 1]), "totals": np.zeros((2, 3, 16)), "first_row": 2, "rows": 3}
    bundle |= {"taps": b"", "fans": floats(0), "unspread": 0} | changes
    row = {"frames": floats(2, 1, 16), "dark": floats(16), "gain": floats(16), "ceiling": floats(1), "weights": b""}
    row |= {"histories": np.zeros(1, HISTORY), "readings": np.zeros(2, READING), "sums": floats(scratch)}
    return *add_arguments(team=team, plan=plan, **row), False, True, tuple(bundle.values())


@pytest.mark.parametrize(
    "changes",
    [
        {"side": 2},
        {"kernel": (6, np.nan, PLAN["kernel"])},
        {"kernel": (6, -1.7, bytes(64))},
        {"slots": 1},
        {"scratch": 100},
        {"factors": floats(31, 2)},
        {"kept": floats(2, 66)},
        {"parts": bytes([0, 2])},
        {"parts": bytes(1)},
        {"first_row": 3},
        {"rows": 0},
        {"taps": floats(129, 16), "fans": floats(16, 32, 2)},
    ],
)
def test_a_bundle_is_only_added_to_with_buffers_that_fit(changes):
    _native.add(*bundle_arguments())
    with pytest.raises(ValueError, match="must fit"):
        _native.add(*bundle_arguments(**changes))
