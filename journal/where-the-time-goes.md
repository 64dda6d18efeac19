# Where the time goes at full size

## The question

On one machine, a 21st of the ordinary scan has a tail of 0.86 s. At full size it is 2.8 s, and one machine cannot show why, since its cores and links are all alike.
**Which steps hold the other 2 s, are the machines busy or waiting meanwhile, and why are the last workers last?** The answer decides what is made quicker first.

The targets are stated for [the manual's layout](../docs/performance.md#method), so that is the smallest cluster that answers it: three ordinary scans, and one of each slower recipe.

## Method

The code is that of c88c1e2a, with one change: results of a scan that is opened twice were not held back for a second. That wait is a bug of its own.
The layout has 64 workers and 32 stores of two cores each, TLS, synced virtual disks, and a link that the network caps at 1 GB/s each way. Rounding is at 1e-4. Every slice of every run had the reference's digest.

```sh
python -m benchmarks.machines.suite ... --cases ordinary ordinary-phase ordinary-interlaced ordinary-rerun ordinary-full-turn ordinary --repeats 1
python -m benchmarks.machines.suite ... --cases ordinary --repeats 1 --turn-deg 360 --off-middle 900    # a half acquisition
python -m benchmarks.phases LOGS/CASE-SEED/run.json
```

Steps are timed by the workers' own logs. The shares of the cores come from each kernel's counters, which are read four times a second.
The machines are virtual, and their speeds differ fourfold, from 51 to 247 GUPS. Their traffic goes through tunnels, which cost more CPU than a real network would.

**The limit** is derived, for today's engine and rounding on quick cores. It is 0.16 s to bring the last frame to two disks, as measured here in the mean, and then the longer of two things that can overlap:
the closing work of 16 rows on each of 128 cores, and the bytes that cannot cross the link before the last frame. Those two were measured for one row of each recipe.

## The table

Times are seconds from when the last frame was due. Three figures say when **half** of the workers had ended a step, when **90%** had, and when the **last** one had.

| | Ordinary, run 1 | Run 2 | Run 3 | Full turn | Phase retrieval | Four interlaced passes | Half acquisition |
|---|---|---|---|---|---|---|---|
| **Tail** | **3.55** | **4.37** | **3.81** | **6.49** | **11.8** | **9.83** | **42.2** |
| **The limit** | 0.9 | 0.9 | 0.9 | 1.5 | 0.9 | 7.6 | 30 |
| Its closing; its link | 0.5; 0.7 | 0.5; 0.7 | 0.5; 0.7 | 0.8; 1.3 | 0.7; 0.6 | 0.8; 7.4 | 3.1; 30 |
| First look | 2.71 | 2.22 | 1.44 | 2.32 | 5.71 | 2.73 | 3.77 |
| An acknowledgement: typical; slowest 1% | 0.24; 0.97 | 0.26; 0.99 | 0.27; 0.89 | 0.36; 1.32 | 0.25; 0.87 | 0.26; 1.07 | 0.32; 1.17 |
| All frames saved | 0.82 | 1.47 | 0.98 | 1.38 | 0.28 | 0.82 | 0.31 |
| Centre known | 1.21 | 0.98 | 0.66 | 1.11 | 1.02 | 0.85 | -5.5 |
| Fetched | 0.85, 0.86, 2.71 | 1.46, 1.48, 1.49 | 0.78, 0.81, 0.83 | 0.70, 4.91, 5.51 | 1.38, 5.29, 8.24 | 0.82, 0.85, 7.16 | 14.3, 35.6, 37.5 |
| Added | 1.20, 1.37, 2.71 | 1.69, 1.89, 2.22 | 1.09, 1.23, 1.51 | 1.27, 5.13, 5.68 | 5.00, 7.69, 9.78 | 1.33, 1.70, 8.04 | 21.7, 36.5, 38.5 |
| Closed and packed | 2.22, 2.79, 3.28 | 2.65, 3.46, 4.21 | 2.13, 2.89, 3.59 | 3.88, 5.43, 6.24 | 6.50, 9.06, 11.6 | 6.38, 8.20, 9.60 | 36.5, 39.8, 40.4 |
| Stored | 2.37, 2.84, 3.33 | 2.75, 3.50, 4.25 | 2.19, 2.92, 3.70 | 4.54, 5.58, 6.39 | 7.23, 9.79, 11.6 | 7.75, 8.63, 9.75 | 38.6, 41.1, 42.1 |
| The long tail, from 90% to the last | 0.49 | 0.75 | 0.78 | 0.81 | 1.83 | 1.12 | 1.02 |
| Workers' cores up to the 90%: computing | 38% | 30% | 36% | 39% | 25% | 31% | 38% |
| Sending and receiving, in the tunnels | 14% | 14% | 14% | 15% | 15% | 15% | 15% |
| Taken by the host | 8% | 11% | 11% | 14% | 11% | 13% | 13% |
| Waiting. None of it is for a disk | 40% | 45% | 39% | 32% | 50% | 41% | 34% |
| Stores' cores: working; tunnels; waiting for the disk; idle | 14; 21; 3; 49% | 11; 18; 2; 56% | 12; 20; 3; 52% | 13; 24; 2; 43% | 12; 20; 3; 51% | 11; 27; 2; 46% | 11; 25; 3; 45% |
| GB after the last frame: fetched; returned | 0.5; 1.6 | Not told from its re-run | 0.6; 1.5 | 1.1; 4.8 | 11.8; 1.9 | 0.8; 8.9 | 7.5; 33.6 |
| Backups; updates that were repeated | 1; 0.1% | Not told from its re-run | 3; 0.6% | 57; 5% | 33; 16% | 10; 2% | 363; 61% |

A step's last worker may be one that got a backup, and so began late. The re-run after run 2 took 21.9 s, for 18 GB over the link: its limit is 18 s while it fetches its rows again.
During the ordinary scans, workers computed for 10% of the time, and were idle for 60 to 66%.

## What they waited for, and why the last were last

**An ordinary scan takes four times its limit, in three parts of similar size.**

| Part | Seconds | The machines | So |
|---|---|---|---|
| Until the last frames are saved and known | 0.8 to 1.5 | Workers wait. A frame takes 0.25 s typically, but the slowest of the last hundred sets the time. Its steps take 70, 100 and 110 ms in the mean: body, copies, record | Change how they coordinate: send bands before their records, and a late frame elsewhere sooner |
| Until the median worker has stored its rows | 1.2 to 1.6 | Workers are busy, with only 10 to 20% idle. Closing 32 rows takes them 1.0 to 1.1 s, which is over twice what the limit allows | Give each less to do: close less at the end, and in fewer calls |
| From the median worker to the last | 1.0 to 1.5 | The others are idle | Spread the work: see the next paragraph |

**The last workers had more work, or were slower, and none had a fault.** Rows are dealt in bundles of 16, so a worker has 16, 32 or 48. With 48, one of its two cores closes two bundles in a row.
Ten of the twelve last workers in the three runs had 48 rows. The other two had 32, and one of those ran at a third of the usual speed. So deal rows in smaller steps, by each worker's speed at closing.

| Recipe | What holds it up | So |
|---|---|---|
| A full turn | The link. 4.8 GB were left at the last frame, of 24.6. Workers that waited for it looked late, and their 57 backups were the last to end | Round by the noise. Back up nobody who only waits for the link |
| Phase retrieval | The plan gives 74 rows each to fewer than half of the workers, to spare the link their margins. The median one ended its sums 5 s late, while the others idled. Backups then fetched 12 GB more | Cheaper margins, so that all workers can take part; a cheaper sum |
| Interlaced passes | The link, with 8.9 GB left. It is within a third of its limit, so only fewer bytes help | Round by the noise, and smooth the change between the flats |
| A half acquisition | The link, with 33.6 GB left. 363 backups then repeated 61% of the updates, and fetched 7.5 GB. **Waiting made more work** | Sectors and rounding by the noise; the same rule for backups |

## Wrong guesses

- The design took most of the 2 s for unequal machines. They explain about a third of the tail at most, together with the size of a bundle.
- The stores were suspected of lacking CPU or disk. They are idle for half of the tail, and wait for their disks for 3% of it.
- These tails are longer than the 2.5 to 2.8 s of 0.9.0. The two were not timed in turn or on the same machines, and the host took 8 to 15% of the cores here. So this table does not show how much of that the fixes since then have cost.

## The second question

Rounding by the noise, pending frames, kept bands, finer dealing, half acquisitions in sectors and the one judge of paths were each measured on a few cores, or in a model.
**Do their gains hold on unequal machines behind a real link, and does any of them misjudge a sound cluster of this size?** The layout is the same, with one run of each recipe.

The code is that of 4e7751e6, which lacks the later changes to phase retrieval, the early search and the judging of queued workers. Rounding follows the noise unless it is marked. Every slice had the reference's digest.
The machines were not those of the first table, so the two are not timed in turn.

| Seconds | Ordinary | Again | At 1e-4 | Full turn | Phase retrieval | Interlaced | Half acquisition |
|---|---|---|---|---|---|---|---|
| **Tail** | **2.73** | **3.25** | **2.64** | **3.41** | **7.79** | **3.89** | **21.0** |
| First look | 1.32 | 1.77 | 0.83 | 1.26 | 4.00 | 1.32 | 4.69 |
| An acknowledgement: slowest 1% | 0.90 | 0.75 | 0.60 | 0.69 | 0.81 | 0.72 | 0.77 |
| Half of the workers have heard of all frames | 0.19 | 0.53 | 0.17 | 0.41 | 0.15 | 0.49 | 0.12 |
| Centre known | 0.64 | 0.85 | 0.50 | 0.48 | 1.65 | 0.40 | -7.7 |
| Added: half of them; the last | 0.46; 1.28 | 0.75; 3.03 | 0.48; 2.47 | 0.70; 3.17 | 3.75; 5.49 | 0.74; 1.00 | 14.8; 19.0 |
| Stored: half of them; the last | 1.43; 2.46 | 1.80; 2.80 | 1.32; 2.49 | 2.18; 3.27 | 5.54; 7.56 | 2.31; 3.75 | 18.0; 20.8 |
| GB fetched; returned | 16.1; 5.9 | Not told from its re-run | 16.6; 12.4 | 16.4; 11.5 | 32.5; 5.2 | 16.1; 5.9 | 18.9; 27.9 |
| Backups; updates that were repeated | 0 | Not told from its re-run | 17; 2.8% | 8; 1.2% | 35; 9.6% | 0 | 217; 35% |

The re-run took 10.9 s, and fetched about 1 GB.

- **The wait for the last frames has halved, and the rest stands.** The median worker still takes 0.7 to 1 s from the centre to its last slice, and the last one a second more.
- **Rounding bought an ordinary scan no time**, as the design had found. It halves its bytes. The other recipes were not run at 1e-4, so its share of their gain is not known at this size.
- **Backups still come too late to help.** They begin about 2 s into a tail that ends at 2.6. Beside a full link they still repeated a third of a half acquisition's work.
- A half acquisition's sums begin again once its centre is known, 7.7 s before the end. 19 GB were left to return at the last frame, of which [its late corrections](one-sum.md) are a large part.
- Interlaced passes no longer wait for the link, but for their closing, which takes 1.5 s.

## The third question

Flats last, golden angles and 1,500 angles have not run at full size since 0.9.0, nor have phase retrieval's narrower margins and the early search. On one machine the link does not decide how many workers a phase scan gets.
**Which step holds each of these behind a real link?** The layout is the same, with one run of each.

The code is that of 78288747, and rounding follows the noise. Every slice had the reference's digest.

| Seconds | Ordinary | Again | Phase retrieval | Flats last, plain | 1,500 angles | Golden, plain |
|---|---|---|---|---|---|---|
| **Tail** | **3.22** | **3.52** | **6.78** | **7.14** | **4.62** | **4.60** |
| First look | 1.12 | 1.41 | 2.82 | 3.26 | 1.46 | 0.82 |
| An acknowledgement: slowest 1% | 1.00 | 0.94 | 1.18 | 0.89 | 0.93 | 0.93 |
| Added: half of them; the last | 0.69; 3.04 | 0.64; 3.28 | 2.42; 7.35 | 3.61; 5.78 | 0.72; 0.97 | 0.39; 0.62 |
| Stored: half of them; the last | 1.80; 3.16 | 1.67; 3.33 | 3.99; 6.59 | 5.18; 6.95 | 2.60; 4.41 | 4.31; 4.53 |
| GB fetched; returned | 16.5; 5.9 | Not told from its re-run | 27.6; 5.2 | 17.0; 4.0 | 6.6; 6.9 | 16.4; 3.6 |
| Backups | 12 | 6 | 15 | 0 | 0 | 50 |

The re-run took 9.3 s. Golden angles wait for the link alone, 1,500 angles for their closing, and flats last for their sums. In the ordinary scans the last to end were backups.

## The fourth question

Fans, a shorter closing, drawn streaks, backups that go by a worker's own pace, the balance of re-runs, the queue's one rule and the judging of leaders' networks were each measured on a few crowded cores, or in a model.
**Do their gains hold on unequal machines behind a real link, and does any lead move in a sound cluster whose network is full?** The layout is the same, with one run of each recipe.

The code is that of 24867c45, and rounding follows the noise. Every slice had the reference's digest, and no lead moved.

| Seconds | Ordinary | Again | Full turn | Phase | 1,500 angles | Interlaced | Half acquisition | Flats last, plain | Golden, plain |
|---|---|---|---|---|---|---|---|---|---|
| **Tail** | **2.84** | **2.89** | **3.62** | **3.87** | **3.34** | **3.49** | **20.3** | **7.24** | **5.17** |
| First look | 1.59 | 1.09 | 2.04 | 1.64 | 1.10 | 1.83 | 6.96 | 2.96 | 0.80 |
| An acknowledgement: slowest 1% | 1.53 | 1.80 | 1.35 | 0.90 | 1.27 | 1.39 | 0.98 | 1.06 | 1.48 |
| Added: half of them; the last | 1.04; 1.26 | 0.65; 0.92 | 1.22; 1.86 | 1.41; 1.99 | 0.63; 0.95 | 1.39; 1.72 | 5.60; 11.8 | 3.85; 6.83 | 0.30; 0.49 |
| Stored: half of them; the last | 2.03; 2.67 | 1.63; 2.68 | 2.63; 3.45 | 3.00; 3.73 | 1.85; 3.09 | 2.59; 3.38 | 15.4; 20.2 | 5.57; 7.07 | 4.04; 5.05 |
| Backups | 0 | 1 | 12 | 16 | 0 | 0 | 24 | 5 | 0 |

The re-run took 8.6 s. A half acquisition still returned 23.6 GB, and repeated 23% of its updates.
**One run at 1e-4 had a growing backlog of frames, acknowledgements of up to 8.9 s and a tail of 6.8 s.** Its cause is not known.

The slow acknowledgements looked like the cost of [fewer hedges](one-judge-of-paths.md). So three versions then took two turns each on the same machines, with the ordinary scan:

| | 78288747 | 24867c45 with the earlier hedges | 24867c45 |
|---|---|---|---|
| Tail, s | 2.32, 2.35 | 3.06, 3.52 | 2.85, 2.45 |
| First look, s | 1.20, 0.89 | 1.57, 1.33 | 1.00, 1.91 |
| An acknowledgement: slowest 1%, s | 0.86, 0.97 | 1.08, 0.91 | 0.91, 0.81 |
| Stored by 90% of the workers, s | 1.93, 1.94 | 2.39, 2.51 | 2.40, 2.13 |
| Workers' core-seconds | 525, 540 | 487, 517 | 515, 499 |

- **That guess was wrong.** In turn, the acknowledgements are alike, so the machines had been slower earlier.
- **The ordinary scan has gained nothing, and was slower in all six runs than the earlier commit in its two.** The cause is not known. Suspect the search, which now ends later on busy cores, and the longer closing of the slowest workers.
- The earlier commit took 3.2 and 3.5 s on the third question's machines. So a gain of under a second between two tables says nothing. Only phase retrieval and 1,500 angles moved by more.

## The fifth question

The release's targets are stated for this layout, as the worst of three runs, and most recipes have only had single runs of earlier commits.
**What are the release's figures, and how do they compare with 00e9ef5e and Dask in turn on the same machines?** One machine cannot show what unequal machines and a real link add.

All 54 runs were on one set of machines, within 75 minutes, and every slice had the reference's digest. [The manual](../docs/performance.md#the-kestrel-scan-on-64-workers) has them, for 68b236d1.
These machines were quicker than those of the fourth question, with nearly the same code. So the shorter tails are not a gain over that table, and only the runs in turn compare versions.

- **The ordinary tail is 1.5 to 2.0 s, against 2.6 to 4.0 for 00e9ef5e.** The CPU is the same. At 1e-4 it is 1.8 to 2.6 s, so the rounding buys that scan little time.
- The rounding about halves the tails that wait for the link: golden angles, interlaced passes and half acquisitions. Those runs at 1e-4 are single, and came when the hosts were busier.
- No run at 1e-4 fell behind its frames, in eleven. 78288747 was not timed again, so whether it is quicker than the release is still open.

| Recipe | What is left after the last frame | So the target needs |
|---|---|---|
| Ordinary | In one run: 0.25 s until the centre, 0.8 more for the median worker's closing, and 0.35 more for the last | A cheaper closing |
| Phase retrieval | In one run, sums end at 1.0 s, and closing takes 1.2 more. The last worker is 0.7 s behind the median | Cheaper sums and closing |
| Golden angles | All 3.6 GB of its slices, over a link of 1 GB/s | Fewer bytes. It is within a fifth of that limit |
| Flats last | All its sums, and then 4.0 GB | Sums that begin before the flats |
| A half acquisition | 12 to 14 GB of its 23 | Its centre sooner than 10 s before the end, and fewer bytes |
| A re-run | All its sums, and 4 GB | Cheaper sums |

Later fixes changed how the link is shared, so 492f476f then had single runs: ordinary 1.95, golden angles 4.39, a half acquisition 15.63, and a killed leader 3.08 s.
Its first phase scan took **4.95 s**, and fetched 2.4 GB again. In turn it then took 3.65 and 3.16, against 3.64 and 3.11 for 68b236d1, so that was probably not the change.

The first run of 00e9ef5e never began. Its benchmark has other paths for the machines' meetings, and one machine ran ahead. Its copy was given today's paths.
