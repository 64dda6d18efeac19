# Losing the whole ledger

## The problem

Only the ledger knew a scan's name and recipe. If its disks were lost, every frame and slice was still there and none could be read.
And after a power cut, one member that did not return kept the whole cluster down.

## Rebuilding

| Option | Ended scans that return | Deleted scans that return | Cost for 100 small scans |
|---|---|---|---|
| Accept the loss, as in 0.8.0 | 0 of 5 | None | |
| A backup alone | Those from before it | All that were deleted since | 1.0 s and 142 kB for each backup |
| **A rebuild from the stores and the archive** | 5 of 5, and 100 of 100 | None | 4.6 s, once |

The costs are from one run of `python -m tests.system.measure_recovery 100`, with etcd, on three cores that two other clusters shared. They include the command's own start.
Both were built, since only a backup has the scans that had not ended. For a rebuild, the stores and the archive must hold enough by themselves:

- Each manifest carries a label with its scan's header. Audits add it to older manifests.
- Each store lists the scans that it has erased, so a copy on a store that was away does not bring one back.

`slicefarm rebuild` is a command, and does not run by itself on an empty ledger. The usual cause of an empty ledger is a disk that was not mounted, and the right disk holds more than any rebuild.

## Why a cold start without a member needs a command

A write may be on members A and C alone. Say that C stays away, and that A's file system was reverted to a snapshot from before that write.
A and B then hold exactly the bytes that they would hold had the write never been made. No rule can serve in the second case and wait in the first.
The ledger promises to survive any one old disk, so it waits. `slicefarm serve-without` is the operator's word that no snapshot was reverted. The members still check everything that their disks can show.

## A scan that the backup caught on its way

The first version left alone every scan that the ledger called ended. But a restored ledger can end a scan by itself, at the point that the backup had reached.
It cancelled a re-run whose original had since been deleted, and an audit then erased the finished slices as orphans. It also cancelled a series that it found in the archive.

Now the fullest manifest wins, whatever the ledger says. Until the rebuild, nothing is dropped or archived from a folder whose manifest has more of its scan than the ledger does.
