# `watch` sent a half retaken scan

Found by a model testing the connectors from outside (`watch_mixes_a_paused_retake`).

**How it showed.** A folder was being retaken in place, and its writer paused for longer than `--quiet-s`. `rock~2` completed with the first projections of one acquisition and the last of another.

**Cause.** The signs of a retake only made `watch` wait, and a quiet folder is not waited for.

**Fix.** They now refuse the scan by name, until its files change. `watch` refuses files that begin with new frames but end as an earlier scan of theirs does.
`watch` and `--follow` also refuse a folder whose first projections were all written after all the others, which needs no earlier scan.

**Cost.** Files whose first two frames were mended by hand look the same, and need plain `submit`, which makes neither check. A retake that is not written from the start is not noticed, nor is one of a single file that was never sent.

**Tests.** The two on `retake_pauses` in `tests/system/test_watching.py`.

A model that tested this fix had a sound scan refused, whose first data file was copied after its second. The files' times now count only if each projection has one of its own.
`test_the_first_parts_of_a_stack_may_arrive_last` shows it.
