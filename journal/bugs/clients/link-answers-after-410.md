# A link gave voxels after its scan had got 410

Found in 0.9.0 by a model testing tokens and viewers from outside.

**How it showed.** After a repeated DELETE and the status had both said 410, chunks came for another 0.6 s.

**Cause.** Stores went by a lease from the leader, and only the first DELETE waited that out.

**Fix.** A store asks the ledger before each chunk or region, as it does before a slice. Requests that come together share one read.

**What lost.** Letting a repeat wait too would have left the status, the list, the events and the stores' own 410s ahead of the links.

**Cost.** A ledger read's delay for each chunk, which was not measured. The operator's views now need the ledger too.

**Tests.** `tests/viewing/test_faults.py`.
