"""benchmarks.tail, with the same flags, on nodes that wait for a scan's end."""

import os
import runpy
from pathlib import Path
from unittest.mock import patch

from slicefarm.local import cluster
from slicefarm.local.processes import Program


def _waiting_program(name: str, argv: list[str], log_file: Path) -> Program:
    return Program(name, ["experiments.after_scan" if word == "slicefarm" else word for word in argv], log_file)


if __name__ == "__main__":
    root = str(Path(__file__).parents[2])  # Local nodes do not look in the working directory.
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [os.environ.get("PYTHONPATH"), root]))
    with patch.object(cluster, "Program", _waiting_program):
        runpy.run_module("benchmarks.tail", run_name="__main__", alter_sys=True)
