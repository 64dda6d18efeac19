"""A sweep of one row over many centres or values, as pictures for a person to choose from."""

import contextlib
import itertools
import math
import zlib
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray
from PIL import Image

from slicefarm.client import AsyncClient
from slicefarm.engine.full_turn import check_axis
from slicefarm.export.draft import contents, in_the_way, writing_to
from slicefarm.export.feed import Feed
from slicefarm.export.metadata import OnProgress
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.paths import exists
from slicefarm.model.recipe import MAX_SWEEP_CENTERS, Sweep
from slicefarm.model.scan import ScanSettings
from slicefarm.net.tasks import all_of

_FINEST_STEP = 0.01
_SHOWN_QUANTILES = 0.001, 0.9995
_SAMPLED_PIXELS, _LINES, _THREADS = 1 << 21, 64, 4
_ABOUT = "sweep.txt"


def plan_sweep(settings: ScanSettings, row: int | None, around: float | None, width: float, step: float) -> Sweep:
    """Centres up to `width` to each side of `around`, as far as a re-run could use them."""
    rows, last = range(settings.volume_rows), settings.columns - 1
    if not (_FINEST_STEP <= step < math.inf and 0 <= width < math.inf):
        raise invalid(f"A sweep needs a width of 0 or more and a step of {_FINEST_STEP} or more.")
    if around is None:
        around = min(step * round((last / 2 if settings.center is None else settings.center) / step), last)
    if not 0 <= around <= last:
        raise invalid(f"The sweep is around column {around:g}, but the detector's columns are 0 to {last}.")
    below, above = (math.floor(min(width, room) / step + 1e-9) for room in (around, last - around))
    if (count := below + 1 + above) > MAX_SWEEP_CENTERS:
        raise invalid(f"That makes {count:,} centres, and the most is {MAX_SWEEP_CENTERS:,}. Take a larger step.")
    row = rows[len(rows) // 2] if row is None else row
    if row not in rows:
        raise invalid(f"The scan has the rows {rows[0]} to {rows[-1]}, so there is no row {row}.")
    centers = tuple(abs(round(round(around, 2) + step * k, 2)) for k in range(-below, above + 1))
    return Sweep(row=row, centers=tuple(each for each in centers if _can_be_used(settings, each)) or centers)


def _can_be_used(settings: ScanSettings, center: float) -> bool:
    with contextlib.suppress(Problem):
        check_axis(settings, center)
        return True
    return False


def listed_sweep(row: int, setting: str, numbers: tuple[float, ...]) -> Sweep:
    return Sweep(row=row, centers=numbers) if setting == "center" else Sweep(row=row, setting=setting, values=numbers)


def _label(sweep: Sweep, index: int) -> str:
    """Rounded, unless two pictures would then share it."""
    labels = [format(number, "07g" if sweep.setting else "07.2f") for number in sweep.numbers]
    return labels[index] if labels.count(labels[index]) == 1 else f"{sweep.numbers[index]:017.12f}"


def _contrast_of(image: NDArray[np.float32]) -> list[float]:
    """Of a wide slice, every few lines tell enough."""
    return list(map(float, np.quantile(image[:: 1 + image.size // _SAMPLED_PIXELS], _SHOWN_QUANTILES)))


class Pictures:
    """A folder with one PNG for each slice, at full size. Centres all get the contrast of the first that is saved.

    Only sweeps of one row of one `source`, with the same other `settings`, may share it: a coarse and a fine one, say.
    """

    def __init__(self, folder: Path, source: str, sweep: Sweep, settings: Mapping[str, object]) -> None:
        self._folder, self._sweep = folder, sweep
        what = sweep.setting or "rotation centre"
        swept = {sweep.name} if sweep.setting else {"center", "center_guess"}
        others = msgspec.json.encode({name: settings[name] for name in sorted(settings.keys() - swept)}).decode()
        about = f"Row {sweep.row} of {source}. Each picture is named by its {what}.\nOther settings: {others}\n"
        self._about = about.encode()
        self._contrast: list[float] = []
        with writing_to(folder):
            found = contents(folder) if exists(folder) else set()
            if found and not (_ABOUT in found and (folder / _ABOUT).read_bytes() == self._about):
                own = f"a sweep of row {sweep.row} of {source} with these settings"
                raise in_the_way(folder, f"holds something other than {own}")

    def save(self, index: int, image: NDArray[np.float32]) -> None:
        """After the first, many threads may call it at once."""
        with writing_to(self._folder):
            if not self._contrast:
                self._contrast = _contrast_of(image)
                self._folder.mkdir(parents=True, exist_ok=True)
                (self._folder / _ABOUT).write_bytes(self._about)
            is_own = self._sweep.setting  # Another setting may scale the values.
            black, white = _contrast_of(image) if is_own else self._contrast
            levels, gain = np.empty(image.shape, np.uint8), 255 / ((white - black) or 1.0)
            for first in range(0, len(image), _LINES):
                levels[first : first + _LINES] = np.clip((image[first : first + _LINES] - black) * gain + 0.5, 0, 255)
            Image.fromarray(levels).save(
                self._folder / f"{self._sweep.name}_{_label(self._sweep, index)}.png",
                compress_level=1,
                compress_type=zlib.Z_RLE,  # Seeking repeats in noise takes longer, and makes files larger.
            )

    def save_all(self, sweep: Path) -> None:
        """From a .npy file. The middle one goes first, since it sets the contrast."""
        slices = np.load(sweep, "r")
        self.save(middle := len(slices) // 2, slices[middle])
        with ThreadPoolExecutor(_THREADS) as threads:
            list(threads.map(lambda index: self.save(index, slices[index]), set(range(len(slices))) - {middle}))

    async def save_scan(self, client: AsyncClient, swept: str, on_progress: OnProgress) -> None:
        """Saves every slice of `swept`, the re-run that made this sweep."""
        settings, done = (recipe := await client.recipe(swept)).settings, itertools.count(1)
        middle = settings.slices // 2

        async def save(index: int) -> None:
            await feed.take(range(index, index + 1), lambda slab: self.save(index, slab[0]))
            on_progress(next(done), settings.slices)

        with contextlib.closing(Feed(client, swept, recipe, slab_rows=1)) as feed:
            await feed.follow()
            await save(middle)
            await all_of(save(index) for index in range(settings.slices) if index != middle)
