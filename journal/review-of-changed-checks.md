# Review of changed checks

These verdicts are model-labelled, by a model that wrote none of them. A test may be replaced only by one as strict.
It read the changes to existing tests, `checker/` and `docs/promises.md`, and ran some old tests on the new code. It ran no fault run, long run or outside script.
[Earlier verdicts](weakened-checks.md) cover other commits.

## From f495d9ac to 87cede87

| Change | Verdict |
|---|---|
| The checker opens scans with `Slicefarm-Mixes: 0` | **Narrower.** No fault run meets a plain sender that repeats its open, whose retakes can now fail its scan. That is an expected failure |
| A coarse clock's period is 1.05 ticks, and was 1.02 | **Weaker.** The old case fails, for both lengths of tick |
| The fourfold rush no longer runs three clusters at once | **Narrower.** That was the form which delayed an earlier scan |
| The expected failure for third copies on stores that are 90% full is deleted | **Narrower.** It still fails. Its successor demands those copies only if all of them fit, and otherwise asserts that they stop at 90% |
| `pva_restart_drops_next_projections` need begin no scan | **Replaced**, as strictly. The old scan had a wrong dark level, and another test demands delivery once darks are lent |
| A whole file waits 45 s for `theta`, and not 10 | **Looser**, as the price of a fix. The outside script's 60 s are the same |
| A group's share counts the scans that workers hold, and not the active ones | **Another measure.** A resumed scan with all its frames exceeds that too, which is an expected failure |
| A joiner's own two refusals, an inclusion's centre, a furnace's findings and the slow worker's expected failure | They had been eased, and are **restored**. The inclusion's is an expected failure |
| An archived scan's deletion is inherited | As strict. The test of the moved guard fails without that guard |
| The page of promises | Stricter: two promises lose an exception. It lists more known misses |
| The lost rack, the cap on lone scans' length, virtual time, the upgrade from 0.9.0, and all other changes | As strict, or stricter |

## From 0bbe9d2d to a298c45c (A86)

| Change | Verdict |
|---|---|
| Wide scans get two flats, and a frame follows each store's restart | **Weaker** then. See A74 and A83 below |
| A laminate's expected failure is deleted with no fix | **Weaker** then. See A73. Three others became ordinary tests |
| A test of the scheduler gets two flats | Its workload follows a change of design. Its assertion is the same |
| The engine's fingerprint changes under the same name | That engine was not yet released |
| A crowd's idle workers, interrupted upgrades, older spools and the page of promises | Stricter |
| The checker's event loop, forked references and upgraded operator, and all other changes | As strict |

## The eased checks of 0.9.0

| Row | Now |
|---|---|
| A73, deleted expected failures | **Restored**, as ordinary tests or expected failures. That of a faulty worker is not: its successor asserts wrong slices, which is a limit that stays |
| A74, wide scans with one flat | **Restored** |
| A75, wrappers of older scripts | **As strict.** All nine scripts begin their archive themselves. One bridge's script still gets `ImageMode` from a wrapper |
| A76, what CI skips | **Partly restored.** The long expected failures are still skipped |
| A77, stated capacities and virtual time | **Partly restored.** Only `test_faults.py` also measures, and it repeats a refused declaration. A step that blocks on a disk still takes no time |
| A78, the run of a series | **Restored**, though CI damages no bytes in it |
| A79, the killed fork | **Replaced**, as strictly |
| A80, readers on a strained store | **Replaced by another demand**, on a real sender's lag. CI skips it |
| A81, the stuck and the choked worker | **Replaced by other demands.** The old assertions hold only until the other worker has caught up, or has taken a row |
| A82, the outside record | The lost rack is **replaced**, as strictly. The rush is an expected failure that CI skips |
| A83, restarting all stores | **Restored.** No frame is sent meanwhile, and the cluster waits 600 s before it calls a scan stalled |
| A84, the checker's cores | **As strict.** Its experiment was not repeated |
| A85, smaller bounds | The crowd's is **restored**, and the recent frames' is **replaced**, as strictly. The sanitizers take the slow files only in a long run |

