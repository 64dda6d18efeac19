# A later scan's reader took the link

**Found by** a model that tested admission from outside (`reader_of_later_scan_takes_the_link`).

**How it showed.** Reading a later scan with `?wait=` took an earlier one's tail from 9.5 to 34 s, against a deadline of 18.

**Cause.** Workers and stores put every awaited row before all others, with no bound.

**Fix.** The leader counts how long each scan has waited for later ones' readers. After 0.75 s it tells workers of no more such rows, while the earlier scan needs the link. That also holds for the stores, and for workers of 0.9.0. The tail is now 10.5 s.

**Cost.** Behind a full link, only a later scan's first few awaited slices come early.

**Test.** `test_a_later_scans_readers_pass_an_earlier_scans_slices_for_only_a_moment` in `tests/coordinator/test_overruns.py`.
