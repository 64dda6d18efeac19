# A faulty worker's slice is published

Admitted by the manual of 0.7.0. A model that listed the open bugs wrote a test for it. What is left is now [a stated limit](../../limits-of-the-inputs.md).

**What is fixed.** A worker computed its engine's fingerprint only at its start, so a machine that went bad later kept its good name. It now does so every minute, for 35 ms
of one core. After a mismatch its reports and results carry the wrong fingerprint until it restarts, and the leader already refuses those. Slices of the minute before may be wrong.
At first health called that another version (`failed_retest_called_other_version`, by a model testing from outside). The leader now sets the worker aside, with `wrong_result`.
Test: `tests/system/test_faulty_worker.py`.

**What is left.** The open test has one worker, which doubles only slices of one width. No check is both cheap and complete against such a fault. These were weighed, and none was built:

| Check | Why it does not settle it |
|---|---|
| Any test by the worker itself | It runs on the faulty machine, and a fault may spare it |
| An invariant, such as the slice's sum against the projections' | It would catch that test's factor of two, but not one wrong pixel. Truncated views, phase retrieval and stitching need a tolerance, and a false alarm would stop a sound scan |
| A random projection of the slice, checked elsewhere (Freivalds) | The checker needs every pixel of the row's frames, and all the steps that are not linear. That is a second fetch and much of the work, and floats allow only a tolerance |
| A second worker for a sample of the rows | It finds a worker that is often wrong, after its other slices are published |

Only computing every slice on two machines before it is published shows that its bytes are right.

**It is outside the promises.** They hold while nodes crash, pause or are cut off, and none of those makes a machine compute wrongly. Nor is there a cheaper fix: the leader sees only a digest, and a wrong slice can differ from the
right one in any pixel, by any amount. Whoever is to tell them apart must know that pixel, which depends on every projection of its row. The open test has one worker, so there even computing twice would not help.

**Cost.** The test of each minute takes 35 ms of one core, and a worker that fails it is lost to the cluster until it restarts.
