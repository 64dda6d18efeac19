# Bugs

Each bug found in the store, the coordinator or the worker, with the test that keeps it out. Tests are under `tests/`.

## Found by fault runs, system tests and benchmarks

### A steady publisher was backed up
- Symptom: 16.4% of a scan was computed twice.
- Found by: the system test that kills a coordinator, on 2,048 slices of 24 columns. The kill turned out to be irrelevant.
- Cause: a lease's due time counted bytes, but tiny slices are bound by syncs and commits.
- Fix: each publication restarts the due time, and a worker that publishes is judged by its pace.
- Test: `coordinator/test_judge.py::test_workers_that_publish_tiny_slices_steadily_are_hardly_backed_up`. A worker is now judged by its expected cost, so one that is left alone and returns only a few hundred tiny slices a second gets its last rows backed up

### Repair starved while frames came in
- Symptom: 29 damaged files were not replaced in 60 s, with every node up.
- Found by: the fault campaign, seeds 4, 5, 8 and 31.
- Cause: scans were audited one at a time, and live ones kept going to the front of the queue.
- Fix: scans take turns, four at once, and those that may have lost a copy go first.
- Test: `coordinator/test_audits.py::test_scans_that_keep_asking_cannot_starve_an_old_one_that_lost_a_copy`

### Speed was not measured on small steps
- Symptom: a worker on a crowded machine went on reporting its full speed.
- Found by: looking into the overload check's late scans. It was wrongly taken for their cause, which is the next bug.
- Cause: steps with little work were left out of the measurement.
- Fix: every step of 20 ms or more counts, by elapsed time.
- Test: `worker/test_computing.py::test_the_reported_speed_follows_what_small_steps_really_achieve`

### Healthy workers were backed up under overload
- Symptom: accepted scans had tails of 66 to 70 s, with 61 backups in a run without faults.
- Found by: `python -m checker overload`.
- Cause: in a deep queue, leases looked late because they waited behind other work.
- Fix: a worker is backed up for its speed only if it is much slower than the rest, and no lease is due while its worker
  is busy with earlier scans. The worst tail was then 37.3 s.
- Test: `coordinator/test_judge.py::test_a_deep_queue_of_healthy_workers_does_each_row_once_and_leaves_no_core_idle`

### The next Kestrel scan was refused for lack of link
- Symptom: in a series with one scan every 35 s, the second got 429 although the link had room.
- Found by: the benchmark on separate machines.
- Cause: it came 4 s into the first scan's return, when the link had one sample. Transfers count only when they end, so that read low.
- Fix: a measured rate is believed only after three samples.
- Test: `coordinator/test_admission.py::test_the_first_seconds_of_returning_are_not_taken_for_a_slow_link`

### A malformed frame of a deleted scan got 422
- Symptom: not 410, from a store that remembered the scan's settings.
- Found by: reading.
- Fix: a store looks the scan up again before it refuses a frame as invalid.
- Test: the deletion test in `system/test_scan_life.py`

### A status trailed an acknowledgement by over 2 s
- Symptom: a saved frame was counted as missing for 2 to 4 s. No data was lost.
- Found by: the fault campaign. In seed 103 a store was paused before its report, and the scan then cancelled. The first fix
  covered only cancelled scans, and seeds 187 and 95 then showed the same for a leader that was paused or cut off.
- Cause: a status came from memory, and nothing bounded how old that was.
- Fix: a status of a scan with missing frames needs a look at the ledger that began in the last 1.5 s.
- Test: `coordinator/test_public.py::test_a_status_counts_a_frame_that_no_store_reported`

### The two waits of a takeover still ran in turn under load
- Symptom: a takeover took 3.06 s when the leader and a ledger member were cut off together.
- Found by: the fault campaign, seed 188.
- Cause: a busy leader nearly always beats once more after the standby's last poll. The standby saw that beat only after
  the ledger's election, and started its wait afresh.
- Fix: a beat first seen after a stall counts as being as old as the answer before it.
- Test: `coordinator/test_leadership.py::test_a_stalled_ledger_and_a_silent_leader_are_waited_for_together_not_in_turn`

