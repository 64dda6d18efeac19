import sys

import pytest

from slicefarm.engine import Threads
from tests.engine.steps import examples


@pytest.fixture
def threads(tmp_path, monkeypatch):
    """They can call the example steps."""
    monkeypatch.setattr(sys, "path", [*sys.path, str(examples.install(tmp_path))])
    with Threads(2) as threads:
        yield threads
