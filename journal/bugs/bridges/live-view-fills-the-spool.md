# Live view could fill the spool's disk

A model testing the bridges from outside left this as a lead, and a test then showed it.

**Cause.** While tomoscan is out of reach or paused, nothing proves that frames are live view, so they were all set aside. A later scan then found no room.

**Fix.** Frames whose `ImageMode` is no scan's are written only while they have taken less than is still free, since the bridge's start. Further ones count as lost, which is the cost.

**Test.** `test_what_may_be_live_view_leaves_half_of_the_disk_for_scans`.