### A stalled scan never resumed after a takeover
- Symptom: `stalled` for ever, with 17 of 17 frames saved.
- Found by: the fault campaign, seed 29.
- Cause: only a new frame resumed a scan, and the new leader had loaded the last two with the rest.
- Fix: loading a stalled scan that has all its frames makes it active.
- Test: `coordinator/test_publishing.py::test_a_stalled_scan_whose_last_frame_came_during_a_takeover_resumes`

### A takeover took 3.15 s
- Symptom: no status for 3.15 s after the machine that led both the coordinators and etcd was cut off.
- Found by: the fault campaign, seed 31.
- Cause: the standby began its 1.2 s wait afresh after etcd's election.
- Fix: the waits overlap, and the leader gets 0.4 s after a stall.
- Test: `coordinator/test_leadership.py::test_a_stalled_ledger_and_a_silent_leader_are_waited_for_together_not_in_turn`

### Requests hung after a rollback
- Symptom: with every ledger on an old disk, coordinators took 2 s over each request.
- Found by: the fault campaign, seed 23.
- Cause: the leader retried its write for ever, and every answer waited for that write.
- Fix: a rolled-back ledger ends the term, so requests get 503 at once.
- Test: `coordinator/test_leadership.py::test_a_leader_gives_up_on_a_ledger_that_has_gone_backwards`

### A hedge waited out a paused peer
- Symptom: with one store paused, a brief 503 from the others cost the paused one's whole timeout.
- Found by: sending frames during a ledger election.
- Cause: a peer that had refused was never asked again.
- Fix: while a silent peer is waited for, those that refused are asked again.
- Test: `net/test_hedging.py::test_a_peer_that_refused_is_asked_again_while_another_is_silent`

### The prefetch window overflowed
- Symptom: `prefetch_chunks = 0` still fetched beside computing, and a depth of 1 held three chunks.
- Found by: tracing the experiment that fetches on demand.
- Cause: one free place in the window started a whole chunk.
- Fix: the whole chunk must fit.
- Test: `worker/test_conveyor.py::test_nothing_is_fetched_until_a_whole_chunk_fits_the_window`

### Degrees with a lost projection were refused as radians
- Symptom: `reconstruct` refused 38 of 39 even angles over 180 degrees, without units, when the frames were too small to decide.
- Found by: `checker campaign`, seed 1004, which then had no reference for an incomplete re-run.
- Cause: the range was tested for being round with the mean step, which a gap or a lost end spoils.
- Fix: angles that all lie on steps which divide a turn are degrees.
- Test: `sources/test_angle_units.py::test_degrees_need_no_units_when_projections_were_lost`

### Two tests of a broken archive never read it
- Symptom: with both copies of a frame ruined, the re-run still published slices, and the test passed.
- Cause: stores serve the frames of the last 5 s from memory, and the tests archive a scan sooner than that.
- Fix: they wait that long, and the one with the damaged frame asserts that the re-run is stuck.
- Test: `system/test_archive_faults.py`

## Found by sending odd requests to a local cluster

### Two empty frames hung a store
- Symptom: the second `PUT` of a frame with no body froze the store, which grew to 10 GB in under two minutes.
- Cause: aiohttp shares one reader among all empty bodies, and its `iter_chunks` ends only the first time.
- Fix: read until `at_eof`.
- Test: `system/test_bad_input.py::test_frames_with_no_body_are_refused_however_many_come`

### A false `Content-Encoding` got 500
- Symptom: 500 for a body that claimed to be gzip and was not.
- Cause: aiohttp's error for it is not an HTTP error.
- Fix: it becomes 422.
- Test: `system/test_bad_input.py::test_a_body_that_is_not_in_its_stated_encoding_is_refused`

### A standby answered 500 where the leader did not
- Symptom: 500 for any `HEAD` that the leader refused, and for a request line with an absolute URL.
- Cause: it parsed the problem document that `HEAD` leaves out, and appended the whole URL to the leader's.
- Fix: pass on the status alone, and forward only the path and query.
- Test: `system/test_bad_input.py::test_a_standby_answers_head_and_absolute_urls_as_the_leader_does`

### Admission took tiny slices to be free
- Symptom: two workers accepted three scans of 8,192 rows and 2 columns with a deadline of 10 s. The first was unfinished
  after 15 s, and the third had no slice after 45 s.
- Cause: cost followed pixels alone, but every slice takes requests and two syncs.
- Fix: a slice costs a worker at least 5 ms. That is a constant: those two, on a crowded machine, took 6 to 9 ms each.
- Test: `coordinator/test_admission.py::test_tiny_slices_are_not_free`

