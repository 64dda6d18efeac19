# The drain of a store that was down never ended

Found by a model that checked clients' records under faults. Script: `hung_disk_never_drains`. Killing the store shows it too.

**How it showed.** Every copy was made again, but `scans_to_move` stayed null and `slicefarm drain` never returned.

**Cause.** Only the store itself was asked what it still held.

**Fix.** Once a draining store is given up on, the leader goes by the scans. One is clear if its last whole layout matches the other stores' summaries. Otherwise it
counts while it awaits a repair, a record names the store, or its records cannot be read. Only a pass over all scans can give 0.

That first passed over archived scans. A model testing the stores from outside showed, with `drain_ignores_archived_scan`, that the dead store could have the last copy of a frame which the archive had lost.
Every scan with lost or unreachable data now counts. A loss that scrubbing has yet to find does not.

Ending the drain when `repairs_pending` is 0 was considered. That is also 0 while the store has an unreachable scan's last copy, and it need never be 0 on a busy cluster.

**Cost.** While a store is down and marked as draining, the leader passes over the stored scans for a tenth of its time or once a minute, and loads those that are not whole.
Any scan with lost data keeps such a drain waiting until it is restored or deleted, even if that store never had it.

**Tests.** `test_a_dead_store_may_have_the_last_copy_of_what_an_archived_scan_lacks`, `test_the_drain_of_a_store_that_is_down_ends_once_its_copies_are_made_again` and `test_the_drain_of_a_store_that_is_down_waits_while_it_may_have_the_last_copy`.
