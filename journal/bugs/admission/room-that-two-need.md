# Room that two scans need

The manual of 0.9.0 admitted these three, and a model that collected such admissions listed them. None led to a change of the code.

## An abandoned scan keeps others out

No fix is possible within the promises. Let the stores have room for one scan, let A be accepted and fall silent, and let B be asked for after any length of time.
In one history A's sender is gone, and in another it resumes a moment later. Until then the two are the same, byte for byte, so B gets the same answer in both.

If B is accepted, then in the second history one of two accepted scans cannot be saved. If A is cancelled to make room, its slices are never published.
Only the refusal keeps both promises, and it says that a stalled scan should be cancelled. [0.8.0 had a timer](stalled-scan-loses-its-room.md), and stranded both scans.

`test_a_stalled_scan_keeps_its_room_and_can_finish` is the second history, with a day's silence. It replaces the expected failure, which was the first.

## Repairs take a stalled scan's room

That happens only if a store is away, and the others cannot hold both the second copies of acknowledged frames and the rest of the stalled scan. One of them must wait.
[The other order was tried](../../room-for-repairs.md), and left data on one machine for ever. A frame that waits is still with its sender, so this order costs only time.

`test_a_stalled_scan_gets_back_the_room_that_repairs_took_once_the_silent_store_returns` shows that the scan then completes.

## Third copies stop at 90%

[This was fixed later](../ledger/third-copies-stop-at-the-mark.md). A first attempt let a scan that had just ended pass the mark, but not during an outage or a drain. Busy stores have many such scans waiting, though.
Their third copies filled six stores from 86% to over 99%. The next outage then had no room for second copies or for a new scan, and
`test_new_scans_are_accepted_during_a_long_outage_and_the_stores_are_level_after_it` failed. The attempt was undone.
