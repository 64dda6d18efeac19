# Full stores were taken for a slow link

A model that tested full disks from outside saw a false `slow_link`, and left no script. It was reproduced on the leader's core, and not on real processes.

**How it showed.** Workers queued for a link of 80 MB/s when the stores stopped taking writes. The link's measured rate fell with their traffic, and stayed there.

**Cause.** Silent and busy stores kept the link from being blamed, but not those that refuse.

**Fix.** No rate is lowered while fewer than two machines have room and take writes.

**Cost.** None: no scan is accepted then.

**Test.** `test_the_link_is_not_blamed_for_stores_that_take_nothing`.
