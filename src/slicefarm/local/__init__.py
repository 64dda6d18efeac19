"""A whole cluster on this machine, as separate processes: what `slicefarm up` runs."""
