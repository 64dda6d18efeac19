"""Taking results home: a scan's slices as a TIFF stack, HDF5, OME-Zarr or `.npy`, and its frames as DXchange."""

from slicefarm.client.blocking import blocking
from slicefarm.export.frames import export_frames_async
from slicefarm.export.metadata import Metadata
from slicefarm.export.slices import export_slices_async
from slicefarm.export.stack import Stack

__all__ = ["Metadata", "Stack", "export_frames", "export_frames_async", "export_slices", "export_slices_async"]

export_slices, export_frames = blocking(export_slices_async), blocking(export_frames_async)
