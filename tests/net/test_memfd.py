import os
from pathlib import Path

import pytest

from slicefarm.net.memfd import memfd_create
from slicefarm.net.tls import memory_file


def test_a_memory_file_needs_no_support_from_python_and_no_child_inherits_it(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    with memory_file(b"key") as descriptor:
        assert Path(f"/proc/self/fd/{descriptor}").read_bytes() == b"key"
        assert not os.get_inheritable(descriptor)


def test_a_failure_is_raised():
    with pytest.raises(OSError, match="Invalid argument"):
        memfd_create("x" * 300)
