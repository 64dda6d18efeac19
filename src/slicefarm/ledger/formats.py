"""The format stamp of a folder that slicefarm keeps data in. A folder without one has format 1."""

import contextlib
from pathlib import Path

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.files import read_file, write_file
from slicefarm.model.errors import Problem

FOLDER_FORMAT = 1
STAMP_FILE = "format"


def claim_folder(folder: Path) -> None:
    """Creates and stamps it, or refuses it untouched if a later slicefarm has used it. A damaged stamp is replaced."""
    stamp, found = folder / STAMP_FILE, 0
    with contextlib.suppress(OSError, DamagedError):
        found = read_file(stamp, int)
    if found > FOLDER_FORMAT:
        detail = f"{folder} has format {found}, and this slicefarm knows only up to {FOLDER_FORMAT}. Upgrade slicefarm."
        raise Problem(500, "newer_format", detail)
    if found < FOLDER_FORMAT:
        with contextlib.suppress(OSError):  # A node must start on a full disk, and reports an unusable one itself.
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_file(stamp, FOLDER_FORMAT)
