# A centre beside the detector killed every worker, and then no coordinator could lead

Found by a model that tested the coordinator from outside. Script: `control/found_centre_off_detector`.

**How it showed.** One re-run with `tilt_deg: 9` and no centre. All workers exited within 3 s. After a restart no
coordinator served again.

**Cause.** The search allows for the tilt, and can put the axis at column -3. The leader wrote that to the ledger, and
only then built settings from it, which raised a 422. That went to the searching worker, which exited. It also ended
every later loading of the catalog.

**Fix.** The leader builds the settings first, and fails the scan if it cannot. Loading does the same for a centre that
0.7.0 recorded, so such a scan turns `failed`, and can be read, re-run and deleted. For the whole kind:

- A scan that cannot be loaded at all is skipped by a takeover, and answers 500 `unloadable`. It is not marked as failed,
  because stores would then refuse its further frames. Its active re-runs fail.
- An error in a scan's tick, result or search fails that scan once it has its frames.
- An error in a report becomes a warning. Headers hold the status, so it would otherwise come between a change and its write.
- `Notes.surviving` let every `Problem` pass, for admission's refusals. Now only those pass.
- An error in one call between nodes is answered with 503. It used to close the connection under all the others.
- One stalled scan that cannot be woken no longer keeps the others asleep, and a worker survives an error in its early checks.

**Cost.** The HTTP interface has one more code.

**Tests.** `tests/coordinator/test_containment.py`, `tests/net/test_rpc.py`, and `tests/upgrade/test_stuck_clusters.py`,
which opens a cluster that 0.7.0 left in this state.
