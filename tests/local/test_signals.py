"""A request to stop is obeyed wherever it finds a command."""

import subprocess
import sys

import pytest

COMMAND = """
import os, signal, time
from slicefarm import cli

def stop():
    signal.raise_signal(signal.{name})

class Finalized:
    def __del__(self):
        stop()

def forking():
    os.register_at_fork(after_in_parent=stop)
    os.fork() or os._exit(0)

def app(prog_name):
    try:
        {where}()
        time.sleep(10)
    except KeyboardInterrupt:
        print("stopped")

cli.app = app
cli.main()
"""


@pytest.mark.parametrize("name", ["SIGTERM", "SIGINT"])
@pytest.mark.parametrize("where", ["forking", "Finalized"])
def test_a_signal_is_not_lost_where_python_ignores_exceptions(name, where):
    command = [sys.executable, "-c", COMMAND.format(name=name, where=where)]
    assert subprocess.run(command, capture_output=True, text=True, check=True).stdout == "stopped\n"
