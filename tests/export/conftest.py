import pytest

from slicefarm import Client
from tests.system.conftest import farm, start_farm  # noqa: F401
from tests.system.scans import random_scan


@pytest.fixture
def client(cluster_file):
    with Client.from_file(cluster_file) as client:
        yield client


@pytest.fixture
def finished(farm):  # noqa: F811
    """Runs a random scan to its end on the shared cluster."""

    def run(**shape):
        farm.open(scan := random_scan(**shape))
        farm.send(scan, scan.slots)
        farm.wait(scan)
        return scan

    return run
