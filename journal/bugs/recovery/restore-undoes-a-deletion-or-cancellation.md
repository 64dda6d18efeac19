# A restore undid a deletion or a cancellation

Found on 0.11.0 by a model that judged a record of requests: `rebuild_undoes_a_deletion`.

**How it showed.** Both got 200 while the stores were down. After the ledger's loss, one scan served its slices again, and the other was `acquiring`.

**Cause.** A tombstone or a manifest that could not be written was passed over. A repeated `DELETE` got 410 without another try.

**Fix.** Both get 503 until a store knows, and a repeat tries again. A deletion waits up to 5 s for its erasure to make room on full disks. A cancellation on full disks takes effect, but gets 503.

**Left.** A repeat after a restart of the ledger only needs a running store, since a tombstone from another run may be a trial's. The erasure then writes it.

**Test.** `test_an_ending_is_confirmed_only_once_a_store_knows_of_it` in `tests/system/test_restoring.py`.
