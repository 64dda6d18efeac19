# Leads on copies and recovery

Models that tested 0.9.0 from outside left these without a script. *Read* means that nothing was run for it.

| Lead | Outcome |
|---|---|
| Slices on one machine stop their scan | [Fixed](both-copies-on-one-machine.md) |
| A full second rack costs the third copies | [Fixed](drained-rack-costs-third-copies.md) |
| Two drafts get the same room | [Reproduced and fixed](../admission/two-drafts-in-one-room.md) |
| Each survey audits the scans that have no room for third copies | [Fixed](audits-repeat-while-a-rack-is-full.md) |
| A store that is often restarted never scrubs its last scans | True. Each pass now has a random order (`tests/store/test_scrubbing.py`) |
| With three racks, writes never fall back to the third | [Fixed](third-rack-stops-the-fallback.md) |
| The races of cancelled series and shared machines never showed under faults | The checker [now draws them](../../../checker/README.md#misplaced-copies) |
| A deletion is in doubt after a lost rack, or on two bad disks | Seeds 101 and 104 now pass. [Two old disks cannot be helped](deleted-scan-stays-on-two-old-disks.md) |
| Slices from damaged scratch files are called lost, or a failed write reads back as older sums | Read. [Checksums in memory](../admission/damaged-scratch.md) stop both before a slice is made |
| "Archiving is held up" after the restore of a partly archived series | It did not show, with a backup taken when one of four folders was archived. [A running series is no longer archived in part](../recovery/restored-series-called-unreachable.md) |
| A rebuilt series lists no gaps, and a second `rebuild` prints the first one's result | [Fixed](../recovery/rebuild-misses-details.md) |
| A takeover during `rebuild` invents volumes | [Fixed](../recovery/rebuild-invents-volumes.md) |
| `leave` counts a standby that is out of reach | [Reproduced and fixed](../ledger/leader-leaves-for-a-standby-out-of-reach.md) |
| A store that was down cannot find coordinators that have all been replaced | Read. It now learns the members from the ledger |
| A running SQLite ledger ignores `accept-loss` | Fixed with the ledger's other faults |
| A large etcd ledger cannot be backed up | [Fixed](../ledger/large-ledger-cannot-be-backed-up.md) |
| A re-run with archived flats is charged for all its frames | [Fixed](../series/slow-archive-counts-as-quick.md) |
| Errors of `O_DIRECT` | [Reproduced and fixed](../engine/direct-writes-to-large-sectors.md) |
| Health says that any rack may fail, although only the stores have racks | True, and meant. The manual now says that a node without a rack is taken to be in none |
| Archived scans that were unreadable are checked without pacing | Read, and left so. Pacing would keep them unreachable for hours. The manual now says it |
| The identity object gets a new version every few seconds | Read, and left so. Its mark is what tells a clone from the original |
| Each Slurm job that ends leaves `worker_down` | Read, and left so. A worker that has gone is missed until `retire` names it |
| A trial's nodes report to a real coordinator that had joined | [Fixed](../recovery/trial-calls-joined-nodes.md) |
| A standby that reads ahead logs a false alarm if a scan is deleted meanwhile | **Open**, and only read. It is one line in a log |
| `slicefarm rerun` has no flag for the `deadline_s` that its refusal advises | Read. That command always asks for the longest, and then gets other advice |
| An upgraded scan keeps its old manifest in the archive | Read, and left so. It costs a small file |
| A status took 5.5 s after a store died during a scan of 100,000 frames | Not tried |
| A wide scan beside a rack whose stores are paused or take no writes | Nothing was lost (`tests/system/test_racks.py`). A frame that was sent just as one of two racks was paused got no answer in 30 s, and a repeat got one |
| A cancelled, archived series' report changes after a restore | [Reproduced and fixed](../recovery/archived-report-changes-after-a-restore.md) |
| Data is called lost around a bucket's outage | [Reproduced with a folder, and fixed](unreadable-manifest-taken-for-damaged.md) |
| A `DELETE` during a rebuild | [Reproduced and fixed](../recovery/rebuild-misses-a-deleted-scan.md) |
| A re-run's angles change after going back to 0.9.0 | Reproduced. A leader of 0.9.0 gives volumes [their planned angles](../series/volumes-forget-their-frames.md), in place of the measured ones. The next upgrade brings those back |
| A store's hung disk holds up a ledger that restarts | Read. The ledger waits only until that store has shown its mark |
| Between a restore and `rebuild`, a scan that was deleted after the backup is called lost | [Reproduced and fixed](../recovery/deleted-since-the-backup-called-lost.md) |
| The ledger's note of unsaved publications may not be settled before the reader's answer | Read, and not so. Every answer but a slice's waits for the ledger |
| The steps that restore the ledger, with running, archived and deleted series | 95 answers stayed the same, on SQLite and etcd, with a backup and without |
| `series_backup_lacks_manifests` stopped in two of three runs on crowded cores, since a pack vanished while it was copied | Slices were still arriving after the cancellation, and were dropped as orphans. In four series that were watched, no manifest or published slice moved. It later stopped in one of five runs, after a finish. In twelve more series, the three folders that vanished had only a declaration, or no blob yet. The manual now says so |
| `manual_cannot_restore_a_series` failed | It could not read the manual's `cp` command once that had `--backup`. The flag now comes last, and the script passes |
| A `DELETE` in `deleted_scan_returns_to_archive` once got no answer | Probably the script's fault: if its pause of 1.5 s brings no takeover, it sends to the paused coordinator alone. A pause of 1.1 s gave that very error, and five more attempts with 1.5 s passed. The cluster's logs were not kept |
| An outside record had reads refused with "probably lost the lead", 5.3 s after a store was cut off | Crowded cores, by its record. Of its 325 such answers, 201 came before that cut, while no fault was in force. The machine's load rose from 15 to 56. The slowest 401 rose from 0.02 s to 0.5 s at a store, and from 0.04 s to 2.2 s at a coordinator. The leader logged no failed write to the ledger. It was not repeated on quiet cores |
| NFS | Not tried |
| Seed 1 of the campaign | It broke `everything_finishes`, `two_copies` and `back_after_second_restart` once, on four cores that four system tests used too. Alone on them it passed. The cause is not proven |
