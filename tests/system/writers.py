"""Programs that write a scan frame by frame. Each is a generator, which yields once it has written half a frame."""

import h5py
import numpy as np
import tifffile

from slicefarm.model.scan import FRAME_KINDS
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings
from tests.sources.scan_files import write_hdf5

_SOURCE = SyntheticScan(synthetic_settings(rows=6, columns=32, angles=25, flats=4, darks=2))
ANGLES = np.array(_SOURCE.settings.angles_deg)
FRAMES = {kind: _SOURCE.read_band(kind, range(_SOURCE.settings.count(kind)), range(6)) for kind in FRAME_KINDS}
ORDER = [
    ("darks", 0),
    ("darks", 1),
    ("flats", 0),
    ("flats", 1),
    *(("projections", k) for k in range(25)),
    ("flats", 2),
    ("flats", 3),
]
_GROWING = {"shape": (0, 6, 32), "maxshape": (None, 6, 32), "dtype": "u2"}


def _in_halves(stack, index, pixels):
    if index == len(stack):
        stack.resize(index + 1, 0)
    stack[index, :4] = pixels[:4]
    stack.flush()
    yield
    stack[index, 4:] = pixels[4:]
    stack.flush()


def tomoscan(path, theta=ANGLES, swmr=True, more=()):
    """It records its plan first, and adds the angles and `more` after it has closed the file."""
    with h5py.File(path, "w", libver="latest" if swmr else "earliest") as file:
        plan = {
            "rotation/start": 0,
            "rotation/step": 7.2,
            "rotation/num_angles": 25,
            "flat_fields/number": 2,
            "flat_fields/mode": b"Both",
        }
        file.update({f"process/acquisition/{name}": np.array([value]) for name, value in plan.items()})
        names = {"projections": "data", "flats": "data_white", "darks": "data_dark"}
        stacks = {
            kind: file.create_dataset(f"exchange/{name}", chunks=(1, 6, 32), **_GROWING) for kind, name in names.items()
        }
        if swmr:
            file.swmr_mode = True
        for kind, index in ORDER:
            yield from _in_halves(stacks[kind], index, FRAMES[kind][index])
    write_hdf5(path, {"exchange/theta": theta} | dict(more), "a")


def nxtomo(path, sample=()):
    """It lays out the whole scan first, for a detector that is upside down."""
    with h5py.File(path, "w", libver="latest") as file:
        detector = file.create_group("entry/instrument/detector")
        detector.update(image_key=[2 - FRAME_KINDS.index(kind) for kind, _ in ORDER], y_flipped=True)
        file["entry/sample/rotation_angle"] = [ANGLES[index] * (kind == "projections") for kind, index in ORDER]
        file["entry/sample"].update(sample)
        stack = detector.create_dataset("data", (len(ORDER), 6, 32), "u2", chunks=(4, 6, 32))
        file.swmr_mode = True
        for place, (kind, index) in enumerate(ORDER):
            yield from _in_halves(stack, place, FRAMES[kind][index, ::-1])


def plain_stack(path):
    with h5py.File(path, "w", libver="latest") as file:
        stack = file.create_dataset("entry/data/data", chunks=(1, 2, 32), compression="gzip", **_GROWING)
        file.swmr_mode = True
        for place, (kind, index) in enumerate(ORDER):
            yield from _in_halves(stack, place, FRAMES[kind][index])


def tiffs(path):
    path.mkdir()
    for kind, index in ORDER:
        tifffile.imwrite(whole := path.with_name("whole.tif"), FRAMES[kind][index])
        content, name = whole.read_bytes(), path / f"rock_{kind}_{index}.tif"
        name.write_bytes(content[:-130])
        yield
        with name.open("r+b") as file:
            file.write(content)
