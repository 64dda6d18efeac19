# A re-run of a re-run lost the centre that the first had found

Found by a model testing the client and the commands from outside. Its script was `rerun_of_rerun_loses_the_centre`.

**How it showed.** An incomplete re-run found the centre 129.75. Its re-run with fewer projections searched again, and took 127.5.

**Cause.** A chain of re-runs is its requests, merged and applied to the original. A centre that was searched for is in no request.

**Fix.** The earlier re-run's centre and doubts are handed to `plan_rerun`, unless the later request gives other angles, flats or a tilt, or the earlier one has none. A sweep of centres or tilts has no one centre, so it records that of the re-run before it in `origin.before_sweep`, for the re-run that ends it. Writing the centre into the merged request was rejected: it would count as given, so its doubt would go, another tilt would not search again, and a repeat could get 409.

**Cost.** None in time. Only such sweeps have the new field. A re-run that is asked for before the earlier one has its centre still searches for itself, as one of an original does.

**Tests.** `test_a_found_centre_and_its_doubt_pass_down_a_chain_of_reruns` and `test_a_found_centre_outlasts_sweeps_that_try_others` in `tests/coordinator/test_derived_settings.py`, and `test_a_rerun_of_a_rerun_keeps_the_centre_that_that_one_found` in `tests/system/test_reruns.py`.
