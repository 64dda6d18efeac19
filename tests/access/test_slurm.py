import os
import subprocess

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
