# A scan failed for a frame that lost its slot

**Found by** a model testing pending frames from outside. A step raised on a last frame that was never saved, and the scan failed with sound frames.

**Cause.** The leader excused a failure only if frames were pending when the report arrived. By then the winner was saved.

**Fix.** The worker decides when the error is raised. If some frame or the centre is not known to be saved, it only gives the task back.

**Cost.** A real error at that moment is reported one try later. Workers of 0.11.0 still have the bug.

**Test.** `tests/worker/test_blaming.py`.
