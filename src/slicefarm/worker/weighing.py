"""Where the sample is in all rows of a job, which the report needs if the checked rows differ."""

import logging
from collections.abc import Mapping

from msgspec.structs import replace

from slicefarm.engine.check.whole import weigh, weighed_frames
from slicefarm.engine.steps.detector import few_exposures
from slicefarm.model.engines import AsIn10
from slicefarm.model.errors import Problem
from slicefarm.model.report import Heft
from slicefarm.model.scan import ScanSettings
from slicefarm.worker.fetching import Pixels
from slicefarm.worker.job import Job
from slicefarm.worker.unmoving import reading_bands

log = logging.getLogger(__name__)


class Scales:
    """Keeps the job's bands of about thirty frames until it has them all."""

    def __init__(self, job: Job[Pixels], settings: ScanSettings) -> None:
        frames = weighed_frames(settings) if job.scan.is_checked and not isinstance(settings, AsIn10) else {}
        wanted = [*frames.items(), *(few_exposures(settings).items() if frames and settings.is_mapped else ())]
        self._wanted = {settings.position(kind, number) for kind, numbers in wanted for number in numbers}
        self._rows, self._band = job.task.rows, job.band
        self._slices = range(job.first_slice, job.first_slice + len(self._rows))
        self._bands: dict[int, Pixels] = {}

    def feed(self, frames: Mapping[int, Pixels]) -> None:
        """It takes copies, since a band shares its memory with all that were fetched with it."""
        self._bands |= {position: memoryview(bytes(frames[position])) for position in self._wanted & frames.keys()}

    @property
    def is_loaded(self) -> bool:
        return 0 < len(self._wanted) == len(self._bands)

    def heft(self, settings: ScanSettings) -> Heft | None:
        """Only once, on any thread. As with a row's check, a fault in it must not cost a slice."""
        bands, self._bands, self._wanted = self._bands, {}, set()
        try:
            heft = weigh(settings, reading_bands(settings, self._band, bands), self._slices)
        except (ArithmeticError, LookupError, ValueError, Problem):
            log.exception("Rows %d to %d could not be weighed.", self._rows[0], self._rows[-1])
            return None
        return heft and replace(heft, start=self._rows.start, stop=self._rows.stop)
