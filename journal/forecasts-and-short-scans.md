# Three reports about the scheduler that are no bugs

**A scan can end after its forecast.** [One did by 5.8 s](long-rows.md#wrong-guesses), within its deadline. `expected_tail_s` and `time_left_s` leave out one worker, which puts them on the long side, but they were never a bound.
None is possible: an earlier scan's detector may pick up speed, or a frame may come last. Admission reckons with those in other forecasts, and the deadline is what it promises. Showing the worst of all forecasts
would give every live scan the time of all its computing, which says nothing about its usual tail. The limit is now in the description of those fields.

**A short scan behind a long one has a tail of 1.2 s, where 0.5.0 gave 0.3.** It needs 1.6 s of the cores, and the long one leaves it 31% of them. In its 4 s of frames it gets 1.24 s, and the rest takes 1.16 s. So the test's bound is the
least that the order of acceptance allows. Less would mean taking cores from an earlier scan, on the guess that it can catch up. No promise names that tail.

**A scan with two saved projections had no preview**, in seeds 917057 and 917295 of a comparison by a model testing from outside. Both scans have frames of zeros, which are skipped, and the comparison counted those.
In the second, the worker had one projection that it could use. The first did not repeat. A preview needs two that are used, and its page now says so.
