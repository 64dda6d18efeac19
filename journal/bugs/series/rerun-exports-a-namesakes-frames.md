# A re-run's frames were exported from another scan

Found by a model that tested the operator's tools from outside.

**How it showed.** A stalled scan had an incomplete re-run. The ledger was lost, a sender took the name, and `rebuild` brought the scan back as `NAME~ID`. `export --frames` of the re-run then wrote the new scan's frames,
under the re-run's recipe. Its status named the new scan, and lost its frames when that was deleted.

**Cause.** The leader compared ids, but the export, `rerun --angle-range` and the status went by the old name.

**Fix.** Both commands compare the id too, and otherwise use the name that a rebuild gives. `rebuild` puts that name into the statuses of such re-runs. Their recipes stay as they were.

**Cost.** One more request in those commands, for each scan that the re-run reads.

**Test.** `test_a_scan_of_an_earlier_release_is_declared_by_an_audit_and_returns_although_its_name_is_taken`.
