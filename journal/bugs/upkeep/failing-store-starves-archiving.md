# A store that kept failing could put off archiving by age for ever

Suspected by a model that read the reconciliation. It was shown by a test of that alone, and not on a cluster.

**Cause.** Each new trouble or restart of a store makes the next pass thorough, and thorough passes left old scans for an ordinary one.

**Fix.** After three such passes in a row, the next archives too.

**Cost.** That pass loads each old scan, so its repairs are queued a little later.

**Test.** `test_an_old_scan_is_archived_although_a_failing_store_makes_every_reconciliation_thorough`.
