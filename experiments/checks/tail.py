"""benchmarks.tail, with the same flags, and then the CPU time of the check. With --unchecked, no row is checked."""

import os
import runpy
import sys
import tempfile

from experiments.after_scan.tail import nodes_run_by

if __name__ == "__main__":
    with tempfile.NamedTemporaryFile("r") as times, nodes_run_by("experiments.checks.node"):
        if "--unchecked" in sys.argv:
            sys.argv.remove("--unchecked")
        else:
            os.environ["CHECK_TIMES"] = times.name
        try:
            runpy.run_module("benchmarks.tail", run_name="__main__", alter_sys=True)
        finally:
            print(f"The check took {sum(map(float, times)):.3f} core-seconds.")
