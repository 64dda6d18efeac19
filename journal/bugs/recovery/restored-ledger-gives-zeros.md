# An open Zarr array read as zeros after a restore

Found in 0.9.0 by a model testing tokens and viewers from outside.

**How it showed.** Between the start of a restored ledger and `rebuild`, zarr-python read a final volume as zeros or NaN, with no error.

**Cause.** A chunk of an unknown scan got 404, which to Zarr means that it is all fill value.

**Fix.** `never_empty` turns any 404 on a chunk's way into 409, at coordinators and at stores. Only a key outside the array keeps its 404.

**Tests.** `test_a_chunk_of_a_scan_that_the_ledger_has_forgotten_is_never_called_empty`.
