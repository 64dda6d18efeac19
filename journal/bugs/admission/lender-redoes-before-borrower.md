# A scan that borrows memory waits while its lender makes its sums again

**Found by** a model testing admission from outside, with `lender_redoes_before_borrower.py`.

**How it shows.** A slow scan fills three small workers. After 60 s a tiny scan is accepted with a deadline of 4 s, and takes 10 s. Sent 4 s into the slow scan, it takes 0.8 s.
The delay should grow with the slow scan, and the usual deadline of 60 s was not tried.

**Cause.** A lease of 30 rows is given up to make room for one. The slow scan gets the other 29 back at once, and is earlier in the queue. So it adds all its frames again before the
borrower gets the core. The forecast does not charge the borrower for that.

It was the same before [memory was lent sooner](short-job-refused-beside-a-slow-scan.md), but that fix accepts more borrowers. It stays, since its simulated mixes had fewer late scans with it than without.
In 340 further mixes, three borrowers were late, by up to 1.3 s.

**Fix.** A lease remembers whose memory it took, and that scan gets no rows on the worker while the lease lasts. Counting the repeated work in the forecast would only have refused the borrower.

**Test.** `tests/coordinator/test_memory.py`.
