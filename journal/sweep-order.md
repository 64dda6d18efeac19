# A known repair overtakes a sweep

*Later:* a sweep audits [only the scans whose copies have changed](losses.md#finding-the-scans-that-need-an-audit).

After a takeover every finished scan is queued as a possible repair. `benchmarks.history` removes one copy from the oldest
of 5,000 scans during that sweep, and reads it. The store reported the loss at once, but the scan kept its place in the
queue, and the copy was still missing after 150 s.

| Option | Result |
|---|---|
| Scans with a reason of their own go before those that only the sweep asked for (chosen) | Repaired in 0.62 s |
| A faster sweep, by loading several scans at once | Not built. The sweep does 21 small scans a second on 0.2 cores, but Kestrel-sized ones already take 0.7 cores, which live scans need |
| Tidying before the sweep too | Not built. A busy cluster could then keep an old scan on one machine for ever |

The same run showed the stores using 306 core-seconds in 242 s. The scrubber paced itself by bytes alone, so it never
rested between tiny blobs. A blob now counts as at least 100 kB. The 5,000 scans were not timed again after that.
