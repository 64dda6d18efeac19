"""A wall clock that can be moved for one process."""

import struct
from pathlib import Path

from checker.lab.system import call


class Clock:
    def __init__(self, file: Path) -> None:
        self._file, library = file, file.with_name("clock.so")
        if not library.exists():
            call("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("clock.c"), "-ldl")
        file.touch()
        self.shift(0)
        self.environment = {"LD_PRELOAD": str(library), "CHECKER_CLOCK": str(file)}

    def shift(self, offset_s: int) -> None:
        with self._file.open("r+b") as file:
            file.write(struct.pack("q", offset_s))
