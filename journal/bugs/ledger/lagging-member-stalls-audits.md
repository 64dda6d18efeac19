# A member that lagged held up the others' audits, receipts and `accept-loss`

**Found by** a model testing the ledger from outside, which left it as a lead. It came with [the comparison of all keys](flipped-bits-pass-in-etcd.md).

**How it showed.** On a fake etcd and clock, a member whose peer took 1 s for each page stopped renewing its receipt.

**Cause.** Each page went to the same member first, which waits up to 1 s to reach the page's revision. The rest after an audit was 50 times its length, waits included.
Receipts and the look for `accept-loss` were in the same loop.

**Fix.** The member that last answered soonest is asked first. The rest is 50 times the member's own work, and 5 s after the check of a new copy.
Receipts and `accept-loss` have their own loop, every 5 s. If every other member lags, an audit still takes up to 1 s for each page, but nothing waits for it.

**Costs.** The 2% of time that audits may take no longer includes the other member's listing, so a large ledger is audited more often. It also writes its receipt every 5 s, as a small one does.

**Test.** `test_members_that_lag_hold_up_neither_audits_nor_receipts_nor_the_operator` in `tests/ledger/test_etcd_pace.py`.
