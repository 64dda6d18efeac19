"""Whatever the native module is given, it refuses it or computes. test_sanitizers.py watches its memory meanwhile."""

import contextlib

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra import numpy as arrays

from slicefarm.engine import _native, grid, instruction_sets
from slicefarm.engine.plan import Plan
from slicefarm.engine.sums_memory import aligned
from slicefarm.engine.verdicts import HISTORY, READING
from slicefarm.model.scan import PIXEL_BYTES
from tests.engine.test_native import ONE, PLAN, RAY, SUM_FLOATS

TEAM = _native.new_team(3)
fuzz = settings(deadline=None, max_examples=200)
kernels = st.sampled_from(instruction_sets())
anything = arrays.arrays(arrays.scalar_dtypes(), arrays.array_shapes(min_dims=0, max_dims=4, min_side=0))


def floats(*shape):
    return arrays.arrays(np.float32, shape)


@st.composite
def frames(draw, angles, rows, columns):
    """Any values, NaN and infinities included, with frames and rows apart, backwards or all in one place."""
    whole = draw(arrays.arrays(draw(st.sampled_from(list(PIXEL_BYTES))), (2 * angles, 2 * rows, columns + 1)))
    steps = [draw(st.sampled_from([1, 2, -1, -2])) for _ in range(2)]
    part = whole[:: steps[0], :: steps[1], 1:][:angles, :rows]
    return draw(st.sampled_from([part, np.broadcast_to(part[:1, :1], part.shape)]))


def with_one_spoilt(data, arguments):
    arguments = list(arguments)
    index = data.draw(st.sampled_from([i for i, each in enumerate(arguments) if isinstance(each, np.ndarray)]))
    right = arguments[index]
    wrong = [right[1:], right[..., 1:], right[..., ::-1], right.T, right[None], right.view(np.uint8)[..., 1:], None]
    arguments[index] = data.draw(anything | st.sampled_from(wrong))
    return arguments


def survives(function, arguments):
    with contextlib.suppress(ValueError, TypeError):
        function(*arguments)


@fuzz
@given(st.data(), st.integers(1, 3), st.integers(1, 3), st.integers(2, 70))
def test_any_counts_dark_and_gain_give_the_same_bounded_lines_everywhere(data, angles, rows, columns):
    inputs = (
        data.draw(frames(angles, rows, columns)),
        data.draw(floats(rows, columns)),
        data.draw(floats(rows, columns)),
        data.draw(floats(rows)),
    )
    results = set()
    for name in instruction_sets():
        lines = np.full((angles, rows, columns), np.nan, np.float32)
        _native.correct(name, *inputs, lines)
        assert (np.abs(lines).max(axis=(0, 2)) < 13.82 + 1e4 * np.isnan(inputs[-1])).all()  # NaN means line integrals.
        results.add(lines.tobytes())
    assert len(results) == 1
    survives(_native.correct, with_one_spoilt(data, [name, *inputs, lines]))


@fuzz
@given(st.data(), kernels, st.integers(1, 5), st.integers(1, 10), st.integers(2, 70), st.booleans())
def test_any_frames_and_tables_can_be_added_and_inverted(data, name, angles, rows, columns, sweep):
    degrees = data.draw(st.lists(st.floats(-1e6, 1e6), min_size=angles, max_size=angles + 2))
    plan, centers = Plan(columns, columns, tuple(degrees)).native, rows if sweep else 1
    readings, sums = np.zeros((angles, rows), READING), np.zeros((rows, grid.floats_per_sum(columns)), np.float32)
    tables = floats(rows, columns), floats(rows, columns), floats(rows), floats(centers, grid.points_for(columns), 4)
    buffers = map(data.draw, (frames(angles, rows, columns), *tables, floats(centers, columns), floats(angles, rows)))
    histories = data.draw(arrays.arrays(HISTORY, rows))
    adding = [TEAM, name, plan, len(degrees) - angles, *buffers, histories, readings, sums]
    _native.add(*adding)
    assert 0 <= readings["mended"].min() <= readings["mended"].max() <= columns
    _native.judge_opening(readings, histories)
    survives(_native.judge_opening, with_one_spoilt(data, [readings, histories]))
    survives(_native.add, with_one_spoilt(data, adding))
    adding[3] = data.draw(st.integers(-(2**31), 2**31 - 1))
    survives(_native.add, adding)

    image, workspace = np.ones((columns, columns), np.float32), aligned(_native.workspace_floats(plan))
    inverting = [name, plan, sums[-1], data.draw(st.floats(width=32)), image, workspace]
    _native.invert(*inverting)
    assert image[-1, 0] == 0
    survives(_native.invert, with_one_spoilt(data, inverting))


