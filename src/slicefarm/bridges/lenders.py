"""Which scan is another's `previous`. That goes by when they were taken, not by when they were delivered. Pure."""

import itertools
import math

import msgspec

from slicefarm.bridges.assembly import NEVER_CAME, LiveScan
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
    has_lost_darks: bool = False

    def has_lost(self, kind: FrameKind) -> bool:
        return self.has_lost_flats if kind == "flats" else self.has_lost_darks


class Lenders(msgspec.Struct):
    delivered: dict[str, list[Lender]] = {}
    """By keys such as `GROUP/flats`, in the order of taking: those that can lend a `center`, `flats` or `darks`."""

    def before(self, scan: LiveScan, what: str, spooled: list[LiveScan]) -> list[Lender | LiveScan]:
        """Latest first. One whose frames are still in the spool is given as it is there."""
        earlier = itertools.takewhile(lambda other: other is not scan, spooled)
        waiting = (_while_spooled(other, what) for other in earlier if other.group == scan.group)
        every = [*self.delivered.get(f"{scan.group}/{what}", ()), *filter(None, waiting)]
        # Up to 0.7.0, all scans had the same number.
        return sorted((each for each in every if each.number <= scan.number), key=lambda each: each.number)[::-1]

    def add(self, scan: LiveScan, is_abandoned: bool, spooled: list[LiveScan]) -> None:
        """Each scan in the spool keeps its own spare lenders, however many later scans go ahead of it."""
        for what in _lends(scan, is_abandoned):
            key, new = f"{scan.group}/{what}", _as_lender(scan)
            every = sorted([*self.delivered.get(key, ()), new], key=lambda each: each.number)
            wanted = set[int]()
            for limit in (math.inf, *(other.number for other in spooled)):
                wanted.update([each.number for each in every if each.number < limit][-_SPARE_LENDERS:])
            self.delivered[key] = [each for each in every if each.number in wanted]

    def forget(self, name: str, key: str) -> None:
        self.delivered[key] = [each for each in self.delivered.get(key, ()) if each.name != name]

    def upgrade(self, previous: dict[str, str]) -> None:
        """Up to 0.7.0, a spool knew one lender of each thing, and all its scans had the number 0."""
        for key, name in previous.items():
            self.delivered[f"{name.partition('/')[0]}/{key.rpartition('/')[2]}"] = [Lender(-1, name)]


def may_be_stale(lender: Lender | LiveScan, scan: LiveScan) -> bool:
    """Whether the bridge may have missed something that was taken between the two."""
    return scan.unseen_after is None or lender.number <= scan.unseen_after


def _as_lender(scan: LiveScan) -> Lender:
    def has_lost(kind: FrameKind) -> bool:
        return scan.has_lost(kind) and (scan.chosen or {}).get(f"{kind}_from") in (None, PREVIOUS)

    return Lender(scan.number, scan.name, scan.shape, has_lost("flats"), has_lost("darks"))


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
    copies = {kind for kind in scan.lenders if not _as_lender(scan).has_lost(kind)}
    kinds = [kind for kind in FRAME_KINDS[:2] if (kind not in lost if kind in copies else _took(scan, kind))]
    return [*kinds] if lost and scan.settings.center is None else [*kinds, "center"]


def _took(scan: LiveScan, kind: FrameKind) -> bool:
    if scan.has_lost(kind):
        return True
    never_came = scan.lost.get(NEVER_CAME, ())
    return any((kind, index) not in never_came for index in scan.placed[kind])
