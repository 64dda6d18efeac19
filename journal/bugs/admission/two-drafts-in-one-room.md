# Two drafts could get the same room in a pack

A model that tested the stores suspected it from the code. It was reproduced on a store's disk, but not in a cluster.

**How it showed.** A write failed in a pack that held only drafts. A later draft got the room of an earlier one, which was then committed with the other's bytes. So a slice would have had a damaged copy.

**Cause.** The failure voids all rooms, and the empty pack is removed and begins again at 0. A room is known only by its place.

**Fix.** A pack never again gives out room that a draft has lost. The new pack begins with a hole.

**Test.** The last in `tests/store/test_drafts.py`.
