# A cancelled `put_frame` still read its pixels

Found by a model testing the Python client from outside. Its script was `cancelled_put_still_reads_pixels`.

**How it showed.** A sender cancelled the call for a large frame, awaited its end, released the memory, and died of SIGSEGV.

**Cause.** The call ended while a thread was still packing the frame.

**Fix.** It waits for that thread, with `to_its_end`.

**Cost.** A cancellation takes as long as packing one frame.

**Test.** `tests/client/test_cancelled_frames.py`.
