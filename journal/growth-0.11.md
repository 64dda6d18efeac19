# The work on 0.11.0

This page has the state of each part, its figures against its targets, and what was not verified.

| Part | State |
|---|---|
| [Where the time goes](where-the-time-goes.md) | It has two tables. Repeat it after each big change |
| [Known losses and wrong answers](#known-losses-and-wrong-answers) | Fixed, but for what the known issues list |
| [The simulator and CI](#the-simulator-and-ci) | It runs. Most of its targets are open |
| [Every recipe's tail](#the-tail) | The mechanisms are built. **No target is met at full size**, but for the stored bytes |
| [The CPU](#the-cpu) | **Hardly moved** |
| [Sick nodes](#sick-nodes) | The one judge of paths is built. Not every fault has been run |
| [The facility](#the-facility) | Begun |
| [Corrections](#corrections) | Steps, shifts and lenses work. Helices are not begun, and the tails miss |
| [Many scans, and a year's operation](#the-daily-work) | The scientist's part is mostly built. Expiry and usage are not begun |
| [A short manual and less machinery](#the-manual-and-the-machinery) | The changelog and the journal are done. The manual and the source have grown |
| The outside check and the release | [Begun](outside-checks-0.11.md) |

## Versions

The last fixes of 0.10.0 were written while `fourier-9` and cluster version 7 were unreleased, and changed both. Commit 00e9ef5e now counts as released, so all of that waits for version 8.
**`fourier-10` and version 8 are this release's only new ones, and stay open until it is made.** `AsIn10` gives `fourier-9`'s bytes, which were compared with that commit's for 16 recipes and 1,094 searches. After the work on speed, only a few recipes and one upgrade were compared again.

## Known losses and wrong answers

All 18 outside scripts of the known bugs passed at aaf28a06. There a fresh clone ran `make demo`, and the tooth and the pin had the bytes of `reconstruct` on a cluster.

| Was | Now | Left |
|---|---|---|
| Two senders mixed a scan | [Acquisitions](acquisitions.md). The guessing and the second's wait are gone. A finished file is named after all its frames | That reads it twice, and a file that is mended halfway needs a new name. A follower's scan is open to two files that differ only later |
| A file's own records were ignored | [Used or named](what-files-record.md), in every layout. A mask loses no counts of up to 250 darks | Folders of several scans now need flags |
| Guesses overruled sound input, or were used though wrong | [Judged on a fixed set](guesses.md): drifts refused fell from 30 of 120 to 0, and sound scans blamed from 34 to 15. Loose grains get the right move or none | 102 doubted centres of that set are still wrong. Nine stacks of 120 keep a wrong height |
| Bridges lost frames | Spooling goes before sending, and a coarse clock costs no frames | The kill's script passes only with three cores to itself. Three rare kinds of ignored trigger that stopped a scan now only get a doubt |
| Receipts and marks were skipped on a timer | A node whose disk hangs refuses writes | |
| Third copies waited; a tail was null; conda's Python; Slurm; the page | Fixed | A tail stays null after all stores reboot |
| A followed retake kept old frames | Most are noticed | One that looks just like a pause |
| Publications got other numbers after a lost ledger | Unchanged | Its only cure was tried before, and was worse |

## The simulator and CI

[The simulator](simulator.md) stands in for the operating system, so the source needed only two small seams. [Its seeds](simulator-finds.md) have found bugs of the product.
The two tests that failed CI by chance are [mended, with their kind](steady-tests.md).

| Target | Now |
|---|---|
| A minute of 12 nodes in under 10 s of one core | 7.3 to 8.7 s with 12 scans, and **11.8 to 15.9** with 30, on crowded cores |
| It finds 15 of 20 earlier bugs | **Not tried.** Of five safeguards that its authors took out, it missed the receipts |
| 10,000 seeds pass | **About 2,500 were run**, on several commits. CI runs 300. After the work on speed two of those failed, and both causes are mended |
| System tests move to it | **None has moved.** New ones use `tests/simulated.py` |
| CI takes under 20 minutes, and passes three times in a row | It took **25 minutes** at aaf28a06, and passed three times there |

## The tail

Built: [rounding by the noise](rounding-by-the-noise.md), [kept bands](kept-bands.md), [pending frames](pending-frames.md), [half acquisitions in sectors and no layers](one-sum.md), [fewer backups and finer dealing](waiting-for-the-link.md), and [awaited rows that close alone](closing-and-cores.md).
These are [the runs at full size](where-the-time-goes.md#the-second-question). Most are one run, on other machines before and after.

| Seconds | Before, at 1e-4 | Now | Target |
|---|---|---|---|
| Tail, half a turn | 3.6, 4.4, 3.8 | **2.7, 3.3**; 2.6 at 1e-4 | 1.5 |
| Its first look | 2.7, 2.2, 1.4 | **1.3, 1.8**; 0.8 at 1e-4 | 0.5 |
| A full turn; phase retrieval; four interlaced passes | 6.5; 11.8; 9.8 | **3.4; 7.8; 3.9** | 2.5 each |
| A half acquisition | 42 | **21** | 7 |
| A re-run | 22 | **10.9** | 5 |
| Acknowledgements at p99 | 0.9 to 1.3 | **0.6 to 0.9** | 0.3 |
| GB of an ordinary scan's slices | 12.4 | 5.9 | 6 |

On [an eighth of the scan](../docs/performance.md#an-eighth-of-the-kestrel-scan), in turn with 00e9ef5e on 32 EPYC cores, b08e0e57 had tails of 1.25, 1.34 and 1.19 s against 2.12, 2.14 and 2.17.
Its first looks were 0.47, 0.57 and 0.48 s against 1.66, 1.71 and 1.73. The old figures include the second's wait for a scan that is opened twice, **which may be most of that gain**.

Next, in this order:

1. The closing, which is 0.7 to 1 s of the median worker's tail, and the last worker's second.
2. A half acquisition's backups, for which workers should report their truly unsent bytes, and its late corrections, which alone take the link 10 s.
3. Phase retrieval and re-runs, whose later changes have not run at full size. No margins pass between workers.
4. Not run at full size: golden angles, flats last, 1,500 angles, the volume in hand, a small scan beside a large one, and Dask. Golden angles with a given centre, and rows whose late correction fails, keep the exact pass.

## The CPU

For [the whole scan on one machine](closing-and-cores.md#results), the tail is **9.9 to 12.7 s** against 3.5. Workers take **506 to 539** core-seconds against 230, and stores **193 to 227** against 130.
Half the samples, the narrow kernel and shorter flattening were tried, and lost. One native call from a band to a sector is not built. A worker's peak memory there has doubled.
[At equal bytes the stores take a quarter more](cpu-of-the-stores.md) than at 00e9ef5e. A worker that is behind may leave cores idle, which is the first thing to try.

## Sick nodes

[One judge of paths](one-judge-of-paths.md) serves the client, the stores, the workers and readers. A store that trickles, loses packets or is cut off costs under 2 s of tail, in one to three runs each.
[etcd's lead moves](sick-leaders.md) off a slow or deaf member, and a worker that is told to stop finishes what is nearly done. Three members [cannot serve without one](sick-leaders.md#after-a-power-cut-three-members-cannot-do-without-one) after a power cut, and health names the command.

Open: every outside fault three times; the new faults in CI's real fault runs, which have them only in the simulator; a leading coordinator on a lossy machine, with tails of 6 to 8 s; a sick rack; a detector that is 80 ms away; and repeats of up to 7% while all stores stall now and then.

## The facility

[The leader's products are fewer](crowd.md#fewer-products): its state machine fell from 0.63 of a core to 0.36. It shakes hands in turn, so a restarted one leads in **3.4 s** and has 1,000 workers in **11.7**, against 3 and 10. `benchmarks.facility` stands for 10 GB/s, but has run at only a fortieth of that.
An idle leader of 1,000 workers took **0.49** of a core against 0.2. Not begun: a lost rack, fast series, real bytes, crews, and one rule for the queue.

## Corrections

[Steps](steps.md), beam hardening, sorting, [shifts and lenses](geometry.md) work, and their hard samples score 0.09 to 0.10. Helical scans are not begun.
They are not in the simulator's general workload, and it was not timed that a scan without them is no slower.
**With closing flats, a correction puts all computing after the last frame**, so an ordinary scan's scaled tail rises from 1.7 s to between 6.6 and 18.5.

## The daily work

Built: `--settings`, `--like`, patterns, percentiles and one range, `slicefarm.reconstruct`, `Client.submit`, the Bluesky callback, ephemeral workers, alert rules, CPU limits, `/healthz` at ledgers, and the notes on Kubernetes.
Not built: `export`'s flags in `watch`, fewer warnings, expiry, tokens in events, and usage. Nothing here was timed on 50 scans, or killed halfway.

## The manual and the machinery

The changelog has only news, upgrade steps and wrong results. The bugs' entries are in [folders by area](bugs/README.md), sorted by their words, and so only roughly.

| | 00e9ef5e | Now | Target |
|---|---|---|---|
| The manual, in words | 78,000 | **85,000** | 35,000 |
| The source, in lines | 92,500 | **99,300** | 92,500 in the packages that existed |

What went: the guessing about senders, the writing of layers, the separate hedges, one of two estimators of ignored triggers, and the guesses about a folder's other scans. No rule of the centre's search or the report did more harm than good on the fixed set, so those stayed.
Still there: the rules of passing, to which one for tiny scans was added, the second HTTP server, the code for nodes of 0.9.0, and the circles of imports in `model/`.
An outside script still goes back to 0.9.0, so `KNOWN` begins at 6.

## What is not verified

- An outside tester found eight faults in the new mechanisms, of which seven are fixed. The outside record ran at 4cb667c6, before the last changes and without power cuts, and has not been extended to all promises. `bugs/run fixed` has not run as a whole. Scripts that resume a scan now need an `acquisition`, as in `operator/operator_kit.py`.
- No outsider has tried to break the judge of paths, etcd's moving lead, the dealing, the changes to the centre's search, or the simulator. The rules for triggers were tuned on the scans that judge them.
- Several new tests were not seen to fail, and many new tests that start processes ran fewer than 20 times.
- A reviewer read the checks that changed with the work on speed, and found four kinds weakened. Those are mended, but the mends have had no second reader. Nor have the checks of a camera that ran between the steps and between two files, or the overload test of the paths.
- The real fault runs always have the workers' cache on, so their re-runs may not read the stores. `test_a_successor_sends_only_what_was_not_saved` failed once at a load of 113, and `checker overload` has not run since the dealing changed.
- Not run: a restore under load with acquisitions, a hanging disk beside the new receipts, a live bridge of 00e9ef5e after `finalize`, and real files of TOMCAT, 1-ID, BLISS or ESS. No real moving scan has checked the signs of NXtomo's translations.
- That a seed repeats on another processor was checked only by switching features off.
