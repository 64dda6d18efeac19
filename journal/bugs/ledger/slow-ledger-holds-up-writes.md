# With a slow ledger, every write waited to read the drains

A regression of [the fix for drained stores](../upkeep/both-copies-on-drained-stores.md), found by a model testing that from outside (`slow_ledger_refuses_frames`).

**How it showed.** At 1 s a ledger call and no drain, 900 frames got 1,078 refusals and waited up to 10.9 s. Without a leader it was 4,250 and 22.5 s. Before, it was none and 1.3 s.

**Cause.** An answer counts as old as its question, so it had expired when it came. Writes waited for the next while they held their turns at the gate.

**Fix.** Known drains serve for twice as much longer as the last read took, and are read on the side meanwhile. The script then got no refusal, and the worst wait was 2.2 s, in one run of each case.

**Cost.** The first writes still wait for one read. On a slow ledger, more frames can be refused just after a seal.

**Test.** `test_only_the_first_write_waits_for_a_slow_ledger`.
