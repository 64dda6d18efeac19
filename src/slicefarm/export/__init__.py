"""Taking results home: a scan's slices as a TIFF stack, HDF5, OME-Zarr or `.npy`, and its frames as DXchange."""

from collections.abc import Sequence
from pathlib import Path

from slicefarm.client import Client
from slicefarm.export.frames import export_frames_async
from slicefarm.export.record import GreyRange, OnProgress, Record, unwatched
from slicefarm.export.region import Unit
from slicefarm.export.slices import export_slices_async

__all__ = ["Record", "export_frames", "export_frames_async", "export_slices", "export_slices_async"]


def export_slices(
    client: Client,
    scan: str,
    out: Path | str,
    bits: int = 32,
    grey_range: GreyRange | None = None,
    on_progress: OnProgress = unwatched,
    *,
    crop: Sequence[slice] = (),
    bin: int = 1,
    unit: Unit = "1/pixel",
) -> Record:
    """`export_slices_async`, for scripts and notebooks."""
    return client.run(
        lambda inner: export_slices_async(
            inner, scan, out, bits, grey_range, on_progress, crop=crop, bin=bin, unit=unit
        )
    )


def export_frames(client: Client, scan: str, out: Path | str, on_progress: OnProgress = unwatched) -> Record:
    """`export_frames_async`, for scripts and notebooks."""
    return client.run(lambda inner: export_frames_async(inner, scan, out, on_progress))
