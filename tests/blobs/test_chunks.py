"""What HDF5's own filters pack comes back exactly."""

import io

import h5py
import hdf5plugin
import numpy as np
import pytest

from slicefarm.blobs.chunks import unpack_chunk
from slicefarm.model.scan import PIXEL_BYTES


def packed(pixels, options):
    with h5py.File(io.BytesIO(), "w") as file:
        return file.create_dataset("a", data=pixels, chunks=pixels.shape, **options).id.read_direct_chunk((0,))[1]


@pytest.mark.parametrize("dtype", PIXEL_BYTES)
@pytest.mark.parametrize("count", [2, 8, 127, 128, 137, 4096, 20_011])
def test_noise_runs_and_repeats_in_blocks_of_any_size(dtype, count):
    rng, size = np.random.default_rng(count), PIXEL_BYTES[dtype]
    noise = np.frombuffer(rng.bytes(count * size), dtype)
    for pixels in (noise, np.zeros(count, dtype), np.resize(noise[:37], count), rng.poisson(0.02, count).astype(dtype)):
        for block in (0, 8, 200):
            chunk = packed(pixels, hdf5plugin.Bitshuffle(block, cname="lz4"))
            assert unpack_chunk(chunk, pixels.nbytes, size) == pixels.tobytes()
            assert unpack_chunk(chunk + bytes(5), pixels.nbytes, size) == pixels.tobytes()
            assert unpack_chunk(packed(pixels, hdf5plugin.LZ4(block)), pixels.nbytes) == pixels.tobytes()


def test_a_chunk_that_is_cut_anywhere_is_refused():
    pixels = np.random.default_rng(0).poisson(3, 301).astype(np.uint16)
    chunk = packed(pixels, hdf5plugin.Bitshuffle(128, cname="lz4"))
    for size in range(len(chunk)):
        with pytest.raises(ValueError, match=r"header|too few"):
            unpack_chunk(chunk[:size], pixels.nbytes, 2)