## Found by reading the code

Each was shown by its test before it was fixed. None was seen on a running cluster.

### A read-only disk made a store answer 500
- Symptom: frames failed although two other stores could have taken them.
- Cause: removing the failed draft failed too, and that error went past the hedge.
- Fix: a draft that cannot be removed is left for the next start.
- Test: `store/test_copies.py::test_a_store_whose_disk_turned_read_only_puts_both_copies_elsewhere`

### One failed drop stopped a scan's repair
- Symptom: a frame stayed on one machine for as long as any store could not remove an orphan of its scan.
- Cause: drops come before copies, and their failure ended the audit.
- Fix: the audit goes on, and is repeated.
- Test: `coordinator/test_auditor.py::test_a_store_that_cannot_drop_an_orphan_does_not_hold_up_repair`

### One pause erased a worker's speed
- Symptom: after a pause in a small step, the worker reported almost no speed until its next long step or idle
  calibration. Admission counts on the slower of two workers.
- Cause: a step of 1.5 s or more replaced the speed outright.
- Fix: one step can at most halve it.
- Test: `worker/test_computing.py::test_one_pause_does_not_make_a_worker_report_almost_no_speed`

### A delayed report crashed its worker
- Symptom: an assertion failed on orders for an unknown scan that came without its settings.
- Cause: a report from before a partition can arrive while a newer one's answer is held, and claim a scan since dropped.
- Fix: the worker skips that scan, and its next report gets the settings.
- Test: `worker/test_conveyor.py::test_orders_that_answer_a_delayed_report_cost_one_heartbeat_and_not_the_worker`

### A leader deposed while loading crashed
- Symptom: `KeyError`, if its successor deleted a scan between the reading of headers and of that scan.
- Cause: what it had loaded was used before its lead was proven again.
- Fix: one fenced write after loading.
- Test: `coordinator/test_leadership.py::test_a_leader_that_is_deposed_while_it_loads_a_scan_stands_by`

## Found around archiving, groups and bridges

### Open files only ever rose
- Symptom: over a scaled day, a standby went from 62 to 101 descriptors, in steps.
- Found by: `checker day`.
- Cause: aiohttp reuses idle connections in turn. Under steady traffic none was idle for long, so each pool kept its peak.
- Fix: the newest is reused first, and the rest close after 30 s. That overrides a private method, so a test guards it.
- Test: `net/test_calls.py`

### A bridge could have joined another's scan
- Cause: a repeated declaration was allowed to differ in its notes, so that an interrupted `submit` could resume after an upgrade.
  The bridges rely on their notes to tell two scans of one name apart.
- Found by: reading the code.
- Fix: a repeat must be equal in every field again.
- Test: `system/test_reruns.py::test_a_declaration_with_other_notes_is_another_scan`

### Drafts stayed in the archive
- Symptom: four `draft-` files beside an archived scan's blobs, for good.
- Found by: the fault campaign, seed 3, with a power cut during archiving.
- Fix: whoever writes `scan.json` removes them.
- Test: `system/test_retention.py::test_stores_are_not_freed_until_the_archive_works_and_a_bad_copy_is_not_archived`

### A replaced archive lost data
- Symptom: 25 of 26 blobs gone, after an operator swapped a full archive for an empty one while a scan was half archived.
- Found by: a review, with a test.
- Cause: the leader still vouched for the blobs that it had checked on the old file system.
- Fix: before the ledger says `done`, every running store of the tier must list every blob.
- Test: `system/test_archive_faults.py::test_an_archive_that_is_replaced_half_way_loses_nothing`

### One unreadable frame stopped every group
- Symptom: a re-run from an unmounted or damaged archive never ended, and no later scan got a worker.
- Found by: the same review.
- Cause: its leases counted as work in hand, and its retries held all of a worker's fetch lanes.
- Fix: a first scan whose workers are stuck goes to the back. Cancelling it would have turned a passing fault into a failure.
- Test: `system/test_archive_faults.py`, `coordinator/test_recipes.py`

### A busy leader ignored SIGTERM
- Found by: the rolling restart of `checker day`.
- Cause: on Python 3.11, `asyncio.wait_for` loses a cancellation that meets its event being set, so the writing loop lived on.
- Fix: `asyncio.timeout` everywhere, and the linter bans the other.

