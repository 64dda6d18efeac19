"""DXchange files: HDF5 with the frames and angles under /exchange. Frames are read only when they are asked for."""

import contextlib
import logging
import math
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import h5py
import numpy as np

from slicefarm.model.errors import invalid
from slicefarm.model.scan import FRAME_KINDS, PIXEL_BYTES, FilterName, FrameKind, PixelType, ScanSettings
from slicefarm.sources.output import whole_file
from slicefarm.sources.source import Pixels, Source, read_frame

log = logging.getLogger(__name__)

_FRAMES: dict[FrameKind, str] = {
    "projections": "/exchange/data",
    "flats": "/exchange/data_white",
    "darks": "/exchange/data_dark",
}
_THETA = "/exchange/theta"
_ROTATION_START = "/process/acquisition/rotation/rotation_start"
_ROTATION_STEP = "/process/acquisition/rotation/rotation_step"
_FLAT_VALUE = "/process/acquisition/flat_fields/flat_field_value"
_DARK_VALUE = "/process/acquisition/dark_fields/dark_field_value"
_SIMULATED_CENTER = "/process/simulate/center"
_ANGLES_ADVICE = "Give the first and last angle, in degrees, with --angle-range."


@dataclass(frozen=True)
class Choices:
    """What the user says about a file. Each value that is given overrides the file's own."""

    center: float | None = None
    angle_range_deg: tuple[float, float] | None = None
    flat_value: float | None = None
    filter: FilterName = "shepp"


@contextlib.contextmanager
def open_dxchange(path: Path, choices: Choices) -> Iterator[Source]:
    if not path.is_file():
        raise invalid(f"There is no file {path}.")
    with _reading(path):
        if not h5py.is_hdf5(path):
            raise invalid(f"{path} is not an HDF5 file. Give a DXchange file, with projections in /exchange/data.")
        file = h5py.File(path, "r")
    with file:
        with _reading(path):
            source = _DxchangeFile(path, file, choices)
        yield source


def write_dxchange(source: Source, path: Path) -> None:
    """Writes frame by frame, and records the centre, so that the file can be reconstructed with no flags."""
    settings = source.settings
    with whole_file(path) as stream, h5py.File(stream, "w") as file:
        file[_THETA] = settings.angles_deg
        file[_THETA].attrs["units"] = "degrees"
        file[_SIMULATED_CENTER] = [settings.center]
        if settings.flat_value is not None:
            file[_FLAT_VALUE] = [float(settings.flat_value)]
        for kind in filter(settings.count, FRAME_KINDS):
            shape = (settings.count(kind), settings.rows, settings.columns)
            frames = file.create_dataset(_FRAMES[kind], shape, settings.dtype)
            frames.attrs["axes"] = "theta:y:x"
            for index in range(len(frames)):
                frames[index] = read_frame(source, kind, index)


class _DxchangeFile:
    def __init__(self, path: Path, file: h5py.File, choices: Choices) -> None:
        self._path = path
        projections = _projections(file)
        angles, rows, columns = projections.shape
        flats = _references(file, "flats", (rows, columns)) if choices.flat_value is None else None
        darks = _references(file, "darks", (rows, columns))
        if darks is None:
            darks = _constant_dark(file, projections)
        found: dict[FrameKind, Any] = {"projections": projections, "flats": flats, "darks": darks}
        self._frames = {kind: frames for kind, frames in found.items() if frames is not None}
        self.settings = ScanSettings(
            rows=rows,
            columns=columns,
            dtype=_common_type(self._frames),
            flats=0 if flats is None else len(flats),
            flat_value=_flat_value(file, choices) if flats is None else None,
            darks=0 if darks is None else len(darks),
            angles_deg=_angles_deg(file, angles, choices),
            center=_center(file, columns, choices),
            filter=choices.filter,
        )

    def read_band(self, kind: FrameKind, frames: range, rows: range) -> Pixels:
        if not frames:  # The file may have no dataset of this kind.
            return np.empty((0, len(rows), self.settings.columns), self.settings.dtype)
        with _reading(self._path):
            band = self._frames[kind][frames.start : frames.stop, rows.start : rows.stop]
        return np.ascontiguousarray(band, self.settings.dtype)  # Swaps bytes or widens, and never rounds.


