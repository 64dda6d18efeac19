# A re-run had other settings than it should

Found by two models testing the coordinator and the clients from outside. Scripts: `control/rerun_of_rerun_wrong_settings`, `clients/rerun_drops_nan`,
and `control/rerun_centre_and_skips_unlike_reconstruct`.

**How it showed.** A ring strength that one re-run had dropped came back in the next. `closing_flats` was applied to another scan's flats.
A blank frame stayed skipped under settings that would not skip it. `--center nan` exited 0 with the old centre.
A sweep of the tilt kept the centre that was found without one, so no slice of it was what a re-run with that tilt gives.

**Cause.** Requests in a chain are merged and applied to the original, and the merge differed from applying each in turn. A re-run began from the original's
derived settings, which had its skips of blanks. JSON carries NaN as null, which means "as it was".

**Fix.** `plan_rerun` begins from what was declared, applies the request, and only then skips blanks. `Rerun.then` keeps the deadline and a centre that a sweep hid,
and drops every setting that counts replaced frames. `Rerun` refuses numbers that are not finite.
A sweep of the tilt searches once for each value, in the cluster and in `reconstruct`.

**Options.** Storing the whole chain would make the merge unnecessary, but a chain has no limit, and each link can hold 30,000 angles.
A property test compares the merge with each request in turn instead.

**Cost.** A `PUT` that 0.7.0 accepted for a chain with these settings gets 409 when it is repeated, since it now means another re-run.
A sweep of the tilt takes up to 50 searches. Its slices share one width, so those of a half acquisition can be wider than the re-run's, and then have other bytes.

**What the first fix of the sweep got wrong**, as a model testing it from outside found. One tilt with no centre failed the whole sweep (`one_wrong_tilt_fails_sweep`),
and now takes its neighbour's, with a doubt. The shared width could crop a slice (`tilt_sweep_crops_slices`), and is now the widest.
A worker that recomputed a lost slice was told the one centre first, and so ignored the others (`lost_slice_of_tilt_sweep_stays_lost`).
Admission allowed for one search, so fifty missed their deadline (`tilt_sweep_misses_deadline`).
`tests/engine/test_tilt_sweep.py` has the first two, and `tests/coordinator/test_admission.py` the last.

**Tests.** `tests/coordinator/test_derived_settings.py`, and `test_each_tilt_of_a_sweep_has_the_centre_that_is_found_with_it` in `tests/system/test_sweeps.py`.
