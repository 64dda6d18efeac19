"""Which scan is another's `previous`. That goes by when they were taken, not by when they were delivered. Pure."""

import math
import re

import msgspec

from slicefarm.bridges.assembly import NEVER_CAME, Assembly, LiveScan
from slicefarm.bridges.pixels import Shape
from slicefarm.model.scan import FRAME_KINDS, FrameKind

PREVIOUS = "previous"
"""In place of a scan's name: the last that this bridge took before the one in hand."""
_SPARE_LENDERS = 100


class Lender(msgspec.Struct):
    """A scan on the cluster."""

    number: int
    name: str
    shape: Shape | None = None
    has_lost_flats: bool = False


class Lenders(msgspec.Struct):
    delivered: dict[str, list[Lender]] = {}
    """By keys such as `GROUP/flats`, in the order of taking: those that can lend their `center`, `flats` or `darks`.

    `GROUP/any` has all."""
    gaps: list[int] = []
    """After each of these numbers, scans may have been taken of which nothing is known. No scan borrows across that."""

    def before(self, scan: LiveScan, what: str, spooled: list[LiveScan]) -> list[Lender | LiveScan]:
        """Latest first. One whose frames are still in the spool is given as it is there."""
        waiting = (_while_spooled(other, what) for other in spooled if other.group == scan.group)
        every = [*self.delivered.get(f"{scan.group}/{what}", ()), *filter(None, waiting)]
        gap = max((gap for gap in self.gaps if gap < scan.number), default=0)
        return sorted((each for each in every if gap < each.number < scan.number), key=lambda each: -each.number)

    def add(self, scan: LiveScan, is_abandoned: bool, spooled: list[LiveScan]) -> None:
        """Each scan in the spool keeps its own spare lenders, however many later scans go ahead of it."""
        for what in (*_lends(scan, is_abandoned), "any"):
            key, new = f"{scan.group}/{what}", _as_lender(scan)
            every = sorted([*self.delivered.get(key, ()), new], key=lambda each: each.number)
            wanted = set[int]()
            for limit in (math.inf, *(other.number for other in spooled)):
                wanted.update([each.number for each in every if each.number < limit][-_SPARE_LENDERS:])
            self.delivered[key] = [each for each in every if each.number in wanted]

    def unknown(self, lender: str, scan: LiveScan, spooled: list[LiveScan], names: list[str]) -> list[str]:
        """Those of `names` that have the scan's prefix and a time between the two, at which no known scan was taken."""
        known = [_time_in(each.name) for each in (*self.delivered.get(f"{scan.group}/any", ()), *spooled)]
        between = (name for name in names if _time_in(lender) < _time_in(name) < _time_in(scan.name))
        return [name for name in between if stem_of(name) == stem_of(scan.name) and _time_in(name) not in known]

    def forget(self, name: str, key: str) -> None:
        self.delivered[key] = [each for each in self.delivered.get(key, ()) if each.name != name]

    def upgrade(self, previous: dict[str, str], assembly: Assembly) -> None:
        """Up to 0.7.0, scans had no numbers. The times in their names give the order."""
        kept = [scan for scan in assembly.scans if not scan.number]
        for name in sorted(dict.fromkeys([*previous.values(), *(scan.name for scan in kept)]), key=_time_in):
            assembly.taken += 1
            for what in (key.split("/")[-1] for key, lender in previous.items() if lender == name):
                self.delivered[f"{name.split('/')[0]}/{what}"] = [Lender(assembly.taken, name)]
            for scan in (scan for scan in kept if scan.name == name):
                scan.number = assembly.taken


def _as_lender(scan: LiveScan) -> Lender:
    uses_own_flats = (scan.chosen or {}).get("flats_from") in (None, PREVIOUS)
    return Lender(scan.number, scan.name, scan.shape, scan.has_lost_flats and uses_own_flats)


def _while_spooled(scan: LiveScan, what: str) -> Lender | LiveScan | None:
    if scan.settings:
        return _as_lender(scan) if what in _lends(scan, is_abandoned=True) else None
    if what == "center":
        return scan
    if (named := (scan.chosen or {}).get(f"{what}_from")) not in (None, PREVIOUS):
        return Lender(scan.number, named)
    return scan if any(kind == what and _took(scan, kind) for kind in FRAME_KINDS) else None


def _lends(scan: LiveScan, is_abandoned: bool) -> list[str]:
    """No centre is searched for in a scan that lacks frames. A copy lends only if it is whole."""
    assert scan.settings
    lost = set(FRAME_KINDS) if is_abandoned else {kind for slots in scan.lost.values() for kind, _ in slots}
    copies = set(scan.lenders) - ({"flats"} if _as_lender(scan).has_lost_flats else set())
    kinds = [kind for kind in FRAME_KINDS[:2] if (kind not in lost if kind in copies else _took(scan, kind))]
    return [*kinds] if lost and scan.settings.center is None else [*kinds, "center"]


def _took(scan: LiveScan, kind: FrameKind) -> bool:
    if kind == "flats" and scan.has_lost_flats:
        return True
    never_came = scan.lost.get(NEVER_CAME, ())
    return any((kind, index) not in never_came for index in scan.placed[kind])


def stem_of(name: str) -> str:
    """`GROUP/PREFIX-`."""
    return name.rpartition(time[0])[0] if (time := _time_in(name)) else name


def _time_in(name: str) -> list[str]:
    return re.findall(r"\d{8}-\d{6}(?!\d)", name)[-1:]
