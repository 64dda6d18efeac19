# A failing scan waited two minutes for a worker that had crashed

**Found by** the models that reran `eight_failed_volumes_end_a_series`, which reached no verdict in four of six runs.

**How it showed.** Three workers were short of memory. Two failed their tasks some 550 times, and the volumes stayed `reconstructing` for 120 s. On quiet cores that took one run of 15.

**Cause.** OpenBLAS calls C's `exit` when it gets no buffer. That raises no signal, so the witness took it for somebody's kill, and said nothing.
The leader then could not tell the third worker from a paused one, and a verdict waits for every worker that may still try.

**Fix.** The worker leaves a few words in a C stream to its witness, which only `exit` flushes. That now counts as a crash.
The witness also reports the crashes that it cannot blame on one scan. The leader counts those as lost workers, as before, but waits for them no longer.

Of 40 runs of the script's first half, five at a time on five cores, eight had such a crash, and none lacked a verdict for that.
In four, the script's limit on memory failed to stop some volume, which then completed. The script gives up on those, though nothing is wrong.

**Options that lost.** Neither was built. A shorter wait would let two bad workers fail a scan while a good one is paused. Longer rests between tries would slow the recovery from a passing shortage.

**Cost.** A field in the worker's report. A leader of 0.9.0 takes such a crash for a worker's leaving. A worker that is killed, or whose machine is lost, is still awaited.

**Tests.** The native exit in `tests/worker/test_witness.py`, and the two on crashes in `tests/coordinator/test_failures.py`.
