"""A storey of a helix is summed as a scan of only its own projections, so its cost follows those and not the scan's."""

import functools
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import msgspec
from msgspec import UNSET
from msgspec.structs import asdict

from slicefarm.engine.bad_projections import FEWEST_ANGLES
from slicefarm.model.geometry import Geometry
from slicefarm.model.helix import Helix
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import LEAST_ANGLES, as_summed, in_sectors


@dataclass(frozen=True, eq=False)
class _Place:
    whole: ScanSettings
    projections: range


def storeys_of(settings: ScanSettings, rows: range, lit: range | None) -> Iterator[tuple[range, ScanSettings]]:
    """Runs of these rows, each with settings that have only the projections `within_scan`."""
    assert settings.helix
    shared = asdict(settings) | {"slice_width": as_summed(settings).unbinned_slice_columns}
    shared |= {"skip_projections": (), "blank_projections": UNSET}
    for some, window in _windows(settings, settings.helix, rows, lit):
        used, angles_deg = settings.used_within(window), settings.angles_deg[window.start : window.stop]
        if not used or settings.angles_deg[used[0]] == settings.angles_deg[used[-1]]:  # Blanks are then left out.
            used = sorted({*used, *(number for number in settings.blank_projections or () if number in window)})
        own = {
            "angles_deg": angles_deg,
            "shifts_px": settings.shifts_of(window),
            "pick_projections": tuple(number - window.start for number in used) if len(used) < len(window) else (),
        }
        yield some, _storey_class(type(settings))(**shared | own, place=_Place(settings, window))


def within_scan(settings: ScanSettings) -> tuple[range, int]:
    """The numbers that its projections have in their scan, and how many that scan has."""
    place: _Place | None = getattr(settings, "place", None)
    return (place.projections, place.whole.angles) if place else (range(settings.angles), settings.angles)


def _windows(settings: ScanSettings, helix: Helix, rows: range, lit: range | None) -> Iterator[tuple[range, range]]:
    """Skips may leave too few of the projections in which a slice is lit."""
    fewest = LEAST_ANGLES if in_sectors(settings) else FEWEST_ANGLES
    for some, window in helix.storeys(rows, lit):
        yield from [(some, window)] if len(settings.used_within(window)) >= fewest else helix.storeys(some)


@functools.cache
def _storey_class(of_scan: type[ScanSettings]) -> Any:
    """The class of settings names their engine, so each engine has its own."""

    def geometry(self: Any) -> Geometry:
        """The whole helix places the heights, for as long as the settings are those of its frames."""
        whole: ScanSettings = self.place.whole
        is_alike = all(getattr(self, name) == getattr(whole, name) for name in ("helical_rows_per_turn", "bin"))
        return whole.geometry if is_alike else super(made, self).geometry

    own = {"geometry": functools.cached_property(geometry), "__hash__": of_scan.__hash__}
    made: Any = msgspec.defstruct("Storey", [("place", _Place)], bases=(of_scan,), namespace=own, kw_only=True)
    return made
