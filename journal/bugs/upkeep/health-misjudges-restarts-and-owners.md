# Health misjudged a restarted store, or one whose files had another owner

Found by a model testing the fixes to health from outside. No data was lost by any of the three.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `store_of_another_uid_is_a_spare` | Stores under another user id counted as spares, and could not read archived scans | The leader's trial listed a folder that never exists | It lists the newest archived scan's, when that or the store's boot changes, once a minute, and until it works |
| `ready_passes_a_workers_cut` | `ready` passed a worker's cut from a store that had just restarted | A worker takes a store back in while it is down, and did not say which had answered | It reports those, as stores do |
| `chown_raises_data_lost` | `data_lost` for 0.7 s, just as files were given back to their store | The manifest was read before the stores were listed, so a read from before the `chown` met a listing from after it | Listed copies are read again before the manifest is called lost |

**Rejected.** Heeding only a listing that has the manifest as sound would miss a copy that the refused read has marked as damaged.
Taking a store out of a worker's `reaches` while it is down would raise `out_of_reach` whenever a greeting after a restart is slow.

**Cost.** One listing of an archived scan by each store a minute, and one for each scan that is archived. Each worker's report has a second set of names, and `ready` waits for
the workers' greetings after a restart, which takes about a second. A missing manifest costs one more read in each audit, and is unreachable and not lost while a store does not answer that.

**Tests.** `test_a_store_that_may_open_the_archive_but_not_its_scans_is_in_trouble` and the test after it in `tests/coordinator/test_health.py`,
`test_a_restart_does_not_make_a_spare_of_a_store_that_a_worker_cannot_reach` in `tests/system/test_health.py`, and
`test_a_manifest_that_becomes_readable_during_its_audit_is_not_called_lost` with the test before it in `tests/coordinator/test_upkeep.py`.