@contextlib.contextmanager
def _reading(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise invalid(f"Cannot read {path}, which may be damaged or still being written: {error}") from error


def _dataset(file: h5py.File, name: str) -> h5py.Dataset | None:
    """A dataset of numbers that can be read, or None if the file has none of that name."""
    dataset = file.get(name)
    if dataset is None:
        if name in file and isinstance(link := file.get(name, getlink=True), h5py.ExternalLink):
            raise invalid(f"{name} is a link to {link.path} in {link.filename}, which cannot be opened.")
        return None
    if not isinstance(dataset, h5py.Dataset) or dataset.dtype.kind not in "uif" or dataset.shape is None:
        raise invalid(f"{name} in {file.filename} is not an array of numbers.")
    layout = dataset.id.get_create_plist()
    for code, _, _, label in map(layout.get_filter, range(layout.get_nfilters())):
        if not h5py.h5z.filter_avail(code):
            raise invalid(
                f"{name} needs the HDF5 filter {code} ({label.decode(errors='replace')}). "
                "Set HDF5_PLUGIN_PATH to a folder that has it, such as the hdf5plugin package's."
            )
    return dataset


def _number(file: h5py.File, name: str) -> float | None:
    dataset = _dataset(file, name)
    return float(np.ravel(dataset)[0]) if dataset is not None and dataset.size == 1 else None


def _text(attribute: object) -> str:
    """Attributes come as text, as bytes or as arrays of one element."""
    value = next(iter(np.ravel(np.asarray(attribute))), "")
    return (value.decode(errors="replace") if isinstance(value, bytes) else str(value)).strip().lower()


def _projections(file: h5py.File) -> h5py.Dataset:
    name = _FRAMES["projections"]
    if (dataset := _dataset(file, name)) is None:
        raise invalid(f"{file.filename} has no {name}, so it is not a DXchange file. No other format can be read.")
    if dataset.ndim != 3 or not dataset.size:
        raise invalid(f"{name} has the shape {dataset.shape}, but must be (angle, row, column), and not empty.")
    if _text(dataset.attrs.get("axes", "")).startswith("y:theta"):
        raise invalid(f"{name} holds sinograms (y:theta:x). Rewrite it as projections (theta:y:x).")
    return dataset


def _references(file: h5py.File, kind: FrameKind, shape: tuple[int, int]) -> Any:
    """The flats or the darks, or None if the file has none, or only a placeholder."""
    frames = _dataset(file, _FRAMES[kind])
    if frames is None or not frames.size:
        return None
    if frames.shape == shape:
        frames = frames[()][None]
    if frames.size <= math.prod(shape) and not np.any(frames):
        return None
    if frames.shape[1:] != shape:
        raise invalid(f"{_FRAMES[kind]} has the shape {frames.shape}, but each projection is {shape[0]} x {shape[1]}.")
    return frames


def _constant_dark(file: h5py.File, projections: h5py.Dataset) -> Pixels | None:
    value = _number(file, _DARK_VALUE)
    if not value:
        log.warning("%s has no darks, so the dark level is taken as zero.", file.filename)
        return None
    log.warning("%s has no darks, so its dark_field_value of %g stands in for them.", file.filename, value)
    level = np.array(value, np.min_scalar_type(int(value)) if value.is_integer() else np.float32)
    return np.broadcast_to(level, (1, *projections.shape[1:]))


def _flat_value(file: h5py.File, choices: Choices) -> float:
    if choices.flat_value is not None:
        return choices.flat_value
    if not (value := _number(file, _FLAT_VALUE)):
        raise invalid(f"{file.filename} has no flats. Give the counts of the open beam with --flat-value.")
    log.warning("%s has no flats, so its flat_field_value of %g stands in for them.", file.filename, value)
    return value


def _common_type(frames: dict[FrameKind, Any]) -> PixelType:
    """Averaged flats are often float32 beside uint16 projections, and a scan has one type for all its frames."""
    common = np.result_type(*(stack.dtype for stack in frames.values())).name
    if common not in PIXEL_BYTES:
        found = ", ".join(f"{stack.dtype.name} {kind}" for kind, stack in frames.items())
        raise invalid(f"The file has {found}. Convert them all to one of {', '.join(PIXEL_BYTES)}.")
    return common


def _center(file: h5py.File, columns: int, choices: Choices) -> float:
    center = _number(file, _SIMULATED_CENTER) if choices.center is None else choices.center
    if center is None:
        raise invalid(
            f"{file.filename} does not say where the rotation axis is. Give its column with --center "
            f"(the middle of this detector is {(columns - 1) / 2:g})."
        )
    return center


def _angles_deg(file: h5py.File, count: int, choices: Choices) -> tuple[float, ...]:
    if choices.angle_range_deg is not None:
        first, last = choices.angle_range_deg
        return tuple(first + (last - first) * index / max(1, count - 1) for index in range(count))
    if (theta := _dataset(file, _THETA)) is not None:
        return _theta_deg(theta, count)
    start, step = _number(file, _ROTATION_START), _number(file, _ROTATION_STEP)
    if start is None or not step:
        raise invalid(f"{file.filename} has no {_THETA}. {_ANGLES_ADVICE}")
    log.warning("%s has no %s, so angles run from %g in steps of %g degrees.", file.filename, _THETA, start, step)
    return tuple(start + step * index for index in range(count))


def _theta_deg(theta: h5py.Dataset, count: int) -> tuple[float, ...]:
    if theta.size != count:
        raise invalid(f"{_THETA} has {theta.size} angles for {count} projections. {_ANGLES_ADVICE}")
    angles = np.ravel(theta).astype(np.float64)
    if not np.isfinite(angles).all():
        raise invalid(f"{_THETA}[{np.isfinite(angles).argmin()}] is NaN or infinite. {_ANGLES_ADVICE}")
    if count > 1 and not np.ptp(angles):
        raise invalid(f"Every angle in {_THETA} is {angles[0]:g}. {_ANGLES_ADVICE}")
    units = _text(theta.attrs.get("units", ""))
    if units in ("rad", "radian", "radians"):
        angles *= 180 / math.pi
    elif not units:
        doubt = f" They span only {np.ptp(angles):.3g}: are they radians?" if 0 < np.ptp(angles) < 7 else ""
        log.warning("%s has no units, so the angles are taken as degrees.%s", _THETA, doubt)
    elif units not in ("deg", "degree", "degrees", "°"):
        raise invalid(f"{_THETA} is in {units!r}, which is neither degrees nor radians. {_ANGLES_ADVICE}")
    return tuple(angles.tolist())
