# An incomplete re-run skipped frames of zeros that its recipe did not list

Found by a model testing the client and the commands from outside. Its script was `incomplete_rerun_skips_blanks_unrecorded`.

**How it showed.** Projections 40 and 42 were zeros, and 41 never came. The re-run's recipe named none of them, and its exported frames gave slices that differed by 8e-5 of the peak.

**Cause.** The coordinator applied the rule for blanks before it took out the missing frames, and the workers after. By then lone blanks can be neighbours, or the scan can have under 64 projections.

**Fix.** `plan_rerun` also applies the rule to the scan as the workers will see it, and records what that adds. The note keeps the original's numbers.

**Cost.** One more pass over the angles for an incomplete re-run. The slices keep their bytes. Re-runs that exist keep their recipes.

**Test.** `test_an_incomplete_rerun_records_the_blanks_that_its_workers_skip`, in `tests/coordinator/test_derived_settings.py`.
