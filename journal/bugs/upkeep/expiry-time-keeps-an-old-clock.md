# `expires_at` kept a clock that had been put right

Found by a model testing the operator's tools from outside.

**How it showed.** A coordinator took over with a clock that was an hour fast, and the clock was then stepped back. Statuses gave an `expires_at` an hour too late, so scans went before the time that users were told.

**Cause.** The leader reads the wall clock once, and then advances it monotonically. Only the planner of upkeep followed steps, and only at each survey.

**Fix.** The farm follows steps of over a second at every tick. The planner and the statuses share that clock. Ages still use no wall clock.

**Still open.** By reading, `usage` files its days by the clock of the takeover. That was not reproduced.

**Test.** `test_the_time_in_a_status_follows_a_step_of_the_leaders_clock` in `tests/system/test_expiry.py`.
