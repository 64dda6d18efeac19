import pytest


@pytest.fixture
def h5(tmp_path):
    return tmp_path / "scan.h5"
