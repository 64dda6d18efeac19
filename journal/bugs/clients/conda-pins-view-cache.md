# Under conda-forge's Python the kernel could not take the viewers' cache back

Found in 0.9.0 by a model testing other Pythons and buckets from outside.

**How it showed.** Each decoded slice logged an `AttributeError`, and its memory stayed pinned.

**Cause.** That build has no `mmap.MADV_FREE`.

**Fix.** The cache uses the numbers and the helper of the running sums, which had met the same lack.

**Tests.** `tests/viewing/test_planes.py`.
