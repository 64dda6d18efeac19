import pytest

from slicefarm.local.plan import stores_for, workers_for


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
