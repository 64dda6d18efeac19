"""What one row of the page's vertical cuts costs a store: a reduced slice, which the page uses, or just two lines."""

import io
import statistics
import timeit

import numpy as np

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.pictures import reduced

SIDE, X, Y = 2048, 700, 1100


def main() -> None:
    y, x = np.ogrid[:SIDE, :SIDE]
    inside = np.hypot(x - SIDE / 2, y - SIDE / 2) < SIDE / 2
    image, file = (np.random.default_rng().normal(1e-3, 5e-4, inside.shape) * inside).astype("f4"), io.BytesIO()
    np.save(file, image)
    read_at = blob_format.in_memory(blob_format.pack_blocks("slice", file.getvalue()))
    index = blob_format.read_index("slice", read_at)
    header = (index.payload_bytes - image.nbytes) // 4
    wanted = header + np.concatenate([Y * SIDE + np.arange(SIDE), np.arange(SIDE) * SIDE + X])

    def reduced_slice() -> np.ndarray:
        return reduced(np.load(io.BytesIO(b"".join(blob_format.unpack("slice", read_at, index)))), 256)

    def two_lines() -> np.ndarray:
        """The line along y crosses every block, so all are unpacked, but none is kept."""
        lines, start = np.empty(len(wanted), "f4"), 0
        for block in blob_format.unpack("slice", read_at, index):
            values = np.frombuffer(block, "f4")
            here = (start <= wanted) & (wanted < start + len(values))
            lines[here] = values[wanted[here] - start]
            start += len(values)
        return lines

    assert np.array_equal(two_lines(), np.concatenate([image[Y], image[:, X]]))
    for read in (reduced_slice, two_lines):
        seconds = statistics.median(timeit.repeat(read, number=1, repeat=31))
        print(f"{read.__name__}: {1000 * seconds:.1f} ms, {read().nbytes / 1000:.0f} kB")


if __name__ == "__main__":
    main()
