# A lost ledger gave a running scan's publications another order

A model that reviewed the promises found that `lasting_order` had gained an exception for it.

**How it showed.** After `rebuild`, a running scan or series was computed anew. A reader who went on from its last number missed slices, and got others twice.

**Cause.** Only the ledger had the order until there was a manifest.

**Fix.** `GET publications` first saves what it is about to list, as a sidecar on two machines. That has the records, the centre, the checks and the digest of the frames.
`rebuild` publishes those again, if the scan has the same frames. A restored ledger gives such a scan no work until it has done the same by itself. A re-run of a series gets a declaration, for the sake of its whole segments.

Saving every publication would have put a write into each scan's tail, whether anyone lists it or not. Saving only the rows would have left gaps in the list until workers had filled them.

**Cost.** A page with new publications waits for one small synced write, or for the first manifest.

**Stores that cannot write.** At first a running scan's page got 503 while no store took the write. A model that tested the fix could then not export a stalled series from full stores.
So the page is now given if every running store is full or read-only. That left its order to the ledger alone, until a reader happened to ask again.
Now the ledger notes what was given, and any leader saves it as soon as a store takes writes.

**What is left.** The ledger may be lost before any store can write again. Nothing that survives could then have learnt the order, so the only cure is the refusal that was tried.
It keeps `export` and `Client.volume` from failing disks, just when they are needed most. An order by rows would need no write, but could not be given until a volume is whole.

**Tests.** `tests/system/test_lasting_order.py`.
