"""A script need not close its client."""

import subprocess
import sys

import pytest

SCRIPT = """
import atexit, sys, threading

@atexit.register
def last():
    print(client.scans(match="no such name").scans, "slicefarm-client" in [it.name for it in threading.enumerate()])
    if sys.argv[2] == "closes":
        client.close()

from slicefarm import Client
client = Client.from_file(sys.argv[1])
client.scans()
"""


@pytest.mark.parametrize("ending", ["closes", "leaves it open"])
def test_its_thread_ends_before_python_shuts_down_and_later_handlers_can_still_use_it(cluster_file, ending):
    ran = subprocess.run([sys.executable, "-c", SCRIPT, cluster_file, ending], text=True, capture_output=True)
    assert (ran.returncode, ran.stdout) == (0, "[] False\n") and "Traceback" not in ran.stderr
