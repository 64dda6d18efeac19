"""4+2 Reed-Solomon, from ISA-L by way of PyECLib, against a third copy, for ended scans.

Eight processes stand for stores, and keep real packed frames and slices in files. The main process does the work of
whichever store codes, repairs or serves, and every byte reaches it over a socket. Every answer is checked.

Striping cuts each blob in four. Grouping leaves blobs whole, and adds two parities to every four of them.
"""

import contextlib
import functools
import itertools
import math
import multiprocessing
import os
import tempfile
import time
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection

import numpy as np
import psutil
from pyeclib.ec_iface import ECDriver

from benchmarks.phantoms import Phantom
from slicefarm import engine
from slicefarm.blobs import bands
from slicefarm.blobs import format as blob_format
from slicefarm.blobs.slices import pack_slice, unpack_slice
from slicefarm.engine.rounding import rounded

STORES, SIDE, FRAMES, SLICES, BAND_ROWS, READS = 8, 2048, 48, 32, 32, 100
SHAPE, HEADER_BYTES = (SIDE, 2), 80
CODE = ECDriver(k=4, m=2, ec_type="isa_l_rs_cauchy")
Piece = tuple[int, str]
"""A store, and a name there."""


def serve(link: Connection) -> None:
    with tempfile.TemporaryFile(dir="/dev/shm", buffering=0) as pack:
        places = {}
        while True:
            name, size, offset = link.recv()
            if size is None:
                places[name] = pack.tell(), pack.write(link.recv_bytes())
                link.send_bytes(b"")
            else:
                start, length = places[name]
                link.send_bytes(os.pread(pack.fileno(), max(0, min(size, length - offset)), start + offset))


class Stores:
    def __init__(self, stack: contextlib.ExitStack) -> None:
        self.links, self.processes, self.down = [], [psutil.Process()], set[int]()
        self.sizes, self.moved_bytes = dict[Piece, int](), 0
        for ours, theirs in (multiprocessing.Pipe() for _ in range(STORES)):
            (process := multiprocessing.get_context("fork").Process(target=serve, args=[theirs])).start()
            stack.callback(process.kill)
            self.links.append(ours)
            self.processes.append(psutil.Process(process.pid))

    def put(self, piece: Piece, content: bytes) -> None:
        (link := self.links[piece[0]]).send((piece[1], None, 0))
        link.send_bytes(content)
        link.recv_bytes()
        self.sizes[piece], self.moved_bytes = len(content), self.moved_bytes + len(content)

    def get(self, pieces: list[Piece], size: int = blob_format.MAX_BLOB_BYTES, offset: int = 0) -> list[bytes]:
        """All are asked at once."""
        for store, name in pieces:
            assert store not in self.down
            self.links[store].send((name, size, offset))
        found = [self.links[store].recv_bytes() for store, _ in pieces]
        self.moved_bytes += sum(map(len, found))
        return found

    def cpu_s(self) -> float:
        return sum(sum(process.cpu_times()[:2]) for process in self.processes)


class ThreeCopies:
    def __init__(self, stores: Stores, blobs: dict[str, bytes]) -> None:
        """A scan ends with two copies."""
        self.stores, self.sizes = stores, {name: len(blob) for name, blob in blobs.items()}
        self.pieces = {name: [((turn + k) % STORES, name) for k in (0, 1)] for turn, name in enumerate(blobs)}
        for piece in itertools.chain(*self.pieces.values()):
            stores.put(piece, blobs[piece[1]])

    def protect(self) -> None:
        for name, pieces in self.pieces.items():
            pieces.append((self.spare(pieces), name))
            self.stores.put(pieces[-1], self.checked_copy(name))

    def repair(self) -> None:
        for name, pieces in self.pieces.items():
            if any(store in self.stores.down for store, _ in pieces):
                self.stores.put((self.spare(pieces), name), self.checked_copy(name))

    def read_at(self, name: str, size: int, offset: int) -> bytes:
        return self.stores.get([it for it in self.pieces[name] if it[0] not in self.stores.down][:1], size, offset)[0]

    def checked_copy(self, name: str) -> bytes:
        blob_format.verify(name, blob_format.in_memory(blob := ThreeCopies.read_at(self, name, self.sizes[name], 0)))
        return blob

    @staticmethod
    def spare(pieces: list[Piece]) -> int:
        return (pieces[-1][0] + 1) % STORES


