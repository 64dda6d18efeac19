"""What workers have found in a scan's checked rows, and the report that follows from it."""

import functools
from collections.abc import Collection

from msgspec.structs import replace

from slicefarm.engine.check import listing_frames, report_of
from slicefarm.engine.check.placing import move_by_mass
from slicefarm.model.recipe import Flaws, Origin, detector_of
from slicefarm.model.report import Report, RowCheck, checked_rows
from slicefarm.model.scan import ScanSettings


class Checks:
    def __init__(self, stored: Collection[RowCheck] = ()) -> None:
        self.by_row = {check.row: check for check in stored if not check.heft}
        self._hefts = {(check.heft.start, check.heft.stop): check.heft for check in stored if check.heft}
        self._reports: dict[float | None, Report] = {}
        """The latest, by the centre that it was made for. Every status needs it."""

    @property
    def stored(self) -> list[RowCheck]:
        of_tasks = [RowCheck(row=heft.start, projections=0, heft=heft) for heft in self._hefts.values()]
        return [self.by_row[row] for row in sorted(self.by_row)] + of_tasks

    def take(self, check: RowCheck, settings: ScanSettings) -> bool:
        """Returns whether it is news. A worker that takes a row over starts again from its first projection."""
        known, heft = self.by_row.get(check.row), check.heft
        is_old = known and (known.skipped, known.projections) >= (check.skipped, check.projections)
        if is_news := bool(check.projections or not heft) and not is_old and check.row in checked_rows(settings.slices):
            self.by_row[check.row] = replace(check, heft=None)
        if heft and (heft.start, heft.stop) not in self._hefts:
            self._hefts[heft.start, heft.stop], is_news = heft, True
        if is_news:
            self._reports.clear()
        return is_news

    def report(self, settings: ScanSettings, flaws: Flaws, slices: int, origin: Origin | None) -> Report:
        if settings.center not in self._reports:
            whole = origin.whole_slices(settings, range(settings.slices)) if origin else None
            weighed = functools.partial(move_by_mass, self._hefts.values(), range(settings.slices))
            detector = detector_of(settings, origin)
            self._reports[settings.center] = report_of(self.by_row.values(), detector, whole, weighed)
        return listing_frames(self._reports[settings.center], flaws, slices, origin)
