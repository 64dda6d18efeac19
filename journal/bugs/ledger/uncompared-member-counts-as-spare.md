# A member that answered nobody counted as a spare

**Found by** a model testing the ledger from outside, which left it as a lead. It came with [the comparison of all keys](flipped-bits-pass-in-etcd.md).

**How it showed.** A voter that had been sent a whole copy answered 503 until that was compared. `ready`, `health` and `can_lose` counted it meanwhile.

**Cause.** Its status did not say so.

**Fix.** The status has `catching_up`, and `fit_members` leaves such a member out.

**Dropped.** Clearing `serving`. Joiners choose their sponsor by it, and what their own disk counts as if the join is cut short.

**Costs.** One more field in the status, and one `stat` for each. `ready` waits for the comparison.

**Test.** `test_a_member_is_no_spare_until_a_copy_that_it_was_sent_is_compared` in `tests/ledger/test_etcd_pace.py`.
