# A re-run that followed a fast series starved another scan

**Found by** a model that tested recent fixes from outside (`follower_of_fast_series_starves_others`).

**How it showed.** A series with a long stride was sent at ten times its rate, and a re-run with a short stride followed it. A live scan behind that re-run missed its deadline.

**Cause.** The [fix for fast series](fast-series-delays-others.md) went by each scan's own frames, and a re-run has none. So it never had a surplus, and never overran.

**Fix.** A follower's pace is that of its source's projections. It gains and loses time with its source, and while that is sending, it keeps its place and only its surplus waits.

**Cost.** A follower's volumes that are ahead of their time may be late, like the series' own.

**Tests.** `test_the_surplus_of_a_fast_series_waits_for_a_later_scan_in_its_follower_too` and `test_a_follower_loses_time_with_its_source` in `tests/coordinator/test_series_overruns.py`.
