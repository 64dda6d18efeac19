# A restore forgot that a scan may hold two acquisitions

Found by a model that tested restores from outside. The stalled scan then completed with no warning.

**Cause.** Only its header had that verdict.

**Fix.** An audit puts it into the declaration, and a rebuilt or restored ledger reads it there.
At first that audit came only when the scan stalled. Another model kept a series sending for 40 s after the verdict, and got eight mixed volumes after a rebuild. So the verdict now asks for the audit.

**Tests.** `test_a_stalled_mixture_still_fails_after_a_rebuild` and `test_a_mixed_series_that_is_still_sending_stays_stopped_after_a_rebuild`.
