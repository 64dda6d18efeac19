# A re-run of a mixture had no warning

**Found by** a model testing two senders from outside. A scan was found to mix two acquisitions, and was cancelled. Its re-run completed with no word of that.

**Cause.** Whoever asked for a re-run was taken to have read the original's warning. `rerun` and `export` print only the re-run's own.

**Fix.** A re-run of such a scan gets a note, which is among its warnings. So does the file of its exported frames.

**Cost.** The note stays even if the saved frames were all of one acquisition.

**Test.** `test_a_rerun_of_a_cancelled_mixture_carries_a_warning`.
