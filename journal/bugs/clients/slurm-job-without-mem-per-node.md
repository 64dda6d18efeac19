# A Slurm job with `--mem-per-cpu` started no worker

An outside script, `platforms/slurm_job_without_mem_per_node`, gave `deploy/workers.sbatch` the variables of each kind of job. Slurm sets `SLURM_MEM_PER_NODE` only for a `--mem` above 0,
and the script ended on the unset variable.

It now takes the memory for the node or for each CPU. A job with neither has the whole node's, which the worker sees by itself. `tests/access/test_slurm.py` has the four cases. No real Slurm was run.
