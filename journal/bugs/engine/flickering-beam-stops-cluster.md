# A scan with many left-out frames stopped the cluster

Found by a model that tested the coordinator from outside. Scripts: `control/flickering_beam_stops_cluster`,
`control/results_too_large_silence_worker`, `control/reading_a_scan_deposes_the_leader`.

**How it showed.** A scan with a flickering beam completed, and then every request got 503, under every later leader
too. After a pause of the leader, a worker never delivered a result again. Reading such a scan deposed the leader.

**Cause.** Each slice's record listed every run of left-out frames, up to 100 kB. All records go into one ledger value,
which passed 8 MiB, and the write was tried for ever. A worker's backlog of results passed the 16 MB of a call. Loading
expanded and sorted the runs again for each slice, in one step of the event loop.

**Fix.** Only the union of those runs is ever told. So a slice's record now keeps only the runs that no earlier record
has (`model/flaws.py`), and all records together name each frame once for each reason. Nothing is capped. Records of
earlier releases shrink in the same way as they are decoded, so the next compaction fits. A worker sends results and checks in
calls of 0.5 MB. Scans are built in a thread. A large write goes to the ledger alone, and values that would not fit a
transaction are refused before they are queued.

The first design kept the union under a key of its own. That needs a new record format, and writes up to 100 kB again
for each slice that adds a frame. Keeping the differences needs neither, and is atomic with the publication.

**Cost.** Loading a scan takes five reads of the ledger, side by side, instead of one or two.

**Tests.** `tests/coordinator/test_large_scans.py` has the largest scan with every other frame bad, and records of both
kinds mixed through takeovers. `tests/net/test_rpc.py` has the backlog. `tests/upgrade/test_stuck_clusters.py` opens a
ledger that 0.7.0 left stuck. That fixture lacks the scan's blobs, which take 400 MB. With them, the same folder was
opened once by hand: a re-run gave the published slice's bytes.
