"""Which scans are rounded by their photon noise. That follows from the recipe alone. See docs/engine.md."""

from msgspec import UNSET

from slicefarm.model.engines import AsIn10, AsIn11
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import LEAST_FLATS

_LEAST_SIDE = 64
"""It takes so many columns, and so many projections, to measure the noise."""
_HALFWAY = 0.64
"""What a cubic leaves of the variance between two pixels."""
USUAL_PACKING = 0.5
"""What slices that follow their noise take of `packed_slice_bytes`. With next to no noise they may take it all."""


def can_measure_noise(settings: ScanSettings) -> bool:
    """Whether the engine can tell a slice's noise from that of the frames.

    A correction that changes the noise in a way that it cannot tell must make this false.
    """
    has_enough = min(settings.columns // settings.bin, settings.chosen.angles) >= _LEAST_SIDE
    is_changed = settings.steps or (settings.paganin and settings.corrections and isinstance(settings, AsIn11))
    return has_enough and not is_changed and not isinstance(settings, AsIn10)


def least_noise_share(settings: ScanSettings) -> float:
    """Of the variance in the first projections. A map that moves may blur later ones more, along one axis or both."""
    axes = 2 if settings.shifts_px or (settings.helix and settings.lens) else int(bool(settings.helix))
    return _HALFWAY**axes


def follows_noise(settings: ScanSettings) -> bool:
    """Others without a `tolerance` are rounded as with the usual one. So is a row whose flats are not good enough."""
    return settings.tolerance is UNSET and settings.chosen.flats >= LEAST_FLATS and can_measure_noise(settings)
