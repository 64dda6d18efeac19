"""Random scans of ellipsoids, with the troubles of real beamlines and with faults. No code is shared with the check."""

import functools
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from scipy.ndimage import gaussian_filter, maximum_filter
from scipy.special import expit

from slicefarm.model.scan import FrameKind, ScanSettings

Course = Callable[[np.ndarray], np.ndarray]
"""Of the time, which runs from 0 to 1."""


@dataclass(frozen=True)
class Made:
    """Lengths are in half-widths of the detector, unless they say otherwise. Rows are made when they are read."""

    seed: int = 0
    rows: int = 64
    columns: int = 256
    angles: np.ndarray = field(default_factory=lambda: np.arange(360) / 2)
    declared: np.ndarray | None = None
    center_px: float = 2.3
    """From the middle of the detector."""
    given_px: float | None = 0
    """From the true centre."""
    tilt_deg: float = 0
    lean_deg: float = 0
    """Of the axis, along the beam."""
    size: float = 0.55
    off_axis: float = 0.2
    flatness: float = 0.8
    attenuation: float = 1.0
    body: float = 1
    """Its density, as a share of the usual."""
    grains: int = 12
    height: float = 3
    """In half-heights of the detector."""
    grain_height: float = 0.6
    """As a share of the sample's."""
    counts: float = 10_000
    drift: float = 0
    """Of the beam's brightness, and half as much of its slope and its stripes."""
    flicker: float = 0
    hardening: float = 0
    fringes: float = 0
    shift_px: Course = np.zeros_like
    rise: Course = np.zeros_like
    grains_move: Course = np.zeros_like
    spoil: Callable[[np.ndarray], np.ndarray] = np.asarray
    """Changes the transmissions of a row, (projection, column)."""
    lit: Callable[[np.ndarray, float], np.ndarray | float] = lambda across, up: 1
    """The share of the beam that reaches each place. Both coordinates run from -1 to 1."""
    glow: float = 0
    """The share of a row's mean light that is spread over all of it."""
    rise_of_stripes: float = 0
    """How far the beam's own stripes move during the scan, in their heights. Half of the flats come after it."""

    def but(self, **changes: Any) -> "Made":
        return replace(self, **changes)

    @property
    def center(self) -> float:
        return (self.columns - 1) / 2 + self.center_px

    @property
    def settings(self) -> ScanSettings:
        return ScanSettings(
            rows=self.rows,
            columns=self.columns,
            angles_deg=tuple((self.angles if self.declared is None else self.declared).tolist()),
            center=None if self.given_px is None else self.center + self.given_px,
            flats=10,
            darks=5,
        )

    def read_band(self, kind: FrameKind, frames: Any, rows: range) -> np.ndarray:
        self._made.update({(kind, row): self._counts(kind, row) for row in rows if (kind, row) not in self._made})
        return np.stack([self._made[kind, row][list(frames)] for row in rows], axis=1)

    @functools.cached_property
    def _made(self) -> dict[tuple[FrameKind, int], np.ndarray]:
        return {}

    def _counts(self, kind: FrameKind, row: int) -> np.ndarray:
        count, across = self.settings.count(kind), np.linspace(-1, 1, self.columns)
        own, rng = np.random.default_rng([self.seed, row]), np.random.default_rng([self.seed, row, len(kind), count])
        beam = self.counts * (1 - 0.2 * across**2) * own.normal(1, 0.03, self.columns) * (kind != "darks")
        stripes, time = np.sin(across * own.uniform(3, 12) + own.uniform(0, 6)), np.linspace(0, 1, count)[:, None]
        light = beam * (1 + self.flicker * (rng.normal(size=(count, 1)) + rng.normal(size=(count, 1)) * stripes / 2))
        if kind == "projections":
            light *= (1 - self.drift * time) * (1 + self.drift / 2 * time * (across + stripes / 4))
            light *= self.spoil(np.exp(-self._integrals(row, time)))
        if self.rise_of_stripes:
            first, second = gaussian_filter(own.normal(size=(2, self.columns)), (0, self.columns / 30))
            moved = self.rise_of_stripes * (time.round() if kind == "flats" else time)
            light *= np.exp(0.12 * (first * np.cos(moved) + second * np.sin(moved)) / np.std([first, second]))
        light = light * self.lit(across, (2 * row + 1) / self.rows - 1) + self.glow * light.mean(axis=1, keepdims=True)
        return np.asarray(np.minimum(rng.poisson(light) + rng.normal(100, 2, light.shape), 65535), np.uint16)

    @property
    def place(self) -> complex:
        """Of the sample's body, as x + iy in the slice."""
        return complex(self.off_axis * np.exp(2j * np.pi * np.random.default_rng(self.seed).random()))

    def _integrals(self, row: int, time: np.ndarray) -> np.ndarray:
        rng, half = np.random.default_rng(self.seed), self.columns / 2
        radians, up = np.radians(self.angles)[:, None], row - (self.rows - 1) / 2
        u = np.arange(self.columns) - self.center - up * np.tan(np.radians(self.tilt_deg)) - self.shift_px(time)
        cos, sin = np.cos(np.radians(self.tilt_deg)), np.sin(np.radians(self.tilt_deg))
        u, up = u * cos, up / cos + u * sin if sin else up
        u, z = u / half, up / (self.rows / 2) + self.rise(time)
        body = self.off_axis * np.exp(2j * np.pi * rng.random())
        parts = [(body, 0.0, self.size, self.flatness, self.height, 0.5 * self.body / self.size)]
        for _ in range(self.grains):
            place = 0.7 * self.size * self.flatness * np.sqrt(rng.random()) * np.exp(2j * np.pi * rng.random())
            place = body + place * np.exp(1j * self.grains_move(time))
            radius = rng.uniform(0.05, 0.2) * min(self.size * self.flatness, 1)
            tall = self.height * self.grain_height
            parts.append((place, rng.uniform(-0.5, 0.5), radius, 0.7, tall, rng.uniform(-0.4, 2)))
        total, lean = np.zeros_like(u), np.tan(np.radians(self.lean_deg)) * self.columns / self.rows
        for place, middle, radius, flatness, height, density in parts:
            turned, seen = radians + rng.uniform(0, np.pi), place * np.exp(-1j * radians)
            reach = np.cos(turned) ** 2 + (flatness * np.sin(turned)) ** 2
            away, skew = u - seen.real, (flatness**2 - 1) * np.sin(2 * turned) / 2 / reach
            taller = np.hypot(height, lean * radius * flatness / np.sqrt(reach))  # An ellipsoid's shadow is an ellipse.
            cut = radius**2 * (1 - ((z - middle - lean * (seen.imag + skew * away)) / taller) ** 2)
            total += 2 * density * flatness / reach * height / taller * np.sqrt(np.maximum(cut * reach - away**2, 0))
        total *= self.attenuation
        total[:, 1:-1] -= self.fringes * np.diff(total, 2)
        return np.asarray(total / (1 + self.hardening * np.abs(total)))


