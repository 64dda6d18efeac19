import contextlib

import pytest

pytest.register_assert_rewrite("tests.bridges.rig", "tests.system.farm")

from benchmarks.live_detectors import AreaDetector, Dectris  # noqa: E402
from tests.bridges.rig import Bridges  # noqa: E402
from tests.client.fakes import fakes  # noqa: E402
from tests.system.conftest import farm, start_farm  # noqa: E402

__all__ = ["fakes", "farm", "start_farm"]


@pytest.fixture
def bridges(tmp_path):
    with Bridges(tmp_path) as bridges:
        yield bridges


@pytest.fixture
def dectris():
    with contextlib.closing(Dectris()) as detector:
        yield detector


@pytest.fixture
def start_camera():
    with contextlib.ExitStack() as stack:
        yield lambda **variables: stack.enter_context(contextlib.closing(AreaDetector(**variables)))
