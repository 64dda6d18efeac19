# `rebuild` dropped acknowledged frames that were also offered under another name, or none

Found on 0.11.0 by three models that tested it from outside: `rebuild_drops_frames_sent_twice`, `rebuild_drops_frames_of_a_resumed_submit`, `rebuild_drops_frames_that_were_once_refused` and `rebuild_drops_unnamed_frame_after_handover`.

**How it showed.** After a million later frames or new disks, and a lost ledger, up to 98 of 105 frames were gone. `rebuild` exited with 0.

**Cause.** Any blob in a rival's offer was hidden unless it had a receipt, even from a list of winners. Receipts expire. A store that did not answer counted as having none.

**Fix.** A winner is never a suspect, and suspects are versions, so that a refused angle does not hide the pixels. The leader lists winners before receipts go. Every store must answer, and what stays in doubt is named, with exit status 1. See [epochs](../../epochs.md).

**Test.** `tests/system/test_restoring.py`.
