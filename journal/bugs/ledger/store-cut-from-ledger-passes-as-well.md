# A store that could not reach the ledger passed as a spare

Found by a model testing the operator's tools from outside. Script: `store_cut_from_ledger_passes_as_well`.

**How it showed.** A firewall kept one store from the ledger's port. Health said that a store could be lost. When another was stopped, 6 of 23 reads got 503.

**Cause.** Only a failed commit counted as trouble, and no frame got that far. The store's own call every 2 s kept its failures to itself.

**Fix.** From the second failure in a row, the store reports that as trouble, until a call works.

**Cost.** No further calls. It shows after 4 to 6 s. If another store is lost all the same, reads of what only those two hold fail until the cut is mended or repair has run.

**Test.** `test_an_idle_store_reports_trouble_for_as_long_as_it_cannot_reach_the_ledger`.
