# Health missed a node that cannot reach a store

Suspected by a model that read the health's verdict.

**How it showed.** Health was `ok` while a store could not reach another, or while a store's or a worker's configuration lacked a store. With three stores, stopping the one that both others reach would then stop the saving of frames, by the code.

**Cause.** The leader tested only its own way to each store. Reports did not say which stores a node knew or reached.

**Fix.** Nodes already greeted the stores, to keep TLS connections open. They now do so without TLS too, and report which stores they know and reach. Health warns with `out_of_reach`,
`ready` waits for that to end, and neither a store that another cannot reach nor a worker that cannot reach one counts as a spare. Against false alarms:

- Any answer counts, so a busy node sends no greeting.
- It takes failures that began over 1.5 s apart. One timeout may be the caller's own pause.
- Failures count only while the leader hears the store, and once it has done so for 2.5 s.

**Cost.** Each store of the tier calls each other one every 2 s while idle, and other nodes call each every 20 s. A report has the stores' names.
The ways to stores beside the workers are not judged, since slices go to the tier without them.

**A hole in the fix** was found by a model testing it from outside (`ready_passes_a_cut`). A restart wiped what both sides knew, and dropped packets take 11 s to show, so `ready` passed a standing cut.
A store is now `unproven` until every other store has had an answer from it. It is no spare meanwhile, and `ready` waits. A worker's way is still taken to be sound until its greetings fail.

**No bug: a draining store with a dead disk raises no `store_trouble`.** On a real cluster with 60 scans, its file system was shut down just as the drain began.
Within 1.5 s health said `repairing` and `can_lose` was 0, until the last blob had two copies elsewhere. The store's status showed the error throughout, and the drain ended. The manual now says so.

**Tests.** `tests/system/test_health.py`, `tests/net/test_greeter.py`, and those with `reach` or `reached` in their names in `tests/coordinator/test_health.py`.
