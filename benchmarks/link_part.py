"""One of several relay processes that make one link together. One alone could not hold a crowd's connections.

Each serves some of the workers, on ports of its own. They keep to one cap through a file for each direction.
"""

import fcntl
import os
import struct
from pathlib import Path
from typing import Annotated
from unittest.mock import patch

import typer

from slicefarm.local import lane
from slicefarm.local.pacing import Pacer
from slicefarm.local.relay import relay

_LEAST_CHARGE_S = 0.0005
"""Short messages are charged together, or each would wait for a turn of every other process."""


class SharedPacer(Pacer):
    def __init__(self, bytes_per_s: float, file: Path) -> None:
        super().__init__(bytes_per_s)
        self._file, self._owed_bytes = os.open(file, os.O_RDWR | os.O_CREAT), 0

    def charge(self, size: int, now_s: float) -> float:
        self._owed_bytes += size
        if self._owed_bytes < _LEAST_CHARGE_S * self.bytes_per_s:
            return 0
        fcntl.flock(self._file, fcntl.LOCK_EX)
        [self.free_at_s] = struct.unpack("d", os.pread(self._file, 8, 0) or bytes(8))
        pause_s, self._owed_bytes = super().charge(self._owed_bytes, now_s), 0
        os.pwrite(self._file, struct.pack("d", self.free_at_s), 0)
        fcntl.flock(self._file, fcntl.LOCK_UN)
        return pause_s


def main(config: Annotated[Path, typer.Option()]) -> None:
    files = (config.with_name(f"{direction}.pace") for direction in ("to-tier", "to-workers"))
    with patch.object(lane, "Pacer", lambda bytes_per_s: SharedPacer(bytes_per_s, next(files))):
        relay(config)


if __name__ == "__main__":
    typer.run(main)
