# A cancelled `put_frame` saved what its buffer held later

Found by a model testing the clients from outside. Script: `clients/cancelled_put_saves_the_reused_buffer`.

**How it showed.** A small frame's put was cancelled, and its buffer refilled. The slot then held pixels that were never put, and the true frame got 409.

**Cause.** The batch kept a view of the caller's buffer, and read it later for the sake of the other frames in it.

**Fix.** A frame is copied as it joins a batch. That costs one more copy of frames up to 128 kB. A larger frame's connection was already aborted on cancellation.
The blocking client had the same mistake: Ctrl-C returned to the caller while the request still ran in the client's thread. It now waits until the request has ended.

**Tests.** `test_a_cancelled_put_never_reads_its_buffer_again` and `test_a_call_is_over_when_ctrl_c_reaches_its_caller`, in `tests/client/test_frames.py`.
