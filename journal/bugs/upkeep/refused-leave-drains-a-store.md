# A `leave` that was refused still emptied a store

Found by a model that tested recovery from outside. Script: `recovery/refused_leave_drains_a_store`.

**How it showed.** `leave store-a store-b` among three stores was refused, but store-a was drained and sealed.

**Cause.** The command began each drain before it had judged the next name.

**Fix.** It checks all the stores together, by the leader's own rule, and deals with other nodes before any drain.

**Cost.** None.

**Tests.** `test_a_leave_that_is_refused_drains_nothing`.