A search of the tests' source found none that can never fail for lack of a check. Those with no assertion rely on a call that raises.
Tests that assert a wrong outcome were sought in the diffs and by their names. Two such, of leading flats and of an inclusion, no longer do.
The last of `test_trials.py` still asserts that two old disks keep a deleted scan. It rests on [a proof](bugs/upkeep/deleted-scan-stays-on-two-old-disks.md), which this review did not check.

## Tests that had not been seen to fail

Each fix was broken or undone in a copy. Where a commit could no longer be undone, its tests ran on its parent's source. Those of series and the engine are a sample.

| Fix | Without it |
|---|---|
| Scratch files, failed mends, restored links, a moved store, joins and ignored triggers | Their tests fail |
| Twenty or so commits on series and their re-runs | Tests of each fail |
| `serve-without` among five | The tests of two fixes fail. That of 98e95854 passed four times of four, so it got another, which fails |
| Eight rules of the centre's review, the opening and the report | Their tests fail |
| The review's exception for opaque parts, and the rule for tilts of 68dd7752 | **No test fails** in the files that cover them. Two tests of real scans were skipped |
| A restored re-run keeps its report (3050a8e5) | Its test **failed only twice in three runs** |
| A detector that slows down gives up its memory (d59f745e) | Its test **passes** on the source from before that commit |

## From 84abf284 to the release, and some earlier commits

Another model, which wrote none of these changes, gave these verdicts. It ran the script and the tests of the first two rows, and read the rest.

| Change | Verdict |
|---|---|
| The script `deadline_reported_kept` is called racy | **True.** It failed in both plain runs, with a `tail_s` under 0.7 s. Its scan was complete before the pause in a copy that waited for that, and the copy still failed. With the pause after 0.05 s it passed. Its replacement was **weaker**: a pause of 4 s, and no deadline. It now has the script's 15 s against 10, and checks `missed_deadline`, which may be null. Its bounds come from the pause, and not from a reader |
| Two acquisitions that opened an empty scan, all at once | Another demand on the same traffic, and no weaker: nothing of the second gets in. But owning up was **narrower**, at 0.5 frames a second only. At 100 it now runs as an expected failure by chance, which passed five times of five |
| Waits in `test_layers`, `test_etcd_voters`, `test_restored_archive`, `test_faulty_worker` and the helper `archived` | As strict, with the same assertions. A stop or a kill after `archived` no longer meets the manifest's last copy by chance |
| The burst of connections to etcd | As strict. It demands the new limit of eight before any can expire, and still one at the end |
| `overload --scarce memory` | Stricter. The rush can only be heavier, and the light load has its old pace again |
| `test_copied_files` | Stricter. It rules out every sign of a retake, and not one |
| The readers' pace (b2a9a877) | It only adds tests. The limits of 48 readers and 60 reads a second are tested as before |
| Other seeds for a slight tilt and a long plate | As strict. The old seeds are ordinary tests |
| The fingerprint of `fourier-9` | That engine was not yet released. That of `fourier-8` is still pinned |
| Simulated disks without pages | As strict as before. Those five files do not test the room that pages take |
| `test_held_frames`, `quicker_seat`'s new argument, `winners` for `angles`, the fork server's threads, the tiny rush's three cores, and `CI` in `.ci/run` | As strict |
| Later changes to `test_copied_files` and `test_watching`, up to 48ddb689 | Stricter. They keep every case and add some |

## From 0.10.0 to 2fae2b75

A model that wrote none of these changes read their diffs, apart from the tests of files and of senders. It ran only what the verdicts say.