class Striped(ThreeCopies):
    def protect(self) -> None:
        self.stripes = dict[str, tuple[list[Piece], int]]()
        for name, pieces in self.pieces.items():
            self.encode(name, self.checked_copy(name), pieces[0][0], kept=[])
            for piece in pieces:
                del self.stores.sizes[piece]

    def encode(self, name: str, data: bytes, first_store: int, kept: list[Piece]) -> None:
        pieces = kept + [((first_store + k) % STORES, f"{name}/{k}") for k in range(len(kept), 6)]
        fragments = CODE.encode(data)
        for piece, fragment in list(zip(pieces, fragments, strict=True))[len(kept) :]:
            self.stores.put(piece, memoryview(fragment)[HEADER_BYTES:])
        self.stripes[name] = pieces, len(fragments[0]) - HEADER_BYTES

    def repair(self) -> None:
        for pieces, length in self.stripes.values():
            for k, (store, name) in enumerate(pieces):
                if store in self.stores.down:
                    self.stores.put((self.spare(pieces), name), self.fragment(pieces, k, length, 0))

    def read_at(self, name: str, size: int, offset: int) -> bytes:
        (pieces, length), stop = self.stripes[name], offset + size
        spans = ((k, max(offset, k * length), min(stop, (k + 1) * length)) for k in range(4))
        if size == self.sizes[name]:
            return CODE.decode(self.any_four(pieces, length, 0, length))[:size]
        return b"".join(
            self.fragment(pieces, k, last - first, first % length) for k, first, last in spans if first < last
        )

    def fragment(self, pieces: list[Piece], k: int, size: int, offset: int) -> bytes:
        if pieces[k][0] not in self.stores.down:
            return self.stores.get([pieces[k]], size, offset)[0]
        fragments = self.any_four(pieces, size, offset, padded_to=math.ceil(size / 16384) * 16384)
        return CODE.reconstruct(fragments, [k])[0][HEADER_BYTES:][:size]

    def any_four(self, pieces: list[Piece], size: int, offset: int, padded_to: int) -> list[bytes]:
        chosen = [k for k, (store, _) in enumerate(pieces) if store not in self.stores.down][:4]
        length, headers = headers_for(padded_to)
        found = self.stores.get([pieces[k] for k in chosen], size, offset)
        return [headers[k] + part.ljust(length, b"\0") for k, part in zip(chosen, found, strict=True)]


class Grouped(Striped):
    def protect(self) -> None:
        self.stripes, self.places, names = {}, dict[str, tuple[str, int]](), list(self.pieces)
        for group in (names[first : first + 4] for first in range(0, len(names), 4)):
            length, name = max(map(self.sizes.__getitem__, group)), f"parity of {group[0]}"
            data = b"".join(self.checked_copy(each).ljust(length, b"\0") for each in group)
            self.encode(name, data, self.pieces[group[0]][0][0], kept=[self.pieces[each][0] for each in group])
            for k, each in enumerate(group):
                self.places[each] = name, k
                del self.stores.sizes[self.pieces[each][1]]

    def read_at(self, name: str, size: int, offset: int) -> bytes:
        group, k = self.places[name]
        return self.fragment(self.stripes[group][0], k, size, offset)


@functools.cache
def headers_for(length: int) -> tuple[int, list[bytes]]:
    """The library decodes only whole fragments. With these, the same range of each passes for one."""
    fragments = CODE.encode(bytes(4 * length))
    return len(fragments[0]) - HEADER_BYTES, [fragment[:HEADER_BYTES] for fragment in fragments]


