# A dead store hides a draining one on its machine

Found by a model testing drains from outside. Script: `dead_neighbour_hides_draining_store`. **It is open, and no fix was tried.**

**How it shows.** Two of three stores share a machine. One of those is dead and the other draining. The third refuses about half of the frames, with 503.

**Cause.** The leader's orders list a draining store among those that are down, so the two tie. A writer tries only one store of each machine.

**To try.** List as down only the stores that are, and rank a draining one before them.

**Test.** `test_a_draining_store_takes_every_frame_for_a_dead_one_on_its_machine` is expected to fail.
