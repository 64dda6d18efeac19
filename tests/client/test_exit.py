"""A script need not close its client."""

import subprocess
import sys

SCRIPT = """
import atexit, threading
def threads(): print([each.name for each in threading.enumerate()])
atexit.register(threads)
from slicefarm import Client
atexit.register(threads)
client = Client(["http://127.0.0.1:1"], "token")
"""


def test_its_loop_stops_after_the_scripts_own_handlers_and_before_python_shuts_down():
    printed = subprocess.check_output([sys.executable, "-c", SCRIPT], text=True)
    assert printed.splitlines() == ["['MainThread', 'slicefarm-client']", "['MainThread']"]
