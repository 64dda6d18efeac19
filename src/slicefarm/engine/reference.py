"""A whole scan on one machine, in bounded memory."""

import contextlib
import functools
import itertools
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.engine.chosen import ReadBand
from slicefarm.engine.full_turn import check_geometry
from slicefarm.engine.running_sum import sum_bytes
from slicefarm.engine.sectors.bundle import BUNDLE
from slicefarm.engine.steps.trial import with_tried_steps
from slicefarm.engine.summing import equal_runs
from slicefarm.engine.sweeps import Sums
from slicefarm.engine.threads import Threads
from slicefarm.model.errors import invalid
from slicefarm.model.recipe import Flaws, Sweep
from slicefarm.model.scan import FRAME_KINDS, ScanSettings
from slicefarm.model.sectors import in_sectors

SUM_BYTES = 1 << 29
READ_BYTES = 1 << 26
_THREADS_A_TEAM = 4

OnFlaws = Callable[[Flaws], object]
_Made = tuple[np.ndarray, Flaws]


def reconstruct(
    settings: ScanSettings,
    read_band: ReadBand,
    threads: Threads,
    rows: range | None = None,
    on_flaws: OnFlaws | None = None,
    spare_bytes: float = 0,
) -> Iterator[np.ndarray]:
    """Yields the slices numbered `rows` in order. `read_band` is asked for ranges of frames.

    `on_flaws` is told of each row's flaws before its slice is yielded.
    With `spare_bytes` of memory, many threads work on several batches of rows, and so call `read_band` side by side.
    """
    rows = range(settings.slices) if rows is None else rows
    if rows.step != 1 or not 0 <= rows.start <= rows.stop <= settings.slices:
        raise invalid(f"Cannot reconstruct {rows}. Choose consecutive rows from 0 to {settings.slices - 1}.")
    check_geometry(settings)
    _ = settings.known_center
    settings = _tried_here(settings, threads)
    yield from _slices(settings, read_band, threads, rows, None, on_flaws, (), spare_bytes)


def reconstruct_sweep(
    settings: ScanSettings,
    read_band: ReadBand,
    threads: Threads,
    sweep: Sweep,
    on_flaws: OnFlaws | None = None,
    found: Sequence[float] = (),
) -> Iterator[np.ndarray]:
    """Yields one row's slice for each of the sweep's numbers, in order. The settings' own is not used.

    `found` is the search's `by_value`.
    """
    settings = sweep.applied_to(_tried_here(settings, threads))
    read_once = read_band if settings.margin_rows else functools.cache(read_band)
    yield from _slices(settings, read_once, threads, range(len(sweep.numbers)), sweep, on_flaws, found)


def _tried_here(settings: ScanSettings, threads: Threads) -> ScanSettings:
    """A recipe's steps keep their versions, and are refused at any other."""
    is_known = all(step.installed for step in settings.own_steps)
    return settings if is_known else with_tried_steps(settings, threads.hosts)


def _slices(
    settings: ScanSettings,
    read: ReadBand,
    threads: Threads,
    slices: range,
    sweep: Sweep | None,
    told: OnFlaws | None,
    found: Sequence[float] = (),
    spare_bytes: float = 0,
) -> Iterator[np.ndarray]:
    """Each batch reads its margins anew, which is worth up to four times the memory."""
    settings = replace(settings, measured_angles=UNSET) if settings.measured_angles else settings  # No others come.
    usual = max(4, SUM_BYTES // sum_bytes(settings, 1) // settings.bin**2 // 4 * 4)
    height = max(usual, min(4 * usual, 4 * settings.margin_rows))

    def made(batch: range, team: Threads) -> Iterator[_Made]:
        def summed(exact: Sequence[int] = ()) -> Sums:
            return _fed(Sums(settings, batch, team, sweep, found, exact), settings, read)

        sums = [summed()] * len(batch)
        if exact := [index for index in range(len(batch)) if sums[index].needs_exact_pass(index)]:
            both = sums[0], summed(exact)
            sums = [both[index in exact] for index in range(len(batch))]
            del both
        with ThreadPoolExecutor(team.count) as closers:
            for some in _pieces(range(len(batch)), team.count):
                for index, closing in [(index, closers.submit(sums[index].close, index)) for index in some]:
                    if not (closed := closing.result()):
                        sums[index] = summed([index])
                        closed = sums[index].close(index)
                    assert closed
                    yield closed.final.image, sums[index].flaws(index)

    batches = list(_pieces(slices, (in_sectors(settings) and height // BUNDLE * BUNDLE) or height))
    batch_bytes = height * (sum_bytes(settings, 1) * settings.bin**2 + settings.slice_bytes) + 2 * READ_BYTES
    teams = int(min(threads.count // _THREADS_A_TEAM, len(batches), spare_bytes // batch_bytes))
    in_turn = (each for batch in batches for each in made(batch, threads))
    for image, flaws in _side_by_side(made, batches, threads, teams) if teams > 1 and not settings.steps else in_turn:
        if told:
            told(flaws)
        yield image


def _side_by_side(
    made: Callable[[range, Threads], Iterator[_Made]], batches: list[range], threads: Threads, count: int
) -> Iterator[_Made]:
    """A third of a batch's work takes only one core. So many cores go further in several teams."""
    with contextlib.ExitStack() as stack:
        sizes = ((threads.count + turn) // count for turn in range(count))
        teams = [stack.enter_context(Threads(size, threads.instruction_set)) for size in sizes]
        pool = stack.enter_context(ThreadPoolExecutor(count))
        coming = (pool.submit(list, made(batch, team)) for batch, team in zip(batches, itertools.cycle(teams)))
        running = deque[Future[list[_Made]]](itertools.islice(coming, count))
        while running:
            done = running.popleft().result()
            running.extend(itertools.islice(coming, 1))
            yield from done


def _fed(sums: Sums, settings: ScanSettings, read_band: ReadBand) -> Sums:
    for kind in FRAME_KINDS:
        at_once = max(1, READ_BYTES // ((height := sums.bands.height_of(kind)) * settings.row_bytes))
        for indices in _pieces(range(settings.count(kind)), at_once):
            runs = list[np.ndarray]()
            for some, rows in equal_runs(sums.bands.of_frame(kind, index) for index in indices):
                shape = len(numbers := indices[some]), height, settings.columns
                runs.append(frames := read_band(kind, numbers, rows) if rows else np.zeros(shape, settings.dtype))
                if len(frames) != len(numbers):
                    raise invalid(f"Asked for {len(numbers)} {kind} from {numbers.start} on, but got {len(frames)}.")
            sums.add(kind, np.concatenate(runs) if runs[1:] else runs[0])
    return sums


def _pieces(whole: range, size: int) -> Iterator[range]:
    return (whole[start : start + size] for start in range(0, len(whole), size))
