"""Finding workers to make the previews that readers ask for."""

from dataclasses import dataclass, field

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.leases.leasing import Leasing
from slicefarm.coordinator.core.notes import Topic
from slicefarm.coordinator.core.previews import KEPT_S, Allowance
from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.messages.work import Preview
from slicefarm.model.messages.workers import StandIns

_SKETCHED_ANGLES = 128


@dataclass
class Previewing:
    _catalog: Catalog
    _fleet: Fleet
    _leasing: Leasing
    _changed: set[Topic]
    _allowance: Allowance = field(default_factory=Allowance)

    def time_passed(self, elapsed_s: float) -> None:
        self._allowance.time_passed(elapsed_s, self._fleet.meters.returning.rate, self._fleet.meters.link_flows()[1])
        for scan in list(self._catalog.previewed.values()):
            scan.time_passed(self._fleet.now_s)
            if scan.header.phase != "stalled" or self._fleet.now_s - scan.previews.asked_s > 2 * KEPT_S:
                del self._catalog.previewed[scan.id]

    def preview(self, scan: Scan, row: int, size: int, since_s: float) -> Preview | None:
        preview = scan.previews.latest(row, size, since_s)
        return preview if preview and self._fleet.is_up(preview.store) else None

    def previews_requested(self, scan: Scan, rows: list[int], size: int) -> list[int]:
        """Returns the rows for which one may come soon. Those that nobody holds are spread over all workers."""
        if rows and scan.header.phase == "stalled":
            self._catalog.previewed[scan.id], scan.previews.asked_s = scan, self._fleet.now_s
        leases, coming = self._fleet.leases_by_scan()[scan.id] if rows else [], []
        helpers = (
            list(self._fleet.workers_in_use())
            if rows and scan.can_be_sketched and scan.id in self._catalog.leasable
            else []
        )
        for row in rows:
            makers = [worker for worker, lease in leases if row in lease.rows and (lease.projections or helpers)]
            helper = helpers[hash((row,)) % len(helpers)] if helpers and not makers else None
            makers += [helper] if helper else []
            if not scan.previews.is_wanted(row, size) and not self._pay_for(scan, size, bool(helper)):
                continue
            if scan.previews.want(row, size, self._fleet.now_s, helper.report.boot if helper else None):
                self._leasing.wake(makers)
            coming += [row] if makers else []
        return coming

    def _pay_for(self, scan: Scan, size: int, is_fetched: bool) -> bool:
        """Out of what is spare of the link, and of what the scans that queue for it can spare."""
        settings, meters = scan.settings, self._fleet.meters
        bands = is_fetched * min(scan.saved_projections, _SKETCHED_ANGLES)
        crossing_s = 4 * size**2 / meters.returning.rate
        crossing_s += bands * settings.band_rows(1) * settings.row_bytes / meters.fetching.rate
        is_spare = self._allowance.has_any and self._leasing.readers.let_preview_pass(crossing_s)
        return is_spare and self._allowance.take(size)

    def stand_ins_found(self, scan: Scan, stand_ins: StandIns | None) -> None:
        scan.previews.stand_ins = stand_ins

    def preview_stored(self, preview: Preview) -> None:
        if scan := self._catalog.leasable.get(preview.scan_id):
            scan.previews.stored(preview, self._fleet.now_s)
            self._changed.add((scan.id, preview.row))
