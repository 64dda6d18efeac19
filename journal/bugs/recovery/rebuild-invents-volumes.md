# `rebuild` gave a series frames and volumes that it never had

One model found it while testing recovery from outside, and another showed it with a single series and a takeover.

**How it showed.** The ledger's backup caught a series that was later finished with 200 of 1,000 projections. After `rebuild` it was `complete` with 1,001 frames and 31 volumes, where it had 6. Another rebuild changed nothing.

**Cause.** Segments were adopted before their series. If the backup's series was loaded in between, it counted the short last segments as whole at their full length, woke up and completed. It had then got further than its true manifest.

**Fix.** The series goes first. That one write ends it with its true length, and a segment that is still as the backup had it no longer changes the tally. Whether the series has been sent other frames since the restore is judged before that write.
Every run then looks at the segments of each ended series, so it finishes what an interrupted one began, and names a series that still lacks some.

| Considered | Why not |
|---|---|
| Count a segment as whole only at the tally's length | The backup's series would still wake, and begin segments of slices under names that the rebuild needs |
| One transaction for the series and its segments | A long series has too many |

The rebuild also waited 90 s for such a scan to stall, and gave up on one with under two frames a minute. It now halts the scan at once, and lets it go on if it is not adopted.
A rebuilt scan gets the event of its end, where it got `accepted`. Any ended scan that was archived after the backup returns to the archive, and not only a complete one.

**Cost.** Until its segments are back, a series is called ended while its volumes cannot be read yet. Each rebuild reads the manifest of every ended series.

**Tests.** `tests/coordinator/test_rebuilding.py`, and `test_a_slow_scan_and_an_archived_series_without_flats_return_as_they_ended` in `tests/system/test_rebuilding.py`.
