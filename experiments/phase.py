"""Ways to apply Paganin's filter to a band of rows, against a whole-frame filter: `python -m experiments.phase`.

The sample is soft, and its frames have the fringes of Fresnel propagation. nabu is compared too, if it is installed.
"""

import importlib.util
import time

import numpy as np
from msgspec.structs import replace
from scipy import fft, ndimage

from slicefarm import engine
from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.paganin import Filter, Retrieval
from slicefarm.model.phase import decay_pixels
from slicefarm.model.scan import ScanSettings

BEAM = 20_000
_BALLS = [(0, 0, 0, 0.42, 1), (0.16, 0.05, 0.02, 0.14, 0.3), (-0.15, -0.1, -0.13, 0.1, -0.4), (0, 0.2, 0.2, 0.06, 0.5)]
"""x, y, height and radius as shares of the width, and the density that each adds."""


def soft_settings(side: int, angles: int, **changes) -> ScanSettings:
    optics = {"paganin": 500, "energy_kev": 20, "distance_mm": 160, "pixel_size_um": 2, "tolerance": 0} | changes
    angles_deg = tuple(np.linspace(0, 180, angles, endpoint=False).tolist())
    return ScanSettings(rows=side, columns=side, angles_deg=angles_deg, center=side / 2, flats=1, **optics)


def _squared_frequencies(shape, settings):
    """Times pi, the wavelength and the distance."""
    down, along = (fft.fftfreq(size, settings.pixel_size_um * 1e-6) for size in shape)
    return np.pi * 1.239841984e-9 / settings.energy_kev * settings.distance_mm * 1e-3 * (down[:, None] ** 2 + along**2)


def soft_frames(settings: ScanSettings, beam: float = BEAM, stripes: float = 0) -> dict[str, np.ndarray]:
    """Pixels' gains differ by 2%. `stripes` adds the bands of a multilayer monochromator."""
    random, side = np.random.default_rng(1), settings.columns
    down, along = (np.mgrid[: settings.rows, :side] - np.array([settings.rows / 2, side / 2])[:, None, None]) / side
    bands = ndimage.gaussian_filter1d(random.normal(size=(settings.rows, 1)), 3, axis=0)
    flat = np.round(beam * random.normal(1, 0.02, down.shape) * np.exp(stripes * bands / bands.std()))
    frames = []
    for angle in np.radians(settings.angles_deg):
        p = np.zeros(down.shape)
        for x, y, height, radius, density in _BALLS:
            across = along - x * np.cos(angle) - y * np.sin(angle)
            p += density * 2 * np.sqrt(np.maximum(0, radius**2 - across**2 - (down - height) ** 2))
        wave = np.exp(-ndimage.gaussian_filter(p, 1) * 1e-4 * side / 2 * (1 + 1j * settings.paganin))
        frames.append(np.abs(fft.ifft2(fft.fft2(wave) * np.exp(-1j * _squared_frequencies(p.shape, settings)))) ** 2)
    counts = np.minimum(random.poisson(np.array(frames) * flat), 65_000)
    return {"flats": flat[None].astype("u2"), "projections": counts.astype("u2")}


def whole_frame(settings: ScanSettings, transmissions: np.ndarray) -> np.ndarray:
    """The definition, in float64."""
    pad, filtered = 2 * settings.margin_rows + 16, []
    for frame in transmissions:
        padded = np.pad(frame, pad, "edge")
        response = 1 / (1 + settings.paganin * _squared_frequencies(padded.shape, settings))
        filtered.append(fft.ifft2(fft.fft2(padded) * response).real[pad:-pad, pad:-pad])
    return np.array(filtered)


def slices(settings: ScanSettings, frames: dict[str, np.ndarray]) -> np.ndarray:
    with engine.Threads(2) as threads:
        made = engine.reconstruct(settings, lambda kind, some, rows: frames[kind][some][:, rows], threads)
        return np.array(list(made))


def slices_of_filtered(settings: ScanSettings, filtered: np.ndarray) -> np.ndarray:
    plain = replace(settings, paganin=None, flats=0, flat_value=1, dtype="float32", keep_bad_frames=True)
    return slices(plain, {"projections": filtered.astype("f4")})


def errors(found: np.ndarray, right: np.ndarray) -> tuple[float, float]:
    """The RMS error as a share of the RMS, and the largest error as a share of the largest value."""
    return np.sqrt(np.mean((found - right) ** 2) / np.mean(right**2)), np.abs(found - right).max() / right.max()


