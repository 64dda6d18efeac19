# A scan that crashed its workers went on killing each next one

Known since [failing tasks](../../failing-tasks.md) were first contained. A model that tested the cluster from outside met it
with `control/phase_sweep_kills_workers`.

**Cause.** Only a living worker can report an error. To the leader, a crash in native code or a kill for memory looks
like a lost machine, which must never fail a scan.

| Option | Why not |
|---|---|
| Count the deaths of workers that hold the rows | Three ordinary kills would fail a sound scan |
| Leave a note on disk for the next start | A batch job never starts again under its name |
| Run the worker under a parent | Signals and limits that operators aim at its process would miss it |
| **A small child that outlives the worker** | Chosen |

**Fix.** The worker notes in shared memory which scan its threads are computing for, if that is just one. Its witness
waits for its end. If `faulthandler` has written a crash to their pipe, or the control group's count of kills for memory
has just risen, the witness sends the worker's last report, with an error in all the rows of that scan. The rule for
errors does the rest. Without such evidence it says nothing.

The shipped unit and batch script would have killed the witness with its worker. So workers have a drop-in with
`KillMode=control-group`, and the script waits 5 s after a failure. Neither was run under systemd or Slurm itself.
`up` also killed a dead node's whole group. It now spares a witness, and adopts orphans, so that it leaves none behind.

**Cost.** One more process of about 15 MB for each worker. All workers that hold deadly rows at once still die once.
A witness that dies with its worker says nothing: in a container whose first process is the worker, or with
`memory.oom.group`. A scan that gets its workers killed for memory does so for a minute before it fails.
Another program that does so for as long fails the scan too, which keeps its frames.

**The first fix blamed a scan too soon.** A model testing it from outside filled a machine once, with `neighbours_memory_fails_sound_scan`. Six workers died together,
and a sound scan failed. Kills for memory now count once in 30 s. `tests/coordinator/test_failures.py` shows that.

**Tests.** `tests/worker/test_witness.py`, and the test of crashes and kills in `tests/system/test_failing_tasks.py`.
`tests/coordinator/test_every_scan_ends.py` checks that no other fault fails or hangs a scan.
