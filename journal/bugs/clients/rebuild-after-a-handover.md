# A rebuild after a handover recorded the earlier sender's frames

Found by reading, before acquisitions were released.

**How it showed.** The first sender's frames got 409 after the handover, and the ledger was then lost. `rebuild` recorded them.
The scan then had frames of both, or was bound to the first sender again.

**Cause.** A store that has not heard of the handover writes such a frame with no offer, and only the ledger knew of the handover.

**Fix.** The leader [tells the stores what was saved by then](../../acquisitions.md#the-earlier-senders-frames-in-flight), and all the successor's frames have offers.

**Test.** `test_a_rebuild_records_no_frame_that_the_earlier_sender_sent_after_a_handover` in `tests/system/test_acquisitions.py`.
