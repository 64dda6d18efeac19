# After a long repair, the leader stopped comparing the stores for hours

Found by a model that checked clients' records under faults. Script: `repair_stops_reconciling`.

**How it showed.** With 1,000 scans, a store came back with an empty disk. After its repair nothing was archived by age, and copies that vanished were not missed.

**Cause.** The leader rests fifty times as long as a comparison took, and that time included its waits for the audits. A pause did the same, also to the search of the archive.

**Fix.** The number of scans bounds both rests, whatever made a pass slow. What a pass has read bounds the rest of the archive's scrubbing likewise. Subtracting the waits for audits would have left pauses and slow stores.

**Cost.** Where a pass really takes over 0.8 ms a scan, it now gets more than a fiftieth of the leader's time. An archive that gives under about 17 MB/s is scrubbed more often.

The same model noted that a scan which had left the leader's memory lost its warning that archiving is held up. It now keeps it, at no cost.

**Tests.** `test_a_reconciliation_that_has_waited_for_an_hour_does_not_rest_from_that`, `test_a_scrub_that_has_waited_for_an_hour_does_not_rest_from_that`
and `test_a_scan_that_has_left_memory_still_says_that_its_archiving_is_held_up`.
