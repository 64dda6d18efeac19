"""Opening exports with libraries that had no part in writing them."""

import json

import msgspec
import numpy as np
import pyfive
import tensorstore
from PIL import Image

OUTS = ["stack", "volume.h5", "volume.zarr", "volume.npy"]


def read_tiff(path):
    with Image.open(path) as image:
        return np.array(image)


def read_level(out, level):
    spec = {"driver": "zarr", "kvstore": {"driver": "file", "path": f"{out}/{level}"}}
    return tensorstore.open(spec, read=True).result().read().result()


def read_export(out):
    """The volume and the record."""
    if out.suffix == ".h5":
        with pyfive.File(str(out)) as file:
            return np.array(file["exchange/data"][:]), json.loads(file["process/export/record"][()])
    if out.suffix == ".npy":
        return np.load(out), json.loads(out.with_suffix(".npy.json").read_bytes())
    if out.suffix == ".zarr":
        return read_level(out, 0), json.loads((out / ".zattrs").read_bytes())["slicefarm"]
    volume = np.stack([read_tiff(path) for path in sorted(out.glob("*.tiff"))])
    return volume, json.loads((out / "recipe/slicefarm.json").read_bytes())


def assert_holds(out, expected):
    volume, record = read_export(out)
    assert (volume.dtype, volume.shape) == (expected.dtype, expected.shape)
    assert volume.tobytes() == expected.tobytes()
    assert not list(out.parent.rglob("*unfinished"))
    return record


def snapshot(folder):
    return {path: path.is_file() and (path.read_bytes(), path.stat().st_mtime_ns) for path in folder.rglob("*")}


def as_in_0_9(metadata):
    """Its JSON, without the release that wrote it."""
    return json.dumps({name: value for name, value in msgspec.to_builtins(metadata).items() if name != "exported_by"})
