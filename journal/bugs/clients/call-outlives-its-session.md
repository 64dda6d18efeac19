# A store that was stopping logged a traceback

Found by the rehearsal of a rolling restart in `tests/access/test_deployment.py`, which failed once in a full run of the tests.

**Cause.** A call was made after its session had closed, so it began a new connection, which raised `Session is closed` in a task that nobody awaited.
The log does not show which caller it was.

**Fix.** Such a call fails with 503, as after any closed connection, whoever makes it. It costs nothing.

**Test.** The last of `tests/net/test_rpc.py`.
