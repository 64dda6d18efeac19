import subprocess
import sys

import pytest

from slicefarm.net.memory_limit import oom_kills

# The witness finds these in place of the real ones, and tells a file what it would tell the leader.
STAND_INS = """
import os, pathlib, sys, types
import slicefarm.net.memory_limit

here = pathlib.Path(__file__).parent
def oom_kills():
    count = (here / "oom").exists()
    (here / "watching").touch()
    return count
slicefarm.net.memory_limit.oom_kills = oom_kills
testify = lambda words, work, cause, **_: (here / "said").write_text(f"{work and work[0]} {cause}")
sys.modules["slicefarm.worker.testimony"] = types.SimpleNamespace(testify=testify)
"""
WORKER = """
import contextlib, ctypes, os, pathlib, time
from slicefarm.worker.witness import Witness

witness = Witness()
with witness.watching(b""), contextlib.ExitStack() as stack:
    while not pathlib.Path("watching").exists():
        time.sleep(0.01)
    with witness.busy_with(("earlier", 1)):
        pass
    for work in {works}:
        stack.enter_context(witness.busy_with(work))
    {death}
"""
CRASH, KILL, OOM = "os.abort()", "os.kill(os.getpid(), 9)", "open('oom', 'w'); os.kill(os.getpid(), 9)"
NATIVE_EXIT = "ctypes.CDLL(None).exit(1)"  # As OpenBLAS does when it gets no memory.


@pytest.mark.parametrize(
    ("works", "death", "said"),
    [
        ([("a", 4), ("a", 4)], CRASH, "a The worker's process crashed (Aborted)."),
        ([("a", 4)], OOM, "a The worker's process was killed for lack of memory."),
        ([("a", 4)], KILL, None),
        ([("a", 4)], "raise SystemExit", None),
        ([("a", 4)], NATIVE_EXIT, "a The worker's process crashed (a native library gave up)."),
        ([], CRASH, "None The worker's process crashed (Aborted)."),
        ([("a", 4), ("b", 4)], CRASH, "None The worker's process crashed (Aborted)."),
        ([("a", 4), None], OOM, None),
    ],
)
def test_only_a_death_that_one_scan_caused_is_blamed_on_it(tmp_path, monkeypatch, works, death, said):
    (tmp_path / "sitecustomize.py").write_text(STAND_INS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    command = [sys.executable, "-c", WORKER.format(works=works, death=death)]
    subprocess.run(command, cwd=tmp_path, capture_output=True, check=False)  # The witness holds its stderr to the end.
    assert ((tmp_path / "said").read_text() if (tmp_path / "said").exists() else None) == said


@pytest.mark.parametrize(
    ("group", "file"), [("0::/a", "a/memory.events.local"), ("4:memory:/a", "memory/a/memory.oom_control")]
)
def test_kills_for_memory_are_read_from_the_control_group(tmp_path, group, file):
    for name, text in {"proc/self/cgroup": group, f"sys/fs/cgroup/{file}": "oom 5\noom_kill 2\n"}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert oom_kills(tmp_path) == 2
