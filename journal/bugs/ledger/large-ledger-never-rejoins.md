# A member of a large ledger could start its rejoin over for ever

**Found by** a model testing the ledger from outside, which left it as a lead. It came with [the comparison of all keys](flipped-bits-pass-in-etcd.md).

**How it showed.** With 300,000 scans on busy, shared cores, a rejoin took 100 and 108 s. It took 47 s once, idle, without that comparison and `GOGC=40`. On two busy cores neither kind had joined after 135 s.

**Cause.** The whole catch-up had 120 s, though its work grows with the ledger. And one page that no other member compared in time undid the whole pass.

**Fix.** The limit is on a lack of progress: more bytes of the copy, etcd's first answer, or a page that matches. It grows by 1 s for each 2 MB, since etcd shows nothing while it indexes a copy.
A new copy's page is read again until it has been compared, so a pass never starts anew for a miss.

**Dropped.** Counting matches while passes still started anew: a joiner that always failed at the same page would have seemed to make progress for ever.

**Costs.** A joiner that is stuck holds the one learner's seat for longer: 7 minutes in place of 2 with a copy of 600 MB. A rejoin is no quicker than it was.

**Tests.** The first four in `tests/ledger/test_etcd_pace.py`, on a fake etcd and clock. `python -m tests.ledger.long_life` times real rejoins.
After the fix, one rejoin with 100,000 scans (114 MB) took 27 s on four busy, shared cores. A run with 550,000 was stopped after ten minutes, before its rejoin, so no real one has yet outlasted 120 s.
