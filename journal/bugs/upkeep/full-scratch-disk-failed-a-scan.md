# A worker's full disk failed an accepted scan

**Found by** a model testing from outside, before any release had [sums in files](../../sums-in-files.md).

**How it showed.** Another program filled `TMPDIR` during a scan whose sums were there. The scan failed for good, though it would have finished in memory.

**Cause.** The error counted against the scan, and each new try went to the same disk.

**Fix.** The worker gives those tasks back as its own fault, and reports no disk for ten minutes. The leader then gives out only what fits in memory.

**Test.** `test_a_disk_that_fails_the_sums_costs_their_scan_only_time` in `tests/system/test_sectors.py`.
