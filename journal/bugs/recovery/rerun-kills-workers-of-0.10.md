# A re-run of a re-run made workers of 0.10.0 exit

Found by a model testing an upgrade from outside.

**How it showed.** Before `finalize`, `rerun --remove-rings` of a `rerun --keep-rings` made each worker of 0.10.0 exit with "unknown field `ring_method`".

**Cause.** The leader took the new fields out of the request, and only then merged it with the earlier re-run's. That merge adds `ring_method`.

**Fix.** They are taken out after the merge too.

**Test.** `test_a_rerun_that_turns_ring_removal_on_again_names_no_method_that_a_worker_of_0_10_would_die_of` in `tests/coordinator/test_earlier_versions.py`.
