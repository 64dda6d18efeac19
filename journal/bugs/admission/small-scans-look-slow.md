# Small scans made workers and stores look slow

A model found both faults by sending hundreds of scans of 8 rows, 16 columns and 16 projections, 16 at a time. Neither cost model had a fixed cost.

**Slices computed twice.** A worker falls behind by every second in which it has work, and catches up by three times what that work should cost. A tiny task should cost 10 ms,
but it waits over 100 ms for orders, a fetch and the ledger. So a busy worker was soon called late: three workers had 110 backups and 736 duplicates among 3,200 slices.
A task now counts for 0.15 s more. A worker that is slow only at tasks of under half a second is no longer called late, but its scans' deadlines still get it relieved.

**An idle cluster refused an ordinary scan.** The stores' speed is their modelled work over their CPU time. Such a scan was modelled at 4.5 ms and took them 34, for its files, its manifest and its audit.
So the speed fell towards an eighth, and only more traffic could raise it. A reading is now left out while scans end so often that they would add a quarter to the work.
Adding the 30 ms to the model was the other choice. Any error in that constant would then have gone straight into the speed.

**A hopeless scan was told to wait.** Any refusal of a lone scan for the link, the disks or the stores ordered a thorough probe, and so said that waiting may help. Health took that for overload, for an hour.
Now the scan is first forecast with those resources free of cost. The stores count among them only if they seem short of cores, since their probe measures nothing else.
If it fits then, the refusal is marked `measuring`, which health ignores and a later refusal replaces.

**Tests.** `test_a_stream_of_tiny_scans_is_computed_once`, `test_hundreds_of_tiny_scans_do_not_make_the_stores_look_slow` and
`test_a_scan_that_can_never_fit_is_soon_told_so_and_is_no_sign_of_overload`.
