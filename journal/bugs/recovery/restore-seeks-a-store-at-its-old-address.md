# A restore sought a store at an address that it had left

Found by a model that tested the operator's tools: `operator_restore_sends_store_to_old_address`.

**How it showed.** A store had moved back since the backup. `rebuild` waited for it, and health said to stop it.

**Cause.** The backup's record of the move overruled the files.

**Fix.** Before the first whole rebuild, a store that answers only where the leader's file has it joins there. A coordinator still needs `join`.

**Test.** `test_a_store_that_has_moved_back_since_the_backup_is_found` in `tests/system/test_restoring.py`.
