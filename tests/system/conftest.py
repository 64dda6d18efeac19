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

    def start(begins_archive=True, **plan):
        farm = stack.enter_context(contextlib.closing(Farm(start_cluster(**plan))))
        if begins_archive and (folder := plan.get("archive_dir")):
            farm.begin_archive(folder)
        return farm

    with contextlib.ExitStack() as stack:
        yield start
