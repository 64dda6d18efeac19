"""What a scan's frames themselves show. See docs/report.md."""

from typing import Literal

import msgspec

from slicefarm.model.selection import Run

Code = Literal[
    "not_transmission",
    "wrong_angles",
    "blended_turns",
    "changing_sample",
    "motion",
    "unmirrored",
    "blocked_views",
    "left_out",
    "leaves_view",
    "wrong_center",
    "tilt",
    "lean",
]
Symptom = Literal[
    "inverted", "bright", "turns", "short_arc", "scale", "disorder", "off_path",
    "mass", "stretch", "shifts", "jump", "unmirrored", "leaves",
]  # fmt: skip
Runs = tuple[Run, ...]

MOVING: set[Code] = {"motion", "unmirrored", "blended_turns"}
"""These may also come of wrong angles."""
PARTNER_ROWS = 2


class Finding(msgspec.Struct, frozen=True, omit_defaults=True):
    code: Code
    detail: str
    projections: Runs = ()
    """Those that it is about, as the first and the last of each run, if it is about some only."""
    flats: Runs = ()
    """Likewise."""


class Report(msgspec.Struct, frozen=True, kw_only=True):
    """The answer to `GET S/report`. A figure is None while it is unknown."""

    center: float | None = None
    """The axis's column, halfway up the scan's rows."""
    tilt_deg: float | None = None
    """Positive if the axis's column grows with the row."""
    lean_deg: float | None = None
    """Along the beam, if that shows. Positive if what is at y > 0 is in higher rows at 0 degrees than at 180."""
    sample_offset: float | None = None
    """In pixels, from the axis to the sample's centre of mass."""
    move_x_px: float | None = None
    """What centres the sample. +x moves it towards higher columns at 0 degrees, and +y does so at 90 degrees."""
    move_y_px: float | None = None
    move_x_um: float | None = None
    move_y_um: float | None = None
    move_is_lower_bound: bool = False
    """The sample leaves the view, so the offset and the moves have the right direction, but are too short."""
    advice: list[str] = []
    """The moves in words, if they are worth making."""
    findings: list[Finding] = []
    notes: list[str] = []
    """What is ordinary, and so no warning, but bears on how to read the slices."""
    rows: list[int] = []
    """Those that were checked."""
    projections: int = 0
    """How many the check has seen of the row that is furthest behind."""

    @property
    def warnings(self) -> list[str]:
        """Frames that were left out are among a recipe's warnings already."""
        return [finding.detail for finding in self.findings if finding.code != "left_out"]


class Estimate(msgspec.Struct, frozen=True, array_like=True):
    """A row's centre, in columns."""

    center: float
    noise: float
    """The standard error that differs from row to row."""
    bias: float = 0
    """The error that all rows may share."""


class Weight(msgspec.Struct, frozen=True, array_like=True):
    """A row's mass, its first moments in x and y, and how far it changes with the cosine and the sine of the angle."""

    mass: float
    x: float
    y: float
    cos: float
    sin: float
    inertia: float = 0
    """Its second moment about the axis."""


class Heft(msgspec.Struct, frozen=True, array_like=True):
    """The mass of all rows of some slices, and its centre in pixels, with the error of that."""

    start: int
    stop: int
    mass: float = 0
    x: float = 0
    y: float = 0
    error: float = 0


class Mixups(msgspec.Struct, frozen=True, array_like=True):
    """The frames that look like another kind in one row."""

    contrast: float
    """Of its projections, in p."""
    shaded_flats: Runs
    """They show the sample."""
    keeps_them: bool
    """The engine uses some of those."""
    empty: Runs | None
    """The projections that show nothing, before others suddenly do. None if most of the first ones show something."""
    dark: Runs = ()
    """Those others, if a loss of beam would look the same."""


class RowCheck(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What one row shows. It is all that a worker tells the coordinator, and all that the ledger keeps."""

    row: int
    projections: int
    """How many were examined, from the first on."""
    skipped: int = 0
    """Flats and projections. Frames of zeros join them during a scan, and an answer from before that is outdated."""
    has_sample: bool = False
    varies: bool = False
    """The sample looks different from different sides, so it can tell on the angles."""
    by_mass: Estimate | None = None
    by_mirror: Estimate | None = None
    by_turning: Estimate | None = None
    """From the difference of opposite views, which has nothing that stands still."""
    offset: tuple[float, float] | None = None
    """The centre of mass, as x and y in the slice."""
    least_offset: tuple[float, float] | None = None
    """A lower bound for it, if the sample leaves the view."""
    weight: Weight | None = None
    symptoms: dict[Symptom, float] = {}
    """Each with its size."""
    blocked: Runs = ()
    is_among_flats: bool = False
    """The other projections show nothing. If that is so in every row, it is they that lack the sample."""
    mixups: Mixups | None = None
    ends_like_flats: bool | None = False
    """Every flat seems to show the sample, as the first or the last projection does. None if the row cannot tell."""
    beam: float = 0
    """The counts of the open beam."""
    lit: Run | None = None
    """The first and the last column that get the beam, if many others do not."""
    has_still_part: bool = False
    """Something in view does not turn, and is not in the flats."""
    is_wide: bool = False
    """The sample is wider than the view."""
    heft: Heft | None = None
    """Of the task that has this row. If `projections` is 0, that is all that this tells."""


def checked_rows(rows: int) -> list[int]:
    """An even sample of a scan's rows, which is small enough to cost next to nothing, and their partners."""
    return sorted(_even_rows(rows) + partner_rows(rows))


def partner_rows(rows: int) -> list[int]:
    """Each is close to one of the middle rows of the sample. The two show a lean of the axis, and have one vote."""
    even = _even_rows(rows)
    paired = even[1:4] if len(even) < 7 else even[len(even) // 2 - 3 :: 2][:4]
    return [row + PARTNER_ROWS for row in paired if len(even) > 5]


def _even_rows(rows: int) -> list[int]:
    count = min(rows, 12, max(4, min(rows // 10, 6), rows // 42))
    return [(2 * index + 1) * rows // (2 * count) for index in range(count)]
