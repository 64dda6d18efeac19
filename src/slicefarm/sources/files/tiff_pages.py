"""The frames of one TIFF file. It is open only while it is read, since a scan has thousands."""

import contextlib
import logging
import re
import struct
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import tifffile

from slicefarm.model.errors import invalid
from slicefarm.sources.files.contents import AS_STORED, Facts, Flips, Frame, in_micrometres, reading
from slicefarm.sources.files.further_axes import Selection
from slicefarm.sources.files.tiff_axes import axes_of, first_stack, selected_pages
from slicefarm.sources.source import Pixels

_FAILURES = (ValueError, RuntimeError, LookupError, TypeError, ArithmeticError, SyntaxError, struct.error)
_ORIENTATION, _TIME_STAMP, _UNIQUE_ID = 274, 65000, 65001
_FLIPS = {1: Flips(), 2: Flips(columns=True), 3: Flips(rows=True, columns=True), 4: Flips(rows=True)}
_EXPOSURE = re.compile(r"(?:AcquireTime|ExposureTime):([0-9]+\.?[0-9]*)")


class TiffStack:
    """One page, or all the frames that follow a first page without pages of their own."""

    def __init__(self, path: Path, page: tifffile.TiffPage, count: int) -> None:
        if page.dtype is None or page.dtype.kind not in "uif":
            raise invalid(f"{path} has pixels of {page.bitspersample} bits, which are not counts.")
        self.name, self.path, self._page_at = str(path), path, page.offset
        self.frame_shape = (page.imagelength, page.imagewidth)
        self.dtype = page.dtype.newbyteorder(page.parent.byteorder)
        self.packed = not page.is_final
        self._row_bytes = page.imagewidth * self.dtype.itemsize
        self._pixels_at = page.dataoffsets[0]
        ends = map(sum, zip(page.dataoffsets, page.databytecounts, strict=True))
        end = max(ends) if self.packed else self._pixels_at + count * page.imagelength * self._row_bytes
        if end > page.parent.filehandle.size or not all(page.databytecounts):
            raise invalid(f"{path} is cut short. If it cannot be copied again, remove it, and it counts as lost.")

    def read(self, index: int, rows: range) -> Pixels:
        with reading(self.path, *_FAILURES):
            if not self.packed:
                offset = self._pixels_at + (index * self.frame_shape[0] + rows.start) * self._row_bytes
                pixels = np.fromfile(self.path, self.dtype, len(rows) * self.frame_shape[1], offset=offset)
                return pixels.reshape(len(rows), self.frame_shape[1])
            with _opened(self.path) as file:
                file.filehandle.seek(self._page_at)  # Counting pages from the first would be slow in a long file.
                planes = tifffile.TiffPage(file, index=0).asarray(maxworkers=1).reshape(-1, *self.frame_shape)
            band: Pixels = planes[index, rows.start : rows.stop]
            return band


def frames_in(path: Path, selection: Selection) -> list[Frame]:
    frames: list[Frame] = []
    with reading(path, *_FAILURES), _errors_raised(), _opened(path) as file:
        for page in (page.aspage() for page in file.pages):
            if page.is_reduced:  # A thumbnail.
                continue
            count = _frames_on(page, path, alone=len(file.pages) == 1)
            stack = TiffStack(path, page, count)
            packed_bytes, facts = sum(page.databytecounts) * (stack.packed and count == 1), _facts(page, count)
            frames += (Frame(stack, index, packed_bytes, facts=facts) for index in range(count))
        if not frames:
            raise invalid(f"{path} has no image.")
        is_lone = len(frames) == 1 and not file.is_micromanager  # Its description may be that of a whole folder.
        return frames if is_lone else [frames[page] for page in selected_pages(file, path, len(frames), selection)]


def _facts(page: tifffile.TiffPage, count: int) -> Facts:
    """areaDetector writes its time stamp, the camera's id, and then its attributes as `name:value`."""
    tags, facts = page.tags, Facts()
    if (orientation := tags.valueof(_ORIENTATION)) in _FLIPS:
        facts = Facts(flips=_FLIPS[orientation])
    elif orientation:
        facts = Facts(refusal=f"The TIFF orientation {orientation} turns the frames by 90 degrees. {AS_STORED}")
    if count > 1 or _TIME_STAMP not in tags or not isinstance(number := tags.valueof(_UNIQUE_ID), int):
        return facts
    times = (_EXPOSURE.fullmatch(str(tag.value)) for tag in tags if tag.code > _UNIQUE_ID)
    exposure_s = next((float(match[1]) for match in times if match), None)
    return facts._replace(id=number, all_ids=(number,), ids_name=f"TIFF tag {_UNIQUE_ID}", exposure_s=exposure_s)


def described_images(path: Path) -> tuple[int, int]:
    """How many images its first page's description speaks of, and how many it has."""
    with reading(path, *_FAILURES), _opened(path) as file:
        pages = (page for page in (page.aspage() for page in file.pages) if not page.is_reduced)
        return first_stack(file), sum(_frames_on(page, path, alone=len(file.pages) == 1) for page in pages)


def axis_in(path: Path) -> str:
    """The longest along which its pages lie."""
    with reading(path, *_FAILURES), _opened(path) as file:
        return max((sizes := axes_of(file)), key=sizes.__getitem__)


def pixel_size_um(path: Path) -> float | None:
    """Only ImageJ's calibration is believed. Plain resolution tags mostly say 72 dots an inch."""
    with reading(path, *_FAILURES), tifffile.TiffFile(path) as file:
        unit, per_unit = str((file.imagej_metadata or {}).get("unit", "")), file.pages.first.resolution[0]
    return in_micrometres(1 / per_unit, unit.replace("\\u00B5", "u")) if per_unit else None


def _frames_on(page: tifffile.TiffPage, path: Path, alone: bool) -> int:
    if page.samplesperpixel > 1:
        if page.planarconfig == tifffile.PLANARCONFIG.SEPARATE and page.is_shaped:
            return page.samplesperpixel  # tifffile saves a stack of three or four frames as the planes of a colour.
        raise invalid(f"{path} is a colour image, but a frame has one count in each pixel.")
    if alone and page.is_final:  # Past 4 GB, ImageJ writes only the first page's header.
        if page.is_imagej:
            return int((page.parent.imagej_metadata or {}).get("images", 1))
        if page.is_shaped and "truncated" in page.description:
            return page.parent.series[0].size // page.size
    return page.imagedepth


def _opened(path: Path) -> tifffile.TiffFile:
    """Without the formats that would open a file's neighbours or read all its pages at once."""
    return tifffile.TiffFile(path, is_ome=False, is_scanimage=False, is_lsm=False, is_ndpi=False)


@contextlib.contextmanager
def _errors_raised() -> Iterator[None]:
    """tifffile only logs it when a file ends before its last page, and then gives fewer pages."""

    def refuse(record: logging.LogRecord) -> bool:
        if record.levelno >= logging.ERROR and "TiffPages" in record.getMessage():
            raise ValueError(record.getMessage())
        return False

    tifffile.logger().addFilter(refuse)
    try:
        yield
    finally:
        tifffile.logger().removeFilter(refuse)
