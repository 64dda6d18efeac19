# A scan that borrows memory waits while its lender makes its sums again

**Found by** a model testing admission from outside, with `lender_redoes_before_borrower.py`. **It is open, and no fix was tried.**

**How it shows.** A slow scan fills three small workers. After 60 s a tiny scan is accepted with a deadline of 4 s, and takes 10 s. Sent 4 s into the slow scan, it takes 0.8 s.
The delay should grow with the slow scan, and the usual deadline of 60 s was not tried.

**Cause.** A lease of 30 rows is given up to make room for one. The slow scan gets the other 29 back at once, and is earlier in the queue. So it adds all its frames again before the
borrower gets the core. The forecast does not charge the borrower for that.

It was the same before [memory was lent sooner](bug-short-job-refused-beside-a-slow-scan.md), but that fix accepts more borrowers. It stays, since its simulated mixes had fewer late scans with it than without.
In 340 further mixes, three borrowers were late, by up to 1.3 s.

**Possible cures.** Grant the lender nothing on that worker until the borrower is done, or count the repeated work in the forecast.

**Test.** `test_a_scan_that_borrows_memory_is_not_late_for_the_sums_that_its_lender_makes_again` is expected to fail.
