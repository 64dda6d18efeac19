# Three faults round the spool

Models that tested the bridges from outside left them as leads, from reading the code. Each was then shown by a test.

| How it showed | Cause | Fix | Test, in `tests/bridges` |
|---|---|---|---|
| After a start that could not write its state, the next called saved frames lost | The old state said that it was final, so the cluster was not asked | A missing `seal` makes it ask | `test_frames_that_were_saved_while_the_spools_disk_was_full_are_not_called_lost` |
| A kill could cost a scan the flats that `previous` had copied within the spool | The copies stayed in memory for 5 s, and the state named them | They are written first | `test_the_copy_of_a_spooled_frame_is_on_disk_before_it_is_used` |
| In a spool of 0.7.0, a `--prefix` that ends in eight digits could make a later scan `previous` | Those digits and the date's first six were read as the time | A time ends at its sixth digit | `test_the_scans_of_an_old_spool_are_ordered_by_the_times_in_their_names` |

**Cost.** A scan that borrows within the spool waits for the disk, for 5 s at most.
