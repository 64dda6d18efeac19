# A drain of one of two stores beside the workers never ended

Found by a model testing drains from outside. Script: `node_store_drain_never_ends`. It was a regression from [sealing a store only once it is empty](both-copies-on-drained-stores.md).

**How it showed.** With `placement = "nodes"` and a steady flow of slices, the drain had not ended after 45 s. It had taken 4 s.

**Cause.** A store puts the second copy in its own zone. The other one had only the draining store for that, which was therefore never empty.

**Fix.** A store outside the tier is sealed at once. Frames never need it, and slices go to the tier if their zone refuses them.

**Cost.** None.

**Test.** `test_a_store_outside_the_tier_is_sealed_before_it_is_empty` in `tests/coordinator/test_drains.py`.
