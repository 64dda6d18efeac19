"""A folder with one uncompressed TIFF a slice, calibrated for ImageJ and Fiji."""

import functools
import io
import itertools
import math
import re
from collections.abc import Iterator
from pathlib import Path

import msgspec

from slicefarm.export import grey
from slicefarm.export.formats.volume import Bands, Volume, bytes_of
from slicefarm.export.metadata import INCOMPLETE, Metadata
from slicefarm.export.pieces import Piece
from slicefarm.model.paths import exists
from slicefarm.model.recipe import pretty_json

METADATA_FOLDER = "recipe"
"""Beside the slices, ImageJ would count the metadata as one more of them, and napari would refuse the folder."""
_METADATA = f"{METADATA_FOLDER}/slicefarm.json"
_STRAIGHT_LINE = 0  # ImageJ's number for the calibration c0 + c1 * level.


class TiffStack(Volume):
    pixel_files = rf"(volume_\d+/)?({INCOMPLETE}_)?(recon_\d+|sweep_\d+_[\w.-]+_-?[\d.]+(e[-+]\d+)?)\.tiff"
    own_files = f"{pixel_files}|{re.escape(_METADATA)}"

    def pieces(self, slab: range, bands: Bands) -> Iterator[Piece]:
        parts = bytes_of(bands)
        for index in slab:
            pixels = itertools.islice(parts, math.ceil(self.shape[1] / self.band_lines))
            yield Piece(_file_name(self, index), itertools.chain([self._header], pixels))

    def describe(self, root: Path, metadata: Metadata) -> None:
        (root / METADATA_FOLDER).mkdir(exist_ok=True)
        (root / _METADATA).write_bytes(pretty_json(metadata))

    @staticmethod
    def read_metadata(root: Path) -> Metadata:
        metadata = msgspec.json.decode((root / _METADATA).read_bytes(), type=Metadata)
        stack = TiffStack(metadata.request, metadata.recipe, metadata.grey_range)
        names = [_file_name(stack, index) for index in range(stack.slices)]
        if not all(exists(root / name) for name in names):  # Up to 0.7.0, binned slices were named by their numbers.
            names = [_file_name(stack, index, by_row=False) for index in range(stack.slices)]
        sizes = {(root / name).stat().st_size for name in names}
        if len(sizes) > 1 or min(sizes) <= stack.slice_bytes:  # The header's size may depend on tifffile's version.
            raise LookupError("A slice is cut short.")
        return metadata

    @functools.cached_property
    def _header(self) -> bytes:
        """All that comes before the pixels. It is the same for every slice, so pixels are written without a copy."""
        import tifffile  # Takes as long to import as a small scan takes to export in another format.

        size_um, file = self.voxel_um, io.BytesIO()
        metadata: dict[str, object] = {"Info": f"{self.request.title}\nThe recipe is in {_METADATA}."}
        if size_um:
            metadata |= {"unit": "um", "spacing": size_um}
        if self.grey:
            metadata |= {
                "cf": _STRAIGHT_LINE,
                "c0": self.grey[0],
                "c1": grey.step(self.grey, self.dtype),
                "vunit": self.region.unit,
            }
        pixels = tifffile.imwrite(
            file,
            shape=self.shape[1:],
            dtype=self.dtype,
            byteorder="<",
            imagej=True,
            metadata=metadata,
            resolution=(1 / size_um, 1 / size_um) if size_um else None,
            software="slicefarm",
            returnoffset=True,
        )
        assert pixels and sum(pixels) == len(file.getbuffer()), "the pixels must end the file"
        return bytes(file.getbuffer()[: pixels[0]])


def _file_name(stack: Volume, index: int, by_row: bool = True) -> str:
    """By detector row, so that a re-run of some rows has the names that those rows have in the whole scan."""
    time, index = divmod(index, stack.shape[0])
    mark = f"volume_{stack.volumes[time]:05d}/" if stack.request.volumes else ""
    mark += f"{INCOMPLETE}_" if stack.request.missing_frames else ""
    index = stack.region.slices_of(range(index, index + 1)).start
    if (origin := stack.recipe.origin) and (sweep := origin.asked.sweep):
        return f"{mark}sweep_{index:05d}_{sweep.name}_{sweep.numbers[index]:{'g' if sweep.setting else '.2f'}}.tiff"
    return f"{mark}recon_{(stack.recipe.first_slice + index) * (stack.settings.bin if by_row else 1):05d}.tiff"
