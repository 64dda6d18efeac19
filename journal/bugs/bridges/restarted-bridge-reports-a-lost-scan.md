# A restarted bridge reported a scan as lost that it had saved

Found by a model that tested the bridges' fixes from outside, with `restarted_bridge_reports_a_lost_scan`. A pvAccess bridge that started while tomoscan wound up a scan said that a scan never came, and exited with 3. 0.9.0 did not.

**Cause.** The time before the first connection always counted as a break, however short it was.

**Fix.** If the channel answers its first search within 2 s, the run that was already under way is not put down to a break. A slower answer still gives status 3.

**Test.** `test_a_run_that_is_under_way_at_the_start_is_lost_only_if_the_camera_is_out_of_reach`.
