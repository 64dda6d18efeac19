"""Three ways to serve boxes of a volume whose slices decode only whole, timed on one core for one layer of chunks.

- on demand: nothing is kept, so each box decodes all its rows.
- bricks: the layer is cut into ready, packed Zarr chunks, which are kept in a bounded cache.
- planes: as released. Each slice is kept by itself, in two bytes a pixel.

`python -m benchmarks.viewers --on-demand` times the first on a whole cluster, and sitecustomize.py the second.
"""

import itertools
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
from numcodecs import blosc

from slicefarm.blobs.slices import describe_slice, unpack_slice
from slicefarm.client import AsyncClient, Client
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.looking import CHUNK_SIDE, Box
from slicefarm.store.viewing.planes import Cache, Plane

N, SIDE = CHUNK_SIDE, 2048


class OnDemand:
    def __init__(self, blobs: list[tuple[str, bytes]]) -> None:
        self.blobs, self.cache, self.image = blobs, Cache[Any](2e9), np.zeros((SIDE, SIDE), np.float32)

    def box(self, rows: range, y: slice, x: slice) -> Any:
        return np.array([unpack_slice(*self.blobs[row], self.image)[y, x].copy() for row in rows])

    def chunk(self, y: int, x: int) -> Any:
        return blosc.compress(self.box(range(N), slice(y, y + N), slice(x, x + N)), b"lz4", 5, blosc.SHUFFLE)


class Planes(OnDemand):
    def box(self, rows: range, y: slice, x: slice) -> Any:
        out = np.empty((len(rows), y.stop - y.start, x.stop - x.start), np.float32)
        for (name, blob), window in zip(self.blobs[rows.start : rows.stop], out, strict=True):
            if not (plane := self.cache.get(name, 0)):
                plane = Plane(unpack_slice(name, blob, self.image), describe_slice(name, blob)[1])
                self.cache.keep(name, plane, 0)
            Plane.take([(plane, 0)], Box((0, y.start, x.start), (1, *window.shape)), window)
        return out


class Bricks(OnDemand):
    def chunk(self, y: int, x: int) -> Any:
        if self.cache.get(f"{y} {x}", 0) is None:
            layer = np.zeros((N, SIDE + N, SIDE + N), np.float32)
            for image, blob in zip(layer, self.blobs, strict=True):
                image[:SIDE, :SIDE] = unpack_slice(*blob, self.image)
            for top, left in itertools.product(range(0, SIDE, N), repeat=2):
                packed = blosc.compress(layer[:, top : top + N, left : left + N].copy(), b"lz4", 5, blosc.SHUFFLE)
                self.cache.keep(f"{top} {left}", memoryview(packed), 0)
        return self.cache.get(f"{y} {x}", 0)

    def box(self, rows: range, y: slice, x: slice) -> Any:
        def part(top: int, left: int) -> Any:
            brick = np.frombuffer(blosc.decompress(self.chunk(top, left)), np.float32).reshape(N, N, N)
            lines, columns = slice(max(0, y.start - top), y.stop - top), slice(max(0, x.start - left), x.stop - left)
            return brick[rows.start : rows.stop, lines, columns].copy()

        tops, lefts = (range(span.start // N * N, span.stop, N) for span in (y, x))
        return np.block([[part(top, left) for left in lefts] for top in tops])


def _blobs() -> list[tuple[str, bytes]]:
    found: dict[int, tuple[str, bytes]] = {}

    async def fetch(client: AsyncClient) -> None:
        fetcher = client.fetcher("g/layer", "slices", 4 * SIDE**2)
        await fetcher.fetch(range(N), lambda row, name, blob: found.update({row: (name, bytes(blob))}))
        fetcher.close()

    with tempfile.TemporaryDirectory() as folder, local_cluster(Path(folder) / "cluster", LocalPlan()) as cluster:
        scan = f"simulate --scan g/layer --rows {N} --columns {SIDE} --angles 1600 --fps 2000 --deadline-s 3600"
        subprocess.run([sys.executable, "-m", "slicefarm", *scan.split(), f"--cluster={cluster}"], check=True)
        with Client.from_file(cluster) as client:
            client.run(fetch)
    return [found[row] for row in range(N)]


def main() -> None:
    blobs, wide, answers = _blobs(), slice(500, 1524), dict[str, bytes]()
    cases: dict[str, Any] = {
        "the first chunk": lambda design: design.chunk(960, 960),
        "another": lambda design: design.chunk(480, 960),
        "a level window": lambda design: design.box(range(7, 8), wide, wide),
        "this layer of a window along x": lambda design: design.box(range(N), slice(900, 901), wide),
        "along y": lambda design: design.box(range(N), wide, slice(900, 901)),
    }
    for kind in (OnDemand, Bricks, Planes):
        design, figures = kind(blobs), []
        for case, read in cases.items():
            began_s, answer = time.thread_time(), bytes(read(design))
            figures.append(f"{case} {1e3 * (time.thread_time() - began_s):.2f}")
            assert answers.setdefault(case, answer) == answer
        print(f"{kind.__name__}: {design.cache.size_bytes / N / SIDE**2:.2f} bytes a voxel. ms: {', '.join(figures)}")


if __name__ == "__main__":
    main()
