# A scan that stalled and resumed never finished

Found twice, by models that tested the coordinator and clients' records from outside. Scripts:
`control/resumed_scan_never_finishes`, `record/resumed_scan_never_finishes`, `record/one_network_outage_hangs_scan`.

**How it showed.** An outage stopped a detector and the workers in mid-scan. Afterwards all frames were saved and all
nodes healthy, but every lease stood at the projection where the stall began.

**Cause.** A worker follows a scan's feed of frames with a cursor, which the leader trusted for a whole term. A stalled
scan can leave the leader's memory. Loading it builds the feed again in the ledger's key order, with the new frames in
the middle, so the worker never heard of those before its cursor.

**Fix.** Each feed has a random id, and a cursor counts only with it. That replaces the check of the term. A re-run, and
the stand-in that recomputes its lost slices, get a new id whenever they are linked to their sources.

**Cost.** 18 bytes for each scan in a report and in orders. The messages between workers and coordinators changed.

**Test.** `tests/coordinator/test_feeds.py`.
