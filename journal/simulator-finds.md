# The simulator's disks, faults and finds

[The simulator](simulator.md) runs the real nodes in one process. This is about what a seed does to them, and what that has found.

## The disks

A disk must forget what was not synced, or no seed could tell whether a promise rests on a sync.

| Option | Outcome |
|---|---|
| A disk interface in `src/`, with one real form and one in memory | Not built. A pack alone uses 15 kinds of system call, among them holes, direct reads and inodes. About 40 tests inject errors at those calls. An interface would have been as wide as the calls, and the code below it would go unsimulated |
| A file system in memory, under `os` and `io` | Not built. `io.open`, `tempfile`, `shutil` and `fallocate` all reach the kernel from C |
| **Real files in `/dev/shm`, and a record of what was synced** | Chosen. The seam is ten system calls and the native append, and `src/` pays nothing. The lab's code reads and damages these files as it does real ones. In a profile, syncs take 2% of a seed's time |

A sync copies its file or its folder's names when it begins, and that copy counts once it has ended. A power cut then mixes each file with its copy by
sectors, and each folder by names. That is harsher than ext4, whose journal keeps names in order. Nothing has failed by that difference.

Real files leak the real clock. A pack compares its folder's time of change to notice other hands, and two changes within one tick of the kernel look like one.
So each `stat` sets the real time to 0, and reports the simulated time at which a change was first seen.

Writing this showed three copies of the code that appends to a small file, for tombstones, revocations and receipts. They are now one, in `ledger/files.py`.
The receipts' copy never synced its name if its first append had failed after writing.

## What a seed chooses

Each seed takes a few kinds of work and of fault, and leaves the rest out. With all kinds in every run, a blackout would hide each slow disk.
The clients, the audits of the disks and the judge are the lab's. The scans have 12 to 20 angles of 17 to 40 columns, which reaches the search, phase retrieval, half acquisitions and the
other corrections. Sectors need 128 angles of 512 columns. The reference is made by the calls of `slicefarm reconstruct`, in the same process.

## Whether it has teeth

`checker/sim/sabotage.py` takes one safeguard out of the product. These seeds used only the faults and the work that it names.

| Without | Faults | Seeds that failed | What the judge said, among other things |
|---|---|---|---|
| The sync of a new pack's folder | All power fails | 5 of the first 7 | An acknowledged frame cannot be read |
| The fence | Pauses | 4 of 12 | A slice that was seen is not final |
| The second copy, which repairs still make | An empty disk | 3 of 12 | A scan reports a lost frame, or never finishes |
| The syncs of the archive's folders | All power fails | 1 of 12 | An archived scan lists no slices |
| Receipts | The ledger is lost | 0 of 12 | Nothing. They matter only for an unanswered rival on other stores, which no seed seems to have left |

The tests keep the first three. Each is a chance, since an audit may close the gap before the fault comes.

## What the seeds found

| Find | How | Fix |
|---|---|---|
| A store crashed at every start while its disk refused syncs with EIO or ENOSPC. So its copies could be neither read nor drained | Two of the first 130 seeds restarted a store on a failing or full disk | Only "read-only" had been allowed for. It now starts, and syncs its folders before its first write |
| Bytes that nothing describes stayed on a store that had been down while their scan was archived, until the scan was deleted | A seed flipped the lines of a store's only copy of a scan, and kept that store down | Only listed copies were dropped from such a store. If a folder is left with none, the leader now has the whole archived scan read, and then erases. A first fix did so once for each scan, and a later seed spent that turn while the store was still down. Now only a store that has failed to erase gets no second turn |

Neither lost data or gave a wrong answer. These failures were the simulator's own:

| Failure | Cause |
|---|---|
| A wide scan did not finish | Its workers were capped so that it needed 134 s |
| Publications had other numbers after a rebuild | The ledger's stand-in served a backup for a second before it heeded `accept-loss`. The real one notes the loss before it serves. Later it began without the member that had that file, where the real one waits for all |
| An archived scan was `asked` again after a rebuild | The backup was from before its archiving, which a rebuild rightly repeats. Clients now wait for that, and docs/backup.md says so |
| A list lacked a series' volume | The judge took volumes for scans there. It now asks for their series |
| A store was draining after the last order had undone that | Leaving drained it by a client that kept no history |

**A wrong guess** was that a scan in sectors sends them early. It does so only behind a slow link. So the first 40 seeds of wide scans never wrote a draft, and passed.
A count of calls showed that. Such seeds now state a link of 1 MB/s.

**A series of 8,000 tiny frames was not archived within a minute**, on a disk that takes 8 ms to sync. It looked like a hang, but moved 100 frames a second, since each store synced one file at a time.
A group's files are now synced eight at a time.

**Seed 453 of the release was the judge's fault.** A paused leader held up the cancelling of a series that had all its flats and no projection, so it stalled and rightly listed nothing.
The rule for scans wanted all its possible projections listed. It now counts the frames that such a series was to send.

**Seed 465 of the release still fails, by a fault of the simulated operator.** Its backup was taken while the only worker was drained, so the restore brought that drain back.
The scan waits, and its status says why. The operator should undrain after a restore, but a further request would change the course of every seed with a rebuild, and it was too late to run those again.

## What no seed does yet

- Re-runs of a series, events, Zarr, links that expire, and upgrades.
- A cluster with no archive, the loss of a whole rack's disks or of two disks, and errors in workers' tasks.
- A rebuild after nodes have joined or left, or with clients at work.
- Time limits, but for one machine's clean outage. Partly reachable and slow nodes are held to safety while they last, and to finishing afterwards.
