# A `Client` hung in a forked child, or in its own callback

Found by a model testing the clients from outside. Script: `clients/client_hangs_after_fork`.

**How it showed.** `multiprocessing.Pool().map` with a client that was opened before never returned. Nor did `client.status` in an export's `on_progress`.

**Cause.** Each call waits for the client's thread, which does not exist in a child, and is the caller itself in a callback.

**Fix.** Both calls are refused at once, with what to do. Closing in a child does nothing, since the connections are the parent's.
Starting a new loop in the child was left aside: the child shares the parent's sockets and its poll set, so collecting the old loop could disturb the parent.

**Cost.** Two comparisons for each call. A child process must open its own client.

**Test.** `test_a_client_refuses_calls_that_could_never_be_answered`, in `tests/client/test_frames.py`.
