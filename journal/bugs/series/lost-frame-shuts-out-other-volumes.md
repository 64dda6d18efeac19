# A lost frame shut out the volumes that did not need it

**Found by** a model testing the core from outside. Both copies of one projection were damaged, and none of the 61 volumes without it was computed.

**Cause.** A blocked volume stayed open, and took half a place. Enough of them left no room. Only a re-run gave such volumes up.

**Fix.** Once volumes with lost or unreadable frames crowd the others, all but one are put off. They take turns in the room that is left. They are not
failed, since a series' own frame can be sent again.

**Cost.** Those volumes lose their sums, and come after newer ones when the frames are back. Frames that are only out of reach take about 8 s to notice
for each batch of volumes.

**Test.** `tests/coordinator/test_series_bad_frames.py`.
