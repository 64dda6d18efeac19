# Going to five ledgers with one blank disk stopped the ledger

**Found by** a model testing the operator's tools from outside (`operator/five_ledgers_one_bad_disk`).

**How it showed.** Two members were added while a third got a new disk. The ledger called all three lost, and asked for `accept-loss`.

**Cause.** Once a voter had no copy, `plan_founding` counted every blank disk as lost, also those of members that had never voted.

**Fix.** A disk outside the roster is no loss if two voters have copies. Giving it a vote would have been written on one of
those two. It costs nothing.

**Test.** `tests/ledger/test_lineage.py::test_members_that_are_added_blank_are_no_lost_disks_if_two_voters_have_copies`.
