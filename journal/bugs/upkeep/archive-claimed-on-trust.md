# An archive's first claim was taken on trust

**Found by** the authors of 0.7.0, who listed it as a limit, and by a model that wrote a failing test for each known issue.

| How it showed | Cause | Fix |
|---|---|---|
| A copy that was upgraded before its original erased the original's archived scans | Up to 0.6.0 an archive named no ledger, so the first to come owned it | Such an archive is noted as inherited. It is read and added to, but no scan of an earlier release is erased from it |
| A clone with the same host names and paths did the same | It has the same places | Each member also has seals: its folder's inode with each built-in network card. Erasing needs one in common with the note |
| A block-for-block clone with the same addresses, or in a like container, did the same | It has the same seals too | The stores note a recent mark of the ledger in the identity file. Two clusters that go on from one state fork, so the ledger of the one that comes second lacks that mark |
| Scans moved to a mount point that was bare at the first start | Any folder got the identity file | Not one that `/etc/fstab` or a mount unit says is unmounted, nor an empty one on the root file system while the stores are on another, or under `/mnt` or `/media` |

In the first three cases health says `deletions_held_up`, and the operator's file `sole-owner` settles it. The file is removed once it is noted, or it would speak for a later clone.
In a shared folder any cluster could take it for its own, as a model that read the code saw. There it must now name the identity.

**The first fix trusted the note of 0.7.0.** It has places but no seals, so a clone on which the upgrade was tried gave it its own, and erased. A model testing the fix from outside
showed that (`upgraded_clone_erases_archive`). Such an archive is now inherited too.

**The fixes made a promise weaker.** Deleted scans stayed in the archive after every restore of the ledger and every upgrade, which a model that compared the promises with those of 0.7.0 pointed out.

| Case | Now |
|---|---|
| A restored ledger | The stores have seals too. They keep them through a restore of the ledger, and lose them in a copy of the cluster. An accepted loss excuses the missing mark. No step is needed |
| An upgrade | It still takes `sole-owner`, and no rule can do without. Stop a cluster of 0.7.0, clone its machines, and upgrade one of the two. 0.7.0 noted nothing of the hardware, and a stopped cluster leaves no sign in the archive, so each would read the same bytes everywhere. What erases in the original therefore erases in the trial |
| Folders of scans that a restored ledger does not know | No promise changed. 0.7.0 left them too, since it erased only what the ledger named as deleted, and `rollback_removes_nothing` demands that. Only the warning is new |

**Dropped.**

- Refusing a clone the whole archive. A ledger that is restored in place looks the same, and its scans would be unreachable just when they are needed.
- `/etc/machine-id`: clones often keep it. The boot id changes at every boot.
- Emptying the identity file as the operator's word: 0.6.0 left it empty too.
- Refusing every empty folder that is no mount point. `mkdir archive` is the manual's own way to begin one.
- Taking a machine that has not booted since 0.7.0 last ran for the original. A clone starts its old services when it boots.
- Keeping the stores' copies until such a folder is confirmed. It is the same step by another name, since a plain folder would never free the stores.
- Hard links from the stores to an archive on their own file system. They would survive a later mount, but keep the room of an archive that was moved away.

**What cannot be fixed.** On one machine, a mount point that is listed nowhere and lies on the stores' own file system is, to every system call, the manual's plain folder.
One must free the stores within 60 s and the other never, so no proof can tell them apart without a step that the manual of 0.7.0 lacks.
Claiming no empty folder unless it is a mount point, or the operator has put the identity file there, was built and run. It closes the hole, and breaks every way in which 0.7.0 begins an archive on a plain disk:
`up --archive-dir` refused to start on an empty folder and on a new one inside it, and a cluster whose `archive_dir` had been made with `mkdir` archived nothing.
An upgrade step does not help, since those are new clusters, set up by scripts that follow that manual. That manual also demands the mount at the first start, so the hole breaks no promise of 0.7.0, and the refusal would.
Scans that go there stay on the same disk, and reappear when it is unmounted. The warning now says to look there. A block-for-block clone with the same network
addresses that starts before its original has renewed the mark is, byte for byte, the original after a restart. The original is then the one that is warned.

