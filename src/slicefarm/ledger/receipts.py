"""Whether a data_dir has been put back from a copy. Its contents cannot tell, but no copy keeps a file's ctime.

The ledger keeps touching an empty file, and saves that file's ctime with its data. It has two by turns, so that a crash
between the two steps leaves the last receipt true. A snapshot of the whole file system keeps ctimes, and passes.
"""

from pathlib import Path

import msgspec

from slicefarm.ledger.files import sync_directory
from slicefarm.model.paths import exists


class Receipt(msgspec.Struct, frozen=True, array_like=True):
    turn: int
    ctime_ns: int


def next_receipt(data_dir: Path, last: Receipt | None) -> Receipt:
    """`last` is the one that is saved. Raises `OSError`."""
    turn = 1 - last.turn if last else 0
    is_new = not exists(file := _touched(data_dir, turn))
    file.touch()
    if is_new:
        sync_directory(data_dir)
    return Receipt(turn, file.stat().st_ctime_ns)


def is_put_back(data_dir: Path, saved: Receipt) -> bool:
    """A power cut may lose a touch, which only makes the file older."""
    try:
        return _touched(data_dir, saved.turn).stat().st_ctime_ns > saved.ctime_ns
    except OSError:
        return True


def _touched(data_dir: Path, turn: int) -> Path:
    return data_dir / f"touched-{turn}"
