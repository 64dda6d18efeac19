"""Telling the user what became of every frame: in words as it happens, and in the exit status."""

import logging
import shlex
from collections import Counter
from collections.abc import Iterable, Mapping

from slicefarm.bridges.assembly import LiveScan, Remark, ranges
from slicefarm.bridges.buffer import Fate
from slicefarm.model.scan import FRAME_KINDS, FrameKind

log = logging.getLogger(__name__)

LOST_STATUS, KEPT_STATUS = 3, 4
_DISTINCT_REFUSALS = 100


class Report:
    def __init__(self) -> None:
        self.scans = 0
        """Those that are over, whatever became of them."""
        self.new_scans = 0
        """Likewise, without those that an earlier start had taken to their end."""
        self._earlier = list[LiveScan]()
        self._losses, self._kept = 0, False
        self._last_remark: Remark | None = None
        self._refusals: Counter[str] = Counter()

    def carry_on(self, scans: list[LiveScan]) -> None:
        self._earlier = [scan for scan in scans if scan.ended]

    def count(self, scan: LiveScan) -> None:
        self.scans += 1
        self.new_scans += not any(scan is earlier for earlier in self._earlier)

    def remark(self, remark: Remark) -> None:
        self._losses += remark.is_loss
        if remark != self._last_remark:
            log.log(logging.WARNING if remark.is_loss else logging.INFO, "%s", remark.text)
        self._last_remark = remark

    def refused(self, why: str) -> None:
        """A message or frame that is of no use. They come at the detector's rate, so each cause is told once."""
        if why not in self._refusals and len(self._refusals) >= _DISTINCT_REFUSALS:
            why = "Further messages were unusable."
        if why not in self._refusals:
            self.remark(Remark(f"Refused: {why}", is_loss=True))
        self._refusals[why] += 1

    def delivered(self, scan: LiveScan, beyond_the_end: int = 0) -> None:
        self.count(scan)
        assert scan.settings
        lost = {cause: slots for cause, slots in scan.lost.items() if slots}
        causes = [f"These {cause}: {_listed(slots)}." for cause, slots in lost.items()]
        frames = scan.settings.frames - (left := scan.settings.angles - (taken := scan.counts["projections"]))
        if beyond_the_end:
            text = "%s: Someone has finished it, so %d later projections are set aside."
            log.warning(text, scan.name, beyond_the_end)
            frames -= beyond_the_end
        if left and scan.may_lack_its_last:
            causes.append(f"The bridge was away at its end, so any projections from {taken} on are lost too.")
        elif left:
            log.info("%s: The series ended after %d of its %d projections.", scan.name, taken, scan.settings.angles)
        if not causes:
            log.info("%s: All %d frames are saved.", scan.name, frames)
            return
        rerun = shlex.join(["slicefarm", "rerun", scan.name, f"{scan.name.partition('/')[2]}-incomplete"])
        advice = f"The scan will stall on the cluster. Once it has, reconstruct it from the rest with: {rerun}"
        advice += " --incomplete"
        if lacking := [kind for kind in FRAME_KINDS[:2] if _lacks_all(scan, kind)]:
            advice = f"It has no {lacking[0]}, so take another scan's with: {rerun} --incomplete --flats-from SCAN"
        elif scan.settings.is_series:
            advice = "The scan will stall on the cluster. Its whole volumes turn final."
        text = f"{scan.name}: {sum(map(len, lost.values()))} of {frames} frames are lost. {' '.join(causes)} {advice}"
        self.remark(Remark(text, is_loss=True))

    def abandoned(self, scan: LiveScan, why: str) -> None:
        self.count(scan)
        self.remark(Remark(f"{scan.name}: Its remaining frames were dropped. {why}", is_loss=True))

    def vanished(self, scan: LiveScan) -> None:
        self.count(scan)
        self.remark(Remark(f"{scan.name}: None of its frames is left in the spool, so it is lost.", is_loss=True))

    def kept(self, scan: LiveScan) -> None:
        """At the end, for a scan that stays in the spool."""
        self._kept = True
        log.warning("%s: %d frames are kept in the spool.", scan.name, len(scan.unsaved()))
        for cause, slots in scan.lost.items():
            if slots:
                self.remark(Remark(f"{scan.name}: These {cause}: {_listed(slots)}.", is_loss=True))
        if absent := scan.absent():
            log.warning("%s: These had not come when the bridge stopped: %s.", scan.name, _listed(absent))

    def conclude(self, came: int, fates: Mapping[Fate, int], kept: int) -> int:
        """Returns the exit status. Any frame that has no other fate, and is not `kept` in the spool, is lost."""
        counts: dict[str, int] = {fate: count for fate, count in fates.items() if fate != "lost"}
        counts |= {"kept in the spool": kept, "lost": came - kept - sum(counts.values())}
        for why, count in self._refusals.items():
            log.warning("Refused %d in all: %s", count, why)
        if self._kept or kept:
            log.warning("To deliver what is kept, start the bridge again, or run: slicefarm bridge deliver")
        if came:
            log.info("Of %d frames: %s.", came, ", ".join(f"{count} {fate}" for fate, count in counts.items() if count))
        has_lost = bool(self._losses or counts["lost"])
        log.info("Stopped after %d scans, %s.", self.scans, "with losses, as above" if has_lost else "with no loss")
        return LOST_STATUS if has_lost else KEPT_STATUS if self._kept or kept else 0


def _lacks_all(scan: LiveScan, kind: FrameKind) -> bool:
    lost = {index for slots in scan.lost.values() for its_kind, index in slots if its_kind == kind}
    return bool(lost and scan.settings and len(lost) == scan.settings.count(kind))


def _listed(slots: Iterable[tuple[FrameKind, int]]) -> str:
    by_kind = {kind: [index for its_kind, index in slots if its_kind == kind] for kind in FRAME_KINDS}
    return "; ".join(f"{kind} {ranges(indexes)}" for kind, indexes in by_kind.items() if indexes)