**Costs.** After the folders or machines of all ledger members and stores were replaced at once, or went back to a snapshot without the archive, deletions from the archive wait for one `touch`. So do those of old scans
after most upgrades, or after the identity file was emptied. Each store reads the ledger once more every 10 s, and rewrites the identity file at most that often. An archive on the root file system of a machine with a data disk, or under `/mnt`, needs its identity file made by hand, if its folder is there and empty.

**Tests.** `tests/ledger/test_{archive_owner,mounts}.py`, `tests/store/test_archive.py` and `tests/system/test_kept_data.py`.

**The stores' seals let a plain copy erase.** A model testing the fixes from outside copied a stopped cluster with `cp -a` to new disks, and ran it in a like container
(`file_copy_erases_originals_archive`). It erased all 51 frames and slices of the original's scan. Each `data_dir` was a mount point, the root of every ext4 is inode 2,
and one seal in common is enough. A seal now names the file system too, by the id that `statvfs` gives. A birth time alone would not do: `mkfs` sets it to the second.
The test is `test_a_copy_with_the_same_inode_on_another_file_system_erases_nothing`, and the script now keeps the scan.
The cost is that XFS takes its id from the device's number, so if all of a cluster's disks are renumbered, deletions wait for `sole-owner`.
For the same reason [a copy on XFS still passed](copy-on-xfs-erases-archive.md).

**An exception for upgrades was undone.** 0.7.0 noted the inode of a ledger's folder, and that was taken for proof if the archive lay on the same file system.
The same model put a copy at its original's path and started it once with 0.7.0, which noted the copy's inode. After its upgrade it erased (`upgraded_copy_erases_after_one_old_start`).
That leaves no trace, so the note proves nothing. The cost is that such upgrades take `sole-owner` too.
The test is `test_the_note_of_release_0_7_is_no_proof_since_a_copy_at_the_same_path_rewrote_it`.

**A store that was cut off from the ledger called its cluster a clone** (`cut_off_store_calls_cluster_a_clone`, by the same model). The ledger had restarted, the other stores had noted
its new mark, and this one compared that with what it had last heard. Nothing was lost, but health advised `sole-owner`. A store that no member answers now gives no verdict, and the erasure is tried again.
The test is `test_a_store_that_is_cut_off_takes_a_restarted_ledger_for_no_clone`.

**The wait after an upgrade was run from end to end,** on a cluster that 0.7.0 itself had written. Health warned of the deleted scan and named the file to create, also after the leader had restarted.
15 s after `sole-owner` the scan was gone from both trees and the warning had ended, and the next deletion needed no step. `test_a_copy_that_is_upgraded_first_erases_nothing_in_the_originals_archive` checks the same.

**The bare mount point was closed in 0.9.0, by the step that is rejected above.** The guesses from `/etc/fstab`, mount units and `/mnt` are deleted, and a new archive waits for
`slicefarm begin-archive`. `up` still starts, and stores keep their copies meanwhile, so a script that lacks the step loses nothing.

| Kept without the step | Why it is no guess |
|---|---|
| A folder with the identity file, or with most of the archived scans | It has been the archive |
| A folder inside that of `up` | `up` lays that folder out itself |

A new folder beside that of `up` was exempt at first, on the wrong guess that a mount point exists before its mount. Those of ZFS and udisks do not, as a model testing from outside showed.
It also found that the command created a missing folder, and left its file in one store's bare mount point when it then failed. It now creates no folder, and first proves with a throwaway file that the stores share it.

Taking `up --archive-dir` itself for the operator's word would have changed no script, and fixed nothing: that flag stands in the unit that runs before the mount.
Exempting an empty folder beside the nodes' `data_dir`s fails for `/srv/slicefarm/archive`, which is a likely mount point. The tests are in `tests/system/test_beginning_an_archive.py`.
