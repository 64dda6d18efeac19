# Workers whose slices took very long were not backed up

A model that tested [the fix for slow paths](stragglers-never-backed-up.md#slow-paths-and-many-slow-workers) from outside found it, with `slow_uplinks_have_no_pace.py`.

**How it showed.** Two workers shared an uplink of 100 kB/s. Their scan had a deadline of 20 s, and was not complete after 40 s, while the other workers idled.

**Cause.** A pace came only from transfers that had ended, and theirs took over 30 s. An unknown pace counts as the usual one, so they were never in danger.
And a sound worker could return all its slices between two reports, or two of the leader's looks. Its pace was then unknown too, and it counted as one of the slow.

**Fix.** Transfers under way set a lower bound on the pace, once they have taken 2 s. A worker reports a scan's paces once more after its last task, and the leader notes them at every report.

| Slow workers | Tail before | After, in one run on full cores |
|---|---|---|
| 2 of 4 | Over 40 s | 19.1 s |
| 2 of 8 | 35.5 s, and over 40 s | 14.4 s |

**Wrong guess.** I first mended only the sound worker's pace. That passed in the simulation, whose slices go one by one, and changed nothing on a real cluster.

## When they are most

The bound showed the danger only once over 40% of the deadline had gone. If the sound workers needed longer than the rest, the scan was late. And rows went back to the slow workers,
before they were known and again once their tasks had ended.

**Fix.** A worker is *choked* while none of its slices of a scan has arrived, and its share of the link does not explain that. Its pace is then taken to be bad. While quicker workers can finish
the scan in time, it gets no more of it, and it is backed up at the last moment at which they can. So a hiccup repeats nothing if the scan has time.

| Slow workers | Tail before | After, in one run each on three cores of a machine with a load of 115 |
|---|---|---|
| 3 of 4 | 27.2 s | 18.3 s |
| 2 of 4 | 19.1 s, above | 15.3 s |

**Failed attempt.** Backing up at the last moment was not enough. A choked worker whose task had been overtaken looked idle, and took the next backup.

## When they are the whole team

A model that tested that fix from outside choked both workers of a small scan, beside three idle ones (`choked_team_beside_idle_workers.py`). After 46 s there was no slice and no backup.

**Cause.** I had counted only on workers that had returned a slice of that scan, which an idle one never does. And a path that had not been tried counted as the median of those that had.
The second also hid teams whose slices do arrive, or whose fetching is slow: in the simulation they had tails of 22 and 33 s, against 20.

**Fix.** Paths that leave half their share of the link unused say nothing of the others, which then count as quick. The script has a tail of 12.4 s.

**Left.** The leader cannot tell such a team from a shared link that has all but stopped, and then repeats rows in vain. In the simulation this fix took that from 1.0 to 3.3 times the work, with the same tail.
On real processes behind 150 kB/s (`slow_link_backups.py`) it happened before the fix too: 3.3 times and a tail of 65 s, against 3.0 times and 58 s after it, in one run each.
Behind 100 kB/s, the model that found this also saw scans stall, before and after the fix. It had 5 backups and no stall in one run of 0.7.0. It inferred that with so many uploads under way, each falls below the 20 kB/s at which it is given up.

**Failed attempt.** I let each row be overdue only once. The simulation then did 1.9 times the work. But of two real runs, one had a tail of 39 s and the other stalled at 9 slices of 32, so I left it out.
Late and stuck tasks are backed up too. Next to try is letting an upload run for as long as it makes progress.

`test_a_shared_link_that_all_but_stops_has_no_row_repeated_more_than_once` is expected to fail.

A model that read the fix saw two more gaps. With a deadline of a day, the last moment came a day late, so it now comes after a minute at most. And workers whose memory was full of earlier scans counted as able to take over, which they no longer do.
Each has a test in `tests/coordinator/test_judge.py`.

**Limit.** Nothing helps if the sound workers alone need longer than the deadline. That is the loss of several machines, and admission allows for one.

**Cost.** A store that hangs for long can make a late scan's workers look slow, and have their rows repeated in vain. A choked worker that recovers after its tasks have ended stays out of that scan while the others can meet the deadline. Nothing was timed.

**Tests.** `test_a_path_on_which_nothing_ends_shows_how_slow_it_is_at_least`, `test_a_scans_paces_are_reported_once_more_after_its_last_task`, `test_a_worker_that_returns_all_its_slices_between_two_looks_backs_up_the_slow_ones`,
`test_workers_whose_slices_never_arrive_are_backed_up_in_time_even_if_they_are_most`, the two with `whole_team` in their names, and `test_workers_whose_first_slices_are_held_up_are_left_alone_while_their_scan_has_time`.

**In 0.9.0** a row is overdue only once, and an upload's time limit begins anew whenever more of it has left. The simulation's test passes, but **real processes still choke**.
Six workers behind 100 kB/s, with 32 slices of 140 kB, had 8 slices after 150 s in 0.8.0, with 58 backups and 7.0 times the work. Two runs now had 13 and 15 backups. One ended after 95 s, and the other had 14 slices
after 150 s, with 2.2 times the work. Uploads still time out. Hedges seem to be the main cause, since they send each body up to three times at once:
one run with no hedges of slices ended after 52 s, where the link needs 45. One that instead allowed a longer silence after each body took 94 s. Next to try is hedging no upload that is moving.

## Uploads that move are left alone

A worker now hedges a moving upload only once a later one to another store has been eight times quicker. A relay or proxy can swallow a whole body, so that the sender's kernel shows nothing.
The store's `102 Processing` therefore says whether more of the body has just come, which also renews the time limit.

`python -m benchmarks.tail --workers 6 --worker-cores 1 --link-mb-s 0.1 --rows 32 --columns 300 --angles 20 --deadline-s 600` ended after 52 s in its one run, where the link needs about 30.
That is a smaller scan than the one above. The leader still gave out six backups, which repeated 84% of the work.
