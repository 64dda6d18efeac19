import os
import subprocess
import sys

import pytest

from tests.access.rehearsal import DEPLOY


@pytest.mark.parametrize(
    ("memory", "flag"),
    [
        ({"SLURM_MEM_PER_NODE": "16384"}, " --memory-mb 8192"),
        ({"SLURM_MEM_PER_CPU": "3000"}, " --memory-mb 6000"),
        ({"SLURM_MEM_PER_NODE": "0"}, ""),
        ({}, ""),
    ],
)
def test_a_worker_gets_half_of_the_jobs_memory_however_that_was_asked_for(memory, flag):
    job = {"SLICEFARM": "echo", "SLURMD_NODENAME": "n1", "SLURM_JOB_ID": "7", "SLURM_CPUS_PER_TASK": "4"}
    argv = ["bash", DEPLOY / "workers.sbatch", "worker.toml"]
    started = subprocess.check_output(argv, env={"PATH": os.environ["PATH"]} | job | memory, text=True)
    assert started == f"worker --config worker.toml --ephemeral --name n1-7 --cores 4{flag}\n"


NODE = """
import asyncio, os, signal
from slicefarm.cli.nodes import _run

async def node():
    try:
        os.kill(os.getpid(), signal.SIGTERM)
        await asyncio.sleep(60)
    finally:
        os.kill(os.getpid(), signal.SIGTERM)
        await asyncio.sleep(0.5)
        print("finished")

_run("w", node())
"""


def test_a_second_sigterm_does_not_cut_a_stop_short():
    assert subprocess.check_output([sys.executable, "-c", NODE], text=True) == "finished\n"
