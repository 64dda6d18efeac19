# The rescue of a damaged ledger had a complete scan erased

**Found by** a model testing the operator's tools from outside (`rescued_ledger_erases_scan`). 0.7.0 had no rescue.

**How it showed.** One bit flipped in the record that lists a scan's frames and slices. After `accept-loss` all 104 copies were dropped, with no alarm.

**Cause.** The rescue leaves a damaged record out. The scan then loaded with no records, so every blob was an orphan.

**Fix.** A compacted scan that lacks its list, its origin or its centre does not load. The leader then tries the spare manifest on the stores, and without one the scan is unloadable and keeps its copies.
A complete scan that is not compacted yet, and lacks a record, has no orphans either.

**The same model then damaged each kind of record in turn** (`rescued_ledger_lacks_one_record`, `rescue_sweep`). Without its totals a group's list was empty, and its scans were never repaired.
Without a running re-run's origin every leader crashed. The leader took each transaction to be whole. So a rescue now leaves a mark, on which the next leader builds all indexes again,
and takes a lost header from its copy in an index. An earlier manifest must also match the header's digests.

**Costs.** A scan whose only header is lost becomes an unknown folder. A re-run that was reading such a scan fails, and must be asked for again. The lost record of a frame in a scan that had not completed is still forgotten, as `accept-loss` says.

**Tests.** Those about a damaged ledger in `tests/system/test_kept_data.py` and `tests/coordinator/test_upkeep.py`.
