# The work on 0.11.0

0.11.0 is released. Its features are built, and **most of its targets for speed and size are missed**. This page has every target, and then what was not verified.
[The manual](../docs/performance.md) has each run with its method. [The raw runs](figures-0.11.md) on one machine are here. The table gives the worst run, and bold figures miss.
A cause with a figure was measured. The others are our reading.

## Versions

Commit 00e9ef5e counts as 0.10.0. `fourier-10` and cluster version 8 are this release's only new ones, and are now closed.
`AsIn10` gives `fourier-9`'s bytes, which were compared with that commit's for 16 recipes and 1,094 searches. After the work on speed, only the tests' recipes and the upgrades were compared again.

## Every target

| Target | Reached | Why it was missed |
|---|---|---|
| **Known losses and wrong answers** | | |
| The 18 scripts of known bugs pass | All at 68b236d1. At ee39a7b4, 17 side by side, and the last alone | A bridge that is killed while it lags loses frames that it has not yet written |
| None stays without an attempt | Four kinds stay, in [the known issues](../docs/known-issues.md) | The frames cannot show [a guess to be wrong](guesses.md), a retake or [an ignored trigger](ignored-triggers.md). The only cure for publications' numbers was worse |
| **[The simulator](simulator.md) and CI** | | |
| A minute of 12 nodes in 10 s of a core | 8.7 s with 12 scans, and **15.9** with 30 | It runs the real nodes and engine. The cores were crowded |
| It finds 15 of 20 earlier bugs | **Not tried.** Of five safeguards that its authors took out, it missed one | It takes hundreds of seeds for each bug |
| 10,000 seeds pass on the final code | **610 ran just before its last fix**, with CI's 300, and some 3,000 on earlier commits. [Two failed](simulator-finds.md), by faults of the judge and of the simulated operator | They take about 55 core-hours |
| System tests move to it | **12 cases**. A blocking test now moves with one line | Each must first be seen to fail without its feature |
| CI takes 20 minutes, and passes three times in a row | 19.5 minutes at 235cd4f2, **without the installing**. It passed there, and [had failed by chance](steady-tests.md) in most runs before. The next run found [a rare bug](bugs/upkeep/manifest-with-one-copy-in-the-archive.md), now mended. **Three in a row were not run** | Some 2,000 tests still start processes |
| **The tail, on 64 workers, in seconds** | | [What each waits for](where-the-time-goes.md#the-fifth-question) |
| Half a turn: 1.5 | **1.97**. 0.10.0 took 3.99, and Dask 16.25 | Closing takes 0.8 s, and the last worker 0.35 more |
| Its first look: 0.5 | **0.97**. 0.10.0 took 3.84 | The centre comes after 0.3 s |
| Other first looks: 1 | Met for a full turn, 1,500 angles and golden angles. Interlaced **1.34**, phase **2.36**, a half acquisition **4.93** | Sums that lag behind their frames |
| 1,500 angles; interlaced passes: 2.5 | 2.15; 2.30 | |
| A full turn; phase retrieval: 2.5 | **2.74**, in one run of three; **4.95**, and mostly 3 to 3.7 | Closing, and the phase scan's sums |
| Golden angles; flats last: 4.5 | **4.57**, in one run of four; **6.58** | All their slices cross the link after the last frame. With flats last, all sums come then too |
| A half acquisition: 7 | **15.67**. It was 42 | 12 to 14 GB are left for the link, since its centre comes late |
| A re-run: 5 | **8.41**. It was 22 | All its sums, and 4 GB for the link |
| Acknowledgements at p99: 0.3 | **0.62** | A body, two synced copies and a record take 0.18 s in the mean, on virtual machines |
| In hand, for a quarter scan: 1 after the tail | **1.44**. It was 2.94 | The reader shares the cores, and drawn streaks take a fifth longer to decode |
| 6 GB of slices | 5.9 | |
| A small scan beside a large one loses 0.5 | Scaled, three of four do. **The fourth took 8.8** | Probably the queue's rule that the large one loses at most 2 s |
| The recipes stream at 64% of the workers' time | **Not measured** | |
| **One server** | | [Fans](fans.md), [the stores](cpu-of-the-stores.md) |
| Tail 3.5 s; first look 0.7; no growing backlog | **8.86; 2.86; it grows by 0.5 s** | The cores are full, so the sums lag |
| Half of the core-seconds: workers 230, stores 130 | **7% less: 459 and 211** | Fans saved a tenth, and the wider kernel took some back. All small savings of the stores come to a fifth |
| `up` with no flags accepts the scan, near the best layout | It does, with a tail of 5.7 s in one run | |
| Phase retrieval in 6 s, a half acquisition in 15 | **21.3**, and 8.5 and 10.4 once the machine was warm. The half acquisition was **refused** | The cores are full. Its data needs 74 GB, and the benchmark's memory had 50 |
| `reconstruct` and `submit` gain alike, beside ducc0 | At a 30th of the size, a third quicker and **no quicker**. ducc0 was **not run** | |
| Nothing is slower than in 0.10.0 | Exports and views hold. **Sweeps, previews, a small `reconstruct` and a slow series** are up to a fifth slower. A worker takes 8.4 GB, from 5.4 | Not profiled |
| **Sick nodes** | | [The runs](grey-faults.md) |
| The seven faults cost at most 3 s, in three runs of three | Four kinds do. A slow disk under etcd's leader held frames for **4.7 s**, unnamed. A sick rack's tail was **3.8** against 3.7 | The lead moves after 1 to 2.5 s, and waiting frames take 2 more |
| So does every other fault | Single runs. A trickle that moves costs **12 s**, and one at the very end **5.6**. The checker's sick machine and rack **fail their limits**, outside CI | A path must be seen to be slow, each time anew |
| Serving after a power cut, without one machine | **It needs the operator**, and health names the command | [Three members cannot](sick-leaders.md#after-a-power-cut-three-members-cannot-do-without-one), with the promises on old disks |
| Repeated transfers stay under 2% | Met in sound clusters. **27%** when all stores stall | Probably the client gives up silent requests |
| **The facility** | | [The leader](a-full-leader.md) |
| The leader, idle under 1,000 workers: 0.2 cores | **0.37**. It was 0.6 | Every worker still reports to it. Crews are not built |
| At 10 GB/s: 0.4 cores; 2,000 workers; real bytes | **It is full at 1.3 GB/s**, with 0.79 cores, and twice that did not end. The others were **not run** | Its one thread handles every task and result |
| A lost rack costs 5 s, and frames wait 3 | At 1.3 GB/s, tails of **14.2** against 3.8, and **7.1** | Not traced. The leader has little room before the loss |
| A restart: it leads in 3 s, and has all in 10 | 2.2; 4.3 | |
| 200 volumes a second: 0.3 cores | **0.82**. It was 0.96 | Each volume is scheduled as a scan |
| A loaded series: tails of 2 s, catching up in 5 | At a quarter of the rate, 1.4 and **8** | The same |
| [One rule for the queue](one-queue.md), which delays nobody | Built. Later scans can cost **3.4 s** with short memory, and **2.9** after a stall of all stores, against 2 | Each has an expected failure |
| `checker overload`; `checker day --periods 42` | Four resources pass, and **stores fail** at the earlier pace. The day **has not passed** | Ledger members and the leader grow by 13 kB a scan |
| **Corrections** | | [Steps](steps.md), [geometry](geometry.md), [helices](helix.md) |
| All are built, and hard samples score 0.12 | 0.09 to 0.10 | |
| On an eighth, each adds under 1 s to a tail of 1.3 | A lens: 1.49. Shifts **10.3**, a helix **8.6**, beam hardening **5.7**. With all flats first and the centre given, the first two take under 0.8 | They wait for their closing flats. Fitting those gave tails of 4.0, 3.4 and 1.4 s, but [broke the bound on errors](steps.md#the-fit-missed-the-flats-noise) |
| Sorting adds under 4 s | **8.05** | It needs whole sinograms, so all sums come last |
| **The daily work** | | |
| Many scans, notebooks, Bluesky, [expiry and usage](expiry-and-usage.md) | Built. 50 small scans were re-run in 10 s, and exported in 18 | `watch` has no `--stack` or `--same-range`, which need scans that are yet to come |
| **The manual and the machinery** | | |
| 35,000 words | **43,000**, from 93,000. Some 30,000 more stand beside the code | [No large cut was left](manual.md) that loses nothing |
| No more than 92,500 lines | **102,600** | What went was smaller than the corrections, the acquisitions and the judging of leaders |
| One server; no circles in `model/`; the replaced mechanisms go | Done | |
| Code for nodes before 0.10.0 goes | **It stays** | An outside script still goes back to 0.9.0 |
| **[The outside check](outside-checks-0.11.md) and [the release](release-0.11.md)** | | |
| A record is held to the promises | 1,820 scans under 203 faults. Nothing was lost or wrong | |
| No check is weaker, but for three decisions | [**Some are**](review-of-changed-checks.md): the misses of the queue and of sick nodes, two limits, and folders of several scans | They are open bugs, or have an upgrade step |
| The scripts of fixed bugs pass | All 367 ran, on two commits, and **12 failed** at first. Ten then passed, as copies or on quieter cores | [The causes](release-0.11.md#scripts-that-failed) |
| 50 fault seeds pass | **13 ran, and three failed** the time for repair on crowded cores. Two of those passed on seven quiet ones, and the third after a fix | 100 open scans fill the leader. It takes 70 ms to accept one then, where 0.10.0 took 15 |
| Upgrades, earlier data, the demo, a wheel and a git URL | They work | |
| Three versions in turn, scaled | b05c6ae 32.9 s, 0.10.0 1.18, and this release 0.78 | |

What went: the guessing about senders, the writing of layers, the separate hedges, the rules of passing, the second HTTP server, one of two estimators of ignored triggers, the guesses about a folder's other scans, and the test of fitted flats.
No rule of the centre's search or the report did more harm than good on the fixed set, so those stayed.

## Next

1. Make the leader cheaper, by crews. It sets the facility's rate, the series' rate and the fault seeds' failures.
2. Sum a scan before its flats are all in. That would shorten flats last, shifts, helices and beam hardening.
3. Find a half acquisition's centre sooner.
4. Move more tests to the simulator.

## What is not verified

- The full-size figures are mostly of 68b236d1. Later fixes changed the sharing of the link, and only four cases ran again. Each change's own gain is mostly from single runs on crowded cores.
- Whether 78288747 has a shorter ordinary tail than the release. It had in two runs beside 24867c45.
- The outside record leaves out sustained overload, upgrades, a lost rack, shifts, lenses, and acquisitions through a restore. It does not show that warm re-runs used kept bands.
- Most scripts of fixed bugs, and the loaded upgrade, ran before the last changes to the queue, the link and the engine. That upgrade had no sweeps and no SQLite ledger.
- After the mends of tests that failed by chance, each test had run only a few times. One that fails once in a hundred runs was probably missed. The bridge's tests of stopping fail if their own process stands still for a second.
- Most tests that start processes ran fewer than 20 times, and several were not seen to fail. The reader of changed checks did not read new files of tests.
- No outsider has tried to break the changes to the centre's search, or the simulator. The rules for triggers were tuned on the scans that judge them.
- The manual's steps for systemd, TLS, S3, wrong disks and the bridges were compared with the earlier text, and not run again by hand.
- Seen and left: two rows of the pin get a false note that the sample is wider than the view, and a re-run of a deleted original gets a misleading message.
- By reading only: a frame that names no acquisition and is sent after a handover may be left out by a rebuild, without a word, once its receipt is gone.
- No real detector, no processor with AVX-512 in the timings, and no real files of TOMCAT, 1-ID, BLISS or ESS. No real moving or helical scan has checked the signs of NXtomo's and tomoscan's records.
- That a seed repeats on another processor was checked only by switching features off.
