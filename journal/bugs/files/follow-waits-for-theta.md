# A followed file without `theta` waited for a minute

Found by a model testing the unattended commands from outside, with `follow_waits_a_minute_without_theta`. The scan stalled, and missed its deadline.

**Cause.** A file with only rotation settings never showed its end, in case its angles came later.

**Fix.** If it is closed and has all its planned frames, it rests for 45 s, or a sixth of `--quiet-s`. Each of tomoscan's classes that adds `theta` to a scan's file calls `add_theta` directly after the file plugin has closed it.

A first fix waited for 10 s, so that the scan would not stall. It missed angles that 0.9.0 had taken. Now four more frames are held back, and one is sent every 12 s.
A model that tested this found that two followers held them in different orders, and together sent them all. So each also keeps the last projection.

**Cost.** Such a file's tail is over 45 s. Angles that come 45 to 60 s after it was closed are missed by `--follow`, unless `--quiet-s` is longer. `watch` sends such a file again. No wait covers every writer, since a file that will never get its angles is the same as one that has not got them yet.

**Test.** `test_a_whole_file_waits_for_its_theta_but_not_for_all_of_the_silence`. `test_angles_that_come_20_s_after_the_last_frame_are_not_missed` runs it. The first replaces the case of `test_a_closed_file_has_ended_only_if_it_shows_that` that demanded the whole wait.
