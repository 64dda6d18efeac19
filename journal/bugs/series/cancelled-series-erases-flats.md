# Cancelling a series erased acknowledged flats

Found by a model that tested the stores from outside. Script: `copies/cancelled_series_erases_flats`.

**How it showed.** A series was cancelled while its flats arrived. The last ones were acknowledged, and then dropped from both disks. It took no fault.

**Cause.** The look that winds up a series is its last. It read the flats' blocks first, and only then waited for the cancellation to reach the ledger.
Flats that were committed in between had no record in the leader's memory, so the audit took them for orphans.

**Fix.** `Term.look_for_frames` settles before it reads anything of an ended series. That alone leaves a look that began just before the
cancellation, so such a look starts again.

The other places that erase were read for the same mistake, and none has it:

| What erases | Why its records are final |
|---|---|
| An audit of an ended scan, segment or re-run | It must have ended before the round began. `require_first` settles, and then looks |
| An audit of a complete series | It completes only when no frame is lacking |
| The adoption of a segment's leftovers | The series is wound up, and the new segment gets the same look |
| Archiving | It waits until an audit has compacted the scan |
| A drain of a running scan | It drops a blob without a record only once two other machines have it |
| A deletion | It needs no records, and settles first |

**Cost.** One more write to the ledger when a series is cancelled or fails.

**Test.** `test_a_series_is_wound_up_only_with_the_flats_that_came_until_its_cancellation_landed` in `tests/coordinator/test_blocks.py`.
