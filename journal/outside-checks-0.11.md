# Outside checks of 0.11.0

A model that had written none of the code did the checks in the first four sections. Most clusters had three to five cores, on a machine that other work kept full.
**No acknowledged frame was lost, and no slice was wrong.** It found two bugs, which are fixed, and some missed times.

## The record

The recorder shares no code with `checker/`. It runs a cluster in network namespaces, and writes down each request and its answer while nodes fail.
Rules then judge that record, and `slicefarm reconstruct` gives the right bytes. It already had rules for 134 of the 445 promises that were listed for 0.9.0, many only in part.

| Promise | Judged by the record |
|---|---|
| The brief's first four: two copies; once, with the right bytes; final only when whole; seen stays | Yes |
| The brief's fifth: refusals, and no delay | Only that a refusal is explicit, and that deadlines are met without faults |
| The brief's 60 s at 800 MB/s, and no idle CPU | No |
| [Always](../docs/promises.md#always): frames, slices, scans, re-runs, series, views, events, archiving, groups | Yes, but for `fair_shares` and a ledger that goes back |
| On the disks; a lost rack; two lost disks; joining and leaving | Yes, but for `stores_can_rebuild` and upgrades. None of these runs drew a lost rack |
| When one machine fails | Takeovers, reads and health, in one run |
| When one machine or rack is sick | That nothing is lost, that etcd's lead moves, and that it recovers. [Other runs](grey-faults.md#three-runs-on-one-commit) have the times |
| Under overload; over a day; files, bridges, exports and upgrades | No |

These are new since 0.9.0, with the work that was added for them.

| Promise | Tried with | Cases |
|---|---|---|
| No scan gets frames of two acquisitions, its status names the one, and that sender can finish it | Races of three, retakes, and one or two heirs while the first sender still sends | 159 scans |
| A handover happens once, only to an heir that has compared every frame, and shuts out the earlier sender | The same | 81 handovers |
| Slices have the winners' bytes | Scans in which up to every request has a rival; rival acquisitions | 849 and 1,981 reads |
| So do warm re-runs | Re-runs within 5 s of the end, most of them after rival frames. It was not checked that the workers used kept bands | 652 reads |
| Corrections give the bytes of `reconstruct` | Steps of each stage; helices; beam hardening and sorting | 1,455, 834 and 713 reads |
| A packed slice has the same pixels, for a reader that draws no streaks | Plain requests | 1,357 slices |
| Nothing expires early, unfinished or kept, and the rest does expire | Ages of 20 and 25 s, with many a `keep` at the last moment | 509 answers of 410, 152 kept scans, 105 that were due |

Sick nodes trickle at 50 or 200 kB/s, lose a fifth of their packets, or lose the large ones. Two old rules now follow the manual: a lender of flats may need darks, and a re-run fails if its series ends with less than a window.
Each new rule was shown to fail on a doctored record, in 24 of 24 cases. Two were missed at first, because no run had a case for them. The workload and one rule's condition were widened for that.
Shifts, lenses, and acquisitions through a restore or `rebuild` were not tried.

| Commit | Cluster and faults | Scans | Faults | Requests | Breaches |
|---|---|---|---|---|---|
| 68b236d1 | Sick nodes, briefly | 46 | 5 | 6,375 | None |
| 68b236d1 | Sick leaders, on etcd 3.5.30 | 215 | 22 | 19,401 | None |
| 68b236d1 | All kinds, with expiry | 204 | 21 | 15,180 | The steps |
| 68b236d1 | All kinds, in three racks, with TLS and disks that lose power | 123 | 23 | 13,349 | None |
| 0859fd8c | Sick leaders, with five members on etcd 3.5.16 | 125 | 21 | 13,409 | A recipe |
| 0859fd8c | No fault | 134 | 0 | 7,974 | None |
| 1296670e | All kinds, with expiry and a slow link | 240 | 24 | 15,302 | None |
| 1296670e | As in the fourth, and then two lost disks | 139 | 26 | 13,208 | None |
| 1296670e | One fault at a time | 111 | 5 | 11,818 | Two recipes |
| 1296670e | Sick leaders and kills, on etcd 3.5.30 | 193 | 10 | 12,479 | A recipe |
| **2feee660**, the final source | All kinds, with more corrections | 165 | 27 | 12,403 | A recipe |
| **2feee660** | All kinds, with expiry and stores beside the workers | 125 | 19 | 11,100 | None |

| Found | State |
|---|---|
| Every takeover [killed the processes of running steps](bugs/admission/takeover-kills-steps.md), and so failed their tasks | Fixed |
| The recipe of a scan with steps first has `"samples":10020`, and `10020.0` once it is loaded again | Left. The values are equal |

## Fault seeds

**Only 13 of the 50 seeds that were wanted ran, and 3 of them failed.** Seeds 0 to 7 ran at 68b236d1, seed 8 at 0859fd8c, and the rest at 2feee660. Those four passed, and two of them had the greedy group.

Seeds 1, 3 and 4 broke the time limit of `two_copies`: repair was not seen to end within 60 s. In seed 1 a read also took 5.3 s. No rule on data or bytes was broken.
In all three, the greedy group had its 100 scans open after a store was emptied. The leader's one thread was then full, and up to half of all requests timed out.
It took 1 to 2 s to give the cluster's status, and the checker's look at repair allows 1 s.

Half of that thread went into [a new cost of admission](bugs/admission/slow-detectors-make-admission-slow.md), which is fixed. **That was not enough.** These further runs were made to find the cause.

| Seed | 00e9ef5e, four cores | Before the fix, three or four | With it, four | With it, eight |
|---|---|---|---|---|
| 1 | Passed | Failed | Failed | Passed |
| 3 | Not run | Failed | Failed | **Failed** |
| 4 | Passed twice | Failed three times | Passed | Not run |

The leader of 00e9ef5e was about as busy, and in two of those runs 26 and 46% of the requests had no known outcome. What makes it pass was not found. No seed was tried on an idle machine.
Seeds 1 and 3 then ran once more at 773a6ff6, each with seven cores to itself on a less crowded machine, and kept every promise. That fits the cause, and does not undo their failures.

## The trials that move a lead

Reading found no way to lose data: Raft's election is safe whenever it begins, and reads go through the log. These were then tried on the real programs.

| Tried | Outcome |
|---|---|
| etcd 3.5.16 and 3.5.30, from Debian | Both take the message. With a sick leader, a frame waited for at most 0.6 and 1.5 s, in one run each |
| A sickness that follows the lead, with five members on 3.5.16 | It moved 15 times in 15, each within 1.8 s |
| A member is killed or paused just as one says that it is ending the lead, 11 times | Nothing was lost or stale |
| The new leading coordinator is killed, so that only the outrun one is left | It led again, and the tail was 3.8 s |
| The same for etcd's new leader | A frame waited 3.6 s, and the tail was 2.9 s |
| etcd's leader falls sick before a restarted member has its vote back | No frame was saved until up to 5 s after it had recovered. That is a second fault |

conda-forge's newest etcd was 3.4.16, which the ledger refuses. Mixed versions were not tried.

## Hedging

Since aa97ee38, a transfer that was long overtaken is hedged without a turn. That cannot change what is saved, but might multiply the traffic of frames that rightly wait.
So one client sent a live scan and a backlog to slow disks. It sent 1% more than the frames' bytes, with that commit and without it.

Stalls of all stores [do miss the promised 2%](grey-faults.md#three-runs-on-one-commit), also without that commit. Workers' fetches on a full link were not measured.

The outside script for sick nodes had a fault of its own: it never dropped outgoing packets, since `nft` refused its rule. The three runs of each fault have that mended. The run on 3.5.16 above does not.

## Senders and frames

A model that had not written [acquisitions](acquisitions.md) or [the wait for receipts](bugs/recovery/slow-disks-skip-receipts-and-marks.md) checked both.

| Found | Cause | Fix |
|---|---|---|
| Two files that begin alike both got frames into one scan, and both were refused. `test_of_two_files_that_start_together_one_gets_the_whole_scan` failed in 4 of 40 runs | They had one name. Before, the second had waited for the first to fall silent | A finished file's name also covers its last frame of each kind. It takes over the name of a file that ends otherwise only once the scan has stalled. None of 40 runs failed |
| All files with a blank first projection were one acquisition. A blank also let a file take over any program's scan, and hid a retake from `--follow` until its end | A blank was taken as evidence | The first projection that is not blank counts |

A digest of the whole file would tell any two apart, but would read each file twice before its first frame goes. So files that differed only in the middle still shared a name, [until that price was paid](bugs/clients/files-that-differ-in-the-middle.md).
The first fix also kept a follower from a scan that a plain `submit` had begun, until that stalled. Only two finished files can be told apart by their ends.

### What held

Two runs of the outside recorder had 270 scans and series, with kills, pauses, cuts, a second ledger member down and an emptied disk. One ran before the first fix and one after it.
It sends over plain HTTP, singly and in batches, and was given races, retakes and the step by which a sender resumes.

| Tried | Outcome |
|---|---|
| 49 races of two acquisitions through any stores, with names of 200 emoji, or with `/../` and `%2F` | Each had one winner, whose scan completed with the right bytes |
| 198 frames of a retake, for scans and series that were bound | None was added. One got 200, since the scan had that very frame |
| 8 stalled scans that were resumed by their status | It always had the sender's name, and no status lost or changed one |
| The client, `submit` and `simulate` of 0.10.0, on a cluster that 0.10.0 had begun | All work before `finalize`, and a `submit` resumes across it. After it they send new scans, but get 409 if they resume or share one, as the changelog says. The new `submit` finishes those |
| The status and the list, after archiving and a restart | They keep the acquisition |

The recorder was written for 0.9.0, and three of its rules no longer fit:

- It took any 409 `conflict` as proof that the slot was saved. The 194 refusals of an acquisition were judged apart, and each had an earlier frame of another.
- It called one re-run's failure wrong, whose series had ended with less than a window.
- It called one re-run's refusal wrong, whose lender had no darks. The manual states both.

The outside client, 8 new seeds of the simulator and 17 scripts of earlier bugs pass as they are. `lost_ledger_drops_unfinished_scans` declares its scan again in mid-scan, and so gets 409.
It passes once its kit names an `acquisition`, and so do three more scripts on `rebuild`. No restore was tried under load.

## Sick nodes, earlier

A model that had not written [the rules for cut-off stores and leaders](sick-nodes.md) checked them. No slice was wrong, and no frame was lost.

| Found | Cause | Fix |
|---|---|---|
| In the simulator, with 300 kB/s from each store to the others, all three took themselves for cut off. A scan that takes 46 s without that rule was unfinished after 150 s | The trial shared the full links. Each refusal ended writes that were still moving, and they were sent again | A copy whose bytes move counts as progress. The scan takes 46 s again |
| At cluster version 7, a leader that heard no store still led after 60 s | The earlier rule was gone, and appeals wait for version 8 | That rule holds until version 8 |
| When nodes lose each new leader in turn, the lead moves after 3, 3, 3, 7, 7, 17 and 17 s | A coordinator that has given way rests, even if the leader hears nobody | None. The rest is what keeps the lead from flapping, and it can reach five minutes |

## The queue, one server, expiry, helices and fans

Two models that had written none of it tried these on the real programs, on a crowded machine.

| Found | State |
|---|---|
| Closing flats behind drifting shifts or a helix made wide slices worse than none, by twice the photon noise and with no warning | Fixed, to a fiftieth of the noise. A change as faint as the flats' own noise is only fitted |
| A helix that lacked a run of projections had no warning of its wedge | Fixed |
| After a restore, `keep --undo` let a rebuilt scan expire at once | Fixed |
| `keep` was refused while a manifest was out of reach, and the scan then expired | Fixed |
| Under TLS, a large answer to `Connection: close` hung up 10 s late | Fixed |
| After a takeover on a full, slow link, later scans cost an accepted one 8 to 9 s | **Open.** It has an expected failure |

What held: three loaded upgrades from 00e9ef5e and back, with 555 scans and re-runs and six series, though many more were refused; the rounding's bound in about 450 scans; a cluster's bytes in 30; and 90 races of three senders, of which nine reached a handover.
Not tried: sweeps, phase retrieval and wide slices during an upgrade; followers or series in a handover; sick nodes that move a lead; and queues that lack memory.

One of them read the changed checks. Three had been weakened with no reason, and are mended. Two new fault runs with sick machines fail their time limits, and are expected failures. [The queue's](one-queue.md) changed checks are its decided conflicts, but for a limit on forecasts that rose from 5 to 15.
