# A store that had left failed a scan in sectors

Found by a model that tested sectors from outside. Script: `sectors/departed_store_fails_the_scan`.

**How it showed.** Workers that were restarted with a file that lacked the store failed the scan with a `KeyError`.

**Cause.** The leader still named that store as a holder of early parts.

**Fix.** It hands on only holders that are members. A request to an unknown store is a 503, and a store ignores a peer that has left.

**Cost.** None.

**Tests.** `test_no_worker_is_sent_to_a_store_that_has_left_for_its_parts`.
