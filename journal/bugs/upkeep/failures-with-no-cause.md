# Runs that failed once, with no cause found

Known T7, T8 and C10. The authors of 0.7.0 met them, and kept no evidence. A model that tested 0.7.0 from outside later found bugs that fit the first two.
Another, which wrote neither the code nor its fixes, made each rule fail on 0.7.0 and then ran the same on the fixed code.

## Seeds 78 and 89

Each run had the seed's own layout, faults and rules, with that version's checker, on a crowded machine.

| Seed | Added to it | 0.7.0 | a980d6d |
|---|---|---|---|
| 78 | Nothing | One run kept every promise | |
| 78 | A store is killed and restarted while it has a draft open beside a `scan.json` | It broke `archive_matches` and no other rule. One `draft-` file stayed | Every promise was kept, after the same kill |
| 89 | Nothing | One run kept every promise | |
| 89 | Every re-run borrows flats, and waits until its lender is unreachable | Two runs kept every promise. In one, the seed's own faults made a lender unreachable, but the request came just too late | |
| 89 | The same, and two stores of the tier are paused for 8 s | It broke `reruns_admitted` and no other rule, with 36 answers of 409 `frames_missing` | Every promise was kept, with two such requests |

So each bug breaks just the rule that its seed broke, and each seed has the faults that it takes: 78 kills stores beside archiving, and 89 has two down at once.
That these caused the first failures stays an inference, since those records are gone.

| Seed | Cause and fix | Test |
|---|---|---|
| 78 | [Drafts went only when `scan.json` was rewritten](deleted-scan-stays-on-store.md) | `test_a_check_of_the_manifest_removes_abandoned_drafts_and_a_live_writer_begins_again` |
| 89 | [Any unreachable frame of a lender refused the re-run](../series/rerun-refused-while-stores-are-away.md) | `test_flats_are_lent_by_a_scan_that_still_has_them` |

## Three slow runs

None of these shows a broken promise, so none has an expected failure. They were not run again.

| Run | Why it is no open bug |
|---|---|
| [Tails of 8.2 and 43.4 s](../../direct-writes.md#all-of-it-together) with direct writes | Both were within the deadline of 60 s. That build sent every large blob past the cache, and was never released. Two later runs had 6.2 and 3.9 s |
| [Four Kestrel scans on 16 workers](../../earlier-figures.md#backlogs-at-full-size), with tails of 25 to 45 s | They missed a benchmark's target of 11 s, and not the deadline. The run ended before its slices were compared, so none was seen to be wrong. It stays a matter of speed |
| [One of seeds 7100 to 7103 did not end](../../store-front.md#faults) | Four clusters, their checkers and 2,500 slow connections shared eight cores, and a status took 1.6 s. The checker gives up after a fixed time, which needs processors to spare. The same seeds kept every promise at half that load |

## Seed 1, twice

Both were on crowded cores, between 0.7.0 and 0.8.0.

| What failed | Verdict |
|---|---|
| [Frames were lost](frames-on-silent-store-not-repaired.md#a-run-of-the-checker-that-lost-frames) | A second disk was taken while the first one's repair was under way, which is beyond the promise. Either the checker stopped waiting with no answer, or [the cluster did not count that repair yet](repair-waits-and-misjudges.md). The record cannot tell which, and both are fixed |
| [Repairs were pending after 60 s](../ledger/repairs-wait-for-each-ledger-call.md) | No copy was missing. Two slow chains of calls were shown and fixed |

**Cost.** None: this changed no code. The checker now [keeps each failed run](../../weakened-checks.md#found-on-the-way).
