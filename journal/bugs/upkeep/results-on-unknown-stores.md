# A leader blamed workers for slices on a store that it did not know

Found by a model that tested the operator's tools from outside. Script: `operator/standby_misses_new_store`, of which
this is one part.

**How it showed.** A standby had missed a new store. Once it led, it set every worker aside for "wrong slices".

**Cause.** `Farm.result_stored` treated holders that it could not place on two machines like wrong bytes.

**Fix.** Such a result is put off: the scan's status and the log name the stores, and the worker tells it again each second. The answer names
the results that are put off, because a 503 for the whole call would hold up all the worker's later ones. Nothing is
published until a leader knows both stores, or another worker returns the row elsewhere.

That alone left the script's scan waiting at 8 of 32 slices. So the leader now also tells all nodes to avoid any store
that it hears from and does not know, and slices go to the others.

A review of the design found the opposite gap beside it: a result was published although a holder had gone silent or was being drained, after the audit
for that store had run. Now that queues a repair.

**Cost.** The answer to `/results` changed.

**Tests.** The last three in `tests/coordinator/test_containment.py`.
