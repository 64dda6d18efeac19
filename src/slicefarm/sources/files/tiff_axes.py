"""The axes along which a TIFF file says that its pages lie: in OME's XML, or as ImageJ or tifffile describe them."""

import json
import math
from collections.abc import Sequence
from pathlib import Path
from xml.etree import ElementTree

import tifffile

from slicefarm.model.errors import invalid
from slicefarm.model.paths import is_file
from slicefarm.sources.files.further_axes import Selection, described

CHANNEL = "channel"
_NAMES = {"C": CHANNEL, "T": "time", "Z": "z"}


def selected_pages(file: tifffile.TiffFile, path: Path, pages: int, selection: Selection) -> Sequence[int]:
    if (places := _places_by_micromanager(file)) and {*map(len, places.values())} == {pages}:
        fixed = selection.of(path, axes_of(file))
        return [page for page in range(pages) if all(places[axis][page] == index for axis, index in fixed.items())]
    if math.prod((sizes := axes_of(file)).values()) == pages:
        return selection.images(path, sizes)
    if sum(size > 1 for size in sizes.values()) > 1:
        raise invalid(
            f"{path} says that its images lie along several axes, {described(sizes)}, but it has {pages} images. So it "
            "is not known which is which. Save the projections of one channel as a stack of their own."
        )
    return range(pages)


def axes_of(file: tifffile.TiffFile) -> dict[str, int]:
    """Their sizes, with the slowest first."""
    if places := _places_by_micromanager(file):
        return {axis: max(indexes) + 1 for axis, indexes in places.items()}
    page, plain = file.pages.first, {"page": len(file.pages)}
    if images := _ome_images(page):
        order = images[0].attrib["DimensionOrder"][:1:-1]
        each = [{_NAMES[letter]: int(image.attrib[f"Size{letter}"]) for letter in order} for image in images]
        if each.count(each[0]) == len(each) or any(sorted(sizes.values())[1] > 1 for sizes in each):
            return {"position": len(each), **each[0]}
    if imagej := file.imagej_metadata:
        keys, order = {"T": "frames", "Z": "slices", "C": "channels"}, str(imagej.get("order", "czt")).upper()
        return {
            _NAMES[letter]: int(imagej.get(keys[letter], 1)) for letter in sorted(keys, key=order.find, reverse=True)
        }
    if (page.shaped_description or "").startswith("{"):
        about = json.loads(page.shaped_description or "")
        shape = about["shape"][:-1] if about["shape"][-1] == 1 < page.imagewidth else about["shape"]
        letters = about.get("axes") or "Q" * len(shape)
        return {_NAMES.get(letters[k], f"axis{k}"): size for k, size in enumerate(shape[:-2])} or plain
    return plain


def first_stack(file: tifffile.TiffFile) -> int:
    """How many images it says that its first stack has."""
    sizes = [
        math.prod(int(image.attrib[f"Size{letter}"]) for letter in _NAMES) for image in _ome_images(file.pages.first)
    ]
    return sizes[0] if len(set(sizes)) > 1 else math.prod(axes_of(file).values())


def _ome_images(page: tifffile.TiffPage) -> list[ElementTree.Element]:
    return ElementTree.fromstring(page.description).findall("{*}Image/{*}Pixels") if page.is_ome else []


def _places_by_micromanager(file: tifffile.TiffFile) -> dict[str, list[int]]:
    """Each page's place on each axis. Its sizes are those of the plan, and it may cut a file between two channels."""
    if file.is_ndtiff and is_file(listing := Path(file.filehandle.dirname, "NDTiff.index")):
        entries = list(tifffile.read_ndtiff_index(listing))
        own = [axes for axes, name, *_ in entries if name == file.filename]
        values = {axis: dict.fromkeys(axes.get(axis) for axes, *_ in entries) for axis in entries[0][0]}
        numbers = {axis: {value: k for k, value in enumerate(some)} for axis, some in values.items()}
        return {axis: [numbers[axis][axes.get(axis)] for axes in own] for axis in values if own}
    index = (file.micromanager_metadata or {}).get("IndexMap")
    if index is None or not len(index := index[index[:, 4] > 0]):
        return {}
    in_order = index[index[:, 4].argsort()]  # By where each page is in the file.
    return dict(zip((CHANNEL, "z", "time", "position"), in_order.T[:4].tolist(), strict=True))
