import psutil
import pytest

from slicefarm.net import memory_limit

GB = 10**9


def test_a_limit_that_only_throttles_counts_too_and_may_be_shared(tmp_path):
    files = {
        "proc/self/cgroup": "0::/a/b",
        "sys/fs/cgroup/a/b/memory.max": 900 * GB,
        "sys/fs/cgroup/a/memory.high": 200 * GB,
    }
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    assert memory_limit.allowed_bytes(tmp_path, share=0.25) == pytest.approx(50 * GB, rel=0.05)


def test_a_container_s_limit_stands_in_for_the_machine_s_memory(monkeypatch):
    limit = psutil.virtual_memory().available // 2
    monkeypatch.setattr(memory_limit, "_control_group_limits", lambda _: [2 * limit, limit])
    assert memory_limit.free_bytes() < memory_limit.total_bytes() == limit
