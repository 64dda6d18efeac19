# An outside checker

## The problem

The promises are about what clients see while machines fail. Tests of single modules share their author's picture of
what can go wrong, so the checker was written from the public interface alone, before the cluster could run.

## Judging

| Option | Verdict |
|---|---|
| Search for a linearization, as Porcupine does | Not tried. Every fact here is written once and never changes, so there is nothing to search for |
| Compare the final state only | Misses a slice that is denied for a moment, and a count that falls during a takeover |
| Two time bounds for each fact | Chosen. A fact *must* show once it was confirmed before a call started, and *may* show once a request for it started before the call ended. Unknown outcomes need no special case |

The detector resends a frame only while its outcome is unknown. So it always learns which of two contents won, the
reference can be made from the winners, and a lost frame shows as a scan that never completes.

That two copies exist at the moment of an acknowledgement cannot be seen through HTTP. It is tested by wiping a machine
at an arbitrary moment, and by listing the stores' files at the end.

## Injecting faults

| Fault | Options | Chosen |
|---|---|---|
| Power loss | A preloaded library or a FUSE layer that holds back unsynced writes; ext4's shutdown ioctl on a loop device | The ioctl. It is one call, and works for etcd, which is written in Go and bypasses the C library |
| Slow disk | Freezing the file system in pulses; a cgroup write limit | The cgroup. Freezing syncs the disk, and a checker that died meanwhile would leave processes that cannot be killed |
| Partition | Proxies; nftables on a bridge between network namespaces | nftables. It needs no help from the configuration, cuts etcd's peers too, and drops silently |
| Clock | libfaketime; a small preloaded library that maps its offset from a file | The library: the jump is instant, and it needs neither a package nor root. Neither reaches etcd |

Only the chosen options were built. Each run lives in its own mount, network and process namespaces, so its disks,
hosts and processes end with it. `tests/checker/test_lab.py` shows that the faults take effect.

A seed fixes the layout, the faults and the scans, but not the interleaving. That is why a failed run keeps its history and logs.

## Adding re-runs, groups and the archive

| Option | Verdict |
|---|---|
| Re-run, archive and delete the scans that the workload already had | Not built. It changes what each seed does, and a deletion that gets `in_use` is another fate |
| Groups with their own scans and their own random stream, beside the old traffic | Chosen. Each seed keeps its faults and scans, and takeovers are still timed by the old probes alone |

A re-run is declared as a scan without frames, so every rule about slices applies unchanged. Its reference is cut from
a whole volume of `reconstruct`, which leaves the choice of rows to the checker.

Under faults a share of compute cannot be judged, since nobody knows the capacity. The count of running scans can, so
the greedy group asks for 108 scans that are too slow to stall. Compute has a check of its own, without faults.

The day's rolling restart comes last, because a restart empties memory and would hide a leak. Its limits were set
before its first run, and have not moved.

## What it found

| Where | Seen from outside | Cause |
|---|---|---|
| Seeds 4, 5, 8 and 31 | Damaged and lost copies were not rebuilt in 60 s while scans kept coming | Routine audits of live scans went ahead of repairs |
| Seed 29 | A scan stayed `stalled` with 17 of 17 frames saved | Its last frames came during a takeover, and only a frame that was new to the leader resumed a scan |
| Seed 31 | A takeover of 3.15 s, the one failure in 94 runs on saturated cores | The standby's wait began only after etcd's election |
| Overload | Tails of up to 70 s | With a deep queue, healthy workers were called late and backed up: 61 times in a run without faults. A scan took 6.2 s instead of 3.5 s |
| Seeds 3 and 30 | Files stayed in the archive that no `scan.json` named | A store that lost power while archiving left its drafts |
| Seeds 0, 13 and 55 | Slices of no known scan stayed on the stores | A re-run was leased before its acceptance was in the ledger, and a takeover then forgot it |
| Reading the rules for shares | One scan with a day's deadline got every other group's scans refused | A group's only scan was exempt from its share, and earlier scans always went first |
| The first day | A coordinator's open files went 62, 63, 75, 75, 101 | Pools reused their oldest connection first, so none was ever idle for long enough to close |
| The second day | A busy leader ignored SIGTERM | Python 3.11's `wait_for` swallows a cancellation that meets its result |
| The third and fourth days | Open files rose by half after two minutes, and the p99 of a status went from 0.1 s to over 1 s | Only 32 ended scans were kept in memory. Fourteen groups read more than that, and every miss queued behind one lock |

