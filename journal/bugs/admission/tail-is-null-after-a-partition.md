# A tail was null after a partition and a takeover

Seen once in 1,555 scans by a model that recorded what clients were told.

**Cause.** A tail's start is noted on the clocks of the store and of the last three terms, which a new leader learns from the stores' reports. It waited 3 s for those, and then closed the tail as unknown.
That was meant for a cluster whose machines had all rebooted. It also met a leader that was cut off from the stores, and one that heard only stores which had restarted. Re-runs were no different.

**Fix.** A term's clock begins at its leader's wall clock, so the start is on the wall clock too. While any store is unheard, the leader falls back on that.
Keeping the tail open was weighed. A status waits for it, so a dead store would have held up every reader of that scan.

**What is left.** It is null if every store answers and none knows those clocks, as the manual says, or if no store that took the scan's frames had ever heard a leader.

**Test.** `test_a_tail_is_given_if_the_new_leader_is_cut_off_from_all_stores_that_could_time_it`.
