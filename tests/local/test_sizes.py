import pytest

from slicefarm.local.layout import lay_out
from slicefarm.local.plan import LocalPlan, stores_for, workers_for
from slicefarm.local.ports import Ports


@pytest.mark.parametrize(
    ("cores", "memory_gb", "workers", "stores"), [(1, 2, 2, 3), (8, 32, 2, 4), (32, 128, 8, 16), (64, 32, 4, 8)]
)
def test_the_default_cluster_grows_with_the_machine(tmp_path, cores, memory_gb, workers, stores):
    assert workers_for(cores, memory_gb * 10**9, None) == workers
    assert stores_for(cores, memory_gb * 10**9, tmp_path / "new") == stores


def test_larger_workers_are_fewer():
    assert workers_for(32, 128 * 10**9, worker_cores=8) == 4


@pytest.mark.parametrize("had", [3, 12])
def test_a_reopened_folder_keeps_its_stores_on_any_machine(tmp_path, had):
    for name in ["node-store-0", *(f"store-{index}" for index in range(had))]:
        (tmp_path / name).mkdir()
    assert stores_for(32, 128 * 10**9, tmp_path) == had


@pytest.mark.parametrize(
    ("flags", "rows"), [({}, 64), ({"worker_cores": 2}, None), ({"link_mb_s": 100}, None), ({"task_rows": 8}, 8)]
)
def test_many_cores_without_a_link_get_wide_tasks(tmp_path, flags, rows):
    with Ports() as ports:
        assert lay_out(tmp_path, LocalPlan(**{"workers": 8, "worker_cores": 4} | flags), None, ports).task_rows == rows
