"""Reading the steps that users ask for."""

import json
import random

import msgspec
import pytest

from slicefarm.model.errors import Problem
from slicefarm.model.steps import MOST_DEPTH, MOST_VALUES_BYTES, Installed, Sizes, Step


def nested(depth):
    return "[" * depth + "]" * depth


def test_values_may_be_nested_only_so_deep():
    assert Step.of(f"a:x={nested(MOST_DEPTH - 1)}")
    for text in (f"a:x={nested(MOST_DEPTH)}", "a:" + "x." * MOST_DEPTH + "x=1"):
        with pytest.raises(Problem, match="nested 32 deep"):
            Step.of(text)


def test_deeper_values_that_are_stored_still_open():
    stored = msgspec.msgpack.encode({"name": "a", "values": {"x": json.loads(nested(200))}})
    with pytest.raises(Problem, match="nested"):
        msgspec.msgpack.decode(stored, type=Step).as_asked()


def test_long_text_is_refused_before_it_is_parsed():
    with pytest.raises(Problem, match="may take 10,000 characters"):
        Step.of("a:" + "?" * (MOST_VALUES_BYTES + 1))


def test_what_a_request_says_is_installed_is_dropped():
    installed = Installed(version="1", stage="slice", margin_rows=0, sizes=Sizes(1, 1, 2**64))
    assert msgspec.to_builtins(Step("a", {"x": 1}, installed).as_asked()) == {"name": "a", "values": {"x": 1}}


@pytest.mark.parametrize("text", ["a:x=1}\ny={z=2", 'a:"x\\u0000"=1', "a:x=" + "9" * 5000, "a:x=1979-05-27", "a:x=nan"])
def test_text_that_would_be_misread_is_refused(text):
    with pytest.raises(Problem) as raised:
        Step.of(text)
    assert raised.value.status == 422


WORDS = [
    *"ab.,:=[]{}\"'\\#\n \0\x1b\ud800é-+_019",
    "inf",
    "1e999",
    "true",
    "0x",
    "\\u",
    '"""',
    "12:00:00",
    "=1,",
    "9" * 20,
]


@pytest.mark.parametrize("seed", range(4))
def test_any_text_is_refused_or_gives_a_step_that_every_node_can_pass_on(seed):
    chance, taken = random.Random(seed), 0
    for _ in range(3000):
        text = 'smooth:width=2.5,edge="wrap",mask=[1,[2,3]],more={a.b=true}'
        for _ in range(chance.randint(1, 3)):
            at, word = chance.randrange(len(text) + 1), chance.choice(WORDS) * chance.choice([1, 1, 1, 1, 2, 40, 900])
            text = text[:at] + word + text[at + chance.randrange(4) :]
        try:
            step = Step.of(text)
        except Problem as problem:
            assert problem.status == 422 and len(problem.detail) < 1500 and problem.detail.isprintable()
            continue
        taken += 1
        for codec in (msgspec.json, msgspec.msgpack):
            assert codec.decode(codec.encode(step), type=Step).as_asked() == step
    assert taken > 100
