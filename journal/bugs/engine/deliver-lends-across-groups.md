# `bridge deliver` lent one group's flats to another's scans

A model testing the bridges from outside left this as a lead, and a test then showed it.

**How it showed.** With the operator's token, `--flats-from` completed every waiting scan in the spool, whatever its group.

**Cause.** `deliver` has no group, so its options applied to all.

**Fix.** If the named scan's group has scans waiting, the options apply only to those. Otherwise they can only be meant for another group, so the same command lends across groups when it is repeated.
A first version never did that, which broke `test_a_kept_first_scan_gets_the_flats_that_deliver_names`.

**Test.** `test_deliver_lends_no_flats_to_another_groups_scan`.