| Change | Verdict |
|---|---|
| One estimator of ignored triggers (cd57c6e8) | **Weaker, and mostly restored.** It stopped 288 of 1,140 simulated scans with one, against 921 before and 921 now. [Some kinds stay weaker](ignored-triggers.md#winning-back-what-that-cost), with expected failures. The tests demand a stall again, but for a period of just 1 ms |
| A frame after a lag has no sure place (`test_pva_kills`) | **Restored** for a series. Any other scan is kept from turning final by its last projection, which never has one |
| A stopped series borrows unasked, or gets a dark level of zero (311f33be) | **A wrong answer in place of a stall. Undone:** it is cancelled, and the test of the advised re-run covers darks again |
| No expected failure for a series whose bridge is stopped | Right. Its darks may have been taken unseen, so the stall is promised |
| The worker in the tier, split in two (106542a5) | As strict on the link: without the tier, the new test failed after 120 s. The share of two to one is now checked on the coordinator's core alone |
| `test_loss`, `settle`, `final` and dropped spares (106542a5, 749a11e9, ba799848) | As strict or stricter. The counts leave out only sidecars that come by chance |
| The real fault runs | Unchanged. The plans and first scans of 40 seeds are equal, as are the table of runs and the limits |
| The judge | It gains `one_acquisition`. It excuses a 409 only after another acquisition's frame, and offers only beside a contested frame |
| `tests/stages.py` | The same three selections, and any failure fails it. Its plugin keeps all 10,052 tests. On 32 cores the fault runs now share the machine |
| Expected failures of centres, stacks, the report and third copies | Each is an ordinary test now, with the same input and a bound as tight |
| Two mixed scans in `test_reviving` | The same demands. They write the old declaration, since senders can no longer mix a scan |

## From 00e9ef5e to the release of 0.11.0

A model that wrote none of the code or the tests gave these verdicts. Up to 68b236d1 there are 311 commits, which change 224 existing files of tests, the checker and the promises, and delete 10.
It read every passage that lost a line or gained a skip, and every addition to the checker's old files and to the promises. It also read each change to an assertion that was itself new since 00e9ef5e.

**No limit, seed or plan of the fault runs of 00e9ef5e is weaker.** These checks are weaker, and follow a decided change.

| Change | Decided by |
|---|---|
| Bounds on rounding are checked at a tolerance of 1e-4. The default has a 20th of the noise, where phase retrieval had a 30th | The rounding. The old bounds still run at 1e-4 |
| Senders that resume or share a scan must name its acquisition. A scan with only flats no longer goes to either file | Acquisitions. A retake must now add nothing, where it had to fail the scan |
| Live scans no longer pass work with a deadline. Scans that were only declared keep others out until they stall. A resumed scan may exceed its share. Two expected failures went with that | [The queue's conflicts](one-queue.md#tests-that-changed) |
| A refusal may take 15 forecasts, and not 5 | The queue's one rule. It takes just 15, so the limit has no slack. It is a cost in CPU, which no promise limits |
| The tests of cuts, estimates and stores' notes of refusals are deleted | They went with their mechanisms. Stored layers are still read, and `test_parts.py` has the faults of `test_layers.py` |
| A folder of several scans is refused without flags, and so is a long first step from 0. A scan that 0.7.0 began from such a folder need not resume | [Files' own records](what-files-record.md), with an upgrade step. **It is not one of the three exceptions that were planned**: the rounding, acquisitions and the queue. It refuses more input |

These are weaker, and **no decided change justifies them**.

| Change | Verdict |
|---|---|
| `earlier_scans_undelayed` has two new known misses: a slow link at a takeover, and short memory | **Open bugs**, each with an expected failure. The takeover is mended since, but a stall of all stores still costs 2.9 s behind such a link. The journal of the queue says that the old rules had the second too |
| The runs with a sick machine or rack became an expected failure that CI skips. Their promise names three misses | **An open bug** of a promise that is new in this release. The runs must keep every other promise, with reads under 6 s |
| A sick path must be left within 2 s after all paths were held up, and not 1 (`test_paths.py`) | **Not restored.** It takes 1.01 or 1.11 s, in 13 runs. The commit gives no reason. The promised 3 s still hold |
| Fewer rays may change a slice by a 100th of its noise. Its draft had a 150th | **Restored** for six of the seven cases, which have a 260th or less. The wedge has a 144th |

All other changes are as strict, or stricter. That includes these.

| Change | Why |
|---|---|
| The tutorial's centring is judged by its last report | The page gained a report of the scan that is askew on purpose |
| Virtual time leaves out garbage collections | It hides only what earlier tests left. Any other step of over 0.5 s still moves the clock |
| The DECTRIS bridge must have let go of its frames before the stores are killed | It demands more before the same faults and assertions |
| A stand-in in `test_evidence.py` takes one more argument | No assertion changed |
| The simulator's operator confirms deletions in doubt | Only after two stores were down together, after a fault of the ledger, and with the alarm raised. The manual asks for the same |
| Deleted expected failures of centres, the report, third copies, receipts, triggers and a tiny rush | Ordinary tests have their cases. CI skips the tiny rush, as before, and now the killed bridge's script, whose kill another test has |

**Not read:** new files of tests, tests that only gained lines, and the ends of five long passages, of which only the tests' names or lost lines were seen. The tests of this range were not run without their features.

### After 68b236d1

The same model read each later change to the source, the tests, the checker and the promises, up to ab1416c8. It left out the moved imports, and the notes that moved beside the code.

| Change | Verdict |
|---|---|
| Twelve cases of parts, previews, a standby and a pair of stores run in the simulator | The same assertions or stricter, and they pass seeds 1 to 3 too. **Narrower** in that they meet no real process. The fault run amid sectors still does |
| The tests of parts wait for seven saved sectors, and not five | The old set-up was wrong: with five, a row rightly goes whole. The failing store is now one that has parts |
| A page that gathers 60 previews gets 120 s, and not 30 | **Looser.** No promise sets that time |
| A bridge whose syncs hang begins none of a frame | As strict. The kill leaves the same spool |
| Waits for a trailing status, a scan that is declared again until two workers share it, held ports, a one-way cut's listener, the kernel's timer, and garbage | As strict. Only the set-up changed. The second declaration passed when it was forced |
| The takeover's expected failure became an ordinary test | Stricter. It reads the worker's own windows |
| Shifts, helices and beam hardening wait for their closing flats | Stricter on the slices. **They no longer demand early sectors before those flats**, which is the price of mending a wrong answer |
| The promises on sick machines name five misses, and not three | **Weaker**, and no decided change justifies it. A slow disk under etcd's leader and stalls of all stores are open bugs, for which no expected failure was added |
| The page of promises gains its limits | Those that were looked up come from other pages. That one leader does not serve 10 GB/s is a missed target |

| Change to the source | What was tried or found |
|---|---|
| Rebuilds after a handover (ffd9f25a) | 30 of 32 further simulated cases held: rivals in the same slots, measured angles, a lost disk, a drain, two rebuilds, a cancellation and killed leaders. In two, the earlier sender sent between a restore and `rebuild`, **and the scan got frames of both with no warning**. That is mended (d652fc48), and ten more cases held |
| The same, by reading | A frame that names no acquisition and comes after a handover now needs its receipt at a rebuild. Stores keep only the latest receipts. **That stays** |
| Streaks for clients of 0.10.0 (bdcef296) | A plain slice still brought streaked ones along, which such a client refuses. That is mended for whole slices (e00977d9). The rests of slices are not filtered, which costs it a warning and a second request. No old client was run for this review |
| Windows through a takeover (1bb41ed6) | Older workers ignore the new field. A worker whose window opens in the first round is not woken, and waits for its next report. Both by reading |
| Passing a slow detector without forecasts (f547225f) | In 11 random queues that took the short cut, no scan was late or lost over 0.1 s |
| Only a lens is fitted (ee39a7b4) | With ring removal, zingers or a tilt, it is within 1.3e-5 of a scan that waits for its flats |
