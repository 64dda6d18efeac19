# A slow followed scan stalled while it awaited `theta`

A model that tried a lead found it. At 5 s a frame, the scan was stalled for 20 s, and then completed.

**Cause.** The four [spare frames](follow-waits-for-theta.md) began to be spent while the writer still wrote them.

**Fix.** Their number follows the writer's latest intervals, up to 24. A first version never sent the latest held frame, and so still stalled briefly at 9 s a frame.

**Test.** `tests/detector/test_spare_frames.py`.
