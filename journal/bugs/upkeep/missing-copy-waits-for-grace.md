# A copy that was gone waited for another holder's grace

Found by a model that tested the stores from outside. Script: `copies/missing_copy_waits_for_grace`.

**How it showed.** Of a frame's three stores, one was rebooting and one had an empty disk. The frame stayed on one running machine for ten minutes.

**Cause.** `_Plan._restore` waited if any holder was awaited.

**Fix.** It waits only if the sound copy and the awaited ones are as many as are wanted. That costs nothing: the copy had to be made anyway.

**Test.** `test_a_copy_that_is_gone_is_replaced_while_another_holder_reboots` in `tests/coordinator/test_third_copies.py`.
