# `benchmarks.history` never ended

It wrote years of made-up scans straight to the stores' disks, with blobs that held only their own names. Scrubbing has since begun to check each slice against the digest in its name.
So the cluster rightly called all those slices lost, and the benchmark waited for ever to read one.

It now writes real frames and slices. With 300 scans and 500 archived ones it ends in 20 s.
