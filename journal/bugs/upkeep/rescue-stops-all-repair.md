# No audit ended after a rescue had lost the record of drains

**Found by** a model testing the operator's procedures from outside (`rescue_stops_all_repair`). It was a regression: 0.7.0 has neither the rescue nor sealed stores.

**How it showed.** One bit of the record `draining` was flipped in a SQLite ledger, and the loss accepted. Health said `repairing` for ever, a replaced store got no copies, and the next lost disk took 17 of 51 frames and slices.

**Cause.** An audit begins again if a store is sealed that it did not know to be draining. The two sets are written together, but a rescue keeps each record by itself.

**Fix.** Each leader counts the sealed stores as draining when it loads them. Nothing is written back, since stores give a sealed store no copies either way.

**Cost.** None. A drain that was not yet sealed is still lost with its record, as `nodes` shows.

**Test.** `test_audits_end_after_a_rescue_that_kept_the_seals_and_lost_the_drains` in `tests/coordinator/test_drains.py`.
