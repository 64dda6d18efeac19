import json
import subprocess
import sys

import pytest


@pytest.mark.long
def test_a_small_crowd_finishes_and_every_needed_byte_is_seen_on_the_link():
    flags = "--workers 6 --processes 2 --stores 2 --beamlines 0 --rows 48 --columns 2048 --angles 400 --json"
    ran = subprocess.run([sys.executable, "-m", "benchmarks.crowd", *flags.split()], capture_output=True, text=True)
    assert ran.returncode == 0, ran.stdout + ran.stderr
    figures = json.loads(ran.stdout)
    assert figures["verdict"]["checked_slices"] == 48
    for crossed, needed in zip(figures["link_gb"], figures["needed_gb"], strict=True):
        assert crossed > 0.98 * needed > 0
