# A slow archive counted as quick

Found by a model testing the archive from outside, with `series_rerun_ignores_slow_archive` and `slowest_archive_counts_as_instant`.

**How it showed.** A series' re-run from a bucket of 12 MB/s took 66 s against 40. At 1.5 MB/s, a scan's re-run was accepted for 20 s, and had no slice after 60.

**Cause.** Only one volume's frames were counted. And if no read of the probe ended within 10 s, its rate of 0 was taken for a fault, and replaced by infinity. One read that ends in time hides that.
A re-run that took only its flats from the archive was not timed at all, and was judged for all its frames by whatever rate was last seen.

**Fix.** All the volumes that are left count. A rate of 0 refuses the re-run, and says that waiting may help, so `slicefarm rerun` asks again. An archived lender is timed, and counts for its flats and darks.

Refusals also told `slicefarm rerun` to raise `deadline_s`, which it already sets to the most, and to lower a rate that it does not have. They now name only what can still be changed.

**Cost.** A new re-run gets 429 while the archive is away, where it used to be accepted and wait.

**Tests.** `test_an_archive_that_cannot_be_timed_admits_nothing_until_it_can`, `test_a_rerun_of_an_archived_series_must_read_all_the_volumes_that_it_has` and `test_a_refused_rerun_is_told_only_what_it_can_change`.