### A re-run's slices stayed on the stores under an id that no ledger knew
- Found by: the fault campaign, seeds 0 and 13.
- Cause: a re-run has its frames at once, so it was computed before its acceptance had landed, and a crash lost that.
- Fix: it is dealt only afterwards.
- Test: `coordinator/test_recipes.py::test_a_rerun_gets_no_work_until_its_acceptance_is_in_the_ledger`

### A hanging archive froze every store
- Found by: the review, with a FIFO in place of an archived slice.
- Cause: the fallback to the archive opened its file on the event loop, and read it in the threads that ingest shares.
- Fix: four threads of its own, and 10 s of patience.
- Test: `system/test_archive_faults.py`

### Reads of older scans slowed tenfold in a day
- Symptom: open files rose, and the p99 of a status went from under 0.1 s to 0.5 to 1.4 s.
- Found by: `checker day`. We first blamed the pools above, and then the checker's own. Both leaked, and neither was the main cause.
- Cause: 14 groups read more than the 32 ended scans that were kept in memory, and all misses queued behind one lock.
- Fix: the cache is bounded by records, and different scans load side by side.

### A slow archive never got anywhere
- Symptom: "Archiving is held up" for minutes, on a network file system that took a second a file.
- Found by: following the deployment guide on separate machines.
- Cause: a batch of 256 small blobs outlasted its request, so none of it counted.
- Fix: a store works on a batch for 3 s, and the rest comes in the next round.
- Test: `store/test_archive.py`

### Live view completed an aborted scan
- Symptom: without `--tomoscan`, wrong slices were final and carried no warning.
- Found by: rereading the caveats.
- Cause: only a pause of 2 s counted as a break, a scan was complete the moment that its last slot was filled, and a doubt
  that arose after it was declared could only be logged.
