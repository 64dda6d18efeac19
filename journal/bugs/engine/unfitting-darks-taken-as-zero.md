# A scan that no darks fitted got a dark level of zero

Found by a model testing the bridges from outside, with `unfitting_darks_taken_as_zero`.

With `--darks-from previous`, a scan with a new region of interest was 25% off, with only a warning. Darks of another size were passed over as if none had been taken.
They show that this detector needs darks, so the scan now waits in the spool until it is given some.

`test_darks_of_another_size_are_passed_over_and_flats_are_not` had demanded the zero, and now demands the wait.
