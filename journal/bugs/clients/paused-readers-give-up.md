# The leader kept readers waiting until they gave up

**Found by** the fault campaign on a crowded machine. With one machine down, a read took 5.7 s in seed 24 and 6.0 s in seed 37, against the promised 5.

## The pause

**How it showed.** Long before that fault, slices took 0.82 s while statuses took 0.06. In seed 37 the statuses then slowed to 0.2 s, and reads took up to 25 s, since each attempt ran into its limit of 1 s. The retries' handshakes slowed the coordinators further.

**Cause.** [The pause that protects a scan](readers-hold-up-a-lone-connection.md) grew with the readers who were pausing. That slows those who wait for one answer before they ask again. But if more than 32 a second come regardless, it only grows, up to 0.8 s.

**Fix.** The pause grows only as much as the limit of 60 reads a second needs, so up to that rate it stays at 0.25 s. Once the crowd overflows, some are refused anyway. For 10 s there are then half as many places and half the pause, which serves as many.

**Dropped.** Halving both for good would refuse 25 to 48 patient readers, who are all served now.

| Old and new code side by side on five cores, in seconds | Before | After |
|---|---|---|
| Seed 24: the median read just before the fault | 1.96, 1.82, 1.85 | 1.07, 0.54, 0.63 |
| Seed 24: the slowest during it | 1.97, 2.08, 2.95 | 2.05, 1.89, 3.43 |
| Seed 37: the slowest during it | 5.95, 5.95 | 3.03, **6.01** |

In that last run even statuses took 1 to 2 s. That is [the lack of cores](../checks/checks-on-crowded-cores.md), which stays open. A whole run of seed 37 with both fixes failed too, with 6.05 s, on five cores that it shared with a test suite. Its statuses took 1 to 2.5 s, and the checker itself sent only a third of its probes.
Seed 24, on the same cores, kept that promise with 3.21 s. But later most requests of any kind timed out for minutes, which broke `frames_read_back`, `everything_finishes` and `spare_node_can_go`. No answer was wrong, and the disks' audits passed.
Seed 3 failed in that way after its loss of power. Once the test suite had left those cores, all three seeds kept every promise, in one run each. The slowest reads were 2.92 s in seed 37 and 2.38 s in seed 24.

**Cost.** From 9 to 47 readers who never pause get up to 60 reads a second, where they got as few as 32. Beside 48, a sender lagged by 1.6 to 14.3 s before and 0.5 to 5.0 s after, with medians of 2.4 and 3.0.
Those were six runs each, in turn, at a load of 120. Both often missed that test's limit of 2 s, so a cost is neither shown nor ruled out. At a load of 40, they were 6.0 and 6.0 s before, and 7.2 and 6.1 s after. Why that test now fails either way was not found.

**Test.** `test_readers_who_give_up_after_a_second_are_served_although_no_pause_slows_them`. Without the fix, none is served.

## A store that is heard once

**How it showed.** Seed 24 cuts one way, so that a machine can send but not receive. In two of three traced runs, the new leader sent readers to that machine's store for a second, and they waited there for the ledger. The failed run has no such trace, but its reads timed out in that stretch too.

**Cause.** One report got through on a connection that was open already. So the store counted as running.

**Fix.** A store reports again only after an answer. Until it has, readers go to the other holder, if that is running. It costs nothing.

**Test.** `test_a_store_whose_one_report_got_through_a_cut_gets_readers_only_if_no_other_holder_is_heard`.
