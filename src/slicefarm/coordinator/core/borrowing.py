"""Where a re-run's frames are among those of its sources.

Finding out walks over every frame. So re-runs that use the same frames share the answer, and a takeover does it once.
"""

import itertools
from dataclasses import dataclass
from weakref import WeakValueDictionary, ref

import msgspec

from slicefarm.coordinator.core.queued import Queued
from slicefarm.model.recipe import Origin
from slicefarm.model.records import inputs_digest
from slicefarm.model.scan import FRAME_KINDS, ScanSettings


@dataclass(frozen=True)
class Borrowed:
    positions: list[dict[int | None, int]]
    """For each source, from a frame's position there to that in the re-run."""
    inputs: str


_in_use = WeakValueDictionary[object, Borrowed]()


def borrow(origin: Origin, settings: ScanSettings, *sources: Queued) -> Borrowed:
    """The sources are the original, and any scan that lends flats and darks."""
    key = *map(settings.count, FRAME_KINDS), msgspec.msgpack.encode(origin.missing_frames), *map(ref, sources)
    if not (borrowed := _in_use.get(key)):
        slots = list(origin.frame_slots(settings))
        lent = settings.position("projections", 0) if sources[1:] else 0
        parts = [(sources[0], lent, slots[lent:]), (sources[-1], 0, slots[:lent])][: len(sources)]
        positions = [dict(zip(map(scan.unsaved.position, own), itertools.count(first))) for scan, first, own in parts]
        inputs = inputs_digest(itertools.chain(*(map(scan.records.__getitem__, own) for scan, _, own in parts[::-1])))
        borrowed = _in_use[key] = Borrowed(positions, inputs)
    return borrowed
