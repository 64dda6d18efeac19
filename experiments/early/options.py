"""What else could cross early: a partial sum in real space. And which orders of angles leave tiles for the end."""

import numpy as np

from experiments.early.tiles import final_after, invert
from slicefarm.blobs.slices import pack_slice
from slicefarm.engine import RunningSum, Threads
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings

_COUNT = np.arange(3000)
_ORDERS = {
    "half a turn, ascending": _COUNT * 0.06,
    "half a turn, descending from 37 degrees": 37 - _COUNT * 0.06,
    "a full turn": _COUNT * 0.12,
    "two interlaced passes": _COUNT % 1500 * 0.12 + _COUNT // 1500 * 0.06,
    "eight interlaced passes": _COUNT % 375 * 0.48 + _COUNT // 375 * 0.06,
    "golden angles": _COUNT * 111.246 % 180,
}


def remainders(cuts: tuple[int, ...] = (1500, 2100, 2400, 2700, 2850, 2950)) -> None:
    settings = synthetic_settings(2048, 2048, 3000)
    scan, band, partials = SyntheticScan(settings), range(1000, 1001), {}
    with Threads(1) as threads:
        running = RunningSum(settings, 1, threads)
        for kind in ("darks", "flats"):
            running.add(kind, scan.read_band(kind, range(settings.count(kind)), band))
        for cut in (*cuts, settings.angles):
            running.add("projections", scan.read_band("projections", range(running.projections, cut), band))
            partials[cut] = invert(settings.columns, running._sums[0], 1)
        image, step = running.final(0)

    def mb(steps: np.ndarray) -> float:
        return len(pack_slice("slices.0", (steps + 0) * np.float32(step), step).blob) / 1e6

    final = np.rint(image / step)
    print(f"The whole slice: {mb(final):.2f} MB")
    for cut in cuts:
        early = np.rint(partials[cut] / step)
        print(f"  cut after {cut} projections: {mb(early):.2f} MB early, {mb(final - early):.2f} MB at the end")


def orders() -> None:
    print("Tiles that are final after 1,500, 2,700 and 2,950 of 3,000 projections:")
    for name, angles in _ORDERS.items():
        ready = final_after(2048, tuple(angles.tolist()))
        print(f"  {name}: " + ", ".join(f"{np.mean(ready <= count):.0%}" for count in (1500, 2700, 2950)))


if __name__ == "__main__":
    remainders()
    orders()
