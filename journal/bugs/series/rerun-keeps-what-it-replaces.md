# A re-run kept a centre and notes that no longer held

**Found by** a model testing the commands from outside. `rerun --turn 1` kept the centre of both turns, and was 19% off `reconstruct`. A re-run with a
new centre and flats still named their first lender.

**Cause.** Only other angles, flats or tilt counted as moving a searched centre, and notes were copied whole.

**Fix.** A turn, a pick or a skip that changes over a tenth of the projections
has the centre searched for again. A note of a lender goes with the thing that it lent.

A first try searched after any pick. That would move the centre of a re-run that only drops a few bad frames,
and search in arcs that are too short for that. So half a turn must be left.

**Cost.** One more search in such re-runs.

**Test.** `tests/coordinator/test_rerun_plans.py`.
