# Readers starved on a crowded machine, for scans that gained nothing

Found by the fault campaign, seed 2, on three cores of a machine with a load of 110 to 170. It is a regression since 0.7.0, from [the fix for starved stores](../upkeep/starved-stores-collapse.md). The shares below were later [replaced by turns at the gate](../../bulk-path.md#one-queue).

**How it showed.** With one store stopped, most reads timed out for a minute, while frames were saved in 0.5 s. That broke `spare_node_can_go` and `frames_read_back`.

**Cause.** Readers got 3% of a store's CPU time if its loop was late, was running or ready to run for half the time, and had any work for a scan. Waiting for a crowded core counts as ready to run.
So three frames a second made a store 67% occupied, as much as 13 do under a quota that they nearly use up. Nothing asked whether a scan suffered.

**Fix.** A store counts the frames that keep their scan's pace: at most 0.5 s later or 1 s sooner than the first that it saw implies. Readers get half its CPU time if such frames came in the last 3 s,
no others did, the gate held nothing back, and at most 32 readers waited. Otherwise they get 3%, as before. Scrubbing is unchanged.

## Measurements

All are of real processes on that machine, with one to four runs a cell. Readers fetch small slices, and give up after 2 s.

- **Crowded:** three stores share a core with 16 busy loops, each in its own session. A scan sends 10 frames a second for 12 s, and six readers each ask up to five times a second. The scan took 12.0 to 12.8 s in every row.
- **Starved:** the stores share 150 ms of CPU a second, and a scan sends 38 frames a second for 8 s over eight connections. Alone it took 8.1 to 8.7 s.

| Readers get | Crowded: reads served | Timed out | Starved: the scan beside 20 reads a second | Beside 100 readers who never pause |
|---|---|---|---|---|
| All they ask (0.7.0) | 346 | 0 | | |
| All they ask (the share switched off) | 334 | 0 | 11.6 s | 35 s |
| 3% (before) | 10 to 59 | 25 to 30 | 8.2 to 9.2 s | 8.1 to 10.5 s |
| 3% only while the gate holds back | 372 | 0 | 11.3 s | |
| 3% only while frames are late or workers are served | 49 | 21 | 8.3 s | 8.4 s |
| 3% only while frames are late | 370 | 0 | 8.6 s | 8.7 s |
| The same, and for 10 s after the loop was 95% occupied | 60 to 354 | 0 to 25 | 9.1 s | 10.3 s |
| Half while frames keep their pace (**chosen**) | 170 to 179 | 3 to 9 | 8.5 to 8.7 s | 8.3 to 9.5 s |

**What failed.** The gate holds nothing back from a sender with few connections, however late that is. Workers fetch bands all through a scan, so their traffic shows no need.
Going by frames alone did best here, but one punctual trickle would then let readers take any amount from the workers of other scans. A guard on the loop's occupancy was set off by six readers.

**Cost.** On a strained store, a scan can slip by 0.5 s before readers yield, or 1.5 s if its first frame was late. While frames keep their pace, readers can take up to half of the CPU from workers' requests.
Starved re-runs beside a trickle and 100 readers took 1.6 to 2.5 s, against 1.8 to 3.0 before. That was not timed with a few readers. Each store wakes once more a second.

**The checks afterwards.** Seed 6 kept every promise. Seed 2 kept the two that it had broken, but broke `readable_with_one_down` with 6.0 s, whose cause was not traced. The load had fallen to between 55 and 130, and seed 2 stopped another store, so neither proves the fix.
`overload --scarce stores` fails with and without it. Its one pair differed by 3.69 s with the fix, and by 1.79 s in a run with a rush of 16 s. Without it, that was 1.66 s under less load, and 3.56 s on a980d6d. So a cost there is neither shown nor ruled out.

**Left.** A store cannot tell a detector that it slows from one that is slow, has paused, or runs ahead. Readers then still get 3%, as they do of a store that serves only workers.
The sender would have to say how many frames it has waiting. Even with half, the oldest of several readers can time out, since the newest goes first.

## A second attempt, left out

A detector that is slow by itself should leave a store with nothing to do. So readers also got half while no frame or copy was under way for over 30% of the last 3 s, unless the gate held back or a crowd waited.
Each row has two scans of 10 s for each rule, beside six readers, at a load of 200 to 280 (`readers_beside_slow_detectors`).

| Stores | Frames a second, and connections | Time with nothing under way | Reads served, before | With the rule | The scan took, before | With the rule |
|---|---|---|---|---|---|---|
| Crowded | 10 of a declared 20, over 8 | 39 to 50% | 51, 83 | 117, 122 | 10.1, 10.3 s | 10.1, 10.4 s |
| Crowded | 4 of a declared 20, over 8 | 71 to 78% | 93, 95 | 107, 140 | 10.2, 10.5 s | 10.1, 10.1 s |
| Crowded | 10, over 2 | 50 to 54% | 71, 95 | 151, 153 | 12.8, 13.6 s | 12.4, 13.1 s |
| Starved | 38, over 8 | 11 to 18% | 29, 49 | 35, 48 | 12.4, 14.2 s | 12.5, 13.3 s |
| Starved | 15, over 2 | 51 to 62% | 150, 162 | 184, 219 | 12.0, 12.3 s | 12.9, 15.6 s |
| Starved | 10, over 1 | 73 to 78% | 199, 207 | 209, 236 | 13.2, 14.9 s | 11.9, 13.8 s |

It helps readers, but it does not tell the two kinds apart. A sender with one or two connections that the stores do hold up leaves them as idle as a slow detector does, so readers would take more just when it is late.
Like runs differed by up to 5 s, so no harm could be ruled out. The code is unchanged, and the attempt cost nothing.

`overload --scarce stores` has since had 7.9 s for its pair, against 3.7. Two runs with the half share and two without did not end within 280 s at that load, so the cause is still unknown.

**Tests.** Those with `pace` or `keep_up` in their names in `tests/store/test_strain.py`, `test_a_detector_that_falls_behind_or_catches_up_does_not_keep_its_pace` and `test_only_a_frame_that_keeps_its_scans_pace_is_counted_as_timely`.
`test_readers_are_served_on_a_crowded_machine_beside_a_detector_that_is_slow_by_itself` is expected to fail.
