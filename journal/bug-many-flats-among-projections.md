# A long run of flats among the first projections was kept, and the report named the good ones

The first was admitted in the manual's limits. The model that fixed it found the second, by trying longer runs.

**Cause.** The first 64 projections are judged against their median, which from 32 flats on is a flat. The report's usual level is likewise a flat's once
they are 40% of the scan, so it advised skipping every projection that showed the sample.

**Fix.** A leading run with under a quarter of the contrast of all that follow has no say in the median. That covers up to 60. Longer runs are named
by the report, which now takes one long run of darker views between empty ones for the sample. `python -m benchmarks.good_scans 25` still has no false alarm in 500 scans.

**Cost.** Such a scan of 0.7.0 has other bytes now, which its recipe does not show. So a lost slice of it cannot be recomputed, and it must be re-run.

**Tests.** `test_many_flats_among_the_first_projections_are_left_out` and `test_of_many_flats_among_the_projections_the_flats_are_to_be_skipped`.

## Left open: flats that show a faint, wide sample

In the test's scan such a flat is 7% dimmer than the others, and level to within 2% under noise of 0.7% a pixel. The good scans have beams that decay by 60% and
wander by more than 2% between their flats. So no limit on the flats alone can drop the one and keep the others, and flats are judged before any projection is there.
