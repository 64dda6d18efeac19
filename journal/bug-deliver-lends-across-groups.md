# `bridge deliver` lent one group's flats to another's scans

A model testing the bridges from outside left this as a lead, and a test then showed it.

**How it showed.** With the operator's token, `--flats-from` completed every waiting scan in the spool, whatever its group.

**Cause.** `deliver` has no group, so its options applied to all.

**Fix.** Options that name a scan apply only to that scan's group. The cost is that the operator must start a bridge with `--group` to lend across groups.

**Test.** `test_deliver_lends_no_flats_to_another_groups_scan`.
