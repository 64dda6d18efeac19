# A slow disk made a node skip its receipts and its mark

Found by a model that reviewed the code.

**Cause.** A store waited half a second for a frame's receipts, and any node as long for its mark. After that it confirmed writes without them, until the disk had caught up.
Receipts that failed were not tried again. So a timer decided whether `rebuild` could tell a retaken frame from its rival, and whether a reverted ledger was noticed.

**Fix.** Both are waited for. Receipts go to any two machines, so a slow disk costs one hedge. If they cannot be saved, the frame gets 503, and its resend saves them.
A mark can only go on the node's own disk. After 2 s the node refuses to confirm writes until the disk answers: a store gives 503, and a leader gives way to a standby.
A disk that has failed is still passed over, since its mark is lost with it anyway.

**Cost.** A store whose disk hangs no longer acknowledges frames that it has passed to two others. Their senders go to those.

**Tests.** `tests/store/test_receipts.py`, `test_no_write_is_confirmed_while_the_callers_mark_waits_for_its_disk`.
