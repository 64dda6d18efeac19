# The client gave up on a region that was still being decoded

Found in 0.9.0 by a model testing tokens and viewers from outside.

**How it showed.** A cut that plain HTTP got in 20 s failed after 60 s.

**Cause.** No `102 Processing` can follow a head, so the body was silent between bands. Each try began again at the top.

**Fix.** The store holds back 32 kB of each band, and sends a byte of that on every tick while it waits for the next. So silence still means that a
store is gone, also for older clients.

**What lost.** More patience in the client would have been another fixed guess, and slower to leave a dead store.

**Tests.** `tests/viewing/test_faults.py`.