@fuzz
@given(
    kernels,
    st.floats(-8, 0),
    st.lists(st.tuples(st.integers(-ONE, ONE), st.integers(-ONE, ONE), *[st.just(1)] * 3), min_size=1, max_size=4),
    st.lists(st.tuples(st.integers(-9, 41), st.integers(-41, 41)), min_size=1, max_size=3),
    st.sampled_from([32, 36, 45, 49, 50, 64]),
    st.sampled_from([40, 45, 48, 56, 64, 75]),
)
def test_any_plan_that_is_accepted_is_safe_to_use(name, origin, rays, tiles, points, cells):
    changes = {
        "ray_origin": origin,
        "rays": np.array(rays, RAY).tobytes(),
        "tiles": np.array(tiles, np.int32).tobytes(),
        "line_twiddles": bytes(8 * points),
        "grid_twiddles": bytes(8 * cells),
    }
    try:
        plan = _native.new_plan(*(PLAN | changes).values())
    except ValueError:
        return
    ones, sums = np.ones(16, np.float32), np.zeros(len(tiles) * SUM_FLOATS, np.float32)
    counts, response = np.ones((len(rays), 1, 16), np.uint8), np.ones((points, 4), np.float32)
    tables = 0 * ones, ones, 2 * ones[:1], response, ones, ones[:0], np.zeros(1, HISTORY)
    _native.add(TEAM, name, plan, 0, counts, *tables, np.zeros(len(rays), READING), sums)
    image = np.ones((16, 16), np.float32)
    _native.invert(name, plan, sums, 1.0, image, aligned(_native.workspace_floats(plan)))
    assert not image.any()


@fuzz
@given(st.data(), kernels, st.integers(1, 40), st.integers(0, 12))
def test_running_medians_are_those_of_sorting(data, name, columns, reach):
    padded, medians = data.draw(floats(2, columns + 2 * reach)), np.empty((2, columns), np.float32)
    _native.running_medians(*(arguments := (name, padded, columns, reach, medians)))
    windows = np.lib.stride_tricks.sliding_window_view(padded, 2 * reach + 1, axis=1)
    np.testing.assert_array_equal(medians, np.sort(windows, kind="stable")[..., reach])
    survives(_native.running_medians, with_one_spoilt(data, arguments))


@settings(fuzz, max_examples=60)
@given(st.data(), kernels, st.integers(2, 40))
def test_totals_are_those_of_the_good_lines(data, name, columns):
    given_ = data.draw(frames(3, 2, columns)), *data.draw(floats(2, 2, columns)), data.draw(floats(2))
    good, lines, totals = (
        data.draw(arrays.arrays(bool, (3, 2))),
        np.empty((3, 2, columns), "f4"),
        np.zeros((2, columns)),
    )
    _native.correct(name, *given_, lines)
    _native.total_lines(*(arguments := (name, *given_, good, totals)))
    assert np.array_equal(totals, sum(lines.astype(float) * good[..., None]))
    survives(_native.total_lines, with_one_spoilt(data, arguments))


@settings(fuzz, max_examples=60)
@given(st.data(), st.integers(1, 4), st.integers(1, 20))
def test_any_parts_match_alike_everywhere(data, parts, columns):
    lines = [data.draw(floats(*shape)) for shape in ((parts, columns + 18), (parts, columns), (3, columns))]
    arguments, found = ((parts, columns), *lines, np.float32([-4.9, 0.25, 4.9]), b"\x01\x03"), set()
    for name in instruction_sets():
        _native.match_parts(name, *arguments, matches := np.zeros((2, parts, columns), np.uint8))
        found.add(matches.tobytes())
    assert len(found) == 1
    survives(_native.match_parts, with_one_spoilt(data, (name, *arguments, matches)))
