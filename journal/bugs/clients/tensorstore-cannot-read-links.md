# tensorstore could not read a link

**Found by** a model testing viewers from outside. The array opened, and every chunk failed with `Unknown [HTTP code 307]`.

**Cause.** A coordinator redirects each chunk to a store, and tensorstore 0.1.87 follows no redirect.

**Not fixed.** The manual never named that reader, and now says that a reader must follow redirects.

**An attempt that was undone.** For that `User-Agent`, the coordinator fetched each chunk and sent it on. tensorstore then read the right voxels. But that is a new feature, and it can send a whole volume through the leader.
