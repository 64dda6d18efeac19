# A scan that was still sending could lose its place

A model that compared the promises with those of 0.7.0 found it. [The fix for fast senders](../admission/detector-breaks-its-forecast.md) moved them back in the queue, and the promise had been narrowed to match.

**Cause.** A scan had one place for all its work. Behind a later scan it lost its memory and its turn at the stores too, even for frames that were due.

**Fix.** While it is sending, the same forecasts only name the scans that it gives way to. A task goes behind those while it has got further than the declared rate would have taken it, and is
back in its place as soon as it has not. The scan keeps its memory. Once it has all its frames it is moved as before. The promise has its old words again.

**Weighed and not built.** Keeping surplus frames from the workers would leave cores idle, and a burst reaches them before any forecast is made.

**Cost.** Whom a scan gives way to is not in the ledger. After a takeover its surplus goes first, until it outruns its rate again.

**Tests.** The last two in `tests/coordinator/test_queueing.py`. `test_a_sender_that_catches_up_gives_way_only_to_save_a_deadline` expected the loss of the place, and now forbids it, with the same deadlines.
`overload/fast_sender_delays_others` still passes, with a tail of 0.1 s.
