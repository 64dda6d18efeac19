# A series after the stage's 278th turn was never sent

Found by a model testing the bridges from outside, with `series_after_many_turns_never_sent`.

A series may begin at 100,000 degrees at most, and the bridge passed the stage's position on. Beyond that it now leaves out the whole turns. Smaller starts keep them, so their slices keep their bytes.

`test_a_series_after_many_turns_begins_at_the_same_angle_without_them` shows it.