def contrast_to_noise(volume: np.ndarray) -> float:
    """Of the largest inclusion against the body beside it."""
    side = volume.shape[1]
    image, (y, x) = volume[len(volume) // 2], np.mgrid[:side, :side] / side - 0.5
    inside, body = (image[np.hypot(x - at, y + 0.05) < 0.08] for at in (0.16, -0.22))
    return round(float(abs(inside.mean() - body.mean()) / np.sqrt((inside.var() + body.var()) / 2)), 2)


def binned_margins(settings: ScanSettings, frames: dict[str, np.ndarray], near: int, size: int) -> np.ndarray:
    """The design that lost. Blocks of 8 rows have `near` true rows on each side, and then fade into a binned copy.

    A store has no flat field, so it bins counts. Cubic splines bin them, since plain means lose the fringes.
    """

    def coarse(counts: np.ndarray) -> np.ndarray:
        for axis in (1, 2):
            kept = np.arange(counts.shape[axis]) % size == 0
            spline = np.convolve(*[np.convolve(np.ones(size), np.ones(size))] * 2)
            binned = ndimage.convolve1d(counts, spline, axis, mode="nearest").compress(kept, axis)
            places = np.arange(counts.shape[axis]) / size
            basis = [ndimage.map_coordinates(one, [places], order=3, mode="nearest") for one in np.eye(kept.sum())]
            counts = np.moveaxis(np.moveaxis(binned, axis, -1) @ np.array(basis), -1, axis)
        return counts

    true = frames["projections"] / frames["flats"]
    far = coarse(frames["projections"].astype(float)) / coarse(frames["flats"].astype(float))
    filtered, rows = np.empty_like(true), np.arange(settings.rows)[:, None]
    for first in range(0, settings.rows, 8):
        beyond = np.clip((np.abs(rows - first - 3.5) - 3.5) / (near + 1), 0, 1)
        mixed = far + (true - far) * np.cos(beyond * np.pi / 2) ** 2
        filtered[:, first : first + 8] = whole_frame(settings, mixed)[:, first : first + 8]
    return filtered


def by_nabu(settings: ScanSettings, transmissions: np.ndarray) -> np.ndarray:
    from nabu.preproc.phase import PaganinPhaseRetrieval

    retrieval = PaganinPhaseRetrieval(
        transmissions.shape[1:],
        distance=settings.distance_mm * 1e-3,
        energy=settings.energy_kev,
        delta_beta=settings.paganin,
        pixel_size=settings.pixel_size_um * 1e-6,
        padding="edge",
    )
    return np.array([retrieval.apply_filter(frame.astype("f4")).copy() for frame in transmissions])


def compare() -> None:
    for pixel_size_um, stripes in [(2, 0), (2, 0.15), (6, 0.15), (20, 0)]:
        settings = soft_settings(160, 120, pixel_size_um=pixel_size_um)
        frames = soft_frames(settings, stripes=stripes)
        true, ours = frames["projections"] / frames["flats"], slices(settings, frames)
        right = slices_of_filtered(settings, whole_frame(settings, true))
        ratios = [contrast_to_noise(volume) for volume in (slices(replace(settings, paganin=0), frames), ours)]
        print(f"L {decay_pixels(settings):.1f}, margin {settings.margin_rows}, stripes {stripes:.0%}, CNR", *ratios)
        found = {"whole margins": ours}
        for near, size in [(8, 8), (8, 4), (16, 4)] if pixel_size_um == 2 else []:
            filtered = binned_margins(settings, frames, near, size)
            found[f"{near} rows, then binned by {size}"] = slices_of_filtered(settings, filtered)
        if importlib.util.find_spec("nabu"):
            found["nabu"] = slices_of_filtered(settings, by_nabu(settings, true))
            print("  ours against nabu: RMS {:.3%}, most {:.3%}".format(*errors(ours, found["nabu"])))
        for name, volume in found.items():
            print("  {}: RMS {:.3%}, most {:.3%}".format(name, *errors(volume, right)))


def costs() -> None:
    """A store that filtered each frame once would pay for 2048 rows. A task pays for its rows and their margins."""
    settings = replace(soft_settings(2048, 64), keep_bad_frames=True)
    frames = np.random.default_rng(0).poisson(BEAM, (1, 2048, 2048)).astype("u2").repeat(64, axis=0)

    def cpu_ns(work, samples: int) -> float:
        began = time.process_time()
        work()
        return (time.process_time() - began) / samples * 1e9

    with engine.Threads(1) as threads:
        for rows in (1, 32, 128, 2048):
            band = frames[:, : rows + 2 * settings.margin_rows][: 8 if rows == 2048 else None]
            ones, first = np.ones(band.shape[1:], "f4"), (band.shape[1] - rows) // 2
            field = FlatField(0 * ones, ones / BEAM, np.inf * ones[:, :1])
            retrieval = Retrieval(Filter.of(settings), field, slice(first, first + rows), threads)
            each_ns = min(cpu_ns(lambda r=retrieval, b=band: r.filtered(b), band.size) for _ in range(3))
            print(f"{rows} rows of a band of {band.shape[1]}: {each_ns:.2f} ns for each pixel of the band")
        plain = engine.RunningSum(replace(soft_settings(2048, 256), paganin=0), 32, threads)
        plain.add("flats", frames[:1, :32])
        each_ns = min(cpu_ns(lambda: plain.add("projections", frames[:, :32]), 64 * 32 * 2048) for _ in range(4))
        print(f"Adding to a sum: {each_ns:.2f} ns a pixel")


if __name__ == "__main__":
    costs()
    compare()