def random_scan(seed: int) -> Made:
    rng = np.random.default_rng([seed, 1])
    columns, count = [(128, 180), (200, 120), (256, 360), (512, 600), (640, 181)][seed % 5]
    return Made(
        seed=seed,
        columns=columns,
        angles=np.arange(count) * 180 / count + rng.choice([0, -90]),
        center_px=rng.uniform(-0.03, 0.03) * columns,
        size=rng.uniform(0.3, 0.6),
        off_axis=rng.uniform(0.05, 0.25),
        flatness=rng.uniform(0.5, 1),
        attenuation=rng.uniform(0.4, 1.6),
    )


def _wide(scan: Made) -> Made:
    return scan.but(size=1.6 + scan.seed % 4 * 0.5, grains=60, flatness=0.9)


def _turns(scan: Made, turns: float) -> Made:
    return scan.but(angles=np.arange(int(len(scan.angles) * turns)) * 360 / len(scan.angles))


def _rng(scan: Made) -> np.random.Generator:
    return np.random.default_rng([scan.seed, 2])


def _pillar(transmission: np.ndarray) -> np.ndarray:
    count, columns = transmission.shape
    transmission[count // 3 : count // 2, : columns // 3] *= 0.05
    return transmission


def _by_name(scan: Made) -> Made:
    """The files were sorted as 1, 10, 100, 101 and so on."""
    return scan.but(angles=scan.angles[sorted(range(len(scan.angles)), key=str)], declared=scan.angles)


def _interlaced(scan: Made) -> Made:
    return scan.but(angles=np.r_[scan.angles[::2], scan.angles[1::2]])


def _half_acquisition(scan: Made) -> Made:
    return _turns(scan, 1).but(center_px=0.4 * scan.columns, size=1.2, given_px=None)


def slits(scan: Made, first: float = -0.9, last: float = 0.85) -> Made:
    """Some are sharp and some soft, some askew, and some glow."""
    rng = _rng(scan)
    steep, askew = scan.columns / 2 / rng.choice([0.2, 1, 2]), rng.choice([0, 0.02])

    def lit(across: np.ndarray, up: float) -> np.ndarray:
        return np.asarray(expit(steep * (across - first + askew * up)) * expit(steep * (last - across - askew * up)))

    return scan.but(lit=lit, glow=rng.choice([0, 0.003, 0.01, 0.03]))


def _stripes(scan: Made, count: int) -> Made:
    """Dark or bright, and not in the flats."""
    rng, columns = _rng(scan), np.arange(scan.columns)
    places, widths = rng.uniform(0.1, 0.9, (count, 1)) * scan.columns, rng.uniform(1.5, 6, (count, 1))
    depths = rng.uniform(0.05, 0.25, (count, 1)) * rng.choice([-1, 0.6], (count, 1))
    return scan.but(spoil=lambda t: t * (1 + depths * np.exp(-(((columns - places) / widths) ** 2) / 2)).prod(axis=0))


def _tube(scan: Made) -> Made:
    """A furnace's, which stands still beside the axis and is not in the flats."""
    rng = _rng(scan)
    across = np.linspace(-1, 1, scan.columns) - 2 * scan.center_px / scan.columns + rng.uniform(0.02, 0.08)
    outer, inner = (np.sqrt(np.maximum(radius**2 - across**2, 0)) for radius in (0.8, rng.uniform(0.7, 0.77)))
    walls = np.exp(rng.uniform(0.5, 2) * (inner - outer))
    return scan.but(size=0.4, spoil=lambda t: t * walls)


def _spots(scan: Made, share: float) -> Made:
    def spoil(transmission: np.ndarray) -> np.ndarray:
        rng = np.random.default_rng(int(transmission.sum() * 1e3))
        spots = (rng.random(transmission.shape) < share) * rng.uniform(0.3, 5, transmission.shape)
        return np.asarray(transmission + maximum_filter(spots, (1, 1 + scan.seed % 4)))

    return scan.but(spoil=spoil)


def _diffracting(scan: Made) -> Made:
    """In any view, a few grains may take more of the beam. Their shadows are the same in all rows."""
    rng, shape = _rng(scan), (3, len(scan.angles), 1)
    across = np.linspace(-1, 1, scan.columns) - rng.uniform(-0.7, 0.7, shape) * min(scan.size, 1.2)
    grains = np.sqrt(np.maximum(1 - (across / rng.uniform(0.02, 0.07, shape)) ** 2, 0))
    shadows = (grains * rng.uniform(0.05, 0.3, shape) * (rng.random(shape) < rng.uniform(0.05, 0.4))).sum(axis=0)
    return scan.but(spoil=lambda t: t * np.exp(-shadows))


def _refilled(scan: Made) -> Made:
    time, rng = np.linspace(0, 1, len(scan.angles))[:, None], _rng(scan)
    when, factor = rng.uniform(0.1, 0.9), rng.uniform(0.3, 0.8)
    beams = np.where(time < when, factor, 1), np.where(time < when, 1, 1 / factor), factor ** (3.3 * time % 1)
    return scan.but(spoil=lambda t: t * beams[scan.seed % 3])


def _round(scan: Made) -> Made:
    return scan.but(off_axis=0, flatness=1, grains=scan.seed % 2 * 12)


def _faint(scan: Made) -> Made:
    return scan.but(attenuation=0.15, grains=30)


_TROUBLES: dict[str, Callable[[Made], Made]] = {
    "slits": slits,
    "slits over most rows": lambda s: s.but(lit=lambda _, up: abs(up - 0.2) < 0.3, glow=s.seed % 2 * 0.01),
    "gaps between sensors": lambda s: s.but(lit=lambda across, up: (abs(across - 0.31) > 0.02) * (abs(up) > 0.2)),
    "a stripe": lambda s: _stripes(s, 1),
    "five stripes": lambda s: _stripes(s, 5),
    "a furnace": _tube,
    "white spots": lambda s: _spots(s, 2e-4),
    "many white spots": lambda s: _spots(s, 3e-3),
    "diffraction": _diffracting,
    "a refill": _refilled,
    "moving stripes": lambda s: s.but(rise_of_stripes=_rng(s).uniform(0.1, 0.8)),
}
_SAMPLES = {"plain": lambda s: s, "faint": _faint, "round": _round, "wide": _wide, "full turn": lambda s: _turns(s, 1)}
TROUBLED: dict[str, Callable[[Made], Made]] = {
    f"{trouble}: {sample}": lambda s, spoil=spoil, make=make: spoil(make(s))
    for trouble, spoil in _TROUBLES.items()
    for sample, make in _SAMPLES.items()
} | {
    "slits: half acquisition": lambda s: slits(_half_acquisition(s).but(center_px=0.3 * s.columns, grains=60), -2),
    "a stripe: half acquisition": lambda s: _stripes(_half_acquisition(s).but(grains=60), 1),
}
"""Good scans too, whose troubles are the beamline's."""

GOOD: dict[str, Callable[[Made], Made]] = {
    "clean": lambda s: s,
    "on the axis": _round,
    "noisy, 100 counts": lambda s: s.but(counts=100),
    "very noisy, 15 counts": lambda s: s.but(counts=15),
    "faint": lambda s: s.but(attenuation=0.04),
    "dense, with beam hardening": lambda s: s.but(attenuation=5, hardening=0.15),
    "phase fringes": lambda s: s.but(attenuation=0.2, fringes=3),
    "a plate": lambda s: s.but(flatness=0.08, attenuation=3),
    "empty rows": lambda s: s.but(height=0.5),
    "no sample, flickering beam": lambda s: s.but(attenuation=0, flicker=0.05, drift=0.1),
    "drifting beam": lambda s: s.but(drift=0.2, flicker=0.01),
    "faint, drifting beam": lambda s: s.but(attenuation=0.1, drift=0.1, flicker=0.005),
    "a stage that wobbles by 0.2 pixels": lambda s: s.but(shift_px=lambda t: _rng(s).normal(0, 0.2, t.shape)),
    "wide": _wide,
    "just wider than the view": lambda s: s.but(size=1.1, flatness=1, off_axis=0.05 + s.seed % 3 * 0.05),
    "wide and noisy": lambda s: _wide(s).but(counts=100),
    "wide, drifting beam": lambda s: _wide(s).but(drift=0.2, flicker=0.01),
    "wide, interlaced in 8 passes": lambda s: _wide(s).but(angles=np.concatenate([s.angles[k::8] for k in range(8)])),
    "wide, golden steps": lambda s: _wide(s).but(angles=np.arange(len(s.angles)) * 111.246),
    "wide, full turn": lambda s: _turns(_wide(s), 1),
    "full turn": lambda s: _turns(s, 1),
    "full turn, axis off the middle": lambda s: _turns(s, 1).but(center_px=0.2 * s.columns, size=0.8),
    "half acquisition": _half_acquisition,
    "three turns of a still sample": lambda s: _turns(s, 3).but(drift=0.05),
    "three turns, in a drifting beam": lambda s: _turns(s, 3).but(drift=0.3, flicker=0.01),
    "three turns, with a stage that creeps by 0.4 pixels": lambda s: _turns(s, 3).but(shift_px=lambda t: 0.4 * t - 0.2),
    "three turns at other angles": lambda s: s.but(angles=np.arange(3 * len(s.angles)) * 360 / (len(s.angles) + 0.37)),
    "interlaced": _interlaced,
    "512 rows, tilted by 0.05 degrees": lambda s: s.but(rows=512, tilt_deg=0.05),
    "golden steps": lambda s: s.but(angles=np.arange(len(s.angles)) * 111.246),
    "30 projections": lambda s: s.but(angles=np.arange(30) * 6.0),
    "120 degrees": lambda s: s.but(angles=s.angles * 2 / 3),
}

_ANGLES, _ANY_MOTION = {"wrong_angles"}, {"wrong_angles", "motion"}
_FAULTS: dict[str, tuple[Callable[[Made], Made], set[str]]] = {
    "radians taken for degrees": (lambda s: s.but(declared=np.radians(s.angles)), _ANGLES),
    "degrees taken for radians": (lambda s: s.but(declared=np.degrees(s.angles)), _ANGLES),
    "half a turn declared as a full one": (lambda s: s.but(declared=s.angles * 2), _ANGLES),
    "a full turn declared as half": (lambda s: s.but(angles=s.angles * 2, declared=s.angles), _ANGLES),
    "a counter, for steps of 0.75": (lambda s: s.but(angles=np.arange(240) * 0.75, declared=np.arange(240.0)), _ANGLES),
    "angles 10% too large": (lambda s: s.but(angles=s.angles / 1.1, declared=s.angles), _ANY_MOTION),
    "shuffled": (lambda s: s.but(declared=_rng(s).permutation(s.angles)), _ANGLES),
    "sorted by name": (_by_name, _ANGLES),
    "interlaced, declared in order": (lambda s: _interlaced(s).but(declared=s.angles), _ANY_MOTION),
    "random shifts of 2 pixels": (lambda s: s.but(shift_px=lambda t: _rng(s).normal(0, 2, t.shape)), {"motion"}),
    "one shift of 6 pixels": (lambda s: s.but(shift_px=lambda t: 6.0 * (t > 0.4)), {"motion"}),
    "helical": (lambda s: s.but(height=1.8, rise=lambda t: t - 0.5), {"changing_sample", "motion"}),
    "time series": (lambda s: _turns(s, 3).but(grains_move=lambda t: np.floor(t * 2.999)), {"blended_turns"}),
    "blocked views": (lambda s: s.but(spoil=_pillar), {"blocked_views"}),
    "a centre 3 pixels off": (lambda s: s.but(given_px=3), {"wrong_center"}),
    "a tilt of 2 degrees": (lambda s: s.but(tilt_deg=2), {"tilt"}),
    "a tilt of 1 degree over 512 rows": (lambda s: s.but(rows=512, tilt_deg=1), {"tilt"}),
}
FAULTY = {
    **_FAULTS,
    "line integrals": (lambda s: s.but(spoil=lambda t: np.maximum(-np.log(t), 0) / 2), {"not_transmission"}),
    "reciprocals": (lambda s: s.but(spoil=np.reciprocal, attenuation=0.8), {"not_transmission"}),
    "flats five times too dark": (lambda s: s.but(spoil=lambda t: 5 * t, counts=2000), {"not_transmission"}),
    "swings out of view": (lambda s: s.but(off_axis=1.15 - s.size / 2), {"leaves_view"}),
    **{f"wide: {name}": (lambda s, f=fault: f(_wide(s)), codes) for name, (fault, codes) in _FAULTS.items()},
    "wide: helical": (lambda s: _FAULTS["helical"][0](_wide(s)), {"unmirrored"}),
    "wide: a lean": (lambda s: _wide(s).but(rows=256, grain_height=0.03, lean_deg=5), {"unmirrored"}),
}
"""Each with the findings that count as catching it."""
