"""Puts the default rounding beside the engine's own error and the photon noise, as shares of each slice's RMS.

    python -m experiments.rounding.science

The engine's error is its distance from the formulas in engine/README.md, worked in float64 at random pixels. Photon
noise is what a fresh draw of it changes. Roughness is the noise that rounding sees in the slice, streaks included.
"""

import numpy as np
from scipy.ndimage import map_coordinates
from scipy.signal.windows import parzen

from experiments.rounding.scans import Row, rows
from slicefarm.engine.angles import angle_weights
from slicefarm.engine.rounding import noise_of, rounded
from slicefarm.model.processing import USUAL_TOLERANCE

_PIXELS, _PADDED, _FINER = 4000, 1 << 15, 4


def by_the_formulas(row: Row, x: np.ndarray, y: np.ndarray) -> np.ndarray:
    columns, f = row.integrals.shape[1], np.fft.rfftfreq(_PADDED)
    window = np.sinc(f) if row.filter == "shepp" else parzen(_PADDED + 1)[_PADDED // 2 :]
    response = np.maximum(f, f[1] / 6) * window * np.cos(np.pi * (f - 0.3).clip(0) / 0.4) ** 2
    left, total = (_PADDED - columns) // 2, np.zeros(len(x))
    for line, angle, weight in zip(
        row.integrals, np.radians(row.angles_deg), angle_weights(np.array(row.angles_deg)), strict=True
    ):
        padded = np.pad(line - (line[0] + line[-1]) / 2, (left, _PADDED - left - columns), "edge")
        fine = _FINER * np.fft.irfft(np.fft.rfft(padded) * response, _FINER * _PADDED)
        near = fine[_FINER * (left - columns) : _FINER * (left + 2 * columns)]
        places = _FINER * (columns + row.center + x * np.cos(angle) + y * np.sin(angle))
        total += weight * map_coordinates(near, [places], order=5)
    return total


def rms(values: np.ndarray) -> float:
    return float(np.sqrt(np.mean(np.square(values, dtype=float))))


def main() -> None:
    print("| Scan | Rounding | The engine's error | Photon noise | Roughness |\n|---|---|---|---|---|")
    for row in rows():
        image = row.slice()
        side, random = len(image), np.random.default_rng(0)
        down, right = np.argwhere(image != 0)[random.integers(np.count_nonzero(image), size=_PIXELS)].T
        exact = by_the_formulas(row, right - side // 2, side // 2 - 1 - down)
        noise = row.slice(row.integrals + row.noise(seed=1)) - image
        errors = [(rounded(image, USUAL_TOLERANCE).image - image)[down, right], image[down, right] - exact]
        scale = rms(image[image != 0])
        ripple = noise_of(image)
        cells = [*map(rms, errors), rms(noise[down, right]), ripple]
        print(f"| {row.name} | " + " | ".join(f"{cell / scale:.1e}" for cell in cells) + " |", flush=True)


if __name__ == "__main__":
    main()
