# The work on 0.11.0

This page has the state of each part, its figures against its targets, and what was not verified.

| Part | State |
|---|---|
| [Where the time goes](where-the-time-goes.md) | It has four sets of runs at full size |
| [Known losses and wrong answers](#known-losses-and-wrong-answers) | Fixed, but for what the known issues list |
| [The simulator and CI](#the-simulator-and-ci) | It runs. Most of its targets are open |
| [Every recipe's tail](#the-tail) | **No target is met at full size**, but for the stored bytes |
| [The CPU](#the-cpu) | **A tenth less, not half** |
| [Sick nodes](#sick-nodes) | Most faults keep their limits. Three kinds do not |
| [The facility](#the-facility) | The queue has one rule. **10 GB/s still overloads the leader** |
| [Corrections](#corrections) | All are built. Their tails were not timed on an eighth, and two miss on a 64th |
| [Many scans, and a year's operation](#the-daily-work) | Built |
| [A short manual and less machinery](#the-manual-and-the-machinery) | The reference is generated. The manual and the source have grown |
| The outside check and the release | [Begun](outside-checks-0.11.md) |

## Versions

The last fixes of 0.10.0 were written while `fourier-9` and cluster version 7 were unreleased, and changed both. Commit 00e9ef5e now counts as released, so all of that waits for version 8.
**`fourier-10` and version 8 are this release's only new ones, and stay open until it is made.** `AsIn10` gives `fourier-9`'s bytes, which were compared with that commit's for 16 recipes and 1,094 searches. After the work on speed, only a few recipes and one upgrade were compared again.

## Known losses and wrong answers

All 18 outside scripts of the known bugs passed at aaf28a06. There a fresh clone ran `make demo`, and the tooth and the pin had the bytes of `reconstruct` on a cluster.

| Was | Now | Left |
|---|---|---|
| Two senders mixed a scan | [Acquisitions](acquisitions.md). The guessing and the second's wait are gone. A finished file that has all the saved frames takes a follower's scan over | A file under 1 GiB is read twice, and needs a new name if it is mended halfway. If the ledger is lost just after a handover, a rebuild may record the earlier sender's frames |
| A file's own records were ignored | [Used or named](what-files-record.md), in every layout. A mask loses no counts of up to 250 darks | Folders of several scans now need flags |
| Guesses overruled sound input, or were used though wrong | [Judged on a fixed set](guesses.md): drifts refused fell from 30 of 120 to 0, and sound scans blamed from 34 to 15. Loose grains get the right move or none | 102 doubted centres of that set are still wrong. Nine stacks of 120 keep a wrong height |
| Bridges lost frames | Spooling goes before sending, and a coarse clock costs no frames | The kill's script passes only with three cores to itself. [Some rare kinds of ignored trigger](ignored-triggers.md) that stopped a scan now only get a doubt |
| Receipts and marks were skipped on a timer | A node whose disk hangs refuses writes | |
| Third copies waited; a tail was null; conda's Python; Slurm; the page | Fixed | A tail stays null after all stores reboot |
| A followed retake kept old frames | Most are noticed | One that looks just like a pause |
| Publications got other numbers after a lost ledger | Unchanged | Its only cure was tried before, and was worse |

## The simulator and CI

[The simulator](simulator.md) stands in for the operating system, so the source needed only two small seams. [Its seeds](simulator-finds.md) have found bugs of the product.
The three tests that failed CI by chance are [mended, with their kind](steady-tests.md). The third took a thread to be quicker than its loop. `tests/stalls.py` now holds up threads too, and one run of 6,200 tests under it found no other.

| Target | Now |
|---|---|
| A minute of 12 nodes in under 10 s of one core | 7.3 to 8.7 s with 12 scans, and **11.8 to 15.9** with 30, on crowded cores |
| It finds 15 of 20 earlier bugs | **Not tried.** Of five safeguards that its authors took out, it missed the receipts |
| 10,000 seeds pass | **About 2,500 were run**, on several commits. CI runs 300. After the work on speed two of those failed, and both causes are mended |
| System tests move to it | **None has moved.** New ones use `tests/simulated.py` |
| CI takes under 20 minutes, and passes three times in a row | It takes **about 30 minutes**. It passed three times at aaf28a06, and failed once in two at 78288747 |

## The tail

Built: [rounding by the noise](rounding-by-the-noise.md), [kept bands](kept-bands.md), [pending frames](pending-frames.md), [half acquisitions in sectors and no layers](one-sum.md), [fewer backups and finer dealing](waiting-for-the-link.md), [awaited rows that close alone](closing-and-cores.md), [fans](fans.md), and [streaks that the decoder draws](drawn-streaks.md).
These are [the runs at full size](where-the-time-goes.md#the-fourth-question). Most are one run, on other machines before and after, and **machines alone can differ by a second**.

| Seconds | Before, at 1e-4 | Now | Target |
|---|---|---|---|
| Tail, half a turn | 3.6, 4.4, 3.8 | **2.8, 2.9, 2.9, 2.5**; once 6.8 at 1e-4 | 1.5 |
| Its first look | 2.7, 2.2, 1.4 | **1.6, 1.1, 1.0, 1.9** | 0.5 |
| A full turn; phase retrieval; 1,500 angles; four interlaced passes | 6.5; 11.8; not run; 9.8 | **3.6; 3.9; 3.3; 3.5** | 2.5 each |
| Golden angles; flats last | Not run | **5.2; 7.2** | 4.5 |
| A half acquisition | 42 | **20** | 7 |
| A re-run | 22 | **8.6** | 5 |
| Acknowledgements at p99 | 0.9 to 1.3 | **0.8 to 1.8** | 0.3 |
| In hand after the tail, for a quarter scan on one machine | 2.1 | **1.3 to 1.6** | 1 |
| GB of an ordinary scan's slices | 12.4 | 5.9 | 6 |

Next, in this order:

1. **In turn with 78288747, the ordinary tail was longer**: 2.85 and 2.45 s against 2.32 and 2.35. Find out why. The search now ends later on busy cores.
2. The one run at 1e-4, whose frames fell behind.
3. A half acquisition's pixels alone take the link 14 s, so it needs its centre sooner. Flats last needs sums that begin before the flats. Golden angles wait only for the link.
4. Not run at full size: the other recipes at 1e-4, a small scan beside a large one, and Dask. `docs/performance.md` and the README still have the figures of 0.9.0.

Slices with drawn streaks take a fifth to a quarter longer to decode, against the design's rule that reading costs no more. Python clients of 0.10.0 cannot read those, which the changelog says.

## The CPU

For [the whole scan on one machine](fans.md#one-server), in turn with 00e9ef5e, the tail is **7.4 and 8.9 s** against its 9.6 and 10.2, and a target of 3.5. A third pair on a crowded host had 46 against 18.
Workers take **442 to 470** core-seconds against 230, and stores about **200** against 130. [All small savings of the stores](cpu-of-the-stores.md) would come to a fifth.
`slicefarm up` with no flags accepts the scan, and had a tail of 5.7 s. A worker's peak memory there is 7.4 GB, from 4.5.
Not run: phase retrieval and a half acquisition on one server, `submit` and ducc0, and the timing of series, sweeps, previews, exports and views.

## Sick nodes

[One judge of paths](one-judge-of-paths.md) serves the client, the stores, the workers and readers. [One trial](sick-leaders.md) moves etcd's lead and the coordinators' off a slow network, with a message of etcd's peers that was tried only on 3.4.23.
[The outside faults](grey-faults.md) mostly have one run each, and the code changed between them. Three members [cannot serve without one](sick-leaders.md#after-a-power-cut-three-members-cannot-do-without-one) after a power cut, and health names the command.

Open: a trickle that moves every 3 s costs **10 to 12 s**, one at a scan's very end up to **5.6**, and a sick rack up to **4.8**. The checker's runs with a sick machine or rack **fail their time limits**, with reads of up to 6 s, and are not in CI. No fault has three runs on one commit.

## The facility

[The queue has one rule](one-queue.md), and the passing, reordering and rescues are gone. Work without a deadline, such as `submit`'s, lets others pass.
Its promise of 2 s is missed after a takeover on a slow link, by **up to 10 s**, and with short memory by up to 3.4. Half a fix for the first, which gains nothing alone, is on the branch `w-queue-takeover-windows`.
`checker overload` passed for four resources in single runs. For stores its last run gave no verdict, and it **fails at the earlier pace**. `checker day --periods 42` **has not passed**, nor has the script `slow_worker_never_backed_up`.

| [The leader](a-full-leader.md) | Now | Target |
|---|---|---|
| Idle, with 1,000 workers | **0.34** cores | 0.2 |
| 10 GB/s, and a lost rack | **No run ended**, since the leader is overloaded before any fault | 0.4 cores |
| A restart: it leads; it has all workers | 2.2 s; 4.3 s | 3; 10 |
| 200 volumes a second | **0.73** cores | 0.3 |
| A loaded series, at a quarter of that rate: tails at p99; catching up | 1.4 s; **8 s** | 2; 5 |

Crews are not built, and 0.4 cores probably needs them. Not run: 2,000 workers, and real bytes.

## Corrections

[Steps](steps.md), beam hardening, sorting, [shifts and lenses](geometry.md) and [helices](helix.md) work, are in the simulator's workload, and their hard samples score 0.09 to 0.10.
On a 64th of the scan and loaded cores, tails were 1.8 to 2.1 s with none, 2.0 with beam hardening or shifts, 2.4 and **3.4** with a lens, and **8.9 and 10** with sorting. A helix had **4.1 and 4.8**, against 2.6 for a full turn.
**The eighth has not been run**, and it was not timed that a scan without them is no slower.
A beam's change that is as faint as the flats' noise is only fitted behind them, also at tolerance 0. One case of a 3% change with shifts and rings was off by 0.6 of the binned noise, and its cause is not known.

## The daily work

All is built, with [expiry and usage](expiry-and-usage.md). On a crowded machine, 50 small scans were re-run in 10 s and exported with one range in 18 s. Both commands resumed after a kill, and a scan had the bytes of its single run.
`watch` has no `--stack` or `--same-range`, which need scans that are yet to come. Expiry and the handover are not in the simulator's general workload.

## The manual and the machinery

The changelog has only news, upgrade steps and wrong results. The bugs' entries are in [folders by area](bugs/README.md), sorted by their words, and so only roughly.

| | 00e9ef5e | Now | Target |
|---|---|---|---|
| The manual, in words | 78,000 | **92,000**, of which 8,000 are the generated reference | 35,000 |
| The source, in lines | 92,500 | **102,000** | 92,500 in the packages that existed |

What went: the guessing about senders, the writing of layers, the separate hedges, the rules of passing, the second HTTP server, one of two estimators of ignored triggers, and the guesses about a folder's other scans. No rule of the centre's search or the report did more harm than good on the fixed set, so those stayed.
Still there: the code for nodes of 0.9.0, and the circles of imports in `model/`.
An outside script still goes back to 0.9.0, so `KNOWN` begins at 6.

## What is not verified

- The outside record last ran at 78288747, and has not been extended to all promises. `bugs/run fixed` has not run as a whole. Scripts that resume a scan now need an `acquisition`, as in `operator/operator_kit.py`, and `waiting_scan_called_blocked` must wait for its sender.
- No outsider has tried to break the trials that move a lead, the changes to the centre's search, or the simulator. The rules for triggers were tuned on the scans that judge them.
- Several new tests were not seen to fail, and most new tests that start processes ran fewer than 20 times. By reading, the count of connections in `test_standby.py` and the real election in `test_lead.py` could fail by chance.
- The simulator's operator now confirms deletions in doubt, since one seed ended with such. That had a second reader. The checks of a camera that ran between the steps and between two files have had none, nor has the overload test of the paths.
- `test_a_successor_sends_only_what_was_not_saved` failed once at a load of 113.
- Not run: a restore under load with acquisitions, a hanging disk beside the new receipts, a live bridge of 00e9ef5e after `finalize`, and real files of TOMCAT, 1-ID, BLISS or ESS. No real moving or helical scan has checked the signs of NXtomo's and tomoscan's records.
- That a seed repeats on another processor was checked only by switching features off.
