"""A file that changes while it is being sent completes no scan."""

import contextlib
import os
import uuid

import numpy as np
import pytest
import tifffile

from slicefarm import AsyncClient, Problem
from slicefarm.detector.submission import send_file
from slicefarm.sources.files import Choices
from slicefarm.sources.files.comparison import Guard
from tests.sources.scan_files import FLATS, PROJECTIONS, dxchange, tiff_folder


def overwrite(path):
    path.write_bytes(dxchange(path.with_name("other.h5"), data=PROJECTIONS + 1).read_bytes())


def overwrite_and_set_the_time_back(path):
    before = path.stat()
    overwrite(path)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def empty(path):
    path.write_bytes(b"")


def add_a_flat(path):
    tifffile.imwrite(path / "flat_2.tif", FLATS[0])


async def send(client, scan, path, change):
    """The change comes after the first projection."""
    changes = [change]
    with Guard(path, Choices(center=3)) as guard:
        await send_file(client, scan, guard.source, lambda: changes and changes.pop()(path), guard=guard)


@pytest.mark.parametrize("change", [overwrite, overwrite_and_set_the_time_back, empty, add_a_flat])
async def test_the_last_frame_is_not_sent(cluster_file, tmp_path, change):
    path = tiff_folder(tmp_path) if change is add_a_flat else dxchange(tmp_path / "scan.h5")
    async with AsyncClient.from_file(cluster_file) as client:
        with pytest.raises(Problem, match="changed while it was being read"):
            await send(client, scan := f"changing/{uuid.uuid4().hex}", path, change)
        assert not await client.is_saved(scan, "projections", 11)
        if change in (overwrite, empty):
            assert not await client.is_saved(scan, "projections", 1)
        await client.delete(scan)


async def test_new_rights_are_no_change(cluster_file, tmp_path):
    async with AsyncClient.from_file(cluster_file) as client:
        scan = f"changing/{uuid.uuid4().hex}"
        await send(client, scan, dxchange(tmp_path / "scan.h5"), lambda path: path.chmod(0o400))
        assert await client.is_saved(scan, "projections", 11)


@pytest.mark.parametrize("window", [None, 12])
@pytest.mark.parametrize("time_ns", [0, 10**9], ids=["its time kept", "a new time"])
@pytest.mark.parametrize("more", [0, 1], ids=["the same pixels", "another pixel"])
def test_bands_that_were_read_stand_if_the_file_still_has_them(tmp_path, window, time_ns, more):
    data, theta = np.tile(PROJECTIONS, (2, 1, 1)), (np.arange(24) * 15.0, "degrees")
    os.utime(path := dxchange(tmp_path / "scan.h5", data=data, theta=theta), ns=(0, 0))
    with Guard(path, Choices(window=window), by_bands=True) as guard:
        last = guard.source.volume(bool(window))
        last.read_band("projections", range(last.settings.angles), range(1))
        data[17, 0, 0] += more
        path.write_bytes(dxchange(tmp_path / "other.h5", data=data, theta=theta).read_bytes())
        os.utime(path, ns=(0, time_ns))
        with pytest.raises(Problem, match="other pixels") if more else contextlib.nullcontext():
            guard.confirm()
