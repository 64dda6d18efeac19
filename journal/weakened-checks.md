# Sixteen checks that had been weakened

A model that read the history of 0.7.0 listed them as K1 to K16. Another, which had made none of those changes, gave these verdicts.
A third, which wrote none of the code, checked each against the rules, the tests and their history. It agrees with all sixteen, and finished K10 and K12.

| | What had changed | Verdict |
|---|---|---|
| K1 | `manifest_missing` was allowed near any cut, or if faults had hit any two stores. `watch` allowed any loss | **Replaced.** The first rule allowed the code never, but the manual gives it while no copy is in reach. Now both stores that the answer names must be hit at that time, or the archive if it names that. A cut counts only between such a store and a coordinator, and damage only until its repair. `watch` allows no loss. It cannot see faults, so it allows the code until its time is up |
| K2 | The probes got a thread of their own, and other calls still counted as answers | **Replaced.** The old figure [included the checker's own delays](fault-runs.md#seeds-28-62-and-171). Now only probes count, so other calls can no longer lower the figure. The limits are the same. [New connections](#probes-on-new-connections) were tried and withdrawn |
| K3 | `flip` spared packs without a blob, and never hit lines | **Replaced.** It was wrong to wait for the repair of what is no copy. The new kind `flip_lines` hits those files again, and lines in indexes and packs. The audit after it must find two sound copies of everything |
| K4 | The drain ignored packs without a blob, and the audit ignored undescribed bytes | **Replaced.** Such a pack is no copy, so `two_copies` was wrong to want two of it. But a comment left it to `no_orphans`, which never ran after a drain. It does now. Undescribed bytes fail a run unless their store crashed or its disk was hurt |
| K5 | Two copies of a slice may differ | **The old rule was wrong** once there were layers. Each copy must unpack to the digest in its name, which equal bytes never showed. `test_stored_slices.py` changes each byte in turn |
| K6 | A re-run's count of frames goes to 0 with its original | **The old rule was wrong**, since it demanded a count of frames that are gone. The rule allows only 0, only after the deletion was asked for, and demands it after the deletion |
| K7 | A day reads back 64 scans at a time | **Kept.** Every scan is still read, in the same time, and the usual day never reaches 64. Hundreds at once timed the checker's handshakes. That was not measured again |
| K8 | Workers get one BLAS thread, and forced cuts | **Not weaker** for BLAS: the `slicefarm` command sets the same. The worker's own choice of cuts now runs again, after the forced ones. These scans are too small for it to cut any, so its cuts meet faults in `tests/system/test_layers.py`. An outside comparison on b65906b also killed and paused workers and leaders behind a slow link. Six scans went in layers, and every slice that it compared was right |
| K9 | Admission lost its rule on the stores' CPU | **Back, in a narrower form.** Beside a scan that is still sending, frames may not wait over 2 s for the stores' CPU, unless all the work takes under 6 s, which must be accepted. Its test is `test_frames_queue_for_the_stores_cpu_beside_a_live_scan_only_if_all_is_soon_done`. `overload --scarce stores` now meets every deadline, with a worst tail of 10 s. It [still fails](#the-overload-checks-batch-of-nine), since only one of its three pairs can be compared |
| K10 | Bounds in the scheduler's tests | The 36 rows are **stricter** than the 40 of 0.5.0. The bound of 64 workers was never released: a team has 92 since layers, and the test now **demands that**, where it allowed 127. The same commit had turned a bound on every task into one on the largest. That is **replaced**: every worker has 32 rows, and only one share is split. The short scan's 0.3 s [was wrong](forecasts-and-short-scans.md) once no scan may take an earlier one's cores. 1.2 s is the least that this order allows. The stores' deleted rule [gained nothing](store-gate.md) |
| K11 | Two bridge cases stall, the window for the first cut moved, and 200 bytes became 480 | The bridge cases **were wrong**: a scan that lacks a projection gives the same stream. The window kept its width, and its end got an upper bound too. It records the code's choice, and proves no promise. The 480 is the range of bytes that a fuzzer changes, so it covers **more** |
| K12 | The export's memory test had one thread, the read lease's test waits longer, and two files left the sanitized run | The test with every thread is **restored**, with its bound of 16 slices. It peaks at about six. The lease's refusals keep their 50 ms, and only a write that must land waits longer. The two files stay out: nabu cannot load under the sanitizer, and `test_resampling.py` takes seven minutes of CPU there. Run once on a980d6d, it raised no report. 22 of its tests passed, and the property test ran out of its 300 s on crowded cores |
| K13 | Four promises got weaker after 0.5.0 | The miss for a full link is **gone** from the promises. The exception is K6. The need for spare processors is **still there**, since no limit in seconds holds without them. Readers now give way to scans. That they can still delay one on stores with far less than a core is **still weaker**, and a known issue |
| K14 | Promises that got weaker before 0.5.0 | The condition on clock rates is **gone**. The 6 s are for disks and stores, which the older promise's check never made short. The ten minutes of grace, the longer wait for a stall under overload, the 503 for a manifest out of reach and the misses on slow stores and disks are **still weaker**. The miss on slow stores has shrunk from any first burst to one in the first seconds after a limit is set. They are the product's behaviour, which no check can undo |
| K15 | `overload --scarce memory` hardly overloads | **Closed for memory.** That rush is reckoned from a timed batch, which can make it too light. It stays as it was. The new `--scarce sums` has the same cluster, and takes its rush from the workers' caps, so accepting all of it must miss deadlines. Its first run refused 77 of 162 scans, and [found a bug](bugs/admission/short-memory-makes-a-rush-late.md). Faults on separate machines are **still a gap**: none were available |
| K16 | Tests skip without root or a tool | **Not silent.** pytest runs with `-ra`, so each run ends with every skip and its reason |

## The overload check's batch of nine

`overload` times a batch of nine scans, and stopped with no verdict if one was refused. The model that [changed admission](bugs/admission/admission-misjudges-starved-stores.md) held that to be wrong
for `--scarce stores`. Another model, which wrote none of that change, judged it.

**The check was wrong there.** Those stores save a scan in about 5 s, so the nine take 45 s, or 68 s with a third of the stores lost. O6 obliges admission only under 6 s, and O1 forbids
what would pass 60 s after such a loss. So the check demanded what one promise does not give and another rules out.

| Proposal | Verdict |
|---|---|
| Offer a refused scan again, for every resource | Looser for the others, whose nine fit. It is done **for the stores alone**, and only for the large batch. All nine still run, and each refusal is judged |
| Time that batch from end to end | A cluster that idled between scans would get a lighter rush, and its refusals would look better founded. After a refusal, **only the time counts in which a frame was being saved**. On a recorded run that gave 46.9 s for 47.3. A batch with no refusal is timed as before |
| Compare only the lone and early scans that were both accepted | **Refused.** On the recorded run it would have compared one pair of three. A refused early scan still breaks `earlier_scans_undelayed`. A refused lone scan used to drop out unseen, and now breaks it too |

No limit, seed or other workload changed. The three lone scans are also more than O6 obliges those stores to take, so that rule can fail there with no scan delayed. Its message says which it was.
On today's admission two pairs are refused, so the expected failure of that run shows that O5 is unproven there, and not that it is broken.
The tests are `tests/checker/test_overload_batch.py` and `test_every_lone_scan_must_be_compared_with_its_twin`.

## The checker against that of 0.7.0

A model that wrote none of it read every change to the checker since 0.7.0. Each broken history in that release's `test_judge.py` is still found broken, and its `draw_plan` gives the digest that pins seeds 0 to 199.

One rule had become looser. On shared machines, one cut link counted the stores at both its ends as unheard, and so excused `manifest_missing`, although the leader can lose only one of them. Such a cut now excuses one copy.
Two things are allowed that 0.7.0 did not allow, both rightly: a link's 410 once its scan's deletion was asked for, and `manifest_missing` while one holder is behind a cut link and the other is hit too.

## Probes on new connections

In a first version, every probe opened a new connection, which no earlier rule had asked. At a load of about 110 on 32 cores, seed 8 then broke
`readable_with_one_down` with 5.07 s. The standby led after about 1.5 s. But a read, with its two handshakes, took up to 0.9 s before any fault, and an attempt
gets 1 s, so three attempts timed out. The record cannot tell the checker's share of that from the cluster's. The promise needs processors to spare,
so the probes keep their connections again, as in every release.

## New kinds

`unheard`, `foreign`, `bad_sector` and `flip_lines` come in a [sequel](../checker/README.md#the-sequel), as does acting on `can_lose` and `ready`.
A test pins the plans of seeds 0 to 199.

| Option | Verdict |
|---|---|
| Deal them with the other kinds | It changes every seed |
| Add them before the first audit | Their restarts could free what an earlier fault left stuck, and would give it more time |
| **A sequel after the audit, with scans of its own** | Chosen |
| With a spared node down, read every frame and slice | It took 27 to 60 s at a load of over 100 on 32 cores, while the cluster answered all along. One run failed so, at its 80th frame of a scan. The checker now reads a sample, and the audit still sees every copy |

A build whose `can_lose` is always 1 broke `spare_node_can_go`, as it should. One run each of `bad_sector`, `unheard` and `foreign` on a ledger member
also passed on 0.7.0, so they do not show that release's bugs of those kinds.

With `--histories`, two runs of the ledger's soak had 35 storms. They drew 10 forks, 8 backups, 9 written-off disks and 5 of a trial, and lost nothing.

## Promises that 0.8.0 narrows

- O9 was narrowed to scans that keep to their declared rate, and has been [restored](bugs/clients/fast-sender-loses-its-place.md).
- D5 and D16: after an upgrade, or in what may be a copy of the cluster, deleted scans stay in the archive until the operator confirms, since a copy of the cluster may need them.
- The known miss on slow disks is about 3 s, where 0.7.0 gave 2.4 s.
- A bridge's stop no longer ends after `--drain-s` during a fast Dectris series. That is [the cost of losing no image](bugs/bridges/dectris-stop-on-a-busy-link.md). A second signal still ends it.
- `expected_tail_s` and `time_left_s` are still "on the long side", but the manual adds that only the deadline is a bound. None was stated before, so this narrows only a generous reading.

A later comparison of all the manual with that of 0.7.0 found these too. Each is the cost of a fix, and its entry has the reason.

| Promise | Now |
|---|---|
| N9, H1 | A scan also fails if it [kills its workers](bugs/admission/rows-that-kill-workers.md), [needs a lost frame](bugs/upkeep/admission-ignores-the-archive.md) or [an engine that is gone](bugs/engine/half-published-scan-never-ends-after-an-upgrade.md). One that [cannot be loaded](bugs/engine/found-centre-off-detector.md) gets 500 |
| L2, L6, L8 | With two voters, [one old disk](bugs/recovery/trial-ledger-disk-wins.md) can make the ledger wait. [A foreign ledger](bugs/ledger/one-stale-ledger-disk-wins.md) raises its alarm only at a second machine's call, and most members need their right disks back |
| U6, U17 | After [a move to another mount point or host name](bugs/upkeep/snapshot-erases-archive.md), the archive's identity file must be emptied. A ledger member [changes its address](bugs/ledger/moved-ledger-crashes-the-others.md) only in a full stop |
| S11, S14 | A worker with [little memory](bugs/clients/overview-kills-workers.md) makes no preview, and a sketch [borrows only what is read in time](bugs/upkeep/hung-archive-stops-previews.md) |
| R10, R17 | [A sweep of the tilt](bugs/series/rerun-of-rerun-wrong-settings.md) of a half acquisition can have wider slices than a re-run. [Some turns](bugs/upkeep/turn-joins-time-steps.md) are refused |
| E21 | [Stripes on a moving wall](bugs/engine/ring-removal-splits-a-tube.md), or [faint ones near the axis](bugs/engine/ring-strength-changes-grains.md), may stay |
| I13 | [A table of two counting columns](bugs/files/angles-with-two-readings.md) is refused |
| K14 | [Live view at a scan's edges](bugs/bridges/pva-frames-dropped-as-live-view.md) is set aside, and not dropped |
| N15, H6 | Lists [cut long warnings](bugs/upkeep/long-notes-stop-repair.md), and a packed read gives [40 blobs](bugs/clients/packed-link-too-long.md) for 64 |
| G14, O13 | A greedy group's [slow transfers can be dropped](bugs/clients/one-group-uses-up-a-node.md). Only [failed fetches](bugs/admission/waiting-scan-called-blocked.md) send a scan to the back |

## Where the documents disagreed

The list of promises named 22 such places. Two had been settled by fixes, for the stronger promise: where a stalled scan resumes, and that readers give way. The rest were settled in a0c3703, which changed no behaviour.

| Kind | Cases | Now |
|---|---|---|
| The promise holds, and its misses are open bugs | Deadlines; growth over a day | It stands, and points to them. The page on the shift names the runs that it covers |
| One page left out an exception that another had | SQLite's one disk; `failed`; work that fits; a group that holds nothing; the 200 scans; a stall under overload; an index of 0.5.0; a group's commands; helical scans; a search with no overlap | Both have it. The stronger reading could not be kept: it is impossible, or it contradicts another promise |
| Both were true, of different things | The start of a tail; how long to wait; a batch job's memory | Each says which |
| One was wrong | The status's `rows`; what a link opens; slow readers; Neuroglancer | It is corrected |

A model that did not write them checked the exceptions that this added to `docs/promises.md`. The manual and the code of 0.7.0 had each of them.

| Exception | Could the stronger reading be kept? |
|---|---|
| SQLite has one disk | No. Nothing survives the loss of its only copy, and the promises of 0.7.0 said so further down |
| A scan can end as `failed` | No. A scan with no usable centre has no right slices |
| The share of the 200 scans holds only beside another group | No. O11 gives an only group the whole cluster, and the rule `fair_shares` of 0.7.0 had the same condition |
| A group that holds nothing can be refused a long scan | No. With no time to spare, that scan would either miss its deadline (O2) or keep another group out (O8) |
| Work that fits must also fit its deadline, the space and its share | No. Accepting it would break O2, F1 or O10 |
| A worker that cannot compute stops | **Yes**, since it could wait instead. The exception is gone, and the exit is [an open bug](bugs/admission/worker-exits-by-itself.md) |
| The checker allows for noise over a day | It is no exception. The promise stands, and its miss is an open bug |

Of the page's other changes since 0.7.0, only the confirmation before erasing in an archive is weaker. Without it a copy of a cluster could erase its original's scans, which D18 forbids.
The known misses are open bugs, and narrow no promise. Elsewhere, `tail_s` now [runs until the takeover](bugs/admission/deadline-reported-kept.md) if the leader dies at a scan's last write.
That can be longer than N12 says, where it used to be shorter.

## Expected failures that were removed or swapped

Thirteen were run again as they had been, on the fixed code. Six pass. These do not.

| Its subject | Verdict |
|---|---|
| A ledger that has lost a write | It now waits for the absent node, as its replacement demands, so the old test gets no answer. The case of a snapshot keeps an expected failure |
| The drain of a store that is down; a manifest at completion | They looked too early, or at the core alone. Their replacements pass on real clusters |
| A paused helper | The lock that it held is gone. Its replacement pauses a process at 200 moments |
| A late write-back | It gave one frame, and the fix needs later ones. Its replacements add them |
| A first scan after a reset of the ids; a single closing flat | **The behaviour is unchanged.** Each has [a twin](bugs/bridges/pva-streams-with-two-readings.md) with the same input, for which what the test demanded is a wrong slice. Setting such frames aside is what the manual promises, so they stay removed |

## Tests that were changed because they failed by chance

A model that did not write them read every change to the tests from e22635a to 1fe210d. The checker did not change. Three changes were wrong, and have been mended.

| Change | Verdict |
|---|---|
| A crash test waited 200 s for the bridge, and not 60 | The old test was right, so its limit is back |
| A test of health waited for `can_lose` too | That must be 0 in the very answer that has the alarm, and the test demands so again |
| `steady_clock` | It hung on a machine that has been up for 194 days. It now passes its timers |
| The other waits, and the 200 for a repeat | As strict. They wait only for what no promise gives at once. curl's retries would also forgive a 500 that comes only once |
| Six expected failures of the coordinator and the stores that became ordinary tests | Five pass as they were. That of a restarted store lacks the workers' new field. Its successor on a real cluster fails without the fix |
| A noisy scan that loses its beam | It is still refused, now with both readings, as I2 allows. The old expected failure asked for no refusal |

## Found on the way

- Since links end with their scan, a guest's link can get 410. The checker did not know that, and failed a run now and then. It now demands the 410 after a deletion, and allows none before.
- Seed 30 ended in the checker's own `SystemError: AST constructor recursion depth mismatch`. It came from `np.load`, whose parser Python 3.11 can fail when two threads are in it. The checker now reads an image's header itself.
- A second run of a seed erased the evidence of the first. Each run now has its own folder, and a failure is printed with its faults.

## Checks and promises that 0.9.0 changes

A model that wrote none of these changes made the verdicts below. It compared the checker, the promises and the tests of 0.8.0 (bfdf9f4) with those of ba142046.
It read in full the changes to the checker and to the tests that are named here. For the other tests outside `tests/sources`, it read each assertion that was changed or removed.
It matched deleted tests to their successors mostly by name, and read only some of the 90 or so that tested the bridges' deleted rules of timing and brightness.

### Weaker, and restored

All of these pass again in their strict form, so none hid a bug.

| Test | What had been lost |
|---|---|
| Lending across a restart | Only a read-only spool was tried, and no longer a full one |
| The pvAccess bridge's random days | Every camera attached `ImageMode`. The two tests of safety now also run with the camera that they had before, which attaches only a label |
| An outage that ends in the next scan | The case with tomoscan, the very next id and no reconnection had dropped out |
| Data of earlier releases | The test asked that three scans had their values in the ledger. For formats 1 and 2 it asks that of all again |
| `test_archive_scripts.py` | One of its scripts never looks whether a scan reached the archive. Each must now show that its archive was begun |

### Promises

| Change | Verdict |
|---|---|
| `fitting_work_accepted` had the limit of 6 s where the ledger is short | That was narrower than the 30 s of 0.8.0, and has been taken back. No run of the checker makes the ledger short, so that case is not checked from outside |
| `tail_s` may be null, or up to 1 s short if a store dies before it reports | It was narrower, and [has been restored](bugs/admission/tail-across-clocks.md) but for two cases that nothing can time |
| The first re-run from a slow archive has no deadline | That only restated the bug. [The archive is now probed first](bugs/upkeep/admission-ignores-the-archive.md#the-probe), and the alarm is back |

### As strict as before

| Change | Verdict |
|---|---|
| `checker/` and `tests/checker` | No rule, limit, seed or workload changed. The lab begins its archive, and one connector moved into the checker |
| The checker's faults amid sectors | They are drawn from a generator of their own, and come after a seed's sequel. Its campaign now sets `SLICEFARM_SECTORS` for every seed. That changes only wide scans, but those are then never tried with the default setting |
| `test_rollback.py` | A trial's ledger now refuses each node by name, in place of the lasting alarm. Every call must fail until that refusal comes, so nothing is served in either case. Four tests were added |
| `tests/system/test_layers.py` | It counts the last layers that came, where it counted the bases that were used. The bound and the comparison of bytes are the same |
| `tests/system/test_tails.py` | It is unchanged |
| Lending | Stricter, since nothing at all may be lent across a restart |
| The bridges' kills and full disks | The old test of a kill is now called a power cut, and a kill must lose nothing. A full disk now fails the drafts too |
| The random days | The seeds and assertions are the same. Rounding the step as tomoscan does takes the same draws. Sound scans must complete only if the camera attaches `ImageMode`, which is an upgrade step |
| `test_pva_scripts.py` | It runs the scripts unchanged, but for that attribute. It also counts the scans that began, so a bridge that sets everything aside fails. Like the archive's scripts, it runs only with `SLICEFARM_LONG` |
| Expected failures that became ordinary tests | Those of admission, the link, drains, stalled scans, files, the bare mount point and a worker that cannot compute demand the same or more. That of starved readers went with its mechanism, and its successor counts reads, not their share |
| Expected failures that became limits | Eight no longer demand what they did: a ledger's snapshot, a lone faulty worker, and six on what the frames cannot show. Each successor asserts what still holds |

### Virtual time and stated capacities

`tests/clocks.py` applies only to asynchronous tests that start no process, so every test that kills or pauses a node keeps real time. In the others, time that is spent computing no longer counts.
Those can therefore no longer notice a step that blocks the event loop until a lease runs out.

`tests/plans.py` states the capacities of the tests' clusters, which then never probe. Their assertions are the same, but a fault in `tests/system` no longer meets a probe, or an admission that rests on one.
The checker's clusters still measure, so that is now tested there alone.

### The one judge, sectors and the store of one process

A model that wrote none of these changes compared the promises, the checker and the fault tests of scheduling, workers and stores with those of a2399b4d. It ran the first four tests below in their old form too.

| Change | Verdict |
|---|---|
| A worker that begins to return late may be backed up | Weaker. The test allowed no backup, and there are now 13. The bound on the tail is the same. That is a cost in work, which no promise limits |
| Workers whose first slices are held up may be backed up while their scan has time | Weaker in the same way, with 7 backups. The test had also given the scan 2 s to finish, and the 1 s is restored |
| One machine that keeps dying | Its workers had been slowed so that none is late. The old workload is back beside that. The dying machine then gets rows as a backup, and the scan still does not fail |
| A fast sender keeps its place | The later scan was made larger. The old one is small enough to go first, as small scans now do on purpose |
| Of two workers, one never finishes | It no longer asks that the stuck one keeps its rows. The other must still have them all |
| The tests of paces, the leader's clock and a store's several processes | They went with their mechanisms |
| `checker/` and the promises | No rule, limit or seed is weaker. The promises lost one known miss |

### Series, third copies and viewers

Another model that wrote none of these changes compared a2399b4d with f5104a1d. It read each change to the checker's existing files and to the promises, and each place where a test lost or changed a line.
For the promises, and for the lines that the checker lost, it went back to 0.8.0. It ran single tests, and no fault run.

These had become narrower, and are **restored**. All pass, so none hid a bug.

| What had changed | Now |
|---|---|
| The six-store cases of `test_spreading.py` were pinned to two copies, so they left out the new default | They run with two and with three, to the same bounds |
| The test of a sender's memory was pinned to 64 frames, though a sender holds 512 | A second test has the real limit, and a scan of 800 frames |
| The test of every order of unmarked Dectris series no longer met the rule that the later one wins, which had moved behind `--retakes` | It runs with and without that flag |
| The script `dectris_flats_saved_as_darks` needs `--retakes` | `test_flats_that_are_taken_twice_never_become_the_darks` has its stream, with and without the flag. A test with a real bridge compares the slices |
| The test that 15,000 recent frames are all found went with the ring | It is back |

These are **still weaker**.

| Change | Verdict |
|---|---|
| A choked worker is not shunned if earlier scans need the others' memory | Its workload changed. The old one, which leaves the other worker 1 MB, fails: the choked worker is shunned. It keeps its rows meanwhile, and the scan ends with a tail of 10.2 s |
| Two scenarios allow backups where they allowed none | As above. Needless backups are now a known issue |
| Of two workers, one never finishes | The old assertion fails, since the stuck worker now loses its rows. No promise says that it keeps them |
| Readers take under an eighth of a strained store | The bound is the same, but frames now keep the store busy for nine tenths of the time. With the old frames, which took no time, another test demands 18% or more for readers. [Both cannot hold](store-gate.md#readers-on-a-strained-store), and readers can now take up to half from a sender with one connection |
| Idle connections are looked at under a 50th as often as busy ones, and not a 100th | The sweep comes every 15 s in place of 60, which makes it a 60th. The time limit is still checked |
| Recent frames must fill 40% of a small memory, and not 80% | Each entry now counts 512 bytes more. The old bound fails, with 5,468 bytes of 10,000. The upper bound is the same |
| The sanitized run leaves out seven more files and a few single tests, and gives each test 900 s | It now covers all five native modules, and five more files. That the tests which left reach no other native code is their author's finding, and was not checked. They still run without the sanitizers |
| A small re-run passes one from the archive | The old workload now asserts the opposite order, since small scans pass on purpose. A second case of equal sizes asserts the old order |
| Dectris flats that are taken again replace the first only with `--retakes` | A narrower promise, with its upgrade step. Without the flag they are set aside, since [a still gives the same messages](marked-frames.md). The two tests assert what they did |
| A running series' older segments wait ten minutes for repair, and a fast series can be accepted and run late | 0.8.0 had no series. Both fall short of the promises for a running scan, and the page of promises now names them as known issues. *Later:* [the first is fixed](bugs/series/older-segments-wait-for-repair.md) |

*Later:* the two scenarios allow no backup again, since [the judge's fault](one-judge.md#needless-backups) is mended. The other two of the scheduler stay. With 1 MB the other worker borrows the earlier scan's memory and does return a slice,
so shunning the choked one is right. And a stuck worker that kept its rows would only take the link from its backup.

These are **as strict as before**.

| Change | Verdict |
|---|---|
| `two_copies` and `no_orphans` | Only the new runs at a facility allow a third copy, and they also demand it, and two racks. The old seeds' plans are the same |
| The known misses | That of a slow archive is gone, and that of slow disks is smaller |
| The test of a failed copy is pinned to one stream | It always asked for one. It also passes with the default of four |
| Two tests of the page untick "Every pixel" | They check the reduced cuts as before. `test_looking.py` checks the new default against the reference |
| `test_cuts.py` has a far `center_guess` | The plain Kestrel scan now goes in sectors, and is never cut. The bounds are the same |
| `test_new_engine.py` has 500 columns | Wider scans get other bytes, which is an upgrade step. They have two new cases |
| `test_groups.py` leaves out `/v1/events` | That route names no scan. `test_events.py` checks that events reach only their group |
| The tests of tails and of re-runs from the archive | Stricter. They demand a figure and an alarm where they allowed none |
| The rush onto slow disks is an ordinary test | Stricter than its expected failure, though it still runs only with `SLICEFARM_LONG` |
| The test of closing idle connections shortens the sweep too | Its assertion and its 15 s are the same |

## From ebd5ab56 to 0bbe9d2d

These verdicts are model-labelled, by a model that wrote none of the changes. It read every change to the checker and to the page of promises, and every line that another test lost or changed, apart from imports.
It also ran four of the coordinator's old tests on the new code.

**No rule, limit, seed or workload of the checker is weaker, and neither is the page of promises.** The checker only gains the kind `mixed_versions`.
The page loses two exceptions: a running series' older segments, and fast series that run late. Those two fixes were not tested for this review.

These tests **no longer hold in their old form**.

| Change | Verdict |
|---|---|
| A crowd's idle workers need not report twice within a lease | **Weaker.** They are held for up to 2 s in place of 1 s, and given up on after 5 s in place of 2.5 s. The old test fails. Workers with leases keep the old bound. The test also has 500 workers in place of 2,000. So among more than about 160 workers, an idle one's death can show later than the 4 s of `outages_show`. That follows from the code, and was not run |
| Tiny slices are not free | The deadline is 12.5 s in place of 25, and the old test fails. A slice's least cost was halved too, so the test is as strict about the new cost. That cost was not measured for this review |
| A publication no longer ends the gathering of polls | The test now demands that it waits, and that the leader does not vouch for it meanwhile. Another change must still go at once. This trades time, and no promise |
| Limits on columns, angles, a body's values and the largest scan's records | They grew with the largest scan. The records may take 7 MB in place of 5, which is 60 bytes for each frame and row in place of 131 |
| The engine's fingerprint and two golden files of sectors | They are of the unreleased `fourier-8`. The files keep their pixels' digests |
| A job is split if most cores get a bundle, and not only if all do | A change of design, with a case on either side of the new rule |

These are **as strict as before, or stricter**.

| Change | Verdict |
|---|---|
| A worker that began to return late | It allows no backup while the worker is late, but drops the bound of 32 on the whole run. The old test still passes |
| Workers whose first slices are held up, and one that falls silent | Stricter: no backups, and a tail under 1.6 s in place of 2.5 |
| The expected failure for a wide laminate has another sample | The old sample is now an ordinary test. The new one still must be right or have a doubt |
| `serve-without` after a power cut | It must now succeed at the first try. The 503 is checked with one member up in place of two, so this test no longer shows that two sound members wait. `test_etcd_disks.py` shows it where one of them lagged |

## Eased checks that are strict again

| What had been eased | Now |
|---|---|
| The test that kills a fork no longer needed the exact pass | **Restored.** Its old form found no fork to kill, since forks let their sums go once that centre is found. So one dies before, and a second test kills a worker after |
| A crowd's idle worker was missed after 3.5 s | **Restored** to 2.5 s, with the old tests. Such workers report every 1.2 s in place of 1.4, which is a sixth more calls. The leader's CPU was not measured |
| Recent frames had to fill 40% of their memory | **Replaced.** They fill over 80% with their entries, and frames of 2,000 columns do so by their own bytes |
| The sanitizers left out slow tests | They run there with `SLICEFARM_LONG=1`, but not in CI |
| A stuck worker need not keep its rows | **Replaced.** The old assertion holds until its backup has caught up, which a second test demands |
| The choked worker got another workload | **Replaced.** With the old workload it keeps all its rows, is shunned only when the other worker takes one of them, and both tails are bounded |
| Readers had to take under an eighth of a strained store beside frames that take no time | **Replaced** by a bound on what they cost a real sender. [The old bound did not protect that sender](bugs/clients/readers-hold-up-a-lone-connection.md) |
| Wrappers added the steps of 0.9.0 to older scripts (A75) | **Deleted**, since the scripts take those steps themselves. Each of the archive's fails unless its archive is begun. The bridges' scans are still counted |
| CI skipped upgrades and the change of secret under etcd, and ran no series, lost rack, join or mixed versions (A76) | **Restored.** It runs them all, and the loss of two disks. Damaged bytes in a series, and the long runs of open bugs, are still left to campaigns |
| Faults in `tests/system` met only stated capacities (A77) | **Restored** for `test_faults.py`, which runs with both. The others keep stated ones, so that a busy machine refuses none of their scans |
| Virtual time hid a step that blocks the loop (A77) | **Replaced.** A step that takes over 0.5 s of the processor's time now moves the clock by as much. A blocking read of a slow disk still does not |
| The outside record paused its load while a lost rack was mended (A82) | **Replaced.** That client was not kept. The checker's `lost_rack` now demands `ready` within the same two minutes, while scans keep coming |
| The test that restarts all stores sends a frame after each (A83) | **Restored**, with the old timing and the stricter assertion. Its cluster stalls no scan for ten minutes |
| The checker was given more cores without proof (A84) | [The proof](bugs/checks/timeouts-after-a-loss-of-power.md) has been given |