def packed_blobs() -> dict[str, bytes]:
    phantom, rng = Phantom(rows=SLICES, columns=SIDE, angles_deg=np.arange(1500) * 0.12), np.random.default_rng(0)
    frames, blobs = phantom.frames(), {}
    for index in range(FRAMES):
        pixels = rng.poisson(frames["projections"][index * 30, 0], (SIDE, SIDE)).astype("<u2")
        blobs[name] = bytes(bands.pack_frame(name := f"projections.{index}.0", pixels.data, SHAPE))

    def read_band(kind, indices, rows):
        return np.ascontiguousarray(frames[kind][list(indices), rows.start : rows.stop])

    with engine.Threads(3) as threads:
        for row, image in enumerate(engine.reconstruct(phantom.settings(tolerance=0), read_band, threads)):
            packed = pack_slice(f"slices/{row}", *rounded(image, 1e-4))
            blobs[packed.name] = bytes(packed.blob)
    return blobs


def trial(kind: type[ThreeCopies], blobs: dict[str, bytes]) -> Iterator[tuple[str, str]]:
    names, payload_gb = list(blobs), sum(map(len, blobs.values())) / 1e9
    indexes = {name: blob_format.read_index(name, blob_format.in_memory(blobs[name])) for name in names[:FRAMES]}
    frames_gb = sum(len(blobs[name]) for name in indexes) / 1e9

    def cost(work: Callable[[], object], gb: float) -> str:
        before = np.array([stores.cpu_s(), stores.moved_bytes / 1e9])
        work()
        cpu_s, moved = (np.array([stores.cpu_s(), stores.moved_bytes / 1e9]) - before) / gb
        return f"{cpu_s:.1f} core-s, {moved:.2f} GB"

    def rerun() -> None:
        for top, (name, index) in itertools.product(range(0, SIDE, BAND_ROWS), indexes.items()):
            blob_format.read_rows(name, functools.partial(way.read_at, name), index, SHAPE, range(top, top + BAND_ROWS))

    def read_slices() -> str:
        took_ms, moved_bytes, read_bytes = [], stores.moved_bytes, 0
        for row in np.random.default_rng(1).zipf(1.3, READS) % SLICES:
            began, name = time.perf_counter(), names[FRAMES + row]
            unpack_slice(name, blob := way.read_at(name, len(blobs[name]), 0))
            took_ms.append(1e3 * (time.perf_counter() - began))
            read_bytes += len(blob)
        median, worst = np.percentile(took_ms, [50, 99])
        return f"{median:.0f}, {worst:.0f} ms, {(stores.moved_bytes - moved_bytes) / read_bytes:.2f} GB"

    with contextlib.ExitStack() as stack:
        way = kind(stores := Stores(stack), blobs)
        yield "protect a GB", cost(way.protect, payload_gb)
        yield "disk for a GB", f"{sum(stores.sizes.values()) / 1e9 / payload_gb:.2f} GB"
        for label, stores.down in {"all up": set(), "a store down": {1}, "two down": {1, 2}}.items():
            yield f"re-run a GB, {label}", cost(rerun, frames_gb)
            yield f"slices p50, p99, {label}", read_slices()
        stores.down = {1}
        lost_gb = sum(size for (store, _), size in stores.sizes.items() if store == 1) / 1e9
        yield "repair a lost GB", cost(way.repair, lost_gb)


def main() -> None:
    blobs, kinds = packed_blobs(), (ThreeCopies, Striped, Grouped)
    for _ in range(3):
        print(" " * 32 + "".join(f"{kind.__name__:>24}" for kind in kinds))
        for row in zip(*(list(trial(kind, blobs)) for kind in kinds), strict=True):
            print(f"{row[0][0]:32}" + "".join(f"{figure:>24}" for _, figure in row))


if __name__ == "__main__":
    main()
