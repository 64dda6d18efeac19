"""With this folder on PYTHONPATH, a worker's tasks raise errors for as long as the file CHECKER_ERRORS exists.

The file names one step, and may add the only width of scan that it fails for.

A campaign's link is too quick for early parts to pay, so with CHECKER_PARTS every scan in sectors sends them anyway.
"""

import os
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from slicefarm.model.messages.workers import ScanNews
from slicefarm.model.sectors import in_sectors
from slicefarm.worker import computing, conveyor, fetching, node
from slicefarm.worker.known_scan import KnownScan


def _break(owner: object, name: str, step: str) -> None:
    sound = getattr(owner, name)

    def broken(*arguments: Any) -> Any:
        try:
            wanted, *widths = Path(os.environ["CHECKER_ERRORS"]).read_text().split()
        except (FileNotFoundError, ValueError):
            return sound(*arguments)
        subject = arguments[0 if step == "search" else 1]
        subject = getattr(subject, "job", subject)
        if wanted == step and widths in ([], [str(getattr(subject, "scan", subject).settings.columns)]):
            raise ArithmeticError(f"The checker broke the step {step}.")
        return sound(*arguments)

    setattr(owner, name, broken)


_updated_scan = conveyor.Conveyor._updated_scan


def _with_an_early_window(self: conveyor.Conveyor[Any], news: ScanNews) -> KnownScan | None:
    """Behind so quick a link, no scan would be given one."""
    if (scan := _updated_scan(self, news)) and in_sectors(scan.settings):
        scan.windows = replace(scan.windows, early=1e5)
    return scan


if os.environ.get("CHECKER_PARTS"):
    conveyor.Conveyor._updated_scan = _with_an_early_window  # type: ignore[method-assign]
_break(fetching.Fetcher, "fetch", "fetch")
_break(computing.Computer, "add", "add")
_break(computing.Computer, "final_slice", "finish")
_break(node, "search", "search")
