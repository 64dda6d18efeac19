# A followed scan was cancelled for an encoder's jitter

Found by a model testing the connectors from outside (`follow_cancels_for_encoder_jitter`). It came with [the comparison of metadata](two-acquisitions-in-one-file.md).

**How it showed.** `submit --follow` cancelled a sound scan, since it had "stage_x 1499.367 in place of 1501.309".

**Cause.** The place is the median of the readings so far. It could differ by 0.001, as if every unknown unit were the millimetre.

**Fix.** It may also differ by three times the steps that its own readings make both ways. A drift or a single move goes one way, and still cancels the scan.

**Cost.** The lists of places are read twice. A single value of unknown units that is written again has no such steps, and is judged as before.

**Test.** `test_a_position_of_unknown_units_may_jitter_but_not_move`.
