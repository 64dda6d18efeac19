# A re-run had other settings than it should

Found by two models testing the coordinator and the clients from outside. Scripts: `control/rerun_of_rerun_wrong_settings`, `clients/rerun_drops_nan`,
and the case `blank` of `control/rerun_centre_and_skips_unlike_reconstruct`.

**How it showed.** A ring strength that one re-run had dropped came back in the next. `closing_flats` was applied to another scan's flats.
A blank frame stayed skipped under settings that would not skip it. `--center nan` exited 0 with the old centre.

**Cause.** Requests in a chain are merged and applied to the original, and the merge differed from applying each in turn. A re-run began from the original's
derived settings, which had its skips of blanks. JSON carries NaN as null, which means "as it was".

**Fix.** `plan_rerun` begins from what was declared, applies the request, and only then skips blanks. `Rerun.then` keeps the deadline and a centre that a sweep hid,
and drops every setting that counts replaced frames. `Rerun` refuses numbers that are not finite.

**Options.** Storing the whole chain would make the merge unnecessary, but a chain has no limit, and each link can hold 30,000 angles.
A property test compares the merge with each request in turn instead.

**Cost.** A `PUT` that 0.7.0 accepted for a chain with these settings gets 409 when it is repeated, since it now means another re-run.

**Tests.** `tests/coordinator/test_derived_settings.py`.
