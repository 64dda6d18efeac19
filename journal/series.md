# Series: segments and volumes

## The problem

A series has up to 100 million projections, and hundreds of volumes a second. One scan for each volume stopped at 47 a second, since admitting, recording,
auditing and ending a scan costs the leader 20 ms, and etcd keeps 5 kB of each for ever. One long scan fails in another way: the leader, every store's index,
each audit and the manifest all hold one object for each record, and a takeover reads them all.

## Three things in place of one

A scan plays three parts. It is what is admitted, what is stored, and what is computed. A series has a separate object for each, and each is a `Scan` to the code that needs one.

| Part | In a series | It lives | Who sees it as a scan |
|---|---|---|---|
| Admitted | The *series*, with its flats, darks, centre and *course* | In the ledger, once | Users, admission, the queue |
| Stored | A *segment* of 8,192 projections, or of about as many slices | In the ledger, then in a manifest | Stores, audits, repair, drains, the archive |
| Computed | A *volume* | Only in memory, while it is open or read | Workers, leases, previews, the centre search, readers |

So nothing that fetches, sums, returns, judges, repairs or archives has a second path. A volume's settings are those of the ordinary scan of its frames, and so are its bytes.

- **The course** is a list of runs of whole segments, and three numbers for each partial one. It grows only with gaps.
- **A takeover** loads the series and its active segments, usually two or three. A segment that gets nothing for the time that stalls a scan *rests*, and is loaded when it is needed.
- **Stores begin segments.** A segment's id follows from the series' id and the frame's index, so frames are saved while no coordinator leads. The leader writes the header when it hears of one.
  A commit expects the series to be open, and the segment not to be marked whole. A resend to a whole one is compared with its manifest.
- **Finishing** takes two writes. The first makes stores answer 503 from N on. The leader then looks for a later frame, and either confirms the end or opens the series again.
  With one write, a finish that is refused would have given 409 to sound frames meanwhile.
- **A late frame** closes only the volumes that need it, after 2 s. They are opened again when it comes.
- **Standing leases.** A volume is cut into shares as it opens, and each goes to the worker that would be done with it first, with no round of scheduling.
- **Deleting and archiving** leave an *errand* in the ledger, which any leader carries on until it has reached every segment.

## Options that were not built

| Option | Why not |
|---|---|
| One scan whose records are paged by block | Packs, listings, audits, layouts, manifests and the archive would each need paging of their own |
| One segment for some projections and their volumes | A stride of 1 gives thousands of slices for each frame, and a stride of 900 almost none. Re-runs have no frames at all |
| A task that stands for all volumes, unfolded by the worker | Lateness, backups, memory, windows and previews would each need a second form. Dealing gives most of the saving |
| Slots numbered within their segment | A sender packs a frame under its slot's name, and would have to know of segments |

## What was tried

The figures are for volumes of 8 x 16 x 16 on 32 cores, one run each. The first row's host was much busier, so the gain of this change by itself is not known.

| Who gets a volume | Offered | Made, with the leader killed | Median tail |
|---|---|---|---|
| The *team* that the scheduler chose for an earlier one. A volume that no team had room for was scheduled, and made a new team | 262 a second, on 8 workers | 154 | 9.3 s |
| **Whoever would be done first.** A volume that is one task is not judged in its first 0.75 s | 275 a second, on 10 workers | 270 | 0.12 s |

With teams, the workers used only 2.3 to 3.3 of their 8 cores during a backlog, and volumes of 2,048 rows made leaders fall. Open volumes are now bounded by 3 s of the workers' time as well as by their number.

## A rush on too few cores

Eight senders offered 50,000 tiny frames a second to 16 stores that shared four cores. A store wrote copies as fast as they came, so its commits grew until they timed out. Every frame in them was then sent and written again.

