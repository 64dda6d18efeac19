# A re-run with borrowed flats was refused while two stores were away

Found by a model testing the cluster from outside with its own record and checker. Script: `record/rerun_refused_while_stores_are_away`.

With two of five stores paused, a re-run with `flats_from` got 409 `frames_missing`, which clients take as final. The same re-run without it was accepted.

The check asked whether any frame of the lender was lost or out of reach. It now asks only whether one of its flats or darks is lost.
A re-run whose flats are out of reach is accepted and waits, as it does for its own frames.

Cost: such a re-run waits for as long as the stores are away, and may miss its deadline.

Tests: `test_flats_are_lent_by_a_scan_that_still_has_them` and `test_flats_that_are_lost_are_not_lent` in `tests/coordinator/test_restoring.py`.
