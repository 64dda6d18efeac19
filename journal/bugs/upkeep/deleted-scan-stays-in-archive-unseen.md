# A deleted scan that the archive would not erase raised no warning

**Found by** a model testing the operator's procedures from outside (`deleted_scan_stays_in_archive_unseen`). 0.7.0 had it too.

**How it showed.** A scan's folders in the archive were readable, but another account's. `DELETE` got 200, and 90 s later all files were there and health was `ok`.

**Cause.** Health was told only of erasures that waited for `sole-owner`. Any other failure was tried again, and only logged.

**Fix.** An erasure that has failed for 30 s, for any reason, raises `deletions_held_up` with the folder's name and the cause. The files stay until the stores may erase them, which only the operator can bring about.

**Dropped.** Warning at the first failure: some fail in passing at each restart.

**Cost.** The warning comes 30 s late, and each takeover begins those again.

**Test.** `test_health_tells_of_an_erasure_that_keeps_failing_and_not_of_one_that_fails_in_passing` in `tests/coordinator/test_archive_accounts.py`.
