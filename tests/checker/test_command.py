import os

import pytest

from checker.workload.command import run_slicefarm


@pytest.mark.slow
async def test_a_command_leaves_alone_the_environment_with_which_other_threads_start_tools(tmp_path, monkeypatch):
    changed = []
    with monkeypatch.context() as watching:
        for change in "putenv", "unsetenv":
            watching.setattr(os, change, lambda name, *_: changed.append(name))
        assert await run_slicefarm(["--help"], tmp_path / "log") == 0
    assert "reconstruct" in (tmp_path / "log").read_text()
    assert not changed
