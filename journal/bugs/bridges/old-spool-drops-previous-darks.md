# A scan in a spool of 0.7.0 got a dark level of zero

Found by a model testing the bridges from outside, with `old_spool_drops_previous_darks`.

All scans of such a spool have the number 0, and a lender needed a lower one. So the darks of the scan before were overlooked.
The order in the spool now settles ties, and the scan waits for `--darks-from`, as in later spools.

`test_scans_in_an_old_spool_know_of_the_darks_before_them_although_they_have_one_number` shows it.
