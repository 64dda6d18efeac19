# One volume had slices of two versions of a step

**Found by** a model that followed leads in 0.11.0 from outside.

**How it showed.** Two workers had other code under one `version`, and both raised on the sample. The scan completed with 128 slices of each, and no warning.
In another run the leader saw a second version of a complete scan's slice, and only logged it. A step that was upgraded during a scan failed that scan.

**Cause.** A step was known by its version and its result on one sample, and two empty results agreed. `_slices_differed` returned early for steps.

**Fix.** From cluster version 9 a digest of the step's files is part of the scan's engine. Files are read before the import, and again after any call that has imported more, so a late import cannot bring in newer code.
Hashing every loaded module was rejected: scipy loads optional packages, so workers with the same step would disagree. Hashing only the entry point's file misses its helpers.

Processes with the old code go on serving a running scan after an upgrade. A worker that has none gives its rows back, blames nobody, and tries the steps again now and then.
A second version of a slice raises `wrong_result`, and leaves a warning in the scan's header.

**The first fix had two faults**, which a model found by testing it from outside. A kept process mixed versions if its step read a table from its package at each call, or spawned a pool.
So each stack of calls now ends with a look at the files' stamps. Changed source is excused only if the process has imported nothing, opened no source and never had a child.
And a step that added a folder to `sys.path` was refused as replaced, since its helper was first looked for before the import.

**Still open.** A step that is not deterministic only on some real data is caught only if a repeated call shows it. Repeating every call would double its cost, and still prove nothing.

**Test.** `tests/engine/steps/test_hosts.py`, the tests of version 9 and of a second version in `tests/coordinator/test_trials.py`, and `test_a_scan_waits_for_its_step_s_code_if_that_is_replaced_and_no_process_has_it` in `tests/system/test_steps.py`.
