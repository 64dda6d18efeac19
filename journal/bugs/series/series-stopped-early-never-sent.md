# A short series asked for room for 100 million projections

Found by a model testing the bridges from outside, with `series_stopped_early_never_sent`.

The bridge always declared the number that the detector was armed for, so a series of 180 frames stayed in the spool for ever.
One that is refused after it has ended is now declared with its true length. Until its end it still waits.

`test_a_series_that_finds_no_room_is_declared_with_the_length_at_which_it_ended` shows it.
