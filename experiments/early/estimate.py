"""One row of the Kestrel scan on one core: the bytes of its tiles, when they are ready, and what each route costs."""

import argparse
import contextlib
import time
from collections import Counter
from collections.abc import Iterator

import msgspec
import numpy as np

from experiments.early.tiles import Receiver, Sender, final_after, invert, rms, tile_step
from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.blobs.slices import pack_slice
from slicefarm.engine import RunningSum, Threads, _native
from slicefarm.engine.rounding import rounded
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings

_ROWS, _BAND, _CHUNK, _FIRST = 2048, 8, 50, 150
_cpu_ms = Counter[str]()


@contextlib.contextmanager
def _timing(what: str) -> Iterator[None]:
    began = time.process_time()
    yield
    _cpu_ms[what] += 1e3 * (time.process_time() - began) / _BAND


def _mb(message: object) -> float:
    return len(msgspec.msgpack.encode(message)) / 1e6 / _BAND


def measure(error: float, first_row: int) -> None:
    settings = synthetic_settings(_ROWS, 2048, 3000)
    scan, band, sent_mb = SyntheticScan(settings), range(first_row, first_row + _BAND), {0: 0.0}
    receivers, senders = [Receiver(settings.columns) for _ in band], list[Sender]()
    _cpu_ms.clear()
    with Threads(1) as threads:
        running = RunningSum(settings, _BAND, threads)
        for kind in ("darks", "flats"):
            running.add(kind, scan.read_band(kind, range(settings.count(kind)), band))
        for stop in range(_CHUNK, settings.angles + 1, _CHUNK):
            frames = scan.read_band("projections", range(stop - _CHUNK, stop), band)
            with _timing("either route: adding"):
                running.add("projections", frames)
            if stop == _FIRST:
                step = tile_step(settings, running, 0, error)
                senders = [Sender(settings, running, row, step) for row in range(_BAND)]
            if senders and stop % 100 == _CHUNK:
                with _timing("worker, during: rounding and packing tiles"):
                    batches = [sender.batches(sender.finished_tiles(stop)) for sender in senders]
                with _timing("finisher, during: unpacking tiles"):
                    list(map(Receiver.take, receivers, batches))
                sent_mb[stop] = max(sent_mb.values()) + _mb(batches)
    sizes_mb, changes = Counter[str](), []
    for row, (sender, receiver) in enumerate(zip(senders, receivers, strict=True)):
        with _timing("ordinary route, after: inverting, rounding and packing"):
            ordinary = pack_slice("slices.0", *running.final(row))
        with _timing("worker, after: last tiles and corrections"):
            ending = sender.ending()
        with _timing("finisher, after: last tiles, inverting, correcting and packing"):
            assert receiver.finish(0, ending).blob == ordinary.blob
        sizes_mb.update(slice=_mb(ordinary.blob), last_tiles=_mb(ending.batches), corrections=_mb(ending.corrections))
        exact, copy = running.preview(row)[0], np.empty_like(running._sums[row])
        with _timing("every scan, if rounded tiles defined the bytes: rounding them"):
            _native.round_to_step(running._sums[row], step, copy)
        with _timing("every scan, if rounded tiles defined the bytes: a second inversion to check the bound"):
            change = invert(settings.columns, receiver._tiles, 1) - exact
        changes.append(np.array([rms(change), np.abs(change).max()]) / (settings.rms_tolerance * rms(exact)))
        sizes_mb["slice at half the tolerance"] += _mb(pack_slice("slices.0", *rounded(exact, 5e-5)).blob)
    worst, ready = np.max(changes, axis=0), final_after(settings.columns, settings.angles_deg)
    print(f"Tiles alone change a slice by {worst[0]:.2f} tolerances RMS, and {worst[1]:.2f} at most (the bound is 2)")
    for stop in (750, 1550, 2250, 2750, 2950):
        print(f"  after {stop} projections: {np.mean(ready <= stop):.0%} of the tiles, {sent_mb[stop]:.2f} MB")
    print("  " + ", ".join(f"{what.replace('_', ' ')} {mb:.2f} MB" for what, mb in sizes_mb.items()))
    for what, ms in _cpu_ms.items():
        print(f"  {ms:5.1f} ms a row, {ms * _ROWS / 1e3:4.0f} core-s a scan: {what}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--errors", type=float, nargs="+", default=[0.04, 1, 4], help="of the tiles, in tolerances")
    parser.add_argument("--row", type=int, default=1000, help="the first of eight")
    flags = parser.parse_args()
    keep_freed_memory()
    for aim in flags.errors:
        measure(aim, flags.row)
