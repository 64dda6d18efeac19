# A series' late flat freed a backlog that made another scan late

**Found by** a model that tested recent fixes from outside (`late_flat_hides_series_backlog`). No release had it.

**How it showed.** One flat of a long series came 40 s late. Another group's scan, accepted just before, missed its deadline.

**Cause.** Since 59b0a4c2, forecasts put all the volumes of a series that lacks a flat at the series' end. The flat freed them at once. That did not count as an overrun, and the series was late itself, so no scan could pass it.

**Fix.** A series, or a re-run that follows it, has overrun when the flat or dark that held it up arrives. The exception is what was forecast: `flats_last`, after all the declared projections.

**Option that lost.** Counting the backlog at admission, as 0.9.0 did, lets a series that waits for one frame keep everybody out. It was not built.

**Cost.** The series' backlog may be later still. The rescued scan may use half of its deadline. A new leader does not know of earlier overruns.

**Test.** `test_the_backlog_that_a_late_flat_frees_gives_way_to_a_scan_that_was_accepted_meanwhile` in `tests/coordinator/test_series_overruns.py`. Its first draft passed without the fix: its series fell silent, which is an overrun too.
