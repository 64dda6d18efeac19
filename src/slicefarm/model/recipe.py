"""What a reconstruction was made from and how: everything that is recorded with its result."""

import importlib.metadata
from collections.abc import Iterable, Iterator

import msgspec

from slicefarm.model.scan import FRAME_KINDS, FilterName, FrameKind, ScanSettings, slot

SOFTWARE = f"slicefarm {importlib.metadata.version('beamline-slice-dispatcher')}"
MAX_SWEEP_CENTERS = 1000
_NO_BEAM_SHARE = 0.5


class CenterSearch(msgspec.Struct, frozen=True, kw_only=True):
    center: float
    spread: float
    """In columns: how far the rows that were believed disagree."""
    by_row: dict[int, float] = {}
    """Each searched row's own answer. Rows with nothing to go by are left out."""
    doubt: str | None = None
    """Why this centre should be checked with a sweep, as a sentence."""


class Flaws(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the engine had to mend, in one row or in many."""

    bad_pixels: int = 0
    """Detector pixels that measure nothing in any projection, and were filled from their neighbours."""
    mended_samples: int = 0
    """Other pixels of single projections that were clamped or filled: at or below the dark, saturated, not finite."""

    @classmethod
    def total(cls, rows: Iterable["Flaws"]) -> "Flaws":
        return cls(*map(sum, zip(*map(msgspec.structs.astuple, rows), strict=True)))


class Sweep(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One detector row at many centres. Slice k of the result has `centers[k]`."""

    row: int
    centers: tuple[float, ...]


class Rerun(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """The body of `PUT S/reruns/{name}`. Whatever is left out is as in the scan S."""

    center: float | None = None
    filter: FilterName | None = None
    remove_rings: bool | None = None
    row_range: tuple[int, int] | None = None
    """The first detector row, and the one after the last. The result's slices count from 0."""
    sweep: Sweep | None = None
    incomplete: bool = False
    """Allows doing without frames that never came."""
    deadline_s: float | None = None


class Origin(msgspec.Struct, frozen=True, kw_only=True):
    """Where a re-run's frames are."""

    scan: str
    scan_id: str
    rows: int
    """Of that scan's frames."""
    asked: Rerun
    missing_frames: dict[FrameKind, list[int]] = {}
    """Indexes in that scan which this reconstruction does without. Any makes it incomplete."""

    @property
    def first_row(self) -> int:
        return self.asked.sweep.row if self.asked.sweep else (self.asked.row_range or [0])[0]

    def detector_rows(self, rows: range) -> range:
        """Those that these slices are made from."""
        first = self.first_row
        return range(first, first + 1) if self.asked.sweep else range(first + rows.start, first + rows.stop)

    def frame_slots(self, settings: ScanSettings) -> Iterator[str]:
        """For each frame of the re-run with these settings, by position, its slot in the original scan."""
        for kind in FRAME_KINDS:
            missing = set(self.missing_frames.get(kind, ()))
            yield from (slot(kind, i) for i in range(settings.count(kind) + len(missing)) if i not in missing)


class Recipe(msgspec.Struct, frozen=True, kw_only=True):
    """The answer to `GET S/recipe`."""

    id: str
    """Differs between any two scans, of any clusters."""
    settings: ScanSettings
    """As the engine gets them: with the centre once it is found, and only the rows and frames that are used."""
    engine: str
    software: str
    search: CenterSearch | None = None
    origin: Origin | None = None
    flaws: Flaws = Flaws()
    """Of the slices that are final so far."""
    warnings: list[str] = []


def warnings_about(settings: ScanSettings, search: CenterSearch | None, flaws: Flaws, rows: int) -> list[str]:
    """`flaws` are those of this many rows."""
    pixels, found = rows * settings.columns, list[str]()
    if wedges := settings.wedges:
        missing = " and ".join(f"{end - start:.4g} degrees from {start:g} to {end:g}" for start, end in wedges)
        found.append(
            f"The angles do not cover a half turn. Modulo 180, they miss a wedge of {missing}. "
            "Expect streaks, smeared edges and wrong values."
        )
    if search and search.doubt:
        found.append(search.doubt)
    if flaws.bad_pixels + flaws.mended_samples / settings.angles > _NO_BEAM_SHARE * pixels:
        found.append("Most of the detector measured nothing. Was the beam on, and are flats and darks the right ones?")
    if flaws.bad_pixels:
        found.append(f"{flaws.bad_pixels:,} of {pixels:,} detector pixels are bad, and were filled from neighbours.")
    if flaws.mended_samples:
        found.append(
            f"{flaws.mended_samples:,} of {pixels * settings.angles:,} counts were at or below the dark, saturated or "
            "not finite, and were clamped or filled."
        )
    return [*settings.notes, *found]
