# A store that could not serve viewers kept getting them

Found in 0.9.0 by a model testing tokens and viewers from outside.

**How it showed.** With one of four stores cut off from the ledger or from the others, a quarter of the layers got 503 on every try.

**Cause.** Coordinators sent viewers to a layer's home whenever it was heard from. The client turned to another store only after no answer.

**Fix.** Viewers go to the stores with the fewest faults, counting reported trouble and each store that they cannot reach. The client also leaves a
store that answers 503.

**Cost.** While all stores but one report some trouble, that one gathers every view.

**Tests.** `tests/viewing/test_faults.py`.
