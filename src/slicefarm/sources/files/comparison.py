"""The one comparison of what was sent with what the files hold, which comes before a scan's last frame."""

import contextlib
import functools
import time
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np

from slicefarm.model.errors import Problem
from slicefarm.model.records import digest_of
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings
from slicefarm.model.selection import runs
from slicefarm.sources.files.choices import Choices
from slicefarm.sources.files.contents import listed, reading
from slicefarm.sources.files.file_scan import Band, FileScan
from slicefarm.sources.files.hdf5_writers import refusing_open_files
from slicefarm.sources.files.opening import open_scan
from slicefarm.sources.files.plans import unlike
from slicefarm.sources.files.settling import own_stamps
from slicefarm.sources.files.stamps import Stamps, stamp_of, stamping
from slicefarm.sources.source import Pixels, read_frame

Slot = tuple[FrameKind, int]
CHANGED = "file_changed"

_TICK_S = 2
"""Some file systems give one time to all writes that are so close."""
_MOST_BESIDE = 16
_MOST_BANDS = 1 << 18
"""Their digests take about 100 MB."""


def digest_of_pixels(pixels: Pixels) -> str:
    return digest_of(np.ascontiguousarray(pixels).data)


def digests_of(read: Callable[[FrameKind, int], Pixels], slots: Iterable[Slot], readers: int) -> list[str]:
    with ThreadPoolExecutor(readers) as pool:
        return list(pool.map(lambda slot: digest_of_pixels(read(*slot)), slots))


def differences(declared: ScanSettings, digests: Mapping[Slot, str], found: FileScan) -> list[str]:
    """In words. Every frame that has a digest is read again."""
    if words := unlike(declared, found.settings, found.jitters):
        return list(words.values())
    now = digests_of(functools.partial(read_frame, found), digests, found.readers)
    other = sorted(slot for slot, digest in zip(digests, now, strict=True) if digest != digests[slot])
    by_kind = {kind: [index for own, index in other if own == kind] for kind in FRAME_KINDS}
    return [f"other pixels in {kind} {runs(indexes)}" for kind, indexes in by_kind.items() if indexes]


class Guard(contextlib.ExitStack):
    """Reads a finished scan, and raises a `CHANGED` problem if its files do not stay as they were."""

    def __init__(self, path: Path, choices: Choices, by_bands: bool = False) -> None:
        """The files are stamped before they are read. A caller that reads `source` itself does so `by_bands`."""
        super().__init__()
        self._path, self.choices = path, choices
        with reading(path):
            listing, reached, began_s = own_stamps(path), Stamps(), time.monotonic()
        with refusing_open_files(choices.stopped_early), stamping(reached):
            self.source = source = self.enter_context(open_scan(path, choices))
        self._settings = source.settings
        """As the files gave them. The source's own get the centre that is found."""
        source.files |= {Path(name) for name, stamp in reached.items() if stamp}
        self.stamps = reached | listing
        self.stamps |= {name: stamp_of(name) for name in set(map(str, source.files)).difference(self.stamps)}
        young_s = _TICK_S + time.monotonic() - began_s
        self._is_in_doubt = any(stamp and stamp.age_s < young_s for stamp in self.stamps.values())
        self._digests: dict[Slot, str] = {}
        self._bands: dict[Band, str] = {}
        self._knows_all_reads = by_bands
        """Then a new time alone, as after `touch`, is no change."""
        if by_bands:
            source.on_read = self._note_band
        self._beside: list[Path] = []
        if source.settings.is_series:  # Its volumes turn final before its last frame, so it cannot wait for `confirm`.
            slots = ((kind, index) for kind in FRAME_KINDS for index in range(source.settings.count(kind)))
            self._beside = sorted(source.files - {source.frame(*slot).stack.path for slot in slots})[:_MOST_BESIDE]

    @property
    def identity(self) -> str | None:
        """Only a reader of these very files, as they are now, has the same. None if their times cannot show that."""
        stamps = sorted(stamp.of_writes for stamp in self.stamps.values() if stamp)
        encoded = msgspec.json.encode([stamps, self.choices], order="deterministic")
        return None if self._is_in_doubt else digest_of(encoded)

    def read(self, kind: FrameKind, index: int) -> Pixels:
        """It gives nothing from a file that has been written to, so the scan can still be finished from a copy."""
        try:
            pixels = read_frame(self.source, kind, index)
        finally:
            self._require_unwritten([*filter(None, [self.source.frame(kind, index).stack.path]), *self._beside])
        if self._digests.setdefault((kind, index), digest := digest_of_pixels(pixels)) != digest:
            raise self._changed(f"It now has other pixels in {kind} {index}.")
        return pixels

    def confirm(self) -> None:
        """That the files still hold the scan that was read. They are read again only if their stamps leave a doubt."""
        with reading(self._path):
            now = own_stamps(self._path, self.stamps)
        if now == self.stamps and not self._is_in_doubt:
            return
        if self._knows_all_reads:
            self.stamps = now
        self._require_unwritten((earlier := self.source).files)
        self.close()  # HDF5 answers from its cache about a file that is open already.
        try:
            self.source = self.enter_context(open_scan(self._path, self.choices))
            words = differences(self._settings, self._digests, self.source) or self._other_bands()
        except Problem as problem:
            raise self._changed(str(problem)) from problem
        if words:
            raise self._changed(f"It now has {listed(words)}.")
        self._require_unwritten(earlier.files)

    def _note_band(self, band: Band, pixels: Pixels) -> None:
        digest = digest_of_pixels(pixels)
        if len(self._bands) >= _MOST_BANDS or self._bands.setdefault(band, digest) != digest:
            self._knows_all_reads = False

    def _other_bands(self) -> list[str]:
        volume = functools.lru_cache(1)(self.source.volume)
        for band, digest in self._bands.items():
            source = self.source if band.volume is None else volume(band.volume)
            if digest_of_pixels(source.read_band(band.kind, band.frames, band.rows)) != digest:
                return [f"other pixels in its {band.kind}"]
        return []

    def _require_unwritten(self, files: Iterable[Path]) -> None:
        for file in files:
            then, now = self.stamps.get(str(file)), stamp_of(file)
            if (then and then.of_writes) != (now and now.of_writes):
                raise self._changed(f"{file} {'has been written to' if now else 'is gone'}.")

    def _changed(self, how: str) -> Problem:
        advice = "Once it is at rest, run this again. If it now holds another scan, give that a new name."
        return Problem(
            409,
            CHANGED,
            f"{self._path} changed while it was being read, so its scan is left unfinished. {how} {advice}",
        )