- Fix: see [the options](bridges.md#options-for-an-abort-that-nobody-announces).
- Test: `bridges/test_sequence.py`, `bridges/test_pva_bridge.py`

### A drain never ended beside a stalled scan
- Found by: rereading the caveats.
- Cause: a copy with no record can still be committed, so it was never dropped, and only recorded copies were moved.
- Fix: it moves to two other machines like any other. A record that names a draining store asks for an audit, which corrects it.
- Test: `system/test_retention.py`, `coordinator/test_repair.py`

### A rolling restart of workers gave tails of seconds
- Symptom: 6.6 s on tiny scans, once. With four workers restarted 0, 1 or 2 s apart under 30 tiny scans, the worst tail
  of each of nine runs was 2.3 to 5.2 s.
- Cause: a stopped worker counted as healthy for 2.5 s and was dealt more, so rows went from one dead worker to the next.
- Fix: a worker says that it is leaving, and a new start under its name ends the old leases. The second alone is too
  late where starting takes as long as a lease. In turn with those runs, the worst tails were 0.09 to 0.30 s.
- That fix made admission refuse two scans while all four were down, so it counts on a worker for 2.5 s after it left.
- Test: the last three in `coordinator/test_scheduling.py`, `system/test_faults.py`, `coordinator/test_admission.py`

### A Dask case joined the scheduler of the one before
- Symptom: in a suite, the second case's workers lost their scheduler and never came back.
- Cause: the observer kept its nodes for a second after the last meeting, on the ports that the next run uses.
- Fix: the machines meet once more, after stopping their nodes.
- Test: `experiments/test_machines.py`

### Memory that still rose at the end of the scaled day
- Symptom: up to 6 MB a minute after five minutes.
- Found by: `python -m checker day --periods 36 --seed 1`, sampling each process's resident memory once a minute.

| MB in minute | 5 | 10 | 15 | 20 | 25 | 30 | 35 |
|---|---|---|---|---|---|---|---|
| Leading coordinator | 116 | 134 | 150 | 168 | 190 | 207 | 212 |
| Standby | 108 | 115 | 118 | 122 | 129 | 131 | 135 |
| Largest store | 145 | 157 | 168 | 170 | 175 | 176 | 180 |
| Largest ledger node, without etcd | 86 | 96 | 110 | 113 | 116 | 116 | 116 |
| Largest etcd | 113 | 130 | 129 | 138 | 125 | 125 | 124 |

- Cause, for the leader: its cache of ended scans fills, and holds 1,000 of this size. That takes 31 minutes. The pure
  core stays at 68 MB from 1,200 scans to 2,400, and then keeps about 200 bytes for each name.
- Cause, for the rest: free memory that the allocator keeps. From minute 10 to 24 of another run, the bytes in use and the count of
  Python's blocks were level in the standby, a store and a ledger node. The standby's go up and down with its rare collections.
- A ledger's disk grows in steps of 64 MB, the size of one of etcd's log files, which breaks `level_usage` from the seventh period.

### A slow archive made other scans miss their deadlines
- Symptom: a tail of 50 s with a deadline of 5, behind a re-run that read an archive over WebDAV.
- Found by: the check on separate machines. Every local archive was either quick or hung, and only a hang was handled.
- Cause: the re-run's leases counted as work that could be done now, and its fetches filled each worker's three lanes.
- Fix: frames from the archive have their own lanes, and make a worker busy only for other such re-runs. Sending the re-run
  to the back was rejected: it would still fill the lanes, and live scans could starve it even with a quick archive.
- Test: `coordinator/test_recipes.py`, `worker/test_conveyor.py`. With 60 ms added to each opening of an archived frame, a
  small scan behind a re-run had a tail of 3.7 s before and 0.11 s after.

### A scan was archived without its description
- Found by: the same check, on a mount that lost renamed files. Blobs were read back, but `scan.json` was not.
- Fix: every store must list it too.

### The page went back to a scan that had just been left
- Symptom: after "Re-run", the original was shown again. Once, in the tests on two cores.
- Cause: the timer that writes the row into the address fired between the navigation and its `hashchange` event.
- Fix: it writes only if the address is unchanged.
- Test: `web/test_scan.py`

### A standby refused reads at the moment when it took over
- Symptom: in 200 seeds at a load of 90 to 100 on 32 cores, seed 31 read a slice in 5.30 s against 5, and seed 109 had no
  status for 3.41 s against 3. In both, the leader's machine had stopped hearing the others.
- Cause, in part: reads that the standby had passed on got 503 once it had won, so the reader spent another second on the
  old leader. The rest was the checker's own loop, in which a pause of 0.1 s took up to 0.8 s.
- Fix: the new leader answers those reads itself. Writes, and reads with `wait`, still get 503.
- Test: `system/test_faults.py`

### Seed 31 failed again, with no status for 3.18 s
- Wrong guess: that the rest of the last failure was the checker's load. The ledger served again after 1.0 s, yet the standby
  waited 2 s more.
- Cause: two ways to put off a takeover fit the record, which does not say which it was. Every further stall of the ledger
  excused the leader for 0.4 s more. And a leader that can send but not hear still lands one write, which began the 1.2 s afresh.
- Fix: only the first stall excuses it, and it takes three beats to earn the whole wait again.
- Test: `coordinator/test_leadership.py`

### A takeover on a starved machine
- Symptom: seed 2 had no status for 3.97 s against 3, with 18 clusters on 32 cores, while a ledger member could send but not hear.
- Causes: a takeover made up to nine ledger calls in a row, and [a retry could go to the dead member](ledger.md#retries-and-rollbacks).
- Fix: the standby reads the catalog while it waits, and the claim proves that nothing was written since.
- Measured: ten seeds at once, three times in turn. The longest silence was 2.33, 2.21 and 1.85 s before, and 1.71, 1.80 and
  1.97 s after. The means differ by less than they vary.
- Wrong guess: that this would hold at any load. With 20 seeds at once and only the catalog's change, 8 of 60 runs passed 3 s,
  against 7 before. There the checker itself starves: its 2 s timeouts fire after 3 s, and most of its probes are never sent.
- Test: `coordinator/test_loading.py`, `ledger/test_client.py`

### Tails that rose in a run of 36 periods
- Symptom: the worst tail of a period reached 4.5 s, and the median crept up.
- Cause: the checker's full garbage collections walk its whole history. The longest pause between two of its requests grew
  from 0.15 s in the first period to 2.5 s.
- Fix: it freezes its heap at each period. Tails then stayed level through 41 periods.
- Tried and withdrawn: judging a long run's memory only once the caches are full. A review showed that this hid large leaks.

### An acknowledged frame was lost after a power loss and a flipped bit
- Found by: running seed 2 many times over, after one such run had failed in a comparison and left no record.
- Cause and fix: [the ledger's journal](ledger.md#a-flipped-bit-that-hides-a-record). That first failure, in which the
  cluster seems never to have answered again, may have had the same cause, but this is not known.
- Test: `ledger/test_revisions.py`, `ledger/test_etcd_disks.py`, `ledger/test_sqlite.py`

### The page gave up on a re-run just after a takeover
- Symptom: "Re-run" did nothing, once, in `web/test_cluster.py`. The scan had completed 0.2 s into the new leader's term.
- Cause, by that timing: a new leader admits nothing for 0.8 s, and the page took its 503 as final.
- Fix: the page asks again for up to 5 s.
- Test: `web/test_scan.py`

### The checker blamed a right slice
- Symptom: `right_bytes` broke in seed 27, once in 120 runs on starved processors, and again once in 28 more.
- Cause: a rival frame had won, but each of its own requests timed out. The checker knew winners only from acknowledgements,
  so it made its reference from the pixels that lost. The first record was not kept; the second shows this.
- Fix: a conflict for the original pixels also shows that the rival won.
- Test: `checker/test_detector.py`

### A simulated re-run never ended
- Symptom: the state machine test found an incomplete re-run of an archived scan that got nowhere.
- Cause: the test's worker lacked the lanes for the archive, which the real one has. It now has them.

## Found by following the documents from a fresh install

Half an hour with only the manual and ordinary mistakes found these, after thousands of fault runs had found none of them.
The fault runs send one right file to one right name.

### Two files completed one scan
- Symptom: after an interrupted `submit`, another file under that name was refused, yet the scan completed as a mixture or refused the first file for ever.
- Cause: 64 streams filled empty slots before any saved frame had been compared.
- Fix: a joining sender waits for quiet, resends the saved frames, sends the first missing frame of each kind alone, and the last only after all others. `simulate` compares one saved frame first.
- Test: `detector/test_one_name.py`.

### A damaged export passed for whole
- Symptom: with Zarr chunks removed, the same `export` exited 0 while slices read as zeros. Likewise a short TIFF, or HDF5 without a dataset.
- Cause: only the record, and the TIFFs' names, were looked at.
- Fix: `read_record` checks that every chunk, file and dataset is there at its size.
- Test: `test_a_damaged_export_does_not_pass_for_whole`, `test_a_file_that_lost_a_dataset_does_not_pass_for_whole`.

### A sweep replaced a volume
- Symptom: `reconstruct --out keep.npy --sweep 70` silently replaced a volume, or any other `.npy` file.
- Cause: only the input was protected.
- Fix: `require_free` wants a matching recipe of `reconstruct`'s own, and a sweep's for a sweep.
- Test: `test_reconstruct_replaces_only_its_own_results_and_no_volume_with_a_sweep`.

### A long output name gave a traceback
- Symptom: a 300-character name crashed `reconstruct`, `simulate --out` and `export NAME.npy`.
- Cause: `Path.is_file` and `is_dir` raise for such a name. Temporary names were also longer than the final ones.
- Fix: `refusing_unwritable` around those checks, and temporary names of bounded length.
- Test: `test_a_mistake_changes_no_file`, `test_any_name_that_fits_is_written_and_a_longer_one_is_refused`, `test_a_name_that_is_too_long_is_refused`.

### TIFF files named by angle came out mirrored
- Symptom: `s_179.00deg.tif` to `s_000.00deg.tif` with a list from 179 to 0 gave wrong slices, silently.
- Cause: names were sorted ascending, and paired with the list by position.
- Fix: numbers that are the listed angles pair by value. Bare whole numbers in steps of 1 remain a counter.
- Test: `sources/test_tiff_order.py`.

### A TIFF counter that wrapped was read from zero
- Symptom: `s_9950` to `s_0129` gave wrong slices, silently.
- Cause: the jump from 129 to 9950 was dismissed as not a counter's.
- Fix: a plain wrap is followed, and a doubtful one is refused.
- Test: `test_a_counter_that_wraps_is_followed`, `test_a_gap_that_may_be_a_wrap_is_refused_unless_the_list_covers_it`.

### Limited-angle scans had no warning
- Symptom: a scan with a gap of 60 degrees had an error of 0.43, and no warning if its centre was given or found.
- Cause: only the centre search looked at the angles' coverage.
- Fix: a scan's warnings name each missing wedge.
- Test: `model/test_wedges.py`.

### Radians over two turns were taken as degrees
- Symptom: unitless angles from 0 to 12.56 gave an error of 0.91.
- Cause: only spans of 2.7 to 6.6 were suspected.
- Fix: longer spans are refused too if their steps are those of radians.
- Test: `sources/test_angle_units.py`.

### Nodes' data was readable by every user
- Symptom: after `mkdir farm; slicefarm up --dir farm`, anyone could read frames, slices, logs and the ledger.
- Cause: mode 0700 was set only on folders that slicefarm created, and `up` made the nodes' folders with the default mode.
- Fix: `claim_folder` closes a `data_dir` at every start. `up` closes its logs, and leaves the mode of its own folder.
- Test: `ledger/test_formats.py`, `test_data_and_logs_are_private_in_an_open_folder_and_in_one_that_was_left_open`.

### `up` deleted a cluster.json that was not its own
- Symptom: a group's token file in the folder was gone, even after a refused start.
- Cause: any file of that name was taken for a stale description.
- Fix: only one that lists nodes and has this cluster's operator token is removed. Any other refuses the start.
- Test: `test_only_its_own_cluster_file_is_removed`, `test_a_file_of_the_user_is_not_replaced`.

### Another --archive-dir stranded archived scans
- Symptom: the scans stayed `complete` but could not be read, and the error did not name the archive.
- Cause: the flag was never compared with the last one, and stores dropped the cause of a failed read.
- Fix: on a change, `up` runs the ledger alone and looks for each archived scan's files in the new place. Stores give the cause.
- Test: `test_another_archive_is_refused_until_the_scans_are_there`, `test_a_lost_archive_is_named_to_readers_and_can_be_replaced_once_its_scans_are_deleted`.

### A copied folder erased its original's archived scans
- Symptom: deleting an archived scan in a `cp -a` copy removed the original's only copy.
- Cause: the copy had the same scan ids, and remembered the same archive.
- Fix: `up` tells its last place from the configuration, and refuses while the original there uses that archive.
- Test: `test_a_copy_cannot_erase_the_archived_scans_of_its_original_which_can_still_move`.

## Found on separate machines

### Archiving took 129 s through six takeovers
- Symptom: `slicefarm archive` passed the check's limit of 120 s, on a WebDAV mount. Earlier runs had taken 80 to 85 s.
- Cause: every new leader had each blob read twice, by a writer and by a checker. That took longer than the gaps between the faults.
- Fix: blobs that are there already go straight to the check. Progress is still not kept in the ledger, so takeovers that come
  faster than one reading of the scan hold its archiving up.
- Test: `coordinator/test_archiver.py`

### A store that had lost a copy kept readers waiting for the archive
- Symptom: one read of a published slice took 5.27 s, 7 s after a store of the tier was emptied. The archive was on a slow mount.
- Wrong guess: that the coordinators were slow. In the record they gave statuses in 0.05 s, while five of the scan's 13 rows timed out about every other time.
- Cause: a link did not say whether its scan was archived, so a store without the copy looked in the archive before it sent the reader on.
- Fix: the link says so. Otherwise only the last store looks there. The slowest read in that stretch then took 0.33 s.
- Test: `test_a_store_that_lost_its_copy_tries_the_other_store_before_the_archive`.
- Left alone: just before, one group opened 108 slow scans, and statuses took up to 1.1 s. Each admission forecasts all running scans,
  which takes the leader 6 ms with 10 and 90 ms with 100.

## Found on two cores

### Retries kept the ledger out of reach
- Symptom: after etcd's leader was cut off, no coordinator answered for up to 6.1 s.
- Cause: each retry of each call cost a TLS handshake.
- Fix: [one connection to each member](ledger-connections.md).
- Test: `test_a_crowd_that_retries_through_an_election_opens_one_connection_a_member`, `net/test_rpc.py`.

## Found in a second reading

### A label after a TIFF counter mirrored the scan
- Symptom: `s_0000_25deg` to `s_0035_25deg` with angles from 35 to 0 got 0 to 35. Other descending lists were refused.
- Cause: the underscore was read as a decimal mark, and 7.25 was near enough to 7.
- Fix: a constant suffix is a fraction only if the list has it too. Suffixes that follow the list are whole degrees.
  `0007_00deg` fits both readings, and is refused where they differ.
- Test: `test_the_same_degrees_after_every_count_are_a_label`, `test_a_counter_may_be_followed_by_its_angle_in_whole_degrees`.

### Lost TIFF files were refused although the angles showed the loss
- Symptom: numbers 0 to 999 with a gap were refused with one right angle for each file.
- Cause: only a list of every planned angle ruled out a wrap.
- Fix: so do angles that jump with the numbers.
- Test: `test_angles_that_jump_with_the_numbers_show_that_frames_were_lost`.

### Narrow angles without units were judged by their span alone
- Symptom: 105 degrees in radians were taken as 1.83 degrees, while 88 to 91.5 degrees were refused.
- Cause: below 6.6, neither the steps nor the files' names were looked at.
- Fix: both are, and the refusal says how far the scan turns in each reading.
- Test: `test_a_few_degrees_that_may_be_radians_are_asked_about`, `test_names_in_degrees_give_a_list_its_unit`.

### A page that the disk could not give killed a ledger node
- Symptom: the check of etcd's database died of SIGBUS, shown by cutting the file short during it. A bad sector gives the same signal.
- Cause: the file was mapped. A new cluster needs all three nodes running, so one such disk would stop the ledger.
- Fix: pages are read, and a failure makes the disk unreadable.
- Test: `ledger/test_revisions.py::test_a_page_that_the_disk_cannot_give_is_damage_and_does_not_kill_the_node`

### A sound etcd database was called damaged on a machine with larger pages
- Symptom: a 48 KiB file was refused with the page size set to 64 KiB.
- Cause: the second header was sought at the machine's page size, not the file's.
- Fix: the first header gives the size, as in bbolt.
- Test: `ledger/test_revisions.py::test_a_sound_file_passes_on_a_machine_with_larger_pages`

### A flipped bit made a damaged etcd copy rank as the newest
- Symptom: a copy with 72 writes was read as having 135, or as lacking up to 12 records. Each of the 8 low bits of `consistent_index` gave a wrong copy.
- Cause: that number tells etcd where to go on in its log, and has no checksum. A pointer to a stale last page skips writes too.
- Fix: each write puts a random `tick`. If the log holds writes to apply, the last write up to that number must hold the database's tick. Ticks of 0.3.0 are empty, so its disks are only refused for a number below the last revision.
- Test: `ledger/test_replay.py`, and `ledger/test_revisions.py::test_a_flipped_bit_cannot_have_half_of_the_log_applied_again_so_that_the_copy_looks_newest`

### A SQLite ledger with a damaged schema started, and answered nothing
- Symptom: of 9,944 flipped bits, 199 let it start and then fail a new caller's requests, and 127 ended in a traceback. Now 11 and none do.
- Cause: `quick_check` knows no column's name and writes nothing. SQLite's message can quote bytes that are no text.
- Fix: the start tries one request and rolls it back. The 11 are in the index of callers.
- Test: `ledger/test_sqlite.py::test_a_file_that_can_answer_nothing_stops_the_start_with_advice`

### A drain was called over while a manifest was on one machine
- Symptom: fault seed 36 found a manifest on one store, just after a drained store had reported no scans to move.
- Cause, by a reading of the code: a manifest whose holders change returns to the ledger and is written anew. The drain looked only at what the store still held, so it could end between two of those steps. The values were in the ledger meanwhile.
- Fix: a scan counts as moved once its audit is over. At first that also held for scans being archived, so a broken archive kept an empty store's drain from ending. They are now left out.
- Test: `coordinator/test_auditor.py::test_a_drain_waits_for_the_audit_of_a_scan_that_has_left_but_not_for_the_archive`

### A resent frame was told that a sound scan's manifest was missing
- Symptom: in fault seed 134, before any fault, one resend got 503 `manifest_missing`.
- Cause, by a reading of the code: the store read the header, and the manifest was replaced or erased before it read that.
- Fix: a store that finds no manifest reads the header again, and starts over if it has changed.
- Test: `store/test_ingest.py::test_a_manifest_is_called_missing_only_if_the_header_still_names_it`
