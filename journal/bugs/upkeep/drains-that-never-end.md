# Seven drains that never ended

Found by models that tested stores, series, sectors, limits and recovery from outside. Scripts: `copies/hung_disk_drain_waits_for_scan`, `copies/detached_disk_never_drains`, `copies/refused_frame_blocks_drain`, `series/refused_frame_blocks_a_drain`, `sectors/drafts_hold_up_a_drain`, `recovery/dead_store_can_never_leave`, `limits/wide_slice_never_drains`.

**How it showed.** `drain` and `leave` waited for a hung or detached disk, a refused frame's folder, drafts, or a dead store's unknown folders. A slice of 430 MB timed out at every try.

**Cause.** A drain waited until the store was seen to be empty. And reads for upkeep had fixed limits.

**Fix.** A drain waits only for what the records rely on, or what may be a last copy.

| The store | Now |
|---|---|
| Cannot list a folder, or its disk | The records say what relies on it, as for a store that is down |
| Has a folder that the ledger lacks | Two other machines get its blobs, and it keeps its own. So refused frames need no judgement |
| Is down, and may have such a folder | The others' blobs of it get second copies. It is waited for only if no other store has the folder, or a second machine is unheard |
| Has drafts | They do not count |
| Reads a large blob | It gets a second more for each 5 MB |

**Cost.** Unknown folders take room on other stores. A dead store that may have the last copy of something is still waited for. The advice now is to start it on an empty folder, which deletes nothing else.

**Tests.** `tests/system/test_leaving.py`, the last two in `tests/coordinator/test_drains.py`, and `test_a_draft_is_no_copy_for_a_drain_to_wait_for`.
