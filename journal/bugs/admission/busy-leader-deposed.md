# A leader that was only busy lost the lead

**Found by** a model testing the leader from outside. Two groups asked for re-runs of scans of 99,600 projections, and the lead changed eight times.
With 60 such re-runs in the queue, two coordinators deposed each other for good. [Large clusters](../../crowd.md) had shown the same.

**Cause.** The beat goes with the leader's writes, which take about ten turns of the event loop each. Any work that made those turns long looked like death.
A takeover also walked over all the original's frames once for each re-run.

**Fix.**

- While the beat is late, a thread writes a *pulse* to the ledger, over its own connections. Standbys wait while it changes. It fences nothing, so safety rests on the beat as before.
  It stops at once if the event loop uses no CPU although it is woken, and after 10 s without a beat in any case.
- After a step of over 0.25 s all groups rest for 0.1 s, so that a write can land between long steps.
- Re-runs of the same frames share one map of them.

**Not enough.** With the pulse alone the lead stayed put, but the takeover took 16 s. Moving each long step to a thread was not tried, since the next one would bring the bug back.

**Cost.** A leader that spins for ever is replaced after 11 s, and not 1.2 s. While its beat is over 1.2 s late, a leader still answers 503. The runs with 1,000 workers were not repeated.

**Smaller runs, on three cores.** `benchmarks.facility --workers 100 --processes 2 --stores 15 --racks 5 --beamlines 0.1` saturated them for 42 s. It had two leaders, as its lost rack asks, and no slice was wrong or late.
Sixteen stores refused a rush of 50,000 tiny frames a second, and saved one of 2,400. **They accepted one of 8,000, and its senders gave up**, since writes to the ledger timed out. That is open. It did not end in 75 s without the wait for marks either.

**Tests.** `tests/coordinator/test_pulse.py`, `tests/coordinator/test_borrowing.py`, and the last of `tests/net/test_turns.py`.
