# Stores that were short of CPU collapsed into resends

Found by `python -m checker overload --scarce stores`, in which three stores share 150 ms of CPU a second. [Admission's half](../admission/admission-misjudges-starved-stores.md) has its own entry.

**How it showed.** Nine scans of 303 small frames were accepted together. After 40 s, under three new frames a second were acknowledged, and three requests in four got no answer within their 2 s.

## Where the CPU went

Each task's steps and each thread's jobs were timed in the running stores. All figures here are single runs, on a machine with a load of 20 to 100 on 32 cores.

| | CPU |
|---|---|
| Three idle stores | 30 to 60 ms a second |
| Taking in a frame | 0.3 to 0.6 ms |
| A batch, whatever its size: two writes, a call to a peer, and the wake-ups between them | About 4 ms |
| A frame in all, with CPU to spare | 1.4 ms |
| A frame in all, starved | 6 to 9 ms |
| A write of a frame that came again | 1.8 ms, against 0.6 |
| Scrubbing, and the audits that surplus copies bring | A seventh of it all |

**The cause was the size of batches.** A store gathered frames for 2 to 40 ms by the clock. Starved, it took in one frame in that time, so each paid for a whole batch. The slower it was,
the more a frame cost. Saving then outlasted the senders' 2 s, and what came again cost more still. Three things fed that:

- The room that a frame left went to whoever waited, since its own sender's next frame was not there yet. So the window held one frame each of many scans, and order did nothing.
- At its smallest, the window took the store's slowness for a long path, and grew.
- Scrubbing looked at the store's share of a core to see if it was busy. A starved store never reaches that share. Readers had no limit at all.

## Fix

A process is *strained* while its event loop keeps running over 7 ms late (`store/strain.py`). Starved, it was 17 to 22 ms late. Beside four busy processes for each core, it was under 1.5 ms. While it is strained:

- It gathers for six times its lateness, and its window does not learn the path.
- A frame's room is kept from later scans for 1 s, as an anticipatory disk scheduler does.
- While scans need it, readers get 3% of its CPU time, and scrubbing rests 5 s after each step. A reader's new connection is left unread while that share is used up.

Idle connections are looked at once a minute, and not four times a second. Counting them gets a thousandth of the time.

| New frames a second, with admission switched off where it would refuse | One scan | Nine | Twenty |
|---|---|---|---|
| Before | 16 to 23 | Under 3 | |
| Readers, scrubbing and connections alone | 30 | 19, and falling | |
| With longer gathering | 38 | 38 | 19, and a third saved twice |
| With room kept for 0.5 s | | | 8 |
| With room kept for 1 s | 40 | 38 | 24 to 29, and 4 to 6% saved twice |
| With the window's rule (**chosen**) | 39 | 39, and none twice | 25 |

The window's rule shows only at 0.12 of a core, where it took the frames saved twice from 182 to 80. The first of nine scans is now complete after 16 s, and not 36.

| A scan of 8 s, beside | It took |
|---|---|
| Nothing | 8.4 s |
| 20 reads a second, with a tenth of the CPU for readers and strain from 12 ms | 12.5 to 18 s, where it took 9 to 10 s alone |
| 500 readers who never pause | 8.3 s |
| 300 readers who hang up after 2 s and call again | 18 s, and 9 to 9.5 s once their connections were left unread |
| 9,000 idle connections | 16 s while they were counted with a fiftieth of the time, and then 8.7 s |

**What failed.** An earlier fix refused the frames of a group that had hung up, once they had used half its patience. That broke the promise of 20 s, and did not end the collapse.
Such frames are now put off until they hang up or outlast that patience, and get no early 503. Its other parts stay: turns last through the commit for such a group, and a failed commit reads its slots once.
Putting frames off from a quarter of the patience did worse than from a half. A longer switch interval, fewer heartbeats and no overtaking of commits gained nothing.

**Cost.** On a strained store a small frame waits 40 to 240 ms longer, and later scans get less while an earlier one sends. Readers may wait there for 20 s and then get 503, or 22.5 s on a new connection.
Scrubbing all but stops. A frame whose sender is more patient than another of its group can be put off for 2.5 s. The bound on connections over all processes can lag by 10 s.
Stores with CPU to spare were not timed.

**A regression.** A model testing the stores from outside put them beside 16 busy loops on one core (`readers_starve`). They woke late although they were mostly idle, so one trickling scan left readers 3% of almost nothing:
a slice took 6 to 35 s, against 0.4 to 1.5. Readers now wait only while the loop is also running or ready to run for over half the time, and one that has begun pauses for at most 2 s at a step.
That slice then took 1.4 to 4.9 s, in one run. The one promise of a time for reads needs processors to spare, as it did in 0.7.0, so none is weaker for that. The figures for readers above are from before this. Since, 500 readers took a scan from 12.9 to 15 s, and with 20 more reads a second from 10.5 to 22.6 s.

Their share has since been [raised while scans keep their pace](../admission/readers-starve-on-a-crowded-machine.md).

That model also noted that lateness was looked at every 0.1 s, the usual period of a quota. The pause is now drawn at random. Under such a quota, one scan then took 8.8 s against 10.9, in one run each, and nine no less.

**The check still fails.** Its lone scans send 114 frames a second, so admission refuses two of the three, and their pairs cannot be compared. The one pair differed by at most 0.34 s in three runs, and by 2.07 s in the last. That came after the regression's fix, and on a machine that was a quarter slower for old and new code alike.
While admission still took two, they ended 1.9 to 3.5 s later beside the readers. The checker's readers share connections with its detectors, so their requests are parsed before they can be held.
Accepting all three in time would need stores that take about a third less CPU for a frame. That was not tried.

A later run, at a load of 140, had 3.56 s for the one pair. So I sent that scan six times with no rush. Its last frame was saved 0.4 to 0.5 s late without readers, and 0.7, 2.0 and 3.1 s late beside 20 reads a second.
It takes all that those stores can save, so whatever readers cost is added to its tail. Admission cannot mend this check: the three scans' frames would wait 15 s, where it allows 12.

`python -m benchmarks.shift --seed 22 --scarce store-cpu --load 2` now finishes all its scans. It limits running stores, and its first burst is accepted before that shows. In one run, 5 of 11 scans were late, and 69% of the bytes were sent in vain.

**Left.** A reader's new TLS connection cannot be told from a sender's, so each handshake is paid for. Every request that is given up still costs about 0.5 ms, so enough senders can use up any store. Admission has to prevent that.

**Tests.** `tests/store/test_strain.py`, those with `strained` in their names in `tests/store`, `test_no_frame_is_begun_that_its_sender_is_about_to_give_up`,
`test_a_small_frame_is_neither_refused_nor_long_put_off_because_another_sender_hung_up`, `test_resent_frames_cost_a_batch_two_more_calls_however_many_they_are`, and the last two in `tests/net/test_front.py`.

## Eight scans that each get an eighth

This stays open. In its test 64 connections have 4 MB under way, so a frame takes 42 ms and nothing waits at the gate. The first scan's
8 connections can get more only if the others are held back until its frames take less than that. [store-overload](../../store-overload.md) tried 120 ms, and lost throughput.

A second, smaller window for later scans was then built: twice what the path holds when empty, and at least 25 ms of work. It passed the test. On real stores with CPU to spare, nine scans fell
from 615 to 667 frames a second to 383 to 408, in four runs each, since batches shrank. The first scan ended no sooner in three of them, and later scans' senders timed out. So it was left out.
Letting later scans yield in a queue [was undone too](../admission/rush-on-slow-disks.md). A sender can have more by using more connections.
