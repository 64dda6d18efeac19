"""The versions of the engine that this release runs. A scan keeps the one that it was accepted with.

An earlier version is asked for by the class of the settings. That is no field, so no user can ask for one.
"""

import functools

from msgspec.structs import asdict, replace

from slicefarm.model.geometry import Geometry
from slicefarm.model.phase import decay_pixels, phase_margin_in_10
from slicefarm.model.scan import ScanSettings


class AsIn11(ScanSettings, frozen=True):
    """Settings that go without whatever has changed a slice's bytes since release 0.11.0."""

    @functools.cached_property
    def geometry(self) -> Geometry:
        return Geometry.of(self, self.rows, self.columns, self.angles_deg, drifts=False)

    @property
    def can_steady_stripes(self) -> bool:
        return True


class AsIn10(AsIn11, frozen=True):
    """They also go without that release's changes."""

    @functools.cached_property
    def phase_rows(self) -> int:
        return phase_margin_in_10(decay_pixels(self) / self.bin)


class AsIn09(AsIn10, frozen=True):
    """They also go without that release's fixes."""


class AsIn08(AsIn09, frozen=True):
    """They also take the path of narrow scans at any width."""


VERSIONS = {4: "fourier-6", 5: "fourier-7", 6: "fourier-8", 7: "fourier-9", 8: "fourier-10", 9: "fourier-11"}
"""By the cluster version from which new scans get them. Anything that changes a slice's bytes needs a new one."""
_CLASSES = {"fourier-6": AsIn08, "fourier-7": AsIn08, "fourier-8": AsIn09, "fourier-9": AsIn10, "fourier-10": AsIn11}


def version_at(cluster_version: int) -> str:
    return VERSIONS[max(number for number in VERSIONS if number <= cluster_version)]


def version_in(fingerprint: str) -> str:
    return fingerprint.partition(":")[0]


def is_earlier(engine: str) -> bool:
    """Whether it is that of release 0.10.0, or older. Those have no corrections."""
    return issubclass(_CLASSES.get(version_in(engine), ScanSettings), AsIn10)


def as_accepted(engine: str, settings: ScanSettings) -> ScanSettings:
    """No engine up to 0.10.0's rounds by the noise, so the recipe says how it does, and re-runs keep that."""
    return replace(settings, tolerance=settings.rms_tolerance) if is_earlier(engine) else settings


def for_engine(engine: str, settings: ScanSettings) -> ScanSettings:
    """The settings that give the bytes of the engine with that version or fingerprint."""
    wanted = _CLASSES.get(version_in(engine), ScanSettings)
    return settings if type(settings) is wanted else wanted(**asdict(settings))
