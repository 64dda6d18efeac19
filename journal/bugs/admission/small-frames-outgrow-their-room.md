# Small frames outgrew the room that was kept for them

**Found by** a model testing the stores from outside. A series of 6.5 MB, in frames of 512 bytes that came singly, filled 90 MB. It stalled, and so did a scan that had been accepted before it.

**Cause.** Admission kept room for the pixels. But each append to a pack begins a new page of 4 kB, and each blob has a line in the pack and another in the index.

**Fix.** Each frame and slice that is still to come counts as whole pages, with its lines.

**A bug of that fix.** At first the pages counted for no group, and a model got one group 87% of the room. A scan's size now includes all that is kept for it, until it ends.

**Cost.** Admission cannot know whether frames will come together. So a scan of such frames needs eight times the room that it may take in the end. For frames of 1 MB it is 0.4% more.

**Tests.** `test_small_frames_need_room_for_a_page_each_since_they_may_come_singly`. The simulated disks of the upkeep's tests have no pages, so those tests reserve none.
