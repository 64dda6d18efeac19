# After a takeover, repairs waited for the ledger one call at a time

Found by the checker: seed 1 broke `two_copies` once, on crowded cores, with "1 repairs and 56 audits are pending" after 60 s. No copy was missing.

**How it showed.** A power cut took the first 21 s of that minute. The new leader had 65 active scans, most of them tiny and without frames. A status took 0.7 to 1.5 s,
and a write to the ledger up to 2 s. A tiny scan took 27 s to be archived. The cluster was whole when the checker next asked, 23 s later.

**Cause.** Two chains of calls to the ledger count as pending repairs, and both grew with the cluster's contents.
Every active scan gets an audit, with at least one read, and they shared four turns. The reconciliation, which counts as one repair, read an index for one group after another.

**What is shown.** A real cluster had 65 idle scans in eight groups, and a proxy that made each call to the ledger take 0.7 s. After a takeover `repairs_pending` needed 13 s to reach 0.
With the first fix it stood at 1 from the first second to the 11th, which showed the second chain. With both it needed 4 s. These are single runs.
The failed run did not record which repair was the last, so that these chains took its other 39 s is an inference.

**Fix.** Tiny active scans use the [turns for tiny scans](../upkeep/audits-fall-behind-tiny-scans.md), and the index is read for 16 groups at a time.
Skipping the audit of a scan with no known frame was rejected: a store may have died between a commit and its report.

**Cost.** The same calls come closer together. That gains nothing if the ledger is short of CPU and not just slow to answer.

**Tests.** `test_tiny_scans_that_end_or_are_taken_over_are_audited_together_and_large_ones_in_turn` and `test_a_reconciliation_does_not_wait_for_the_ledger_once_for_each_group`.
