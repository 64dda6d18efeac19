# One outage of a disk could hide its orphans for an hour

Found by the simulator, as a breach of `drained_store_can_go`.

**How it showed.** A store's disk failed for 25 s. A needless copy was still there 90 s after it had healed, and no audit saw it.

**Cause.** A store stops listing a copy that it cannot drop, and shows it again after a wait. That wait doubled with every failed drop, and one outage has many.

**Wrong guess.** The copy had turned up in unread bytes, and nobody told the leader. Telling it brought an audit, which still did not see the copy.

**Fix.** The wait doubles only once the last one is over.

**Test.** `test_many_drops_that_fail_in_one_outage_put_the_next_try_off_no_further_than_one` in `tests/store/test_failing_disks.py`.
