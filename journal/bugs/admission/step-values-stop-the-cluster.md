# A step's values stopped the workers or the leader

**Found by** models testing 0.11.0 from outside, with bad input and at its limits.

**How it showed.** One dry run with 600 nested lists ended every worker. 2**64 in the ignored field `installed` kept all orders from being encoded, and 3.8 MB there made the leader repeat one write for ever.
A key of 200,000 dotted parts hung the leader. 22 open scans with values of the allowed size made every report too large. A token that was revoked during a trial still declared its scan,
and a step's value, or a refused name, reached the operator's terminal with its escape codes.

**Cause.** Only the size of the values was bounded, and only after parsing. What a request gave was passed on whole. Every order and report repeated every trial's values, twice. A trial caught only the errors that it expected.

**Fix.** Text is bounded before it is parsed, and `Step.as_asked` bounds the depth and drops `installed`. It runs at the door and not in the constructor, so that deeper stored values still open.
A request is parsed once, and its token is checked again each time that it asks about its trial. A worker is told a trial's steps once, four trials at a time, and its answers have no values. Any error in a trial is that trial's answer.
Errors and refusals pass through `printable`.

**Test.** `tests/model/test_steps.py`, with a seeded fuzz. The tests of the door, the token and the terminal in `tests/system/test_steps.py`. Those of orders and reports in `tests/coordinator/test_trials.py` and `tests/worker/test_lining_up.py`.
