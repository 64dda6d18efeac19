"""benchmarks.tail, with the same flags, on nodes that wait for a scan's end."""

import contextlib
import os
import runpy
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import patch

from slicefarm.local import cluster
from slicefarm.local.processes import Program


def nodes_that_wait() -> contextlib.AbstractContextManager[None]:
    return nodes_run_by("experiments.after_scan")


@contextlib.contextmanager
def nodes_run_by(module: str) -> Iterator[None]:
    """Holds for the local clusters that are started meanwhile."""

    def program(name: str, argv: list[str], log_file: Path, has_witness: bool) -> Program:
        argv = [module if word == "slicefarm" else word for word in argv]
        return Program(name, argv, log_file, has_witness=has_witness)

    root = str(Path(__file__).parents[2])  # Local nodes do not look in the working directory.
    path = os.pathsep.join(filter(None, [os.environ.get("PYTHONPATH"), root]))
    with patch.dict(os.environ, PYTHONPATH=path), patch.object(cluster, "Program", program):
        yield


if __name__ == "__main__":
    with nodes_that_wait():
        runpy.run_module("benchmarks.tail", run_name="__main__", alter_sys=True)
