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

## Left to do

- Frames of 500 x 1,000 at 1 kHz fell far behind on 32 cores, and used 850 core-seconds in 70 s without ending. On a busy core one such slice took 14 ms to add, 6 to close and 16 to 22 to pack as pixels. That run was not profiled.
- At 58,000 frames a second the leader is the limit. Over half of its time goes into segments' audits and manifests.
- Tiny slices are limited by the workers, at about 0.7 ms each.