| Frames that a store may write ahead of the ledger | Saved a second, in steps of 6 s | Refusals by stores |
|---|---|---|
| Any number | 14,400; 9,500; 1,300; 130; 0. In another run 5,000 to 6,000 | 2,484; 1,804 |
| 512 | 7,600; 13,700; 12,900. Complete in 28 s. Another run did not end within its 70 s, start-up included | 0 |
| **1,024** | 8,800; 17,000; 14,100. Complete in 27 s, with one takeover after the last frame | 1 |

The last row also has a ledger member gather a flood for up to 40 ms in place of 10. That was not timed by itself.

## Wrong guesses

- I expected the scheduler to spread tiny volumes once its first choices had a few each. Its model has no cost for a task as such, and most workers stayed idle.
- The first version failed the whole series when one volume failed. A stage that sticks for one window is enough for that.

## Large frames at 1 kHz

Frames of 500 x 1,000 with a window of 300 and a stride of 900 need 555 slices a second. Such a series was accepted on 32 cores, and had not ended after 60 s. Profiles at an eighth of the rows showed this:

| Cause | Figures | Change |
|---|---|---|
| A row that waited for its consistency check held a lane for returning. Volume 0 has eight or more | One worker of four cores returned 13 rows a second for 4 s | The lane is freed first |
| Each slice was coded as sectors, decoded, and then packed again as pixels, since a quick link made parts seem needless | With AVX2: 15 ms to add, 8 to close and 9 to pack. Sending the sectors takes 1, for 38% more bytes | Volumes return their sectors, unless the stores are busy or full |
| Admission gave the workers all their cores, although the stores use the same | The stores took 7 to 12 of the 32 | It counts shared cores |

The exact pass would cost as little as unpacked sectors, with 7.5, 7 and 10 ms. It was not chosen, since a volume would no longer have the bytes of an ordinary scan.
A stride that is no whole number of turns needs new tables for each volume, which adds a quarter to a share of 16 rows.

| On 32 cores without AVX-512, one run each | Slices a second | Worst tail, s | Cores of stores; of workers |
|---|---|---|---|
| The second change alone: 12 s, 22 workers of one core, 8 stores | 248 | 16 | 12.5; 12.4 |
| All three, and a quicker engine: 20 s, 6 workers of four cores, 6 stores, memory that had been touched before | 288 | 20 | 7.2; 10.2 |
| The same with 24 workers of one core | Stopped after 65 s, start-up included | | |
| 6 workers of four cores again, with 12 stores | 289 | 19 | 16.2; 10.5 |

In the second run nearly half of the cores were idle, and a worker made 48 slices a second on 1.7 of its four. I suspected its windows, and then the scan's homes. A trace at half the rows showed windows of 50 MB or more, and homes span all stores at this rate.

**The workers wait for the stores.** Each store used 1.0 to 1.4 cores, which is about what its one interpreter allows. In the trace a last part took 0.27 s to be saved, and a parcel of early parts 0.75 s.
A volume of 0.3 s went as early parts and a join, or else in a request for each row, and a worker has eight of those under way. Rows that queued were then packed as pixels, at 6 to 9 ms each.

A volume whose frames take under a second now sends no early parts. It returns whole sectors, four rows to a request, unless its window is full.
These runs took turns on 32 cores without AVX-512, for 10 s, with 6 workers of four cores, 6 stores and 4 senders. The host was busy, so they are sorted by how long the cores waited for it.

| | Waiting for the host, s | Frames; slices a second | Worst tail, s | Workers' cores |
|---|---|---|---|---|
| Before | 4 | 911; 329 | 7.8 | 11.6 |
| | 198 | 661; 163 | 24.7 | 10.0 |
| | 263 | Stopped after 55 s | | |
| Whole sectors, in batches | 27 | 879; 369 | 6.8 | 16.2 |
| | 32 | 878; 411 | 5.5 | 16.3 |
| | 156 | 722; 201 | 18.1 | 10.4 |

