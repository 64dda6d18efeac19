# A new leader's first statuses of a series counted too few frames

**Seen.** The fault run of a series broke `frames_kept` on crowded cores. A leader that had served for 0.3 s counted 21, and then 33, of a volume's
37 frames. They had been acknowledged seconds earlier, while no coordinator led. No frame was lost.

**Cause.** A status looks in the ledger for unreported frames, unless a look began in the last 1.5 s. A term's loading counted as such a look.
It is one for a scan, but it does not find a series' segments that began under no leader.

**Fix.** Loading counts as no look for a series. `test_a_new_leaders_first_status_counts_a_segment_that_began_under_no_leader` failed 3 of 3 runs without that.

**Cost.** One more look for each series whose status is asked for just after a takeover.
