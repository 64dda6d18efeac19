"""Runs a node whose check adds its CPU times to the file $CHECK_TIMES. Without that variable, no row is checked."""

import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest.mock import patch

from slicefarm.cli import main
from slicefarm.worker import checking


def timed(function: Callable[..., Any]) -> Callable[..., Any]:
    def call(*arguments: Any) -> Any:
        began = time.thread_time()
        result = function(*arguments)
        spent_s = time.thread_time() - began
        with Path(os.environ["CHECK_TIMES"]).open("a") as times:
            print(spent_s, file=times)
        return result

    return call


if __name__ == "__main__":
    if "CHECK_TIMES" in os.environ:
        patch.object(checking.Checker, "staged", timed(checking.Checker.staged)).start()
        patch.object(checking, "_examined", timed(checking._examined)).start()
    else:
        patch.object(checking, "checked_rows", lambda rows: []).start()
    main()
