# A restore forgot that a scan may hold two acquisitions

Found by a model that tested restores from outside. The stalled scan then completed with no warning.

**Cause.** Only its header had that verdict.

**Fix.** Its next audit, at the latest when it stalls, puts it into the declaration. A rebuilt or restored ledger reads it there. A ledger that is lost before that audit still forgets it.

**Test.** `test_a_stalled_mixture_still_fails_after_a_rebuild`.
