# A dense rod with interlaced angles was refused if the beam's stripes swayed

Partly a regression from [an earlier fix](shuffled-angles-behind-a-starved-sample.md). A model testing that from outside found it, with the script `dense_rod_interlaced_refused`.

**Cause.** The second look at a dense row takes any smooth change for the sample's turning. Stripes that go to and fro are smooth too, and differ between interlaced neighbours.

**Fix.** That look needs a variation of 0.07, in place of 0.015. Swaying stripes gave at most 0.024, and the shuffled scans that only this look catches at least 0.19.

**Counts**, with seeds 0 to 19. Of 40 dense rods in a swaying beam, half of them wider than the view, 21 were refused and 6 are. Of 60 starved scans with shuffled angles, 34 were refused, and still are.

**Cost.** None was seen.

**Still open.** Those 6 are refused by the first look, where the sway is the only thing that varies and is far above the noise. `--trust-angles` goes on. See `tests/known_issues/test_science.py`.

**Test.** `test_stripes_that_sway_behind_a_dense_rod_do_not_make_interlaced_angles_look_shuffled` in `tests/engine/test_check.py`.
