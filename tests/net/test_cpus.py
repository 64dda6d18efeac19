import os

import pytest

from slicefarm.net.cpus import usable_cores


@pytest.mark.parametrize(
    ("groups", "files", "cores"),
    [
        ("0::/a/b", {"a/b/cpu.max": "max 100000", "a/cpu.max": "350000 100000"}, 3),
        ("0::/", {"cpu.max": "5000 10000"}, 1),
        ("0::/", {"cpu.max": "9900000 100000"}, 16),
        ("3:cpuset:/\n2:cpu,cpuacct:/a", {"cpu/cpu.cfs_quota_us": 100_000, "cpu/cpu.cfs_period_us": 50_000}, 2),
        ("2:cpu,cpuacct:/", {"cpu/cpu.cfs_quota_us": -1, "cpu/cpu.cfs_period_us": 100_000}, 16),
    ],
)
def test_the_cores_are_within_the_tightest_limit_of_the_control_groups(tmp_path, monkeypatch, groups, files, cores):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(16))
    for name, text in (
        {f"sys/fs/cgroup/{name}": text for name, text in files.items()} | {"proc/self/cgroup": groups}
    ).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    assert usable_cores(tmp_path) == cores
