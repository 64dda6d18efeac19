# Pausing one of a store's processes froze the others

Found by a model testing the stores from outside. It came with [the shared bounds](../clients/one-group-uses-up-a-node.md), and was never released.

**How it showed.** A helper got SIGSTOP under load. Now and then its whole store stopped, and counted as down until the helper went on.

**Cause.** The allowances and the census of connections were each one value behind a file lock, which the event loop took without a timeout.

**Fix.** There is no lock. Each process posts its own books with a checksum, and adds up the others' (`net/shared.py`). A post that is half written reads as
the one before. A claim is posted before it is judged, so two processes cannot both take the last room. A timeout on the lock was not built: every request would have paid it.

**The same kind.** All other ways in which these processes wait for each other were read through. Calls to the owner end after 5 s of silence, the channels never block, and the
ring of recent frames has no lock. One was wrong: a busy owner went on handing new connections to a paused helper, whose last report showed it idle. A helper that owes a report
for a second is now passed over, and no longer counts as holding frames back. A model that read this saw that a resting helper with no descriptor for its connection would never report again. It now wakes for that too.

**Counted twice.** A TLS connection that a helper decrypts for the owner counted in the census at both ends, so a store kept as few as 5,000 readers. Only the owner counts it now.

**Cost.** Each request that takes from an allowance reads up to 15 other posts. That was not timed. At the very limit, two requests that come at once may both get 503.
What a paused helper holds stays charged to its groups, and its connections wait until their callers give up.

**Tests.** `test_a_process_that_is_paused_at_any_moment_holds_up_no_other`, `test_a_store_whose_helper_is_paused_takes_new_connections_elsewhere` and
`test_a_connection_that_one_process_decrypts_for_another_counts_once`. The first replaces the expected failure, which paused a process inside the lock.
