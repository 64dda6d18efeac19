# An overview gave NaN for rows that had come

A model that tested the clients named a NaN row as a lead. The manual gives NaN only to a row that is not there after `wait_s`.

**Cause.** The slices of a half acquisition get wider when its centre is found. The client stopped asking once it had every row, and then dropped those of the rarer size.

**Fix.** It asks again for all rows while their sizes differ. This was shown with stand-in nodes, and not on a cluster.

**Test.** `test_an_overview_asks_again_for_rows_from_before_the_slices_got_wider`.

Another lead was no bug: `report.center` of a cancelled full turn of 0.7.0 turns null. That was a tiny scan without its last three projections. Every release from 0.8.0 on finds its centre too unsure to report, also if it has taken the scan itself.