Seeds 95, 103, 187 and 188 broke time limits; `bugs.md` has the causes. Three of them had passed on an earlier commit that
had the same bugs, so 200 clean runs do not rule out a rare one.

With the groups' traffic, seeds 60 to 199 ran on eecb264 and seeds 0 to 59 on de05051, and no promise broke. Seed 173
first crashed the lab, which listed a folder just as a store removed it, and passed once that was mended.

## On separate machines

The first run with an archive (5a4a4a9, `tier`, seed 1) broke `archiving_lasts` for three scans, and so never reached its
last reads. The fault was the test's file system. `rclone mount --vfs-cache-mode writes --vfs-write-back 0s` uploads when
a file is released, which races with the rename: it logged "failed to open source object", kept the file in its own
cache, and never sent it. The second store's check caught every lost blob, so no store was freed early. Once the archive
was mounted again with `--vfs-cache-mode off`, the waiting scans were archived within 5 s. The same seed and faults then passed.

That run showed two weak points, both only on a file system that loses synced files. `scan.json` is not read back as the
blobs are, and two scans were marked as archived without one. And a writer that finds a blob in its own cache never
writes it again.

A second look at that record also blames the mount: of the 17 blobs that the archive lacked, 16 lay whole on the
server under their draft names and one had the logged error, all still had two copies on the stores, and
`everything_finishes` broke on five rows that the checker, out of time, never asked for after the faults. The uncached
mount is as strict for a file system that keeps renamed files, with the same rules, seed and faults, but these runs no
longer try one that loses them.

The passing runs showed what no rule judges: a slow re-run from the archive is first in the queue and never counts as
stuck, since it makes headway. Everything behind it waited, and admission had forecast it at the stores' speed.

## Wrong guesses

- The overload failure was first blamed on a busy machine. A second run slowed to the same 6.2 s a scan, and the workers'
  own counters showed them computing all the time at exactly their cap.
- The audit after a rollback first demanded exactly two copies and nothing else. But frames that a cluster without a ledger
  refuses leave copies, which it is right to keep. The rule is now that no copy from before the rollback may go or change.
- Between two losses of data the lab first waited for `audits_pending` to stay at 0, which also counts tidying and
  need never happen on a busy cluster. It now waits for `repairs_pending`, and so strikes again sooner.
- Every frame was at first read back before the audit of the disks. But a read mends a damaged copy, which would have
  hidden a scrub that misses it. Frames are now read afterwards.
- The third day's open files were blamed on a starved machine and on the checker's own pool, which never shrank either.
  With that pool mended the fourth day failed too. Plotting latency against a scan's age, not sockets against time,
  found the cause, which had been in all four histories.

## Its own SIGKILL taken for an exit

Seed 57 once broke `nodes_stay_up`: a ledger ended with -9, 31 ms into a `flip` fault, which kills that ledger first. The
supervisor had taken hold of the child just before the fault's thread disowned and killed it. It now looks again after polling.

## Open files go with the lead

One `day` broke `level_usage`: a coordinator had 47 to 54 files open, and 83 in the last period. Nothing had leaked. The rolling
restart had made it the leader, and the other went from 74 to 79 down to 53. The rule passed only when the lead came back, or the
gap happened to be small. Coordinators' files are now compared by post, with the same limits. So a new leader may have more than
before, and a former leader fewer.

A review of the rule showed that the same record passes the new rule, and that both coordinators' files had risen while the ledgers restarted.
Those are idle connections of requests that had waited. Twelve restarts under load took them from 40 to 126, and 50 s later they were at 38.
