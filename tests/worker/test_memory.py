import subprocess
import sys

import pytest

from slicefarm.model.config import WorkerSettings
from slicefarm.worker.memory import MemoryBudget, allowed_bytes

GB = 10**9


@pytest.mark.parametrize(
    ("groups", "limits"),
    [
        ("0::/", {"memory.max": 50 * GB}),
        ("0::/slurm/job_7/step_0", {"slurm/job_7/step_0/memory.max": "max", "slurm/job_7/memory.max": 50 * GB}),
        ("5:cpu,cpuacct:/x\n4:memory:/docker/abc\n0::/", {"memory/memory.limit_in_bytes": 50 * GB}),
        ("4:memory:/a/b", {"memory/a/b/memory.limit_in_bytes": 2**63, "memory/a/memory.limit_in_bytes": 50 * GB}),
    ],
)
def test_the_tightest_control_group_is_the_limit(tmp_path, groups, limits):
    for name, text in {"proc/self/cgroup": groups, **{f"sys/fs/cgroup/{k}": v for k, v in limits.items()}}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    assert 40 * GB < allowed_bytes(tmp_path) < 50 * GB


@pytest.mark.parametrize("kind", ["--data", "--as"])
def test_a_limit_on_the_process_counts_too(kind):
    code = "from slicefarm.worker.memory import allowed_bytes; print(allowed_bytes())"
    assert 1 < int(subprocess.check_output(["prlimit", f"{kind}={6 * GB}", sys.executable, "-c", code])) < 6 * GB


def test_all_stages_together_stay_within_the_limit_whatever_the_settings():
    budget = MemoryBudget.of(WorkerSettings(memory_mb=8000, staging_mb=4000), GB)
    reserve_bytes = budget.reserve_bytes(WorkerSettings(reserve_mb=8000), cores=4)
    assert budget.sums_bytes + budget.staging_bytes + budget.returning_bytes + reserve_bytes < GB
    assert budget.can_return_more(0) and not budget.can_return_more(4 * 4096**2)
    assert MemoryBudget.of(WorkerSettings(memory_mb=8000), 100 * GB).sums_bytes == 8 * GB


def test_forks_take_their_own_heaps_from_a_limit_and_nothing_without_one():
    settings = WorkerSettings(memory_mb=8000)
    alone, forked = (MemoryBudget.of(settings, 2 * GB, forks) for forks in (0, 4))
    assert forked.sums_bytes + forked.returning_bytes + forked.staging_bytes < 0.75 * 2 * GB - 0.3 * GB
    assert alone.sums_bytes == GB
    assert MemoryBudget.of(settings, float("inf"), 64) == MemoryBudget.of(settings, float("inf"))
