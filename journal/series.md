# Series: segments, volumes and teams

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
- **Standing leases.** The workers that the scheduler chose for one volume are a *team*, which gets the same rows of later volumes with no round of scheduling.
- **Deleting and archiving** leave an *errand* in the ledger, which any leader carries on until it has reached every segment.

## Options that were not built

| Option | Why not |
|---|---|
| One scan whose records are paged by block | Packs, listings, audits, layouts, manifests and the archive would each need paging of their own |
| One segment for some projections and their volumes | A stride of 1 gives thousands of slices for each frame, and a stride of 900 almost none. Re-runs have no frames at all |
| A task that stands for all volumes, unfolded by the worker | Lateness, backups, memory, windows and previews would each need a second form. A team gives the same saving |
| Slots numbered within their segment | A sender packs a frame under its slot's name, and would have to know of segments |
