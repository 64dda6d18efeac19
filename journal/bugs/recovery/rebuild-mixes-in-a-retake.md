# `rebuild` recorded a retake's frames

Found on 0.11.0 by a model that tested it from outside: `rebuild_mixes_two_acquisitions` and `rebuild_mixes_a_series_after_a_restore`.

**How it showed.** A retake got 409 during a rebuild, and its frame was in the first acquisition's scan.

**Cause.** The offers came from one listing, and the frames from a later one.

**Fix.** The frames come from the earlier listing, since an offer is saved first. The rebuild's records claim the acquisition as a store's do, so a handover in between fails them.

**Test.** `test_a_rebuild_records_no_frame_that_came_after_it_read_the_offers` in `tests/system/test_restoring.py`.
