import math

import numpy as np
import pytest

from slicefarm.blobs.pictures import reduced


@pytest.mark.parametrize(
    ("shape", "size", "factor"),
    [((64, 64), 32, 2), ((65, 65), 32, 3), ((101, 101), 26, 4), ((23, 23), 5, 5), ((99, 10), 10, 10), ((7, 7), 1, 7)],
)
def test_each_pixel_is_the_mean_of_its_block(shape, size, factor):
    image = np.random.default_rng(size).normal(0.001, 0.002, shape).astype(np.float32)
    starts = [range(0, side, factor) for side in shape]
    means = [[image[y : y + factor, x : x + factor].mean() for x in starts[1]] for y in starts[0]]
    small = reduced(image, size)
    assert small.dtype == np.float32
    assert max(small.shape) == math.ceil(max(shape) / factor) <= size
    np.testing.assert_allclose(small, means, atol=1e-8)


def test_a_picture_that_fits_is_left_alone():
    image = np.ones((24, 24), np.float32)
    assert reduced(image, 24) is image
