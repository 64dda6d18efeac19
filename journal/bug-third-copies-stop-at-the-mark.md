# Third copies stopped at 90% although they would have fitted

The manual of 0.9.0 admitted it, and a model that collected such admissions listed it. Scans that ended on such stores did not survive two lost disks.

**Cause.** A third copy, or one in a second rack, counted as a mere move, and those stop at the high-water mark.

**A fix that was worse.** Without the mark, six stores that were 86% full with two copies filled to 100%, as `tests/coordinator/test_room.py` showed. Most scans still had two copies, and no room was left to replace one. Adding a sixth store to a full cluster would have done just that.

**Fix.** Once the audits have nothing else to do, the leader adds up the copies that are lacking. If all fit, they pass the mark. They do not while a store is silent, since it may return.

**Cost.** Such stores refuse new scans sooner. Sizes are reckoned without compression, so some copies that would just fit still wait. That none passes the mark unless all fit keeps an expected failure.

**Test.** `test_third_copies_pass_the_high_water_mark_if_all_of_them_fit`.
