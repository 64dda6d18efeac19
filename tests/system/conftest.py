import contextlib

import pytest

pytest.register_assert_rewrite("tests.system.farm")

from tests.system.farm import Farm  # noqa: E402


@pytest.fixture
def farm(cluster_file):
    """The cluster that tests share."""
    with contextlib.closing(Farm(cluster_file)) as farm:
        yield farm


@pytest.fixture
def start_farm(start_cluster):
    """Starts a cluster of the test's own."""
    with contextlib.ExitStack() as stack:
        yield lambda **plan: stack.enter_context(contextlib.closing(Farm(start_cluster(**plan))))
