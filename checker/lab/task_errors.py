"""Errors inside a worker's tasks, which can be turned on and off while it runs."""

import os
from pathlib import Path

STEPS = ("fetch", "add", "finish", "search")


class TaskErrors:
    def __init__(self, file: Path) -> None:
        self._file = file
        folders = [str(Path(__file__).with_name("errors")), *filter(None, [os.environ.get("PYTHONPATH")])]
        self.environment = {"PYTHONPATH": os.pathsep.join(folders), "CHECKER_ERRORS": str(file)}
        self.environment["OPENBLAS_NUM_THREADS"] = "1"  # The errors import numpy before the command can set this.

    def begin(self, step: str, columns: int | None = None) -> None:
        self._file.write_text(f"{step} {columns or ''}")

    def end(self) -> None:
        self._file.unlink()
