# A segment with very large records was never repaired or archived

**Found by** a model testing the core from outside.

**How it showed.** A series of 3,500 thin volumes had a flickering beam. After two stores were lost one after the other, 2,332 slices stayed on one machine, with no alarm.

**Cause.** Each volume's record names its left-out frames, so the segment's records passed 6 MB. Compacting them refused to queue a write that no transaction could hold. Every audit met that refusal before it copied anything.

**Fix.** Such records go to the ledger one by one, as those of a running scan do, and the header follows with an empty manifest. A leader of 0.9.0 reads that form too.
Bounding the records was rejected, since the warnings must name every frame that was left out.

**Cost.** Such a segment takes several transactions each time that its copies move.

**Test.** `test_records_that_no_transaction_could_hold_are_saved_in_several`. It replaces a test that demanded the refusal.
