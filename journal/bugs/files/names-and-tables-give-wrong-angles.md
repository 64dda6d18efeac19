# Files' names and tables of angles were paired wrongly

Found by a model testing the clients and the file readers from outside. Its scripts were `angle_table_ignores_its_frame_column`, `counter_in_names_does_not_order_files`,
`angle_named_files_lose_their_gaps`, `large_frame_numbers_hide_gaps` and `rerun_reads_angle_list_in_other_order`. The tests below replace them.

**How it showed.** Volumes came out mirrored, turned or blurred, with exit status 0 and no word.

**Cause.** As in [the frames that lost their places](frames-lose-their-places.md), evidence in the input was dropped.

| Input | What happened | Now |
|---|---|---|
| A table that was sorted by angle, or as `ls` lists files | Lines went to frames in turn | It is sorted by its column of frames |
| A temperature or a coarse clock before the counter | Files were ordered by it | The counter orders them. Two counters that run against each other are refused |
| Files named by their angles, some missing, and `--angle-range` | The range was stretched | The names give the places |
| A counter over a million | It was taken for a date, and ignored | It must rise evenly |
| `rerun --angles` with the list that `submit` had matched to the names | The scan held the frames in the names' order | A scan holds them as they were taken |

**The first fix went too far**, as a model testing it from outside found. Any column whose title looked like a counter's sorted a table, also `I` for the ring current
and `projection_angle`. It must now hold whole numbers, and under a lone letter they must leave few gaps. Angles in names that wrap at 360 were placed as if they did not.
They are now matched modulo 360, and refused if they fit the range in no way. A counter that goes exactly once round behind a clock is refused.

**Cost.** Files that are named by their angles and were not taken in ascending order now have other frame numbers, and slices whose last bits differ.
Two older tests expected the names' order. They now check the order taken, and each frame's pixels too.

**Tests.** `tests/sources/test_places.py`.
