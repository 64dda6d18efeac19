# A rebuild forgot the tail of a scan that ended just after a restart

Found by a model that tested the operator's tools from outside.

**How it showed.** A scan completed just after the whole cluster had restarted, and showed a tail of 6 s. After the ledger's loss and `rebuild`, `tail_s` was null.

**Cause.** A new leader keeps a tail open until it has heard the stores' clocks. The manifest, from which a rebuild takes the tail, was written meanwhile.

**Fix.** A manifest that was written before the tail closed is replaced by the next audit. Having the first manifest wait for the tail was tried, and dropped: repairs and lists of publications would have waited too.

**Cost.** One more manifest for such a scan.

**Test.** `test_a_manifest_that_was_written_while_the_tail_was_open_is_replaced`.
