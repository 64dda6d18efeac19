"""The same engine, frames, stores and ledger, with Dask distributed in place of slicefarm's dealing and workers."""
