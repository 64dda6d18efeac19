# A store crashed at each start while its disk refused syncs

Found by [the simulator](../../simulator-finds.md).

**Cause.** A store syncs its folder when it starts, and allowed only for a read-only disk there. EIO or ENOSPC ended it, so its copies could be neither read nor drained.

**Fix.** It notes any such error and goes on. It syncs its folders again before its first write, which is refused until that works.

**Test.** `test_a_store_starts_on_a_disk_that_refuses_syncs_and_syncs_its_folders_before_it_saves`.
