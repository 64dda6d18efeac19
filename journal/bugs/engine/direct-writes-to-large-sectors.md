# A disk with large sectors refused every large frame

A model found it by reading the code.

**How it showed.** A file system may take `O_DIRECT`, and then answer `EINVAL` to writes in pages of 4 kB. The store answered 503.

**Cause.** Only a refusal of the flag made it use the page cache.

**Fix.** The append is repeated through the page cache. That costs one refused call each time.

**Test.** `tests/store/test_large_sectors.py`. A preloaded library stands in for the disk, and no real one was tried.
