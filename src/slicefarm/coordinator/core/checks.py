"""What workers have found in a scan's checked rows, and the report that follows from it."""

from collections.abc import Iterable

from slicefarm.engine.check import listing_frames, report_of
from slicefarm.model.recipe import Flaws, Origin, detector_of
from slicefarm.model.report import Report, RowCheck, checked_rows
from slicefarm.model.scan import ScanSettings


class Checks:
    def __init__(self, stored: Iterable[RowCheck] = ()) -> None:
        self.by_row = {check.row: check for check in stored}
        self._reports: dict[float | None, Report] = {}
        """The latest, by the centre that it was made for. Every status needs it."""

    @property
    def stored(self) -> list[RowCheck]:
        return [self.by_row[row] for row in sorted(self.by_row)]

    def take(self, check: RowCheck, settings: ScanSettings) -> bool:
        """Returns whether it is news. A worker that takes a row over starts again from its first projection."""
        known = self.by_row.get(check.row)
        is_old = known and (known.skipped, known.projections) >= (check.skipped, check.projections)
        if is_old or check.row not in checked_rows(settings.slices):
            return False
        self.by_row[check.row] = check
        self._reports.clear()
        return True

    def report(self, settings: ScanSettings, flaws: Flaws, slices: int, origin: Origin | None) -> Report:
        if settings.center not in self._reports:
            whole = origin.whole_slices(settings, range(settings.slices)) if origin else None
            self._reports[settings.center] = report_of(self.by_row.values(), detector_of(settings, origin), whole)
        return listing_frames(self._reports[settings.center], flaws, slices, origin)
