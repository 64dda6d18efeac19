# A deleted scan stays on two old disks

[The fix for one old disk](../recovery/rebuild-forgets-deletions.md) left this open. No fix is possible that does not let a trial erase real scans.

Copy a stopped cluster of four stores. Start one of the two sets, and delete a scan. Then give two stores their disks from the other set.

| The set that ran was | Those two disks are | They must |
|---|---|---|
| The real cluster | Old ones | Erase the scan |
| A trial | The real ones, with the only copies of some frames | Keep it |

The steps are the same, and so is every byte, path and inode. Only the operator knows which set is the real one. So the stores keep the scan, health names it, and `confirm-deletions` erases it.
`no_orphans` had promised more than that, and now has this exception.

Going by the majority of stores, or by which folders are the originals, would erase the scan in the second case. A trial may run in the original folders, with the real disks set aside.

**Test.** The last in `tests/system/test_trials.py` takes the steps of the former expected failure, and then starts the other set and reads the scan.
