# A cold start on a snapshot served the past

**Found by** a model that tested the manual's limits from outside. Half the nodes were down when the ledger's disk was snapshotted, and started first after it was reverted.
A slice that had been read got 404, and its scan's name took other frames.

**Cause.** The ledger waited only seconds for the nodes whose marks showed the loss. [No rule can tell that from a power cut](ledger-snapshots.md).

**Fix.** That proof needs only one dead store, but frames and slices need stores on two machines. So if no caller has run through the restart, the ledger waits for all store
machines but one. `serve-without` takes stores' names, for the operator's word.

**What stays.** A deletion or a revocation that only absent coordinators and one store machine saw. And a node that runs counts as a witness even if it has been cut off since the snapshot.

**Cost.** A cold start with two store machines down needs the operator. One store that is down, or a restart of the ledger alone, holds up nothing.

**Tests.** The last two of `tests/ledger/test_attendance.py`, and the last of `tests/ledger/test_rollback.py`.
