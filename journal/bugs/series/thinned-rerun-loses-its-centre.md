# A re-run of every 30th projection got a worse centre

**Found by** a model testing recent fixes from outside. The true 129.75 gave way to a doubted 130.61, which 12 views had shown.

**Cause.** Since [an earlier fix](rerun-keeps-what-it-replaces.md), dropping over a tenth of the projections had the centre searched for again.
That is for an axis that moved during the scan, and a thinned scan covers the same time as the whole.

**Fix.** Dropped projections count only in gaps of over twice the usual step between those that stay. If the centre is in doubt, all count.

**Cost.** Such a re-run can differ from `reconstruct` with the same pick and no `--center`, as in 0.9.0. A very uneven pick is still searched.

**Test.** `test_thinning_the_whole_scan_keeps_a_sure_centre`.
