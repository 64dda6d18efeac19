# A healthy store refused a crowd of viewers

Found in 0.9.0 by a model testing tokens and viewers from outside.

**How it showed.** Eight viewers with 100 requests each got 503 for half of their chunks.

**Cause.** New trays went down a socket that holds about 280, and a full socket counted as a failure.

**Fix.** Requests wait for room while the viewing process takes any, and that takes up to 64 in a turn.

**Tests.** `tests/viewing/test_faults.py`.
