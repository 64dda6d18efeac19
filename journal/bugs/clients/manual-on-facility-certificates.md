# The manual asked for too little with the facility's certificates

**Found by** a model testing TLS from outside (`new_slices_need_cluster_authority`, and a lead about new roots).

**How it showed.** With the facility's certificates on the tier alone and `placement = "nodes"`, a reader that trusted only the facility could not verify new slices.
And one pass of restarts "after a renewal" did not bring in a new root: the first coordinator with a new certificate could not be called, and `ready` waited for it.

**Cause.** Readers are sent to any store that holds a slice. Nodes read `authority` at their start, and each `cluster.json` has a copy of it. The manual said neither.

**Fix.** Only the manual changed, at no cost. Every store needs the facility's certificate, and [a new root](../../../docs/access.md#a-new-root) has its steps.

**Test.** No test in the suite. The steps were followed on a cluster of ten nodes with TLS, with `ready` and a group's scan after each restart.
