"""A plugin that makes common what a crowded machine does rarely, in each node that a test starts.

    pytest -p tests.delays --delays writes,reports tests/system/test_loss.py

`sitecustomize.py` has the kinds. A test that fails under it would fail by chance, unless it is about speed.
"""

import os
from pathlib import Path


def pytest_addoption(parser):
    parser.addoption("--delays", default="writes,reports", help="kinds from sitecustomize.py, with commas")


def pytest_configure(config):
    os.environ["SLICEFARM_TEST_DELAYS"] = config.getoption("delays")
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [str(Path(__file__).parent), os.getenv("PYTHONPATH")]))
