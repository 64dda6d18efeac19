# Third copies stopped at 90% although they would have fitted

The manual of 0.9.0 admitted it, and a model that collected such admissions listed it. Scans that ended on such stores did not survive two lost disks.

**Cause.** A third copy, or one in a second rack, counted as a mere move, and those stop at the high-water mark.

**A fix that was worse.** Without the mark, six stores that were 86% full with two copies filled to 100%, as `tests/coordinator/test_room.py` showed. Most scans still had two copies, and no room was left to replace one. Adding a sixth store to a full cluster would have done just that.

**Fix.** Once the audits have nothing else to do, the leader adds up the copies that are lacking. If all fit, they pass the mark. They do not while a store is silent, since it may return.

**The second fix.** That left stores with room for only some at 90%. The last tenth is kept for the second copies that a store's loss would cost, and each third copy makes that need smaller.
So scans now pass the mark for as long as what is left would do: with n stores, (n - 1) times the room must be three times the bytes that still have two copies.
Twice is enough if data lies evenly. With that, six stores that were 68% to 74% full left up to 10 blobs on one machine after a loss.

**Cost.** Such stores refuse new scans sooner. Sizes are reckoned without compression, so some copies that would just fit still wait.

**Tests.** `test_third_copies_pass_the_high_water_mark_as_far_as_they_leave_room_for_repairs`, `test_the_third_copies_that_fit_leave_room_for_the_second_copies_of_a_lost_store`.
