import contextlib

import pytest

from slicefarm.client import Client
from tests.system.conftest import farm, start_farm
from tests.system.farm import Farm
from tests.system.scans import random_scan

__all__ = ["farm", "start_farm"]


@pytest.fixture(scope="session")
def volume(cluster_file):
    """A complete scan with three levels, whose sides are odd and are several chunks long."""
    with contextlib.closing(Farm(cluster_file)) as own:
        own.open(scan := random_scan(rows=101, columns=531, pixel_size_um=2.0))
        own.send(scan, scan.slots)
        own.wait(scan)
    return scan


@pytest.fixture
def client(cluster_file):
    with Client.from_file(cluster_file) as opened:
        yield opened
