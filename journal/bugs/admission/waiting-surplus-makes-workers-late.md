# A worker was called late while a fast sender's surplus waited its turn

A model that read the code suspected it, and a simulation showed it.

**How it showed.** A scan had outrun its rate, so its surplus waited for a later scan, which took nine tenths of one worker. That worker was called late, and three of its tasks were repeated, with no fault.

**Cause.** `Lateness` excused a worker only for work on scans that were accepted earlier. But since [a fast sender keeps its place](../clients/fast-sender-loses-its-place.md), a later one can go before its surplus.

**Fix.** It goes by the order in which that worker was told to work.

**Wrong guess.** The surplus was also suspected of taking a full link from the later scan. On a real cluster with 1.5 MB/s, a scan that declared 15 frames a second sent 2,400 as fast as it could.
The later scan needed half of that link, and had a tail of 1.2 s against a forecast of 1.0, in one run.

**Cost.** None is known.

**Test.** `test_a_fast_senders_surplus_that_waits_for_a_later_scan_makes_no_worker_late`.
