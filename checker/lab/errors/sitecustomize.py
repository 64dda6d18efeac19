"""With this folder on PYTHONPATH, a worker's tasks raise errors for as long as the file CHECKER_ERRORS exists.

The file names one step, and may add the only width of scan that it fails for.
"""

import os
from pathlib import Path
from typing import Any

from slicefarm.worker import computing, fetching, node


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


_break(fetching.Fetcher, "fetch", "fetch")
_break(computing.Computer, "add", "add")
_break(computing.Computer, "final_slice", "finish")
_break(node, "search", "search")
