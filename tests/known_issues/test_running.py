"""Only a script's own verdict counts as its bug, and no process outlives it."""

import contextlib
import subprocess
import sys
import time

import psutil
import pytest

from tests.known_issues.running import HERE, BugShows, ScriptBroke, run
from tests.waiting import eventually

LEAVES_AN_ORPHAN = """
import signal, subprocess, sys, time
signal.signal(signal.SIGINT, signal.SIG_IGN)
subprocess.run(["sh", "-c", 'sleep 600 & echo $! > "$0"', sys.argv[1]], start_new_session=True)
print("BUG: said too early")
time.sleep(float(sys.argv[2]))
"""


@pytest.mark.parametrize(
    ("code", "error"),
    [
        ("print('OK')", None),
        ("print('BUG: lost'); raise SystemExit(1)", BugShows),
        ("import no_such_rig", ScriptBroke),
        ("assert False, 'BUG in the set-up'", ScriptBroke),
        ("print('BUG: lost'); raise SystemExit(2)", ScriptBroke),
        ("import os; print('BUG: lost'); os.kill(os.getpid(), 9)", ScriptBroke),
    ],
)
def test_a_bug_shows_only_by_its_line_and_its_exit_status(tmp_path, code, error):
    (script := tmp_path / "script.py").write_text(code)
    with pytest.raises(error) if error else contextlib.nullcontext():
        run(script)


@pytest.mark.parametrize("hangs", [False, True])
def test_no_process_outlives_a_script(tmp_path, hangs):
    (script := tmp_path / "script.py").write_text(LEAVES_AN_ORPHAN)
    with pytest.raises(ScriptBroke, match="was ended") if hangs else contextlib.nullcontext():
        run(script, tmp_path / "pid", "600" if hangs else "0", limit_s=10 if hangs else 120)
    assert not psutil.pid_exists(int((tmp_path / "pid").read_text()))


def test_no_process_outlives_a_keeper_that_is_told_to_stop_again_and_again(tmp_path):
    file = tmp_path / "pid"
    command = [sys.executable, HERE / "keeper.py", "600", sys.executable, "-c", LEAVES_AN_ORPHAN, file, "600"]
    with subprocess.Popen(command) as keeper:
        orphan = int(eventually(lambda: file.exists() and file.read_text()))
        while keeper.poll() is None:
            keeper.terminate()
            time.sleep(0.001)
    assert not psutil.pid_exists(orphan)
