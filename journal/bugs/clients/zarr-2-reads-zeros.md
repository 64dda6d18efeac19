# zarr-python 2 reads zeros while a link's coordinator is down

**Found by** a model testing viewers from outside. An 8-bit link gave zeros, with no error.

**Cause.** Its `FSStore` takes any `OSError` for a chunk that is missing.

**No fix is possible in the cluster.** The connection is refused, so no byte of ours reaches the reader. The only earlier word that we have is `fill_value`, and each of 256 levels is a possible voxel.

[The manual](../../../docs/viewers.md) now asks for zarr-python 3, or else `FSStore(link, mode="r", exceptions=(KeyError,))`. With that, the same case gave no wrong voxels. It has no test, since the tests have zarr-python 3.

## A redirect to a store that is down

That part was ours. For some seconds after a store had died or been paused, coordinators went on sending readers there. A coordinator now greets the store before each redirect for a chunk, and tries the next
if it gets no answer in 2 s. With none left it gives 503, which is an error to every reader. A store that fails after that greeting is the case above again.

**Cost.** One round trip for each chunk, which concurrent requests share. A coordinator that reaches no store serves no chunk.

**Test.** `test_no_reader_of_a_chunk_is_sent_to_a_store_that_has_just_failed`.
