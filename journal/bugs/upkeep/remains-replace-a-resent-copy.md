# A rescue could replace a frame that had just been sent again

A model that read the stores' code suspected it. It was shown with two threads on one disk, and never seen on a cluster.

**How it showed.** The remains of a damaged copy were being moved to a store. The same frame was sent again meanwhile, written there and confirmed. The remains ended later, and took its place.

**Cause.** `keep_remains` looked for a copy and then wrote, under a lock that other writers do not take.

**Fix.** It waits until no write to that pack is under way, and keeps others out until the remains are written and marked. Choosing the winner afterwards was not built, since a crash in between would let the later line of the index win.

**Cost.** Writes of that scan on that store wait for one write and one read. If the pack is not quiet within 5 s, the rescue gets 503.

**Test.** `test_remains_never_replace_a_copy_that_is_sent_again_meanwhile`.
