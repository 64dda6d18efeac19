# A re-run that was summed twice missed its deadline

**Found by** a model that tested wide scans from outside (`second_pass_misses_the_deadline`).

**How it showed.** On an idle cluster, a re-run with phase retrieval and closing flats was accepted for 33 s, and took 43 s.

**Cause.** Admission allowed for one pass in the tail. A re-run has both there, and [half of such scans](../../late-scans.md) need the second.

**Fix.** The forecast for unlucky data counts both passes for that recipe, if none can be made while frames come.

**Option that lost.** Counting them for every late correction would double the forecast of nearly every wide re-run, and refuse work that fits. Other recipes seldom need a second pass. If they do, it [gives way](unforeseen-work-goes-first.md), and can make only its own scan late.

**Cost.** Such a re-run needs a longer deadline, even if one pass turns out to be enough.

**Test.** `test_a_rerun_that_is_likely_to_be_summed_twice_must_have_the_time_for_that` in `tests/coordinator/test_overruns.py`.
