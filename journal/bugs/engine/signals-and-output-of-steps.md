# A stop failed a scan, a pool hung, and a step's output broke the log

**Found by** models testing 0.11.0 from outside, as operators and as authors of steps.

**How it showed.** SIGTERM to all of a worker's processes failed a scan for good, if a step's process was just starting. A step with `multiprocessing.Pool` hung, and left children.
Under Slurm a worker dropped rows that were nearly done. A step that was installed with `pip install -e` needed a restart. A step's warnings were plain lines in a log of JSON.

**Cause.** The process ignored SIGTERM only after importing numpy, and its children inherited that. Slurm's signal came a second time from the job's script, and cancelled the stop itself.
The process took the worker's old `sys.path` in place of its own, and the worker's output for its own.

**Fix.** It starts with those signals blocked, and then handles them, so that its children get the default. It has a process group, which ends with it. A worker that is stopping blames no scan.
A node acts only on its first SIGTERM. Both paths are joined, and the first 100 lines of output are logged.

**Test.** `tests/engine/steps/test_hosts.py`, and `test_a_second_sigterm_does_not_cut_a_stop_short` in `tests/access/test_slurm.py`.
