import pytest

from tests.ledger.rig import running_rig


@pytest.fixture
async def etcd(tmp_path):
    with running_rig(tmp_path, 3) as rig:
        await rig.serving()
        yield rig


@pytest.fixture(params=[1, 3], ids=["sqlite", "etcd"])
async def rig(request, tmp_path):
    with running_rig(tmp_path, request.param) as rig:
        await rig.serving()
        yield rig
