# A test read the workers' figures before they were reported

**Found by** a full run of the tests, in which it was the only failure.

**How it showed.** `test_a_worker_in_the_tier_is_not_held_to_the_link` failed with `0 > 2 * 0`: neither worker had returned a byte of a complete scan.

**Cause.** A worker's figures reach the leader with its next report, up to a quarter of a second after its slices are published. The test read them at once.
A copy of it that read them again two seconds later saw zeros first in 2 of 12 runs, and every byte afterwards in all 12.

**Fix.** The test waits until the reported bytes cover the stored slices, and then compares as before. That is stricter, since part of the figures could pass before.
The other tests that read these figures wait for them, or use them only as upper bounds.
