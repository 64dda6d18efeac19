"""With this folder on PYTHONPATH, workers cut no layers (journal/last-frame.md)."""

import os
import sys

if "worker" in sys.orig_argv:
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # The command line would set it too late, after this import.
    from slicefarm.worker.conveyor import Conveyor

    Conveyor.next_cut = lambda *_: None
