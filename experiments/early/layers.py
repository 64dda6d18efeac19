"""One row of the Kestrel scan, and of its variants: how large its layers are, by when they are cut."""

import argparse
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from slicefarm.blobs.slices import pack_slice
from slicefarm.blobs.strips import Estimate
from slicefarm.engine import RunningSum, Threads
from slicefarm.engine.rounding import Rounded, rounded
from slicefarm.model.scan import ScanSettings
from slicefarm.sources.synthetic import SyntheticScan, as_half_acquisition, synthetic_settings

_ROW, _CHUNK, _CUTS = range(1000, 1001), 50, (1500, 2100, 2400, 2700, 2850, 2950)
_KESTREL = synthetic_settings(2048, 2048, 3000)
_Sums = dict[int, tuple[Rounded, Rounded]]
"""By projections: the estimate, and the preview, which makes up for the missing ones."""


def _sums(truth: ScanSettings, center_error: float = 0, flats_seed: int = 0, blank: int | None = None) -> _Sums:
    settings, band, found = replace(truth, center=truth.known_center + center_error), truth.with_margins(_ROW), {}
    scan, flats = SyntheticScan(truth), SyntheticScan(truth)
    flats.seed = flats_seed  # The same sensor, with other noise.
    with Threads(2) as threads:
        running = RunningSum(settings, 1, threads, _ROW.start)
        for kind in ("darks", "flats"):
            running.add(kind, flats.read_band(kind, range(settings.count(kind)), band))
        for stop in range(_CHUNK, settings.angles + 1, _CHUNK):
            frames = scan.read_band("projections", range(stop - _CHUNK, stop), band)
            if stop == blank:
                frames[-1] = 100
            running.add("projections", frames)
            if stop in _CUTS:
                found[stop] = running.estimate(0), rounded(running.preview(0)[0], settings.rms_tolerance)
        return found | {settings.angles: (running.final(0),) * 2}


def _in_order(angles_deg: np.ndarray) -> _Sums:
    return _sums(replace(_KESTREL, angles_deg=tuple(angles_deg.tolist())))


def _guessed(**guess: float) -> _Sums:
    return _sums(_KESTREL, **guess) | {3000: _sums(_KESTREL)[3000]}


_HALF_TURN = np.array(_KESTREL.angles_deg)
_CASES: dict[str, Callable[[], _Sums]] = {
    "half a turn": lambda: _sums(_KESTREL),
    "descending from 37 degrees": lambda: _in_order(37 - _HALF_TURN),
    "a full turn": lambda: _in_order(2 * _HALF_TURN),
    "a half acquisition": lambda: _sums(as_half_acquisition(_KESTREL)),
    "eight interlaced passes": lambda: _in_order(_HALF_TURN.reshape(-1, 8).T.reshape(-1)),
    "golden angles": lambda: _in_order(np.arange(3000) * 111.246117975 % 180),
    "ring removal": lambda: _sums(replace(_KESTREL, remove_rings=True)),
    "Paganin": lambda: _sums(replace(_KESTREL, paganin=100, energy_kev=25, distance_mm=50, pixel_size_um=1.6)),
    "a frame without beam": lambda: _sums(_KESTREL, blank=1000),
    "closing flats, cut with earlier ones": lambda: _guessed(flats_seed=1),
    "a centre guessed 0.05 wrong": lambda: _guessed(center_error=0.05),
    "a centre guessed 0.25 wrong": lambda: _guessed(center_error=0.25),
}


def _mb(top: Rounded, base: Rounded | None = None) -> str:
    return f"{len(pack_slice('layers/0', *top, Estimate('ab' * 16, base.image) if base else None).blob) / 1e6:.2f}"


def measure(case: str) -> None:
    sums = _CASES[case]()
    final = sums[3000][0]
    print(f"{case}: a whole slice has {_mb(final)} MB. With a cut after {_CUTS} projections:")
    print("  the first layer   ", *(_mb(sums[cut][0]) for cut in _CUTS))
    print("  the last layer    ", *(_mb(final, sums[cut][0]) for cut in _CUTS))
    print("  that, on a preview", *(_mb(final, sums[cut][1]) for cut in _CUTS), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=_CASES, default=list(_CASES))
    for each in parser.parse_args().cases:
        measure(each)
