# A stretch of bad volumes starves the sound ones after it

Found by a model testing the fix for bad frames from outside. **It is open.** 0.11.0 failed such a series outright.

**How it showed.** A step refused 120 volumes in a row. The 70 sound ones after them came one every 20 s, and the last 95 s after the last frame, for a deadline of 60.

**Cause.** The try that is farthest from the failures succeeds, and ends the pause. The series then goes on from its earliest lacking volume, which is in the bad stretch. Eight more fail, and it pauses again.

**No fix was tried.** Not counting a step's refusals once a volume has succeeded was considered. But a step that hangs counts as one too, and would then cost 20 s of a core for each volume. The pause should hold only the bad stretch.

**Test.** `tests/known_issues/test_series.py`, which is expected to fail.
