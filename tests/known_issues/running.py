"""Runs a bug's script, and tells a bug that shows from a script that broke."""

import functools
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.conftest import SHARED

HERE = Path(__file__).parent
SCRIPTS = HERE / "scripts"
LIMIT_S = 420


class BugShows(Exception):
    """The only failure that is expected."""


class ScriptBroke(Exception):
    """The script hung or failed without judging, so it says nothing of its bug."""


def works(*command):
    return bool(shutil.which(command[0])) and subprocess.run(command, capture_output=True).returncode == 0


@functools.cache
def has(need):
    """A need is one of the cases here, or else a program on PATH."""
    match need:
        case "root":  # In a container, root may still lack the right to make namespaces.
            return os.geteuid() == 0 and works("unshare", "--mount", "--net", "true")
        case "loop devices":
            return has("root") and has("mkfs.ext4") and works("losetup", "--find")
        case "FUSE":
            return os.access("/dev/fuse", os.W_OK)
        case "the sample data":
            return SHARED.is_dir()
    return bool(shutil.which(need))


def run(script, *flags, limit_s=LIMIT_S):
    """Returns if the script passes."""
    command = [sys.executable, HERE / "keeper.py", str(limit_s), sys.executable, script, *flags]
    with tempfile.TemporaryDirectory(prefix="bug", ignore_cleanup_errors=True) as folder:
        settings = {"TMPDIR": folder, "PYTHONPATH": f"{SCRIPTS}:{SHARED}", "PYTHONUNBUFFERED": "1"}
        with tempfile.TemporaryFile("w+", errors="replace") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            with subprocess.Popen(command, cwd=folder, env=os.environ | settings, **streams) as keeper:
                try:
                    status = keeper.wait()
                finally:
                    keeper.terminate()
            log.seek(0)
            lines = log.read().splitlines()
    print(*lines, sep="\n")
    if status == 1 and (shown := [line for line in lines if line.startswith("BUG")]):
        raise BugShows(shown[-1])
    if status != 0:
        raise ScriptBroke(f"exit status {status}: {' / '.join(line[:150] for line in lines[-2:])}")
