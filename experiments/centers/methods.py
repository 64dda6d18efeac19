"""Each method takes one whole sinogram of line integrals, (angle, column), and its angles in degrees."""

import numpy as np
from scipy import fft, ndimage, signal

from slicefarm.engine import RunningSum, Threads
from slicefarm.model.scan import ScanSettings


def nearest_pair(sinogram, degrees):
    """Correlates the first projection's slopes with those of the one that is most nearly opposite."""
    first = degrees.argmin()
    opposite = np.abs((degrees - degrees[first]) % 360 - 180).argmin()
    slopes = ndimage.gaussian_filter1d(sinogram[[first, opposite]], 2, order=1)
    score = -signal.convolve(*slopes)
    peak = score[1:-1].argmax() + 1
    before, top, after = score[peak - 1 : peak + 2]
    return (peak + (after - before) / (2 * (2 * top - before - after))) / 2


def centroid(sinogram, degrees):
    """A sample's centre of mass swings about the axis as a sine, if all of it stays in view."""
    mass = sinogram - np.median(sinogram[:, [0, -1]])
    places = mass @ np.arange(mass.shape[1]) / mass.sum(axis=1)
    radians = np.radians(degrees)
    return np.linalg.lstsq(np.column_stack([np.ones(len(places)), np.cos(radians), np.sin(radians)]), places)[0][0]


def double_wedge(sinogram, degrees, blur_angles=2):
    """After Vo and others (2014). Half a turn and its mirror image make a full turn, whose spectrum is empty outside
    a double wedge unless the centre is wrong. The sinogram is blurred first, against noise."""
    order = np.argsort(degrees)
    half = ndimage.gaussian_filter(sinogram[order][degrees[order] < degrees.min() + 180], (blur_angles, 2))
    angles, columns = half.shape
    harmonic, wave = np.abs(fft.fftfreq(2 * angles, 0.5 / angles))[:, None], np.arange(columns // 2 + 1)
    outside = (wave <= np.ceil(harmonic * 2 / np.pi)) & (wave > 1) & (harmonic > min(20, angles / 10))

    def leak(center):
        source = 2 * center - np.arange(columns)
        whole, fraction = divmod(2 * center - columns + 1, 1)
        mirrored = ndimage.shift(half[:, ::-1], (0, fraction), mode="nearest") if fraction else half[:, ::-1]
        mirrored = np.where((source >= 0) & (source <= columns - 1), np.roll(mirrored, int(whole), axis=1), half[::-1])
        return np.abs(fft.rfft2(np.vstack([half, mirrored]))[outside]).sum()

    return _coarse_to_fine(lambda centers: list(map(leak, centers)), sinogram, degrees)


def least_negative(sinogram, degrees):
    """Reconstructs about many centres. A wrong one draws dark arcs beside every edge."""
    columns = sinogram.shape[1]
    settings = ScanSettings(
        rows=1, columns=columns, angles_deg=tuple(degrees.tolist()), flats=0, flat_value=1, dtype="float32"
    )

    def negative_masses(centers):
        with Threads(1) as threads:
            sweep = RunningSum(settings, 1, threads, centers=centers)
            sweep.add("projections", np.exp(-sinogram[:, None]).astype(np.float32))
        return [-np.minimum(ndimage.gaussian_filter(sweep.slice(k), 1), 0).sum() for k in range(len(centers))]

    return _coarse_to_fine(negative_masses, sinogram, degrees)


def _coarse_to_fine(costs, sinogram, degrees):
    """Starts from the nearest pair's answer. Searched over the whole width, these costs have false minima."""
    columns = sinogram.shape[1]
    best, step, reach = round(nearest_pair(sinogram, degrees)), 2.0, min(8, columns / 8)
    while step >= 1 / 8:
        centers = np.clip(best + step * np.arange(-(reach // step), reach // step + 1), 0, columns - 1)
        best, step, reach = centers[np.argmin(costs(centers))], step / 2, step
    return best
