"""Draws a shift's scans from a seed."""

import math
import random
from dataclasses import dataclass, replace

import msgspec

from slicefarm.detector.schedule import last_due_s
from slicefarm.model.scan import ScanSettings
from slicefarm.sources.synthetic import synthetic_settings

GROUPS = 14
_SCANS_A_SECOND = 0.8
_LEAST_SCANS = 30
_MOST_BYTES_PER_S, _MOST_BYTES, _MOST_UPDATES = 100e6, 500e6, 8e10
"""Of one scan, so that a whole shift, its detectors and its cluster fit on one machine."""


@dataclass(frozen=True)
class Offer:
    """A scan or a re-run that is offered to the cluster."""

    name: str
    seed: int
    start_s: float
    settings: ScanSettings
    """Of the frames, with their true centre."""
    flats_last: bool = False
    hides_center: bool = False
    sent_share: float = 1
    """Less than 1 for a scan that is abandoned."""
    rerun_of: str | None = None

    @property
    def declared(self) -> ScanSettings:
        return msgspec.structs.replace(self.settings, center=None) if self.hides_center else self.settings

    @property
    def rerun_center(self) -> float:
        return self.settings.known_center + 0.5

    @property
    def end_s(self) -> float:
        """When its tail begins."""
        return self.start_s + (0 if self.rerun_of else last_due_s(self.settings) * self.sent_share)

    @property
    def abandoned(self) -> bool:
        return self.sent_share < 1

    @property
    def frames_bytes(self) -> float:
        return self.settings.frames * self.settings.frame_bytes * self.sent_share

    @property
    def slices_bytes(self) -> float:
        return 0 if self.abandoned else self.settings.rows * self.settings.slice_bytes

    @property
    def updates(self) -> float:
        cold = self.flats_last or self.hides_center
        return (
            self.settings.updates(self.settings.rows, self.settings.angles)
            * self.sent_share
            * (not (cold and self.abandoned))
        )

    def __str__(self) -> str:
        traits = {
            "re-run": self.rerun_of,
            "closing flats": self.flats_last,
            "no centre": self.hides_center,
            "abandoned": self.abandoned,
        }
        shape = f"{self.settings.rows} x {self.settings.columns} x {self.settings.angles} at {self.settings.fps:.0f}/s"
        return ", ".join([shape, *(trait for trait, holds in traits.items() if holds)])


def draw_shift(seed: int, seconds: float, deadline_s: float) -> list[Offer]:
    """In the order in which they start. Every scan ends within `seconds`."""
    rng, offers = random.Random(f"shift {seed}"), list[Offer]()
    weights = [1 / rank for rank in range(1, GROUPS + 1)]
    groups = rng.sample(range(GROUPS), GROUPS)  # Each has a turn before the busy ones have more.
    while len(offers) < max(_LEAST_SCANS, _SCANS_A_SECOND * seconds):
        start_s, pattern = rng.uniform(0, seconds), rng.choices(["lone", "series", "burst"], [6, 1, 1])[0]
        settings, planned = _draw_settings(rng, deadline_s), []
        for turn in range(1 if pattern == "lone" else rng.randint(3, 5)):
            if pattern == "burst":
                settings = _draw_settings(rng, deadline_s)
            gap_s = last_due_s(settings) + 0.3 if pattern == "series" else 0.1
            planned.append((start_s + turn * gap_s, settings))
        group = None
        for at_s, settings in planned:
            if at_s + last_due_s(settings) <= seconds:
                if group is None or pattern == "burst":
                    group = groups.pop() if groups else rng.choices(range(GROUPS), weights)[0]
                offers.append(Offer(f"g{group + 1:02}/s{len(offers)}", seed * 1000 + len(offers), at_s, settings))
    return sorted(_with_traits(offers, rng, seconds), key=lambda offer: offer.start_s)


def _with_traits(offers: list[Offer], rng: random.Random, seconds: float) -> list[Offer]:
    """Dealt like cards, so that every shift has each of them."""
    tenth = len(offers) // 10
    traits = [{"flats_last": True}] * (2 * tenth) + [{"hides_center": True}] * tenth + [{"sent_share": 0.5}] * 2
    rng.shuffle(offers)
    marked = [replace(offer, **trait) for offer, trait in zip(offers, traits, strict=False)]
    plain = offers[len(traits) :]
    early = [offer for offer in plain if offer.end_s < 0.7 * seconds]
    reruns = [
        replace(offer, name=f"{offer.name}-again", start_s=rng.uniform(offer.end_s + 3, seconds), rerun_of=offer.name)
        for offer in early[:tenth]
    ]
    return marked + plain + reruns


def _draw_settings(rng: random.Random, deadline_s: float) -> ScanSettings:
    def spread(least: float, most: float) -> int:
        return round(math.exp(rng.uniform(math.log(least), math.log(most))))

    while True:
        rows, columns, fps = spread(8, 2500), spread(100, 2500), spread(50, 2000)
        angles = min(4000, max(100, round(fps * rng.uniform(1, 8))))
        frame_bytes = 2 * rows * columns
        largest_bytes = max(frame_bytes * angles, 4 * rows * columns**2)
        small = frame_bytes * fps <= _MOST_BYTES_PER_S and largest_bytes <= _MOST_BYTES
        if small and rows * angles * columns**2 <= _MOST_UPDATES:
            return synthetic_settings(rows, columns, angles, flats=10, darks=5, fps=fps, deadline_s=deadline_s)