**The aim of 2 s is still missed.** The frames alone fall behind. At 37 ms a slice the workers would also need 20 cores, beside 9 for the other nodes and some for the senders.
[Keeping such sectors out of files](cores-of-a-worker.md#beyond-the-engine) came later, and saves 1 to 3 ms.
With a deadline of 2 s the series was refused, but for lack of disk speed, and so with no stride.

## Tiny frames and slices

A tiny slice cost a worker 0.56 ms on a busy core, of which the engine and packing are 0.21. Choosing the next rows and listing a sum's parts both walked over all of a task's rows,
and the witness was told twice for each row. Without those it costs 0.39 ms. On 32 cores that gained nothing: 20 workers used 9 cores and made 12,000 slices a second,
while the coordinators used 0.9 of a core, gave 133 backups, and made third copies of the ended segments. That run was not profiled.

A volume of 8 tiny rows costs a worker 12 to 15 ms, so admission now counts 5 ms for a task as such. Of twelve series of 50 such volumes a second that were offered to two workers, it took two, and their worst tail was 0.5 s.

At 61,700 frames a second the coordinators used 1.2 cores and the ledger 1.6. Most of the leader's share of a frame goes into segments' audits and manifests.
Comparing the stores' summaries first would spare the listings. That is not built.

## A backlog that kept itself going

Under a backlog the leader spent a third of its time on ticks, and each final volume made it walk over all open ones several times. So the further behind a series was, the less of the leader was left to catch up.
These are the cores that the pure core took in replays with made-up workers, on a busy machine. Each is one run, and equal runs differ by a fifth.

| Replay | Change | Before | After |
|---|---|---|---|
| 270 tiny volumes a second on 20 workers, 256 open | While half the limit is open, more are opened only on ticks. A worker's time for a volume is remembered until the next tick. Slices are published by the batch | 1.09 | 0.87 |
| 26,000 tiny slices a second, 31 volumes open | The same | 0.64 | 0.65 |
| 1,865 frames a second in windows of 1,500, on 64 workers: taking in frames | Volumes get their frames 32 times a window, and with the last one. Each report used to walk over the whole window | 0.37 | 0.13 |

The first two rows had Python's usual garbage collection. With the leader's own setting, the first took 0.40 after the change.
Both already left out of judging the volumes that only wait behind others, which was not timed by itself. Judging had been 13% of a real leader's time under a backlog.

A new leader waited 0.8 s before it leased anything, although all nodes report much sooner. It now leases once every store and every worker on the roster has.

Gathering a flood of records for 0.1 s in place of 35 ms, and a larger heap for etcd, were tried on a busy machine. Neither showed a gain above the noise, so neither was kept.

### On 32 cores

`python -m benchmarks.series --rows 2048 --fps 220 --batch 8 --seconds 8 --workers 20 --stores 6` ran 74086924 and 9ae036ee in turn, without AVX-512. Workers and stores also changed between them.
In the third pair the host was busy.

| | Before | After |
|---|---|---|
| Slices a second | 6,700; 6,400; 5,600 | 14,500; 12,900; 7,800 |
| Backups | 1,817; 2,912; 2,551 | 230; 301; 1,135 |
| Coordinators' cores | 0.91; 0.85; 1.03 | 0.86; 0.76; 0.89 |

**The aim of 25,000 is missed.** The workers still use only half of their cores, and the leader is still nearly full. Backups are still given with no fault, and why was not found.

The rest are single runs of the later commit.

| Flags | Result |
|---|---|
| `--rows 2 --fps 63000 --stride 16000 --seconds 8 --senders 6 --workers 2 --stores 20` | 61,200 frames a second, with the ledger on 1.47 cores. The aim is one. It also made 202,000 further copies |
| `--fps 4400 --seconds 18 --workers 10 --stores 4 --kill ...`, on 16 cores | Worst tails of 1.22, 0.84 and 1.96 s for a worker, a store and the leader. The last had been 2.9 |
| `benchmarks.series_rush --fps 800 --deadline-s 4 --workers 2 --seconds 15`, with 3 and with 8 offered | One was accepted either way, and made 47 volumes a second with tails under 0.4 s |
