"""The stages through which a band's line integrals go, in their order. All take and give (projection, row, column)."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from slicefarm.engine.paganin import Filter
from slicefarm.engine.sectors.noise import Samples
from slicefarm.engine.steps import as_in_11
from slicefarm.engine.steps.detector import Detector, line_integrals, resampler_of
from slicefarm.engine.steps.hosts import Hosts
from slicefarm.engine.steps.moving import Mover
from slicefarm.engine.steps.own import hardened, sorted_median
from slicefarm.engine.steps.phase import Retriever
from slicefarm.engine.steps.stripes import Finder, Moves, Steadier
from slicefarm.engine.steps.trial import NOT_DETERMINISTIC
from slicefarm.engine.threads import Threads
from slicefarm.model.engines import AsIn11
from slicefarm.model.exposures import exposure_share
from slicefarm.model.scan import ScanSettings
from slicefarm.model.steps import BLOCK_ROWS, Step, failed, rows_for, widened


class OnProjections(NamedTuple):
    run: Callable[[int, np.ndarray], np.ndarray]
    """Takes any of the projections, with the number of the first. It may give other rows."""


class OnSinograms(NamedTuple):
    run: Callable[[np.ndarray], object]
    """Takes all the projections that are held, and may change them in place."""


Stage = OnProjections | OnSinograms


def rows_read(settings: ScanSettings, rows: range) -> range:
    """The lines that the stages need, to give these."""
    return _rows_moved(settings, rows, settings.phase_rows)


def _rows_moved(settings: ScanSettings, rows: range, margin: int = 0) -> range:
    lines = rows_for(settings.own_steps, rows, settings.slices)
    return settings.geometry.rows_for(lines, margin) if settings.is_mapped else widened(lines, margin, settings.slices)


def stages_for(
    settings: ScanSettings,
    rows: range,
    detector: Detector,
    threads: Threads,
    readings: np.ndarray,
    center: float | None,
    samples: Samples,
    homes: np.ndarray,
) -> list[Stage]:
    """Stripes go first, while they are still sharp and on the detector's columns. `center` tells them from true rings.

    `readings` are filled in as the projections come. `homes` are the lines that speak for the rows, in each of those.
    """
    resampler = resampler_of(settings, read := rows_read(settings, rows), settings.with_margins(rows))
    steps = [step for step in settings.own_steps if step.found.stage != "slice"]
    needed = [rows_for(steps[done:], rows, settings.slices) for done in range(len(steps) + 1)]
    stages, band = list[Stage](), _rows_moved(settings, rows)
    numbers = np.array(settings.used("projections"))

    def finder() -> Finder:
        mover = Mover(settings, rows, read)
        moves = Moves(mover, numbers, mover.places([numbers[len(numbers) // 2]])[0].tolist())
        centers = resampler.centers(np.array([center], float))
        return Finder(resampler.settings.chosen, readings, centers, threads, moves if settings.is_mapped else None)

    if settings.ring_method == "sorting":
        reach = round(2 * (settings.ring_strength or 1))
        stages.append(OnSinograms(partial(_each_row, lambda _, sinogram: sorted_median(sinogram, reach), threads)))
    elif settings.removes_rings_first:
        stages.append(OnSinograms(finder().remove))
    if settings.paganin:
        own, lone = within(band, read), Threads(1, threads.instruction_set)
        stages += [OnProjections(partial(samples.keep, rows=homes))] * (not settings.steps)
        if isinstance(settings, AsIn11):
            stages.append(OnProjections(as_in_11.retrieving(settings, detector, own, lone)))
        else:
            stages.append(OnProjections(Retriever(Filter.of(settings), detector, readings, own, lone)))
    if settings.is_mapped:
        mover = Mover(settings, needed[0], band)
        moving = OnProjections(lambda first, lines: mover.moved(numbers[first:][: len(lines)], lines))
        if settings.steadies_stripes:
            steadier = Steadier(finder())
            stages.append(OnSinograms(partial(steadier.learn, mover, numbers)))
            stages.append(OnProjections(lambda first, it: moving.run(first, it - steadier.stripes) + steadier.mean))
        else:
            stages.append(moving)
    stages += [OnProjections(samples.keep)] * (not (settings.paganin or settings.steps))
    share = 1 if isinstance(settings, AsIn11) else exposure_share(settings.notes)
    if share != 1 and (settings.beam_hardening or steps):
        of_air = line_integrals(np.full((1, 1, 2), share, np.float32)).item(0)
        stages.append(OnProjections(lambda _, lines: lines - np.float32(of_air)))
    if coefficients := settings.beam_hardening:
        stages.append(OnProjections(lambda _, lines: hardened(lines, coefficients)))
    for step, given, wanted in zip(steps, needed, needed[1:], strict=False):
        if step.found.stage == "projection":
            stages.append(OnProjections(partial(_in_blocks, threads.hosts, step, given, wanted)))
        else:
            stages.append(OnSinograms(partial(_each_row, partial(called_once, threads.hosts, step), threads)))
    return stages + [OnProjections(samples.keep)] * bool(settings.steps)


def within(rows: range, band: range) -> slice:
    return slice(rows.start - band.start, rows.stop - band.start)


def called_once(hosts: Hosts, step: Step, number: int, data: np.ndarray) -> np.ndarray:
    return np.asarray(_called(hosts, step, data[None], is_checked=not number)[0])


def _called(hosts: Hosts, step: Step, stack: np.ndarray, is_checked: bool) -> np.ndarray:
    """Each sum repeats one call, since a step may be deterministic on the sample and not on real data."""
    results = hosts.call(step, stack)
    if is_checked and hosts.call(step, stack[:1]).tobytes() != results[0].tobytes():
        raise failed(step, NOT_DETERMINISTIC)
    return results


def _in_blocks(hosts: Hosts, step: Step, given: range, wanted: range, first: int, lines: np.ndarray) -> np.ndarray:
    results = np.empty((len(lines), len(wanted), lines.shape[2]), np.float32)
    for start in range(wanted.start - wanted.start % BLOCK_ROWS, wanted.stop, BLOCK_ROWS):
        block = widened(range(start, start + BLOCK_ROWS), step.found.margin_rows, given.stop)
        result = _called(hosts, step, lines[:, within(block, given)], is_checked=not first and start <= wanted.start)
        own = range(max(start, wanted.start), min(start + BLOCK_ROWS, wanted.stop))
        results[:, within(own, wanted)] = result[:, within(own, block)]
    return results


def _each_row(step: Callable[[int, np.ndarray], np.ndarray], threads: Threads, lines: np.ndarray) -> None:
    threads.map(lambda row: np.copyto(lines[:, row], step(row, lines[:, row])), range(lines.shape[1]))
