# A store whose disk hung, or was read-only with a bad index, was never drained

Scripts: `read_only_disk_with_bad_index_never_drains`, `hung_store_never_drains`. Found by a model testing the stores' fixes from outside.

In both, all data reached other stores, but `scans_to_move` stayed null and `repairs_pending` above 0.

| Cause | Fix |
|---|---|
| One lock covered the listings and drops of all scans, so one slow pack made every listing time out | Each pack has its own |
| The rebuilt index could not be written, so each listing read the whole pack again | Lines that the index did not take stay in memory, and are used until the pack changes |
| A drop hung in the file system | While the disk is known to hang, drops and erasures only stop listing the copies, as on a read-only disk. Audits see them again once it takes writes |
| A drop or a write may hang before that is known, and keep its pack | That scan's folder counts as unreadable. The drain waits until the scan is whole without it |

No copy is hidden without the proof that a drop needs, and nothing counts on an unreadable folder.

Costs: the index of such a pack stays in the store's memory, and after a restart the pack is read once more. On a hung disk, each request about a stuck pack waits half a second.
For other errors, see [the later drains](drains-wait-for-damage.md).

Tests: `test_a_pack_whose_index_can_be_neither_read_nor_written_is_examined_once` and `test_a_disk_that_hangs_gives_copies_up_and_a_drop_that_is_stuck_holds_up_no_other_scan` in `tests/store/test_failing_disks.py`.
