import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.bridges.test_decoders import edited, edits
from tests.fuzz.targets import TARGETS


@pytest.mark.parametrize("name", TARGETS)
@settings(max_examples=150, deadline=None, derandomize=True)
@given(data=st.data())
def test_any_bytes_are_read_or_refused(name, data):
    function, seeds = TARGETS[name]
    function(data.draw(st.builds(edited, st.sampled_from(seeds), edits) | st.binary()))


@pytest.mark.parametrize("name", TARGETS)
def test_the_seeds(name):
    function, seeds = TARGETS[name]
    for seed in seeds:
        function(seed)


@pytest.mark.parametrize("name", ["cluster_file", "configuration", "request_body"])
def test_nesting_without_end_is_refused(name):
    TARGETS[name][0]((b"a = " if name == "configuration" else b'{"a": ') + b"[" * 100_000)
