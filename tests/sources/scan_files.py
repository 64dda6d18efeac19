"""One small scan, and ways to save it in each format."""

import h5py
import numpy as np
import tifffile

from slicefarm.model.scan import FRAME_KINDS
from slicefarm.sources.files import Choices, open_scan

_random = np.random.default_rng(1)
PROJECTIONS = _random.integers(1000, 2000, (12, 5, 7)).astype("u2")
FLATS = _random.integers(3000, 4000, (2, 5, 7)).astype("u2")
DARKS = _random.integers(90, 110, (2, 5, 7)).astype("u2")
ANGLES = np.arange(12) * 15.0
STACK = np.concatenate([DARKS, FLATS, PROJECTIONS])
KEYS = np.array([2, 2, 1, 1] + [0] * 12)
STACK_ANGLES = np.concatenate([[0] * 4, ANGLES])


class Read:
    """All that a file gives."""

    def __init__(self, path, **choices):
        with open_scan(path, Choices(**choices)) as scan:
            self.settings = settings = scan.settings
            for kind in FRAME_KINDS:
                frames = range(settings.count(kind))
                setattr(self, kind, whole := scan.read_band(kind, frames, range(settings.rows)))
                some, rows = list(frames[::5]), range(settings.rows // 2, settings.rows)
                assert scan.read_band(kind, some, rows).tobytes() == whole[some, rows.start :].tobytes()
        self.notes = "\n".join(settings.notes)

    def is_the_scan(self, kept=slice(None)):
        np.testing.assert_array_equal(self.projections, PROJECTIONS[kept])
        np.testing.assert_array_equal(self.flats, FLATS)
        np.testing.assert_array_equal(self.darks, DARKS)
        np.testing.assert_allclose(self.settings.angles_deg, ANGLES[kept], atol=1e-9)
        return True


def write_hdf5(path, datasets, mode="w"):
    """A value may be None for no dataset, a pair with its units, a layout, or the arguments of `create_dataset`."""
    with h5py.File(path, mode) as file:
        for name, value in datasets.items():
            if isinstance(value, dict):
                file.create_dataset(name, **value)
            elif isinstance(value, h5py.VirtualLayout):
                file.create_virtual_dataset(name, value)
            elif isinstance(value, tuple):
                file[name] = value[0]
                file[name].attrs["units"] = value[1]
            elif value is not None:
                file[name] = value
    return path


def dxchange(path, more=(), **changes):
    ordinary = {"data": PROJECTIONS, "data_white": FLATS, "data_dark": DARKS, "theta": (ANGLES, "degrees")}
    return write_hdf5(path, {f"exchange/{name}": value for name, value in (ordinary | changes).items()} | dict(more))


def nxtomo(path, entry="entry0000", mode="w", definition="NXtomo", angles=(STACK_ANGLES, "degree"), **changes):
    detector = {f"instrument/detector/{k}": v for k, v in ({"data": STACK, "image_key": KEYS} | changes).items()}
    datasets = {"definition": definition, "sample/rotation_angle": angles} | detector
    return write_hdf5(path, {f"{entry}/{name}": value for name, value in datasets.items()}, mode)


def tiffs(folder, pattern, frames, numbers=None, **options):
    for number, frame in zip(range(len(frames)) if numbers is None else numbers, frames, strict=True):
        (path := folder / pattern.format(number)).parent.mkdir(parents=True, exist_ok=True)
        tifffile.imwrite(path, frame, **options)


def tiff_folder(folder, names=("proj_{}.tif", "flat_{}.tif", "dark_{}.tif"), angles=ANGLES, **options):
    for pattern, frames in zip(names, (PROJECTIONS, FLATS, DARKS), strict=True):
        tiffs(folder, pattern, frames, **options)
    if angles is not None:
        np.savetxt(folder / "angles.txt", angles, header="degrees")
    return folder
