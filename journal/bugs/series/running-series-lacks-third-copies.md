# A running series' flats had no third copy

Found by a model that checked clients' records from outside. Script: `history/running_series_lacks_third_copies`.

**How it showed.** With `audits_pending` at 0, a series' whole segments had three copies, but the flats that all its volumes need had two.

**Cause.** Three copies were wanted only of what had ended, and the series itself holds the flats and darks.

**Fix.** A series' own records want three at once, and each new one queues an audit. A segment that is still being filled waits, like a running scan,
and the manual now says so.

**Cost.** A few small audits while the flats arrive.

**Test.** `test_the_flats_of_a_running_series_get_their_third_copies` in `tests/coordinator/test_third_copies.py`.
