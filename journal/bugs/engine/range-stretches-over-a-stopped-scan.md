# `--angle-range` stretches over a scan that stopped early

**Found by** the project itself (A26). It is **not fixed**.

**How it shows.** The user gives the planned range for a bare stack that lacks its last projections. The slices are wrong, and the status is 0.

**Cause.** A range has no count, and such a file states none. Only the pictures can show that the turn does not end where it began.

**What was tried**, each as one more sign on which `--planned` is asked for. The made-up samples were narrow and wide, with 1 to 100 grains, over half and whole turns.

| Sign | Stopped scans that it caught | Sound scans that it refused |
|---|---|---|
| Any finding of the report | 29 of 84 | Not measured. It would refuse every tilted or moving sample, which now gets a warning |
| The last view is unlike the first one, or its mirror image | 36 of 54 | None of 18 plain ones, but 8 of 18 in a beam that drifts by 1%, and 6 of 18 with a still pattern of 2% |
| The same for the change between views, in which drift and still parts cancel | None of 54. It caught cut copies of the tooth and the pin | None of 54 |
| That, with the axis anywhere and noise averaged | None of 162. It caught the tooth, but not the pin | None of 216 |

A first form of the last matched air with air, and saw nothing. The signs that see much refuse ordinary scans, and those that refuse none see too little to be relied on. None was kept.
Asking for `--planned` always would end the bug, but would refuse every such command in the manual of 0.9.0.

**Test.** `test_a_range_of_angles_is_not_stretched_over_a_scan_that_stopped_early`, an expected failure.
