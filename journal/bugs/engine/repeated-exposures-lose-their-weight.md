# An encoder's jitter threw away most repeated exposures

Found by a model testing the engine from outside. Script: `science/repeated_exposures_lose_their_weight`.

**How it showed.** Ten exposures at each angle, read by an encoder to 0.001 degrees, gave twice the noise of the planned angles.

**Cause.** Only angles within 0.0001 degrees were one direction, so the two outermost of a bunch got nearly all its arc.

**Fix.** `without_jitter` joins tight bunches of three or more for the weights, if most projections are in such bunches. A wider fixed tolerance was
ruled out: it would chain the angles of a dense scan together, and change the bytes of scans with golden or random angles.

**Cost.** Such scans get other bytes. Repeats at only a few of the angles are weighted as before.

**Test.** `tests/engine/test_repeats.py`.
