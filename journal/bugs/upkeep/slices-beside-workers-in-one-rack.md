# Slices beside the workers had both copies in one rack

Found by a model testing from outside (`lasting/lost_rack_takes_a_reruns_slices`, `lasting/slices_beside_workers_share_a_rack`).

**How it showed.** With `placement = "nodes"`, the stores beside the workers shared a rack. Health said that any rack may fail. That rack's loss took 48 slices that had been read.

**Cause.** A store chose the second copy within its own zone, and `is_spread` excused copies that were on their way to the tier.

**Fix.** The excuse is deleted, so audits and health judge these copies like all others. A store beside the workers takes the tier's stores as further candidates,
so the second copy has another rack before the slice is published. That also holds while the zone's second rack is down.
If those stores name no rack, health says that no rack may fail.

**Rejected.** Treating such a cluster as `placement = "tier"` covers only the fixed layout, and not a rack that is down. Only changing health's words would be a weaker promise.

**Cost.** Where the zone has one rack, one copy of each slice crosses the link before publication, so that placement gains little there. Admission counts it.

**Test.** `tests/system/test_racks_beside_workers.py`.
