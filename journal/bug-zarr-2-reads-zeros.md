# zarr-python 2 reads zeros while a link's coordinator is down

**Found by** a model testing viewers from outside. An 8-bit link gave zeros, with no error.

**Cause.** Its `FSStore` takes any `OSError` for a chunk that is missing.

**No fix is possible in the cluster.** The connection is refused, so no byte of ours reaches the reader. The only earlier word that we have is `fill_value`, and each of 256 levels is a possible voxel.

[The manual](../docs/viewers.md) now asks for zarr-python 3, or else `FSStore(link, mode="r", exceptions=(KeyError,))`. With that, the same case gave no wrong voxels. It has no test, since the tests have zarr-python 3.
